package table

import (
	"math/rand/v2"
	"runtime"
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/base/sched"
	"github.com/spur-search/spur/internal/index/disk"
	"github.com/spur-search/spur/internal/index/disk/disktest"
	"github.com/spur-search/spur/internal/index/segment"
)

func TestADerivedTableIsWholeWhicheverWriteFails(t *testing.T) {
	rows := increasing(rand.New(rand.NewPCG(1, 2)), 100_000)
	for failing := 1; ; failing++ {
		fs, steps := disktest.New(), 0
		fs.BeforeChange = func() error {
			steps++
			if steps == failing {
				return syscall.ENOSPC
			}
			return nil
		}
		derived := Derive(fs.Paging(4).Path("/run"), len(rows), slices.Values(rows))
		require.Equal(t, rows, derived.Slice(0, len(rows), nil))
		if steps < failing {
			require.False(t, derived.InMemory())
			names, err := fs.List("/")
			require.NoError(t, err)
			require.Empty(t, names)
			return
		}
	}
}

func TestADerivedTableIsCheckedAsItIsRead(t *testing.T) {
	fs, rows := disktest.New(), make([]uint32, 100_000)
	derived := Derive(fs.Paging(4).Path("/run"), len(rows), slices.Values(rows))
	fs.AfterRead = func(data []byte) error {
		data[0] ^= 1
		return nil
	}
	require.ErrorIs(t, segment.Guard(func() error {
		derived.At(0)
		return nil
	}), disk.ErrDamaged)
}

func TestTablesStayInMemoryOnlyWithinTheirShare(t *testing.T) {
	const cachePages = 100 << 20 / disk.PageSize
	beside, rows := disktest.New().Disk(cachePages).Path("/run"), make([]uint64, 1<<20)
	first, second := Derive(beside, len(rows), slices.Values(rows)), Derive(beside, len(rows), slices.Values(rows))
	require.True(t, first.InMemory())
	require.False(t, second.InMemory())
	require.True(t, Derive(beside, 10, slices.Values(rows[:10])).InMemory())
	runtime.KeepAlive(first)
}

func TestAnOptionalSpillLosesNoRowOnAFullDisk(t *testing.T) {
	const count = 100_000
	fs, steps := disktest.New(), 0
	fs.BeforeChange = func() error {
		steps++
		if steps > 5 {
			return syscall.ENOSPC
		}
		return nil
	}
	on := fs.Disk(4)
	on.TableLimit = 2 * chunkBytes
	spill, pacer := NewOptionalSpill(on.Path("/spill")), sched.NewPacer(t.Context())
	defer spill.Close()
	var sorter Sorter[uint32]
	for _, n := range rand.New(rand.NewPCG(1, 2)).Perm(count) {
		sorter.Add(spill, pacer, uint32(n), uint32(n))
	}
	for range 2 {
		next := uint32(0)
		for _, row := range sorter.Sorted(spill, pacer) {
			if row == next {
				next++
			}
		}
		require.EqualValues(t, count, next)
	}
	require.ErrorIs(t, spill.Err(), syscall.ENOSPC)
}
