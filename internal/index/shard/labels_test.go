package shard

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/base/cost"
	"github.com/spur-search/spur/internal/index/access"
	"github.com/spur-search/spur/internal/index/disk"
	"github.com/spur-search/spur/internal/index/scan"
	"github.com/spur-search/spur/test/tier"
)

// labelledWorld has one merged segment, where only C files have alpha and only Python files beta.
func labelledWorld(t *testing.T) *world {
	w := newWorld(t, 1)
	for repo := range uint32(2) {
		files := map[string]string{}
		for i := range 300 {
			files[fmt.Sprintf("f%d.c", i)] = fmt.Sprintln("alpha", repo, i)
			files[fmt.Sprintf("f%d.py", i)] = fmt.Sprintln("beta", repo, i)
		}
		w.push(1+repo, files)
	}
	w.settle(w.shards[0])
	return w
}

func TestLanguagesAndExtensionsRuleOutDocsWithoutReadingLocations(t *testing.T) {
	w := labelledWorld(t)
	for range 2 {
		for _, source := range []string{"alpha lang:python", "beta path:*.c", `beta path:/\.C$/`, "alpha (lang:go OR path:*.{py,h})"} {
			resp := w.search(all(w.now(source)), scan.Run{})
			require.Empty(t, resp.Hits, source)
			require.Zero(t, resp.Work.Tests, source)
		}
		reopened := w.open(w.checkpoint(w.shards[0]))
		w.shards[0] = reopened
	}
}

func TestALanguageWithVariantsRulesOutOtherFilesThatHaveNone(t *testing.T) {
	w, files := newWorld(t, 1), map[string]string{"Gemfile.next": "gamma\n"}
	for i := range 300 {
		files[fmt.Sprintf("f%d.unknown", i)] = fmt.Sprintln("alpha", i)
		files[fmt.Sprintf("f%d.rb", i)] = fmt.Sprintln("gamma2", i)
	}
	w.push(1, files)
	w.settle(w.shards[0])
	require.Len(t, w.find("gamma lang:ruby", scan.Run{}), 301)
	resp := w.search(all(w.now("alpha lang:ruby")), scan.Run{})
	require.Empty(t, resp.Hits)
	require.Less(t, resp.Work.IndexNs, 2*w.search(all(w.now("alpha lang:python")), scan.Run{}).Work.IndexNs+20_000)
}

func TestAStoredBlobGainsTheLabelsOfNewLocations(t *testing.T) {
	w := labelledWorld(t)
	w.push(3, map[string]string{"copy.rb": "alpha 0 7\n", "copy.\u212At": "alpha 0 8\n", "copy.md\n.txt": "alpha 0 9\n", "copy.\xff": "alpha 0 10\n"})
	for source, want := range map[string]string{
		"alpha lang:ruby":              "3:copy.rb",
		"alpha NOT beta path:*.rb":     "3:copy.rb",
		"alpha path:*.kt":              "3:copy.\u212At",
		`alpha path:/\.md$/`:           "3:copy.md\n.txt",
		"alpha path:*.txt":             "3:copy.md\n.txt",
		`alpha path:/copy\.\x{FFFD}$/`: "3:copy.\xff",
	} {
		require.Equal(t, []string{want}, w.find(source, scan.Run{}), source)
	}
}

func TestAScopeRulesOutDocsWithoutReadingLocations(t *testing.T) {
	w := newWorld(t, 1)
	w.push(1, numbered(2000, "alpha"))
	w.push(2, numbered(500, "beta"))
	w.settle(w.shards[0])
	require.Zero(t, w.search(all(w.now("alpha repo:o/2")), scan.Run{}).Work.Tests)

	before := w.epoch()
	w.push(2, map[string]string{"copy.go": numbered(1, "alpha")["dir/f0.go"], "own.go": "alpha of its own\n", "alpha.go": ""})
	require.Len(t, w.find("alpha repo:o/2", scan.Run{}), 3)
	for _, source := range []string{"alpha repo:o/2", "alpha NOT own (repo:o/2 OR repo:o/3) lang:go"} {
		w.check(all(w.now(source)), scan.Run{})
		w.check(all(view(source, before, w.epoch())), scan.Run{})
	}
}

func TestASmallScopeTriesNoCandidateOutsideIt(t *testing.T) {
	t.Parallel()
	const outside, copies = 900, 60
	w := newWorld(t, 1)
	w.push(1, numbered(outside, "alpha"))
	for repo := range uint32(copies) {
		w.push(2+repo, numbered(40, "beta"))
	}
	w.settle(w.shards[0])
	w.check(all(w.now("beta repo:o/61")), scan.Run{})
	require.Less(t, cost.Total(w.search(all(w.now("alpha repo:o/61")), scan.Run{}).Work), outside*cost.Seek/4)
}

func TestASmallScopeCostsNoMoreForItsFilesCopiesElsewhere(t *testing.T) {
	t.Parallel()
	workWith := func(copies uint32) time.Duration {
		w := newWorld(t, 1)
		w.push(1, numbered(900, "alpha"))
		for repo := range copies {
			w.push(3+repo, numbered(40, "beta"))
		}
		w.push(99, numbered(40, "beta"))
		w.settle(w.shards[0])
		w.check(all(w.now("beta repo:o/99")), scan.Run{})
		return cost.Total(w.search(all(w.now("alpha repo:o/99")), scan.Run{}).Work)
	}
	require.Less(t, workWith(60), workWith(0)*5/4)
}

