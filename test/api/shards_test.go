//go:build integration

package api_test

import (
	"context"
	"errors"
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

func TestAHugeRepositorysChangesArePreparedAndHoldOnceAnswered(t *testing.T) {
	t.Parallel()
	cluster := harness.Up(t, "--shards", "1", "--nodes", "2", "--replicas", "2")
	w := newWorld(t, cluster)
	contents := numbered(2100, "filler")
	contents["f"] = w.expand("@word\n")
	w.push("r", contents)
	stranger := w.as(w.admin.As(""))

	w.patch("r", contract.Patch{"public": true})
	stranger.reads(true)
	// The log waits only for a twin that keeps up, so one may miss a change on a busy machine.
	stars := 0
	harness.Eventually(t, "a preparation on each twin", func(ctx context.Context) error {
		for _, process := range cluster.Processes("shard") {
			prepared, err := process.Metric(ctx, "spur_rehearsed_steps_total")
			if err != nil || prepared == 0 {
				stars = 100 - stars
				w.patch("r", contract.Patch{"stars": stars, "public": true}) // Naming its readers makes the answer wait for the refiling.
				return errors.Join(errors.New("one has prepared nothing"), err)
			}
		}
		return nil
	})
	w.patch("r", contract.Patch{"stars": 50_000, "archived": true})
	stranger.finds("@word is:archived", "r/f:1")
	stranger.finds("@word -is:archived")
	stranger.reads(true)
	w.patch("r", contract.Patch{"public": false})
	stranger.reads(false)
	w.reads(true)
	// Not even a shard with no replica left keeps a removal from landing.
	for _, process := range cluster.Processes("shard") {
		process.Pause(t)
	}
	w.patch("r", contract.Patch{"readers": []string{}})
	w.refused(errorOf(w.user.Repo(t.Context(), w.name("r"), "")), "not_found")
	for _, process := range cluster.Processes("shard") {
		process.Resume(t)
	}
	harness.Eventually(t, "a whole answer", func(context.Context) error {
		page := w.page(contract.Search{Query: "@word"})
		require.Empty(t, page.Results)
		if page.Partial {
			return errors.New("it is partial")
		}
		return nil
	})
	w.remove("r")
	require.Empty(t, w.as(w.admin).page(contract.Search{Query: "@word"}).Results)
}
