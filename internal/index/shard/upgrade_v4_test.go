package shard

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// version4World has files in which segments of version 4 missed a definition, or took text for one.
// testdata/v5-definitions is the replica that their last release saved after it.
func version4World(t *testing.T) *world {
	w := newWorld(t, 1)
	w.push(1, map[string]string{
		"mask.cpp": "unsigned mask = g(0xdead'beef);\nint last() { return 2; }\n",
		"old.c":    "// gone \\\nint flush() { return 2; }\n",
		"env.sh":   "export ROOT=/srv\nLEVEL=3\n",
	})
	return w
}

func TestVersion4sDefinitionsAreCorrectedWithNoPush(t *testing.T) {
	w := version4World(t)
	w.openStored("testdata/v5-definitions")
	w.checkThroughUpgrade("last", "flush")
	for name, want := range map[string]string{"last": "1:mask.cpp", "ROOT": "1:env.sh", "LEVEL": "1:env.sh"} {
		require.Equal(t, []string{want}, w.find("symbol:"+name, admin))
	}
	require.Empty(t, w.find("symbol:flush", admin))
}
