package shard

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/base/cost"
	"github.com/spur-search/spur/internal/index/access"
	"github.com/spur-search/spur/internal/index/scan"
	"github.com/spur-search/spur/internal/wire"
)

func TestRankIsRoleThenPopularity(t *testing.T) {
	w := newWorld(t, 3)
	w.setWord(2, access.Public(1, 5000))
	w.push(1, map[string]string{"a.go": "alpha 1\n", "a.md": "alpha 2\n", "a_test.go": "alpha 3\n"})
	w.push(2, map[string]string{"b.go": "alpha 4\n", "vendor/b.go": "alpha 5\n"})
	require.Equal(t, []string{"2:b.go", "1:a.go", "1:a.md", "1:a_test.go", "2:vendor/b.go"}, w.find("alpha", scan.Run{}))
}

func TestFilesMoveUpWhenTheirRepositoryGainsStars(t *testing.T) {
	w := newWorld(t, 1)
	w.push(1, numbered(200, "alpha one"))
	w.push(2, numbered(200, "alpha two"))
	w.settle(w.shards[0])
	before := w.epoch()
	w.setWord(2, access.Public(1, 5000))
	require.Equal(t, 200, w.shards[0].state.current.contents[0].promoted.Count())
	for _, source := range []string{"alpha", "/alpha ... 77/", "NOT 5"} {
		w.check(all(w.now(source)), scan.Run{})
		w.check(all(view(source, before, w.epoch())), scan.Run{})
	}
}

func TestWholeQueryHoldsAtOneLocation(t *testing.T) {
	w := newWorld(t, 1)
	w.setWord(2, access.Private(1))
	w.push(1, map[string]string{"open.go": "alpha\n"})
	w.push(2, map[string]string{"hidden.py": "alpha\n"})
	require.Empty(t, w.find("alpha lang:python", scan.Run{}))
	require.Empty(t, w.find("hidden", scan.Run{}))
	require.Empty(t, w.find("alpha path:open repo:o/2", admin))
	require.Equal(t, []string{"2:hidden.py"}, w.find("alpha NOT open", admin))
}

func TestWorkCountsOnlyWhatMustBeRead(t *testing.T) {
	w := newWorld(t, 1)
	w.setWord(2, access.Private(1))
	w.push(1, numbered(500, "alpha"))
	w.push(2, numbered(500, "alpha hidden"))
	w.push(3, map[string]string{"one.go": "alpha\n"})
	w.settle(w.shards[0])
	work := func(req *wire.SearchRequest) *wire.Work { return w.search(req, scan.Run{}).Work }

	require.Less(t, work(all(w.now("hidden"))).VerifiedBytes, uint64(500), "only the index's few false positives")
	require.EqualValues(t, 1, work(all(w.now("alpha repo:o/3"))).Candidates)
	require.EqualValues(t, 2, work(all(w.now("alpha"))).Candidates)
	late := all(w.now("alpha"))
	late.After = []byte{4}
	require.Zero(t, work(late).VerifiedBytes, "earlier pages' files aren't read again")
}

func TestAnswersAreRightWhereMostIsPrivate(t *testing.T) {
	w := newWorld(t, 1)
	for repo, files := range []int{2000, 20, 20} {
		w.setWord(uint32(repo+1), access.Private(uint32(repo+1)))
		w.push(uint32(repo+1), numbered(files, fmt.Sprint("alpha", repo)))
	}
	before := w.epoch()
	w.setWord(3, access.Private(2))
	for _, v := range []*wire.View{w.now("alpha"), view("alpha", before, w.epoch())} {
		w.check(all(v), member(2))
	}
}

func TestBudgetStopsInsideOneHugeFile(t *testing.T) {
	t.Parallel()
	for name, content := range map[string]string{"many lines": strings.Repeat("abc def\n", 1<<19), "one line": strings.Repeat("abc def ", 1<<19)} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 1)
			w.push(1, map[string]string{"huge.txt": content})
			resp := w.search(&wire.SearchRequest{View: w.now(`content:/\w\w\w\w/`), BudgetUs: 20}, admin)
			require.True(t, resp.OutOfBudget)
			require.NotEmpty(t, resp.Covered)
			require.NotZero(t, resp.Work.RemainingUs)
			require.Empty(t, resp.Hits)

			stop := errors.New("stop")
			_, err := scan.Search(t.Context(), w.shards, all(w.now(`content:/\w\w\w\w/`)), scan.Run{Yield: func(time.Duration) error { return stop }})
			require.ErrorIs(t, err, stop)
		})
	}
}

func TestRemainingCostEstimatesTheRest(t *testing.T) {
	w := newWorld(t, 40)
	w.push(1, numbered(4000, strings.Repeat("abc ", 50)))
	for _, source := range []string{`content:/\w\w\w\w\w/`, `/abc abc\w/`, `/abc\w/ repo:o/1`} {
		req := &wire.SearchRequest{View: w.now(source)}
		whole := cost.Charged(w.search(req, admin).Work)
		req.BudgetUs = uint64(whole.Microseconds() / 20)
		work := w.search(req, admin).Work
		require.InEpsilon(t, whole, estimatedWhole(work), 0.2, source)
	}
}

