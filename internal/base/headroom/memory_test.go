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

func TestAThrottlingLimitCounts(t *testing.T) {
	files := cgroupV2
	files.root = t.TempDir()
	require.NoError(t, os.CopyFS(files.root, fstest.MapFS{
		"service/memory.max":     {Data: []byte("max\n")},
		"service/memory.high":    {Data: []byte("1000\n")},
		"service/memory.current": {Data: []byte("400\n")},
	}))
	require.Equal(t, Memory{Limit: 1000, Spare: 600}, files.tighten(Memory{Limit: 8000, Spare: 4000}, "/service"))
}

func TestTheLimitOfAParentThatIsOutOfSightCounts(t *testing.T) {
	files := cgroupV1
	files.root = t.TempDir()
	require.NoError(t, os.CopyFS(files.root, fstest.MapFS{
		"memory.limit_in_bytes": {Data: []byte("9223372036854771712\n")},
		"memory.usage_in_bytes": {Data: []byte("400\n")},
		"memory.stat":           {Data: []byte("hierarchical_memory_limit 1000\ntotal_active_file 50\n")},
	}))
	require.Equal(t, Memory{Limit: 1000, Spare: 650}, files.tighten(Memory{Limit: 8000, Spare: 4000}, "/ecs/task/container"))
}
