package shard

import (
	"fmt"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/index/access"
	"github.com/spur-search/spur/test/knownbug"
)

// The leader waits only seconds for a step. What a step allocates stands for its work.
func TestAChangeOfSettingsIsAShortStepHoweverLargeItsRepository(t *testing.T) {
	knownbug.Expect(t, "a change of settings rewrites all of a repository's locations in one step, so a huge one's makes shards missing")
	allocatedFor := func(count int) uint64 {
		w, files := newWorld(t, 1), map[string]string{}
		for i := range count {
			files[fmt.Sprint("src/file", i)] = "alpha\n"
		}
		w.push(1, files)
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		w.setWord(1, access.Private(1))
		runtime.ReadMemStats(&after)
		return after.TotalAlloc - before.TotalAlloc
	}
	const slack = 1 << 20
	require.Less(t, allocatedFor(20_000), 2*allocatedFor(200)+slack)
}
