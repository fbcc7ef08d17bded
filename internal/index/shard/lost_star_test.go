package shard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/index/access"
	"github.com/spur-search/spur/internal/wire"
	"github.com/spur-search/spur/test/knownbug"
)

func TestALostStarAddsLittleWorkToACommonWord(t *testing.T) {
	knownbug.Expect(t, "after a huge repository loses a star, a search for a common word goes through all of its files")
	w := newWorld(t, 1)
	w.setWord(1, access.Public(1, 10))
	w.push(1, numbered(20_000, "errors"))
	work := func() uint64 {
		w.settle(w.shards[0])
		return w.search(&wire.SearchRequest{View: w.now("errors"), Limit: 50}, member()).Work.IndexNs
	}
	before := work()
	w.setWord(1, access.Public(1, 9))
	require.Less(t, work(), 10*before)
}
