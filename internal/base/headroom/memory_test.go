package headroom

import (
	"os"
	"testing"
	"testing/fstest"

	"github.com/stretchr/testify/require"
)

func TestTheTightestCgroupDecidesAndItsCachedFilesAreSpare(t *testing.T) {
	files := cgroupV2
	files.root = t.TempDir()
	require.NoError(t, os.CopyFS(files.root, fstest.MapFS{
		"pod/memory.max":       {Data: []byte("1000\n")},
		"pod/memory.current":   {Data: []byte("990\n")},
		"pod/memory.stat":      {Data: []byte("anon 900\nactive_file 20\ninactive_file 50\n")},
		"pod/a/memory.max":     {Data: []byte("max\n")},
		"pod/b/memory.max":     {Data: []byte("500\n")},
		"pod/b/memory.current": {Data: []byte("100\n")},
	}))
	machine := Memory{Limit: 8000, Spare: 4000}
	require.Equal(t, Memory{Limit: 1000, Spare: 80}, files.tighten(machine, "/pod/a"))
	require.Equal(t, Memory{Limit: 500, Spare: 80}, files.tighten(machine, "/pod/b"))
	require.Equal(t, machine, files.tighten(machine, "/elsewhere"))
}
