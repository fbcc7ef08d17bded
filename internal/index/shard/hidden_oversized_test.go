package shard

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/base/cost"
	"github.com/spur-search/spur/internal/index/access"
	"github.com/spur-search/spur/internal/index/scan"
	"github.com/spur-search/spur/internal/wire"
)

func TestHiddenOversizedFilesAddLittleWorkToASearch(t *testing.T) {
	const hidden = 20_000
	w := newWorld(t, 1)
	w.push(1, numbered(10, "needle"))
	search := func(source string, run scan.Run) *wire.SearchResponse {
		w.settle(w.shards[0])
		return w.search(&wire.SearchRequest{View: w.now(source), Limit: 50, CountOversized: true}, run)
	}
	before := search("needle", member()).Work.IndexNs
	files := map[string]string{}
	for i := range hidden {
		files[fmt.Sprintf("data/%d.go", i)] = oversized
	}
	w.setWord(2, access.Private(1))
	w.push(2, files)
	require.Less(t, search("needle", member()).Work.IndexNs, before+uint64(hidden*cost.Seek/5))

	everything := access.Reader{Admin: true}
	for _, run := range []scan.Run{member(1), {Reader: everything, Ranker: everything}} {
		for source, count := range map[string]uint32{"needle": hidden, "needle lang:Go": hidden, "needle lang:C": 0} {
			require.Equal(t, count, search(source, run).Oversized[0], source)
		}
	}
}