func TestRemainingCostIsNotMisledByTinyFilesThatRankFirst(t *testing.T) {
	w := newWorld(t, 2)
	w.setWord(2, access.Public(1, 5000))
	w.push(2, numbered(200, "x"))
	w.push(1, numbered(100, strings.Repeat("abc def\n", 8000)))
	req := &wire.SearchRequest{View: w.now(`content:/\w\w\w\w/`)}
	whole := cost.Charged(w.search(req, admin).Work)
	req.BudgetUs = uint64(whole.Microseconds() / 6)
	require.InEpsilon(t, whole, estimatedWhole(w.search(req, admin).Work), 0.3)
}

func TestASampleGoesFurtherDownTheOrderForTheSameWork(t *testing.T) {
	w := newWorld(t, 2)
	w.setWord(2, access.Public(1, 5000))
	w.push(2, numbered(2000, strings.Repeat("abc ", 50)))
	w.push(1, numbered(500, strings.Repeat("abcde ", 30)))
	req := &wire.SearchRequest{View: w.now(`content:/[a-z]{5}/`)}
	whole := w.search(req, admin)
	require.Len(t, whole.Hits, 500)

	req.BudgetUs = uint64(cost.Charged(whole.Work).Microseconds() / 4)
	require.Empty(t, w.search(req, admin).Hits)
	req.Rate = 0.2
	sample := w.search(req, admin)
	require.False(t, sample.OutOfBudget)
	require.InEpsilon(t, 100, len(sample.Hits), 0.3)
	require.Subset(t, whole.Hits, sample.Hits)
}

func estimatedWhole(work *wire.Work) time.Duration {
	return cost.Charged(work) + time.Duration(work.RemainingUs)*time.Microsecond
}

func TestSharedBlobIsRightInEachRepository(t *testing.T) {
	const repos = 600
	w := newWorld(t, 1)
	shared := map[string]string{"vendor/pad.js": "leftpad\n"}
	for repo := uint32(1); repo <= repos; repo++ {
		w.setWord(repo, access.Private(repo))
		w.push(repo, shared)
	}
	w.settle(w.shards[0])
	before, manyLists := w.epoch(), member(500, 580)
	manyLists.Reader.Lists.AddRange(5000, 9000)
	w.push(500, map[string]string{"vendor/pad.js": deleted})
	w.push(501, map[string]string{"vendor/pad.js": "rewritten\n"})
	w.setWord(502, public)
	w.setWord(503, 0)
	for range 2 {
		require.Equal(t, []string{"499:vendor/pad.js", "502:vendor/pad.js"}, w.find("leftpad", member(499, 500, 501, 503)))
		for _, source := range []string{"leftpad", "leftpad repo:o/590", "path:pad org:2", "leftpad NOT repo:o/502"} {
			for _, run := range []scan.Run{admin, {}, member(500, 590), manyLists} {
				w.check(all(w.now(source)), run)
				w.check(all(view(source, before, w.epoch())), run)
			}
		}
		w.settle(w.shards[0])
	}
	w.push(500, shared)
	require.Len(t, w.find("leftpad", admin), repos-2)
}

func TestExportPagesThroughTheEmptyFile(t *testing.T) {
	w := newWorld(t, 1)
	for repo := range uint32(6) {
		files := map[string]string{}
		for i := range 400 {
			files[fmt.Sprintf("pkg%d/__init__.py", i*int(repo+1))] = ""
		}
		w.push(repo+1, files)
	}
	w.settle(w.shards[0])
	for _, source := range []string{"__init__", "pkg77", "pkg2394", "repo:o/4"} {
		w.check(&wire.SearchRequest{View: w.now(source), Unranked: true, Detail: &wire.Detail{MaxLocations: 100, Unranked: true}}, admin)
		w.check(all(w.now(source)), admin)
	}
}

// A merge partitions these files as shared with private code, and they stay there when the private locations have gone.
func TestAPageStopsEarlyAmongFilesThatWereOncePrivate(t *testing.T) {
	walked := func(files int) uint64 {
		w := newWorld(t, 1)
		w.setWord(1, access.Private(1))
		w.push(1, numbered(files, "alpha"))
		w.setWord(1, public)
		w.settle(w.shards[0])
		w.horizon = w.epoch()
		w.apply(&wire.Update{})
		w.settle(w.shards[0])
		req := all(w.now("alpha"))
		req.Limit = 10
		resp := w.search(req, admin)
		require.Len(t, resp.Hits, 10)
		return resp.Work.IndexNs
	}
	require.Less(t, walked(4000), 2*walked(500))
}

func TestAPageStopsEarlyAmongFilesThatOthersHavePrivateCopiesOf(t *testing.T) {
	walked := func(files int, merged bool) uint64 {
		w := newWorld(t, 1)
		w.setWord(1, access.Private(1))
		w.setWord(3, access.Private(3))
		w.push(1, numbered(files, "alpha"))
		w.push(3, numbered(3, "alpha"))
		w.settle(w.shards[0])
		w.push(2, numbered(files, "alpha"))
		if merged {
			w.settle(w.shards[0])
		}
		w.check(all(w.now("alpha")), member(3))
		req := all(w.now("alpha"))
		req.Limit = 10
		return w.search(req, member(3)).Work.IndexNs
	}
	require.Less(t, walked(2000, true), 2*walked(300, true))
	require.Less(t, walked(2000, false), 2*walked(300, false))
}
