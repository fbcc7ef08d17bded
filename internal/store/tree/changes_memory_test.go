package tree

import (
	"fmt"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestChangesTakeNoMoreMemoryThanTheySay(t *testing.T) {
	liveBytes := func() int {
		var stats runtime.MemStats
		runtime.GC()
		runtime.GC() // It takes two to empty the pools.
		runtime.ReadMemStats(&stats)
		return int(stats.HeapAlloc)
	}
	var changes Changes
	addRuns := func(runs int) {
		for range runs * (spillBytes/(MaxPath+entryBytes) + 1) {
			require.NoError(t, changes.Add(Entry{Path: fmt.Appendf(nil, "%0*d", MaxPath, changes.count), Deleted: true}))
		}
	}
	addRuns(1)
	liveBefore, sizeBefore := liveBytes(), changes.Size()
	addRuns(40)
	for _, err := range changes.Sorted(t.Context()) {
		require.NoError(t, err)
		require.Less(t, liveBytes()-liveBefore, 2*(changes.Size()-sizeBefore))
		break
	}
}
