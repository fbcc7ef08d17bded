package shard

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/index/scan"
	"github.com/spur-search/spur/internal/index/segment"
	"github.com/spur-search/spur/internal/search/rank"
	"github.com/spur-search/spur/test/knownbug"
)

// version4World has files in which segments of version 4 missed a definition, or took text for one.
// testdata/v5-definitions is the replica that their last release saved after it.
func version4World(t *testing.T) *world {
	w := newWorld(t, 1)
	w.push(1, map[string]string{
		"mask.cpp": "unsigned mask = g(0xdead'beef);\nint last() { return 2; }\n",
		"old.c":    "// gone \\\nint flush() { return 2; }\n",
		"env.sh":   "export ROOT=/srv\nLEVEL=3\n",
	})
	return w
}

func TestVersion4sDefinitionsAreCorrectedWithNoPush(t *testing.T) {
	w := version4World(t)
	w.openStored("testdata/v5-definitions")
	w.checkThroughUpgrade("last", "flush")
	for name, want := range map[string]string{"last": "1:mask.cpp", "ROOT": "1:env.sh", "LEVEL": "1:env.sh"} {
		require.Equal(t, []string{want}, w.find("symbol:"+name, admin))
	}
	require.Empty(t, w.find("symbol:flush", admin))
}

func TestAShellsGlobalsRankAsTheyDidUntilTheUpgradeIsFinished(t *testing.T) {
	w := version4World(t)
	for _, isFinished := range []bool{false, true} {
		req := all(w.now("LEVEL"))
		req.View.RanksByAllNames = isFinished
		hits := w.search(req, admin).Hits
		require.Len(t, hits, 1)
		require.Equal(t, isFinished, scan.ClassOf(hits[0].Key).Basis() == rank.ByDefinition)
	}
}

func TestAFileThatVersion4MisreadKeepsItsRankForThatReleasesCursors(t *testing.T) {
	w := version4World(t)
	w.openStored("testdata/v5-definitions")
	keys := func(isFinished bool) map[string][]string {
		found := map[string][]string{}
		for _, source := range []string{"last", "flush", "symbol:last", "symbol:flush", "return OR last"} {
			req := all(w.now(source))
			req.View.RanksByAllNames = isFinished
			for _, hit := range w.search(req, admin).Hits {
				found[source] = append(found[source], string(hit.Key))
			}
		}
		return found
	}
	before := keys(false)
	w.settle(w.shards[0])
	w.push(2, map[string]string{"later.txt": "Its segment is merged with theirs.\n"})
	w.settle(w.shards[0])
	w.shards[0] = w.open(w.checkpoint(w.shards[0]))
	require.Zero(t, w.shards[0].Stats().OutdatedBytes)
	require.Equal(t, before, keys(false))
	require.NotEqual(t, before, keys(true))
}

func TestACopyInAnotherLanguageKeepsWhatVersion4Read(t *testing.T) {
	w := version4World(t)
	w.openStored("testdata/v5-definitions")
	w.settle(w.shards[0])
	changesOf := func(seg *segment.Segment) (all []segment.Definition) {
		for doc := range seg.Len() {
			seg.AppendDefiningText(nil, doc, &all)
		}
		return slices.DeleteFunc(all, func(d segment.Definition) bool { return d.Change == segment.Unchanged })
	}
	first := w.shards[0].current.contents[0].Segment
	require.NotEmpty(t, changesOf(first))

	var kept []keptDoc
	for doc := range first.Len() {
		kept = append(kept, keptDoc{key: first.Key(doc), doc: doc, grammars: first.Info(doc).Grammars | grammarsOf("Python")})
	}
	again := reindexer{shard: w.shards[0], segments: []*segment.Segment{first}}
	defer again.close()
	_, err := again.order(t.Context(), kept)
	require.NoError(t, err)
	require.Equal(t, changesOf(first), changesOf(again.pieces[0].Segment))
}

// Here the file is pushed to a replica of this release, which can't know what the release before makes of it.
func TestAMisreadFileRanksAsItDidUntilTheUpgradeIsFinished(t *testing.T) {
	knownbug.Expect(t, "a cursor of the release before can pass over a file whose definitions that one misread")
	w := version4World(t)
	req := all(w.now("last"))
	req.View.RanksByAllNames = false
	require.NotEqual(t, rank.ByDefinition, scan.ClassOf(w.search(req, admin).Hits[0].Key).Basis())
}

func TestVersion4AnswersUntilTheUpgradeIsFinished(t *testing.T) {
	w := version4World(t)
	w.openStored("testdata/v5-definitions")
	require.NotZero(t, w.shards[0].Stats().OutdatedBytes)
	for source, want := range map[string]int{`"unsigned mask"`: 1, `"{ return 2; }"`: 2, `"export ROOT"`: 1, `/int (last|flush)/`: 2} {
		req := all(w.now(source))
		req.View.RanksByAllNames = false
		require.Len(t, w.search(req, admin).Hits, want, source)
	}
}
