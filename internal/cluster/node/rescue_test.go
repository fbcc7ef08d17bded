package node

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestNoSegmentIsLostHoweverOftenAShardIsSetAside(t *testing.T) {
	parent := t.TempDir()
	dir := filepath.Join(parent, "shard-0")
	copies := []string{"first", "second", "third", "fourth"}
	for _, content := range copies {
		require.NoError(t, os.Mkdir(dir, 0o700))
		require.NoError(t, os.WriteFile(filepath.Join(dir, "same.seg"), []byte(content), 0o600))
		require.NoError(t, setAside(dir, dir))
	}

	var kept []string
	for _, folder := range (&host{dir: dir}).donors() {
		segments, err := filepath.Glob(filepath.Join(folder, "*.seg"))
		require.NoError(t, err)
		for _, segment := range segments {
			content, err := os.ReadFile(segment)
			require.NoError(t, err)
			kept = append(kept, string(content))
		}
	}
	require.ElementsMatch(t, copies, kept)
}
