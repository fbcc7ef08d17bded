package objstore

import (
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/base/wait"
)

func TestACallOnAFolderThatHangsFails(t *testing.T) {
	s := newDirStore(t.TempDir())
	require.NoError(t, os.Mkdir(s.temporary(), 0o700))
	name, err := s.Put(t.Context(), "c", "bundle", 1, nil)
	require.NoError(t, err)
	require.NoError(t, os.Remove(s.path(name)))
	require.NoError(t, syscall.Mkfifo(s.path(name), 0o600)) // Opening it waits for a writer.

	s.disk = wait.NewGate(1, 10*time.Millisecond)
	_, err = s.Get(t.Context(), name, 0, -1)
	require.ErrorIs(t, err, wait.ErrHung)
	require.False(t, IsDamage(err))
	_, err = s.Put(t.Context(), "c", "bundle", 1, nil)
	require.ErrorIs(t, err, wait.ErrHung)

	writer, err := os.OpenFile(s.path(name), os.O_WRONLY, 0)
	require.NoError(t, err)
	require.NoError(t, writer.Close())
}
