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

func TestAPushThatWouldFillAShardsMemoryIsRefusedAndChangesNothing(t *testing.T) {
	t.Parallel()
	w := newWorld(t, harness.Up(t, "--shards", "2", "--nodes", "1", "--replicas", "1", "--table-mib", "1"))
	tiny := func(folder string, count int) (list []contract.File) {
		for i := range count {
			list = append(list, contract.File{Path: fmt.Sprint(folder, "/", i), Content: fmt.Sprintln(folder, i)})
		}
		return list
	}
	first := w.change("r", tiny("kept", 2500)...)
	_, err := w.admin.Push(t.Context(), w.next("r", tiny("refused", 5000)...))
	w.refused(err, "too_large")
	// These would fit alone. Their refusal is final once the shards have reported the first push.
	harness.Eventually(t, "a final refusal", func(ctx context.Context) error {
		_, err := w.admin.Push(ctx, w.next("r", tiny("refused", 2500)...))
		require.Error(t, err)
		if refusal, ok := errors.AsType[*contract.Refusal](err); ok && refusal.Code == "too_large" {
			require.NotEmpty(t, refusal.RetryAfter, "the room may return")
			return nil
		}
		return err
	})
	require.Equal(t, first, w.repo("r", "").Acknowledged)
	require.Empty(t, w.search("refused repo:@/r").Results)

	var removals []contract.File
	for _, file := range tiny("kept", 2500) {
		removals = append(removals, contract.File{Path: file.Path, Delete: true})
	}
	w.change("r", removals...)
	require.Empty(t, w.search("kept repo:@/r").Results)
	few := w.next("r", tiny("few", 10)...)
	harness.Eventually(t, "a push that fits", func(ctx context.Context) error {
		_, err := w.admin.Push(ctx, few)
		return err
	})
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
