package disk_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/index/disk"
	"github.com/spur-search/spur/internal/index/disk/disktest"
)

func noPause() error { return nil }

func TestNoReadMissesAFileThatWasFilled(t *testing.T) {
	f := newFile(t, disktest.New().Disk(1000), 1, warmPages*disk.PageSize-7)
	f.misses(t, 10, 20)
	require.True(t, f.IsWorthFilling())
	require.NoError(t, f.Fill(noPause))
	require.False(t, f.IsWorthFilling())
	require.Zero(t, f.misses(t, 0, warmPages))
}

func TestFillingEndsOnceTheFilesOutgrowTheCache(t *testing.T) {
	d := disktest.New().Disk(1000)
	f, pauses := newFile(t, d, 1, warmPages*disk.PageSize), 0
	require.NoError(t, f.Fill(func() error {
		pauses++
		if pauses == 2 {
			newFile(t, d, 2, 1000*disk.PageSize)
		}
		return nil
	}))
	require.Less(t, d.Cache.Size(), int64(warmPages*disk.PageSize/2))
	require.False(t, f.IsWorthFilling())
}

func TestFillingFindsDamage(t *testing.T) {
	f, _ := noted(t, disktest.New().Disk(1000))
	f.all[100*disk.PageSize] ^= 1
	f.stored.Path.Remove()
	require.NoError(t, f.stored.Path.Write(f.all))
	f, _ = f.restarted(t, 1000)
	require.ErrorIs(t, f.Fill(noPause), disk.ErrDamaged)
}
