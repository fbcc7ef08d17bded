package state

import (
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

// The test runs itself again, as the process that is to end.
func TestAFullDiskEndsTheProcessWithItsReasonAndNoPanic(t *testing.T) {
	const dirVariable = "SPUR_TEST_FULL_DISK"
	if dir := os.Getenv(dirVariable); dir != "" {
		var full atomic.Bool
		s, err := Open(fillingDisk(vfs.Default, full.Load), dir)
		require.NoError(t, err)
		full.Store(true)
		require.NoError(t, s.Close())
		return
	}
	dir := filepath.Join(t.TempDir(), "db")
	child := exec.CommandContext(t.Context(), os.Args[0], "-test.run", t.Name())
	child.Env = append(os.Environ(), dirVariable+"="+dir)
	said, err := child.CombinedOutput()
	require.Error(t, err)
	require.Contains(t, string(said), "the disk of the catalog's database is full")
	require.NotContains(t, string(said), "panic")

	s, err := Open(vfs.Default, dir)
	require.NoError(t, err, "the database outlasts it")
	require.NoError(t, s.Close())
}

func TestWritesWaitForRoomWhileReadsGoOn(t *testing.T) {
	var full atomic.Bool
	refused := make(chan struct{})
	noteRefusal := sync.OnceValue(func() bool { close(refused); return true })
	s, err := Open(fillingDisk(vfs.NewMem(), func() bool { return full.Load() && noteRefusal() }), "db")
	require.NoError(t, err)
	full.Store(true)
	synced := make(chan error)
	go func() { synced <- s.Sync() }()
	<-refused
	require.NoError(t, s.Read(func(*View) error { return nil }))
	full.Store(false)
	require.NoError(t, <-synced)
	require.NoError(t, s.Close())
}

func TestADiskThatFillsAtAnyWriteOfAnOpenIsNotTakenForDamage(t *testing.T) {
	for allowed := int32(0); ; allowed++ {
		var writes atomic.Int32
		s, err := Open(fillingDisk(vfs.NewMem(), func() bool { return writes.Add(1) > allowed }), "db")
		if err == nil {
			writes.Store(math.MinInt32)
			require.NoError(t, s.Close())
			return
		}
		require.ErrorIs(t, err, syscall.ENOSPC)
		require.NotErrorIs(t, err, ErrDamaged)
	}
}

func fillingDisk(fs vfs.FS, isFull func() bool) vfs.FS {
	return errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileWrite && isFull() {
			return &os.PathError{Op: "write", Path: op.Path, Err: syscall.ENOSPC}
		}
		return nil
	}))
}