func TestALargeScopesDocsAreFoundOnce(t *testing.T) {
	tier.Integration(t)
	t.Parallel()
	w := newWorld(t, 1)
	w.push(1, numbered(3000, "alpha"))
	w.push(2, numbered(600, "beta"))
	w.push(3, numbered(600, "alpha gamma"))
	w.settle(w.shards[0])
	inIndex := func(source string) uint64 { return w.search(all(w.now(source)), scan.Run{}).Work.IndexNs }
	first := inIndex("alpha repo:o/2")
	require.Less(t, inIndex("alpha repo:o/2"), first/4)

	// What was kept for one scope and one run serves no other.
	w.check(all(w.now("alpha repo:o/3")), scan.Run{})
	w.push(2, numbered(300, "alpha"))
	for range 2 {
		for _, source := range []string{"alpha repo:o/2", "alpha (repo:o/2 OR repo:o/3)"} {
			w.check(all(w.now(source)), scan.Run{})
		}
		w.settle(w.shards[0])
	}
}

func TestRenamedFilesDoNotSlowASearchByTheirOldLanguage(t *testing.T) {
	w, before, after := newWorld(t, 1), map[string]string{}, map[string]string{}
	for i := range 1000 {
		before[fmt.Sprint(i, ".js")] = fmt.Sprintln("alpha", i)
		after[fmt.Sprint(i, ".js")], after[fmt.Sprint(i, ".py")] = deleted, fmt.Sprintln("alpha", i)
	}
	w.push(1, before)
	w.settle(w.shards[0])
	w.push(1, after)
	require.Less(t, w.totalWork(w.now("content:absent lang:javascript"), scan.Run{})["a search"], 20*time.Microsecond)
	require.Len(t, w.find("alpha lang:python", scan.Run{}), 1000)
}

func TestWorkTellsNothingOfAnUnreadableCopy(t *testing.T) {
	tier.Integration(t)
	t.Parallel()
	copied := babbledFiles(rand.New(rand.NewPCG(3, 3)), 1)["d0/f0.go"]
	hidden := map[string]func(w *world, path, text string){
		"private": func(w *world, path, text string) {
			w.setWord(guessed.repo, access.Private(guessed.list))
			w.push(guessed.repo, map[string]string{path: text})
			w.settle(w.shards[0])
		},
		"deleted": func(w *world, path, text string) {
			w.push(guessed.repo, map[string]string{path: text})
			w.settle(w.shards[0])
			w.push(guessed.repo, map[string]string{path: deleted})
		},
		"made private": func(w *world, path, text string) {
			w.push(guessed.repo, map[string]string{path: text})
			w.settle(w.shards[0])
			w.setWord(guessed.repo, access.Private(guessed.list))
		},
	}
	for name, hide := range hidden {
		for original, repo := range map[string]uint32{"public": 1, "the member's": 2} {
			t.Run(fmt.Sprintf("the copy is %s and the file %s", name, original), func(t *testing.T) {
				t.Parallel()
				with := func(path, text string) *world {
					w := newWorld(t, 1)
					w.pushReadable()
					w.push(repo, map[string]string{"copied.go": copied})
					hide(w, path, text)
					return w
				}
				same := with("a.go", copied)
				for _, path := range []string{"a.py", "a." + guessed.extension} {
					assertSameWork(t, with(path, copied), same, (*world).now)
				}
			})
		}
	}
}

func TestLabelsFollowTheEpochAndTheCaller(t *testing.T) {
	w := labelledWorld(t)
	w.setWord(3, access.Private(1))
	epochs := []uint64{w.epoch()}
	for _, change := range []func(){
		func() { w.push(3, map[string]string{"own.rb": "alpha 0 7\n"}) },
		func() { w.push(1, map[string]string{"f7.c": deleted, "f7.rb": "alpha 0 7\n", "g7.rb": "alpha 0 7\n"}) },
		func() { w.push(1, map[string]string{"f7.rb": deleted}) },
		func() { w.push(1, map[string]string{"g7.rb": deleted, "f7.c": "alpha 0 7\n"}) },
		func() { w.setWord(1, access.Private(1)) },
		func() { w.shards[0] = w.open(w.checkpoint(w.shards[0])) },
	} {
		change()
		epochs = append(epochs, w.epoch())
		for _, epoch := range epochs {
			for _, source := range []string{`"alpha 0 7" lang:ruby`, `"alpha 0 7" path:*.c`} {
				w.check(all(view(source, epoch, w.epoch())), scan.Run{})
				w.check(all(view(source, epoch, w.epoch())), member(1))
			}
		}
	}
}

func TestASmallScopeOfALargeShardReadsNoListOfASegmentWithoutItsFiles(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1)
	w.push(1, numbered(900, "alpha"))
	w.settle(w.shards[0])
	w.push(2, numbered(40, "beta"))
	w.check(all(w.now("beta repo:o/2")), scan.Run{MemoryPerShard: 1})
	readsWith := func(memory int64) uint64 {
		run := scan.Run{MemoryPerShard: memory, Disk: new(disk.Meter)}
		require.Empty(t, w.search(all(w.now("alpha repo:o/2")), run).Hits)
		return run.Disk.Hits + run.Disk.Reads
	}
	require.Less(t, readsWith(1), readsWith(1<<30))
}
