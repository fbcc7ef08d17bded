package searcher

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/base/patch"
	"github.com/spur-search/spur/internal/wire"
)

func TestNumbersThatAreGivenAgainGiveNoEventAnothersID(t *testing.T) {
	commit := patch.Commit{ID: "c1", Place: 1}
	id := func(history, parent uint32, arrived uint64) string {
		key := patch.Record{Commit: commit, First: commit, Push: 1}.Key([]byte("a"))
		return eventID(&wire.Location{Repo: history, Path: key, Arrived: arrived}, &wire.RepoName{Id: history, Parent: parent})
	}
	first := id(wire.HistoryBits|1, 1, 10)
	require.Equal(t, first, id(wire.HistoryBits|1, 1, 20), "a refill has published it again")
	require.NotEqual(t, first, id(wire.HistoryBits|1, 2, 20), "another repository has the history's number")
	require.NotEqual(t, first, id(wire.HistoryBits|1, 1, wire.GenerationGap+10), "a recovery has given both numbers anew")
}
