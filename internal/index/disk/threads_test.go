package disk

import (
	"io"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlySpareThreadsWaitForTheDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var threads spareThreads
		threads.free.Store(2)
		depth := 0
		var nest func()
		nest = func() {
			depth++
			threads.use(nest)
		}
		for _, step := range []struct {
			lastRead time.Duration
			depth    int
		}{{briskRead, 2}, {briskRead / 2, 3}, {briskRead, 2}} {
			threads.use(func() { time.Sleep(step.lastRead) })
			depth = 0
			require.True(t, threads.use(nest))
			require.Equal(t, step.depth, depth)
		}
	})
}

func TestNoThreadWaitsForASluggishDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var threads spareThreads
		threads.free.Store(1)
		require.True(t, threads.use(func() { time.Sleep(sluggishRead) }))
		require.False(t, threads.use(t.FailNow))
		time.Sleep(wariness * sluggishRead)
		require.True(t, threads.use(func() {}))
	})
}

func TestAReadOnASpareThreadEndsAsAnyOther(t *testing.T) {
	SpareThreads(1)
	defer SpareThreads(0)
	name := filepath.Join(t.TempDir(), "file")
	require.NoError(t, os.WriteFile(name, []byte("0123456789"), 0o600))
	file, err := osFS{}.Open(name)
	require.NoError(t, err)
	defer file.Close()
	require.NoError(t, file.Prefetch(0, 10))

	got := make([]byte, 4)
	n, err := file.ReadAt(got, 3)
	require.NoError(t, err)
	require.Equal(t, "3456", string(got[:n]))
	n, err = file.ReadAt(got, 8)
	require.ErrorIs(t, err, io.EOF)
	require.Equal(t, "89", string(got[:n]))
}
