//go:build linux && stress

package faults

import (
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/lab/checker/contract"
	"github.com/spur-search/spur/internal/lab/checker/oracle"
	"github.com/spur-search/spur/test/harness"
)

func (tr *trial) resize(shards int) {
	tr.Await("the resize to be taken", func(ctx context.Context) error { return tr.admin.Resize(ctx, shards) })
}

func pathsIn(results []contract.Result) (paths []string) {
	for _, result := range results {
		for _, at := range result.Locations {
			paths = append(paths, at.Path)
		}
	}
	return paths
}

func TestShardsSplitTwiceAndNoAnswerCursorOrExportNotices(t *testing.T) {
	shape := paired(3)
	shape.Shards = 3
	shape.Flags[harness.Catalog] = append(shape.Flags[harness.Catalog], "--snapshot-age", "10m")
	tr := begin(t, 92, shape)
	const files = 6000
	word := tr.newWord()
	push := spread("open/"+word, word, files)
	push.Wait = true
	tr.push(push)
	var want []string
	for _, file := range push.Files {
		want = append(want, file.Path)
	}

	page, err := tr.search(t.Context(), word)
	require.NoError(t, err)
	paged := pathsIn(page.Results)
	nextPage := func() {
		page, err = tr.admin.Search(t.Context(), contract.Search{Query: word, Limit: 1000, Cursor: page.Cursor, TimeoutMS: longestTimeout})
		require.NoError(t, err)
		require.Zero(t, page.Shards.Missing)
		paged = append(paged, pathsIn(page.Results)...)
	}
	var exported []string
	part := &contract.Export{}
	nextPart := func(timeoutMS int) {
		part, err = tr.admin.ExportPart(t.Context(), contract.Search{Query: word, Cursor: part.Closing.Cursor, TimeoutMS: timeoutMS})
		require.NoError(t, err)
		require.Zero(t, part.Closing.Shards.Missing)
		for _, file := range part.Files {
			exported = append(exported, file.Path)
		}
	}
	nextPart(1)
	require.NotEmpty(t, part.Closing.Cursor)

	stop := tr.staysComplete()
	tr.resize(11)
	for _, shards := range []int{4, 6, 7, 11} {
		harness.AwaitShards(t, tr.admin, shards)
		nextPage()
		if shards == 6 {
			nextPart(1)
		}
	}
	harness.AwaitGrown(t, tr.admin)
	for page.Cursor != "" {
		nextPage()
	}
	for part.Closing.Cursor != "" {
		nextPart(0)
	}
	stop()
	require.Equal(t, slices.Sorted(slices.Values(want)), slices.Sorted(slices.Values(paged)))
	require.Equal(t, slices.Sorted(slices.Values(want)), slices.Sorted(slices.Values(exported)))
	tr.Await("the parents' folders to go", func(context.Context) error {
		if left, _ := filepath.Glob(filepath.Join(tr.Dir(), "shard?", "shard-[0-7]")); len(left) > 0 {
			return fmt.Errorf("there are still %v", left)
		}
		return nil
	})
	require.NotContains(t, tr.end().Partial, contract.ReasonMissing)
}

// As in TestRandomOverlappingFaults, the service may go down, and may never be wrong. It must also get there.
func TestShardsSplitUnderRandomOverlappingFaults(t *testing.T) {
	t.Parallel()
	two, one := rebuilding(redundant()), rebuilding(minimal(3, 1))
	two.Shards, one.Shards = 2, 2
	for name, shape := range map[string]harness.Shape{"two replicas": two, "one replica": one} {
		t.Run(name, func(t *testing.T) {
			tr, random := begin(t, *randomSeed, shape), oracle.NewGenerator(*randomSeed, 1)
			choices := append(tr.harshFaults(random), faults...)
			for _, m := range tr.Members(harness.Shard) {
				choices[1].inject(tr, m)() // A disk that is rolled back later is from before the split.
			}
			tr.servesFor(2 * brief)
			began := time.Now()
			tr.resize(7)
			for round := 0; round < *randomRounds || tr.status().Shards.Total < 5; round++ {
				// A split's work is in the shard processes, so one of those is always among the two.
				victims := []*harness.Member{oracle.Pick(random, tr.Members(harness.Shard)...), oracle.Pick(random, tr.Members()...)}
				var undo []func()
				for _, m := range slices.Compact(victims) {
					f := oracle.Pick(random, choices...)
					tr.note("%s %s", f.name, m.Name)
					undo = append(undo, f.inject(tr, m))
					time.Sleep(time.Duration(random.IntN(1500)) * time.Millisecond)
				}
				for _, f := range undo {
					f()
				}
				tr.works()
				status := tr.status().Shards
				tr.note("undone, with %d shards and %+v", status.Total, status.Split)
			}
			harness.AwaitGrown(t, tr.admin)
			tr.note("it took %.0f s", time.Since(began).Seconds())
			require.Equal(t, 7, tr.status().Shards.Total)

			tr.KillAll()
			for _, m := range tr.Members(harness.Shard) {
				harness.ReplaceDir(t, m.Dir, t.TempDir())
			}
			tr.StartAll()
			tr.end()
			require.Zero(t, tr.status().DamagedRepos)
		})
	}
}

func TestEverythingIsKilledAndWipedAtEachStepOfASplit(t *testing.T) {
	shape := paired(2)
	shape.Shards = 2
	tr := begin(t, 93, shape)
	tr.servesFor(2 * brief)
	crash := func() {
		tr.KillAll()
		for _, m := range tr.Members(harness.Catalog, harness.Shard) {
			harness.ReplaceDir(t, m.Dir, t.TempDir())
		}
		tr.StartAll()
		tr.servesFor(0)
	}
	tr.resize(4)
	harness.AwaitSplit(t, tr.admin, "a split to begin", func(s *contract.Status) bool { return s.Shards.Split.Shards > 0 })
	crash()
	harness.AwaitShards(t, tr.admin, 4)
	crash()
	harness.AwaitGrown(t, tr.admin)
	crash()
	tr.end()
}
