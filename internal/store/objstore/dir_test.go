package objstore_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOpenDirKeepsObjectsAndRemovesOnlyAbandonedWrites(t *testing.T) {
	root := t.TempDir()
	kept := put(t, openDir(t, root), "c", []byte("x"))
	abandoned, underWay := filepath.Join(root, "tmp", "abandoned"), filepath.Join(root, "tmp", "under-way")
	require.NoError(t, os.WriteFile(abandoned, nil, 0o600))
	require.NoError(t, os.WriteFile(underWay, nil, 0o600))
	require.NoError(t, os.Chtimes(abandoned, time.Time{}, time.Now().Add(-time.Hour)))

	var names []string
	require.NoError(t, openDir(t, root).List(t.Context(), func(name string) error {
		names = append(names, name)
		return nil
	}))
	require.Equal(t, []string{kept}, names)
	require.NoFileExists(t, abandoned)
	require.FileExists(t, underWay)
}
