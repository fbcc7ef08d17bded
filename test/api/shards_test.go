//go:build integration

package api_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/lab/checker/contract"
	"github.com/spur-search/spur/test/harness"
)

func TestAnOldRepositoryAsksFewShards(t *testing.T) {
	t.Parallel()
	cluster := harness.Up(t, "--shards", "64", "--nodes", "1", "--replicas", "1")
	w := newWorld(t, cluster)
	w.push("r", files{"kept": "word\n", "edited": "word\n"})
	var cursors []string
	for i := range 40 {
		w.change("r", contract.File{Path: "edited", Content: fmt.Sprintln("word", i)})
		require.Len(t, w.search(`word repo:@/r`).Results, 2)
		cursors = append(cursors, w.page(contract.Search{Query: `word repo:@/r`, Limit: 1}).Cursor)
	}
	for _, cursor := range cursors {
		require.Len(t, w.page(contract.Search{Query: `word repo:@/r`, Limit: 1, Cursor: cursor}).Results, 1)
	}
	// With no shard to answer, all that are asked are missing.
	node := cluster.Processes("shard")[0]
	node.Pause(t)
	defer node.Resume(t)
	asked := w.page(contract.Search{Query: `word repo:@/r`}).Shards.Missing
	require.Positive(t, asked)
	require.LessOrEqual(t, asked, 6, "twice the shards of two files and a replaced one")
}
