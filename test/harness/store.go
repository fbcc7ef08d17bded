package harness

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

// CopyOfStore copies a folder store that may be in use, but for what is collected meanwhile or can't be read.
func CopyOfStore(t testing.TB, store string) string {
	t.Helper()
	copied := t.TempDir()
	require.NoError(t, os.Mkdir(filepath.Join(copied, "tmp"), 0o700))
	for path := range Files(store) {
		data, err := os.ReadFile(path)
		if err != nil {
			continue
		}
		name, err := filepath.Rel(store, path)
		require.NoError(t, err)
		require.NoError(t, os.MkdirAll(filepath.Dir(filepath.Join(copied, name)), 0o700))
		require.NoError(t, os.WriteFile(filepath.Join(copied, name), data, 0o600))
	}
	return copied
}
