package shard

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/index/access"
	"github.com/spur-search/spur/internal/index/scan"
	"github.com/spur-search/spur/internal/wire"
)

func TestAReplicaAnswersAndEnforcesARemovalWhileItRewritesARepository(t *testing.T) {
	w, files := newWorld(t, 1), map[string]string{}
	for i := range 2 * maxLooseEvents {
		files[fmt.Sprint("src/file", i)] = "alpha\n"
	}
	w.push(1, files)
	w.push(2, map[string]string{"other": "alpha beta\n"})
	s, before := w.shards[0], w.epoch()
	hitsFor := func(who scan.Run) int {
		return len(w.search(&wire.SearchRequest{View: view("alpha", before, w.epoch()), Limit: 10}, who).Hits)
	}

	looks := 0
	s.now = func() time.Time { // The step asks the time as it makes its run.
		if s.Stats().Rewriting {
			looks++
			require.Equal(t, 1, hitsFor(member()))
			require.Equal(t, 2, hitsFor(member(1)))
		}
		return time.Time{}
	}
	w.setWord(1, access.Private(1))
	require.NotZero(t, looks)
	require.False(t, s.Stats().Rewriting)

	looks = 0
	w.setWord(2, access.Private(1))
	require.Zero(t, looks, "a small repository holds nothing up")
}
