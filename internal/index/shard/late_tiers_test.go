package shard

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/index/access"
	"github.com/spur-search/spur/internal/index/scan"
	"github.com/spur-search/spur/internal/wire"
	"github.com/spur-search/spur/test/tier"
)

// newForkedWorld has thousands of files with the word "common", in repositories that rank well. Its forks have copies of some, and files of their own.
func newForkedWorld(t *testing.T, originals int) *world {
	w := newWorld(t, 1)
	files, forked := map[string]string{}, map[string]string{}
	for i := range originals {
		files[fmt.Sprint("f", i, ".go")] = fmt.Sprintln("common original", i)
	}
	for i := range 2000 {
		path := fmt.Sprint("f", i, []string{".go", "_test.go"}[i%2])
		forked[path] = fmt.Sprintln([]string{"common fork", "uncommon", "func common() {} //", "nothing"}[i/2%4], i)
	}
	for i := range 100 {
		forked[fmt.Sprint("copy", i, ".go")] = fmt.Sprintln("common original", i)
	}
	w.setWord(1, access.Public(1, 500))
	w.setWord(2, access.Public(1, 0).With(true, false))
	w.setWord(3, access.Private(3).With(true, false))
	w.push(1, files)
	w.push(2, forked)
	w.push(3, filesWith("common", 30, "private"))
	w.settle(w.shards[0])
	return w
}

func TestAPageOfForksTakesNoWorkForEachBetterFile(t *testing.T) {
	t.Parallel()
	few, many := newForkedWorld(t, 3000), newForkedWorld(t, 12_000)
	for _, source := range []string{"content:common is:fork", "content:common is:test"} {
		work := func(w *world) uint64 {
			resp := w.search(&wire.SearchRequest{View: w.now(source), Limit: 600}, member())
			require.NotEmpty(t, resp.Hits)
			return resp.Work.IndexNs
		}
		assert.Less(t, work(many), work(few)*3/2, source)
	}
}

func TestPagesOfForksAndTestsAgreeWithTheModel(t *testing.T) {
	t.Parallel()
	w := newForkedWorld(t, 2000)
	for _, source := range []string{"common is:fork", "common is:test", "original is:fork", "original is:test", "common is:fork NOT is:test", "/c.mmon/ is:fork lang:go"} {
		for _, run := range []scan.Run{member(), member(3)} {
			req := all(w.now(source))
			req.Limit = 300
			w.check(req, run)
		}
	}
}

// newWorldOfCopies has forks that only copy better files. One in 40 of those has both "left" and "right", and a few are in forks of earlier tiers.
func newWorldOfCopies(t *testing.T, copies int) *world {
	w := newWorld(t, 1)
	files, popular, private := map[string]string{}, map[string]string{}, map[string]string{}
	for i := range copies {
		path := fmt.Sprint("f", i, ".go")
		sides := []string{"left", "right"}[i%2]
		if i%40 == 39 {
			sides = "left right"
		}
		files[path] = fmt.Sprintln([]string{"shared", "unshared", "func shared() {} //"}[i%3], sides, i)
		if i < 20 {
			popular[path] = files[path]
		} else if i < 25 {
			private[path] = files[path]
		}
	}
	w.setWord(1, access.Public(1, 500))
	w.setWord(2, access.Public(1, 0).With(true, false))
	w.setWord(3, access.Private(3).With(true, false))
	w.setWord(4, access.Public(1, 500).With(true, false))
	w.push(1, files)
	w.push(2, files)
	w.push(3, private)
	w.settle(w.shards[0])
	w.push(4, popular)
	return w
}

func TestAPageOfForksTakesNoWorkForEachCopy(t *testing.T) {
	t.Parallel()
	work := func(copies int) uint64 {
		w := newWorldOfCopies(t, copies)
		resp := w.search(&wire.SearchRequest{View: w.now("content:/left.*right/ is:fork"), Limit: 5}, member(3))
		require.Len(t, resp.Hits, 5)
		return resp.Work.IndexNs
	}
	assert.Less(t, work(8000), work(3000)*3/2)
}

func TestPagesOfCopiesAgreeWithTheModel(t *testing.T) {
	t.Parallel()
	w := newWorldOfCopies(t, 1200)
	for _, source := range []string{"shared is:fork", "left right is:fork", "/shared|f1/ is:fork", "shared is:fork path:f1"} {
		for _, run := range []scan.Run{member(), member(3), admin} {
			req := all(w.now(source))
			req.Limit = 250
			w.check(req, run)
		}
	}
}

func TestHiddenForksDoNotChooseThePass(t *testing.T) {
	t.Parallel()
	work := func(hiddenWord string) float64 {
		w := newForkedWorld(t, 2000)
		w.setWord(4, access.Private(4).With(true, false))
		w.push(4, filesWith(hiddenWord, 6000, "hidden"))
		w.settle(w.shards[0])
		return float64(w.search(&wire.SearchRequest{View: w.now("content:original is:fork"), Limit: 50}, member(3)).Work.IndexNs)
	}
	const mostNanoseconds = 60_000 // The other pass would take two milliseconds more.
	require.InDelta(t, work("unguessed"), work("original"), mostNanoseconds)
}

func TestAWordThatNoForkHasTakesNoWorkForEachFileThatHasIt(t *testing.T) {
	tier.Integration(t)
	t.Parallel()
	work := func(originals int) uint64 {
		w := newForkedWorld(t, 0)
		w.push(1, filesWith("upstream", originals, "only"))
		w.settle(w.shards[0])
		resp := w.search(&wire.SearchRequest{View: w.now("content:upstream is:fork"), Limit: 50}, member())
		require.Empty(t, resp.Hits)
		return resp.Work.IndexNs
	}
	const few, many, nanosecondsEach = 3000, 12_000, 20
	require.Less(t, work(many), work(few)+(many-few)*nanosecondsEach)
}

func TestARepositoryIsAForkFromTheEntryThatSaysSo(t *testing.T) {
	tier.Integration(t)
	t.Parallel()
	w := newForkedWorld(t, 3000)
	var epochs []uint64
	for _, isFork := range []bool{true, false} {
		word := access.Public(1, 500).With(isFork, false)
		w.deferWord(1, word)
		w.check(all(w.addRefilings(w.now("content:original is:fork"), member().Reader)), member())
		w.setWord(1, word)
		w.check(all(w.now("content:original is:fork")), member())
		epochs = append(epochs, w.epoch())
	}
	w.check(all(view("content:original is:fork", epochs[0], epochs[1])), member())
}
