package aside

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTheFirstAndTheLatestAreKept(t *testing.T) {
	parent := t.TempDir()
	dir := filepath.Join(parent, "db")
	for _, content := range []string{"first", "second", "third"} {
		require.NoError(t, os.Mkdir(dir, 0o700))
		require.NoError(t, os.WriteFile(filepath.Join(dir, content), nil, 0o600))
		require.NoError(t, Move(dir))
		require.NoDirExists(t, dir)
	}
	require.NoError(t, Move(dir), "an absent folder pushes nothing out")
	files, err := filepath.Glob(filepath.Join(parent, Folder, "*", "*"))
	require.NoError(t, err)
	require.Equal(t, []string{filepath.Join(parent, Folder, "db.1", "first"), filepath.Join(parent, Folder, "db.2", "third")}, files)
}

func TestKeepRemovesNoEarlierCopy(t *testing.T) {
	parent := t.TempDir()
	dir := filepath.Join(parent, "etcd")
	for _, content := range []string{"last year's", "the cluster's", "an empty start's"} {
		require.NoError(t, os.Mkdir(dir, 0o700))
		require.NoError(t, os.WriteFile(filepath.Join(dir, content), nil, 0o600))
		require.NoError(t, Keep(dir))
	}
	require.FileExists(t, filepath.Join(parent, Folder, "etcd.2", "the cluster's"))
	require.FileExists(t, filepath.Join(parent, Folder, "etcd.3", "an empty start's"))
}
