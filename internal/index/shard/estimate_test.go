package shard

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/base/blob"
	"github.com/spur-search/spur/internal/base/cost"
	"github.com/spur-search/spur/internal/index/access"
	"github.com/spur-search/spur/internal/wire"
	"github.com/spur-search/spur/test/tier"
)

// slowRegex has more states than a DFA can keep. Only slowMatch matches it.
const slowRegex, slowMatch = `content:/[a-m][a-z ]{18}[n-z] [0-9a-f]{3}\d[a-z]/`, "abbbbbbbbbbbbbbbbbbz abc1x\n"

// slowFiles are all candidates for slowRegex.
func slowFiles(random *rand.Rand, count, lines int, ending string) map[string]string {
	files := map[string]string{}
	for i := range count {
		var text []byte
		for range lines {
			for range 97 {
				text = append(text, "abcdefghijklmnopqrstuvwxyz    "[random.IntN(30)])
			}
			text = append(text, " 1\n"...)
		}
		files[fmt.Sprint(i, ".txt")] = string(text) + ending
	}
	return files
}

func hexIDs(random *rand.Rand, count int) (ids []string) {
	for range count {
		ids = append(ids, fmt.Sprintf("%08x", random.Uint32()))
	}
	return ids
}

func hexFunctions(random *rand.Rand, count int) map[string]string {
	files := map[string]string{}
	for i := range count {
		text := "package p\n"
		for range 100 {
			text += fmt.Sprintf("func F%s() int { return 0x%s }\n", strings.Join(hexIDs(random, 3), ""), strings.Join(hexIDs(random, 4), ""))
		}
		files[fmt.Sprint(i, ".go")] = text
	}
	return files
}

// pushPopular adds files that rank before those of any other push.
func pushPopular(w *world, files map[string]string) {
	w.setWord(2, access.Public(1, 10_000))
	w.push(2, files)
}

// judge asks for a page as a gateway does, and returns how far it got, and whether the page was refused.
func (w *world) judge(source string, files int, limit time.Duration) (p cost.Progress, refused bool) {
	p = cost.Progress{Asked: 1, Shards: 1, Wanted: files + 1}
	req := &wire.SearchRequest{View: w.now(source), BudgetUs: uint64(min(cost.Allowance, limit/64).Microseconds())}
	for {
		req.Limit = uint32(p.Wanted - p.Hits)
		resp := w.search(req, admin)
		if spent := cost.Charged(resp.Work); spent >= p.Spent {
			p.Halfway = cost.Mark{Spent: p.Spent, Hits: p.Hits}
		}
		p.Spent, p.Hits = p.Spent+cost.Charged(resp.Work), p.Hits+len(resp.Hits)
		p.Remaining, p.Doubtful = time.Duration(resp.Work.RemainingUs)*time.Microsecond, time.Duration(resp.Work.DoubtfulUs)*time.Microsecond
		if !resp.OutOfBudget {
			return p, false
		}
		budget, tooBroad := p.Decide(limit)
		if tooBroad {
			return p, true
		}
		req.After, req.BudgetUs, req.FurtherUs = resp.Covered, uint64(budget.Microseconds()), 1
	}
}

// Each page's cost is measured, and it is then judged against limits on either side of that.
func TestRefusalsAreFairInBothDirections(t *testing.T) {
	tier.Integration(t)
	t.Parallel()
	type page struct {
		query string
		files int
		push  func(*world, *rand.Rand)
		// sure means that the estimate alone can tell that the page is affordable.
		sure bool
	}
	scale := tier.Size(1, 2)
	barren := func(w *world, random *rand.Rand) { w.push(1, slowFiles(random, 800/scale, 20, "")) }
	symbolRegex := `symbol:/[0-%d].{18}[89a-f]\d\d[g-z]/`
	for name, page := range map[string]page{
		"no match":                {slowRegex, 50, barren, true},
		"no match, and a limit 1": {slowRegex, 1, barren, true},
		"the best files have no match, and all others do": {slowRegex, 50, func(w *world, random *rand.Rand) {
			pushPopular(w, slowFiles(random, 500/scale, 20, ""))
			w.push(1, slowFiles(random, 5000/scale, 20, slowMatch))
		}, false},
		"most of the page comes at once": {slowRegex, 50, func(w *world, random *rand.Rand) {
			pushPopular(w, slowFiles(random, 47, 1, slowMatch))
			barren(w, random)
		}, true},
		"the allowance ends in the first file": {slowRegex, 50, func(w *world, random *rand.Rand) {
			w.push(1, slowFiles(random, 40/scale, 1500, ""))
		}, true},
		"one huge file is among the first by id": {`content:/[a-z]{12}\s{9}1/`, 50, func(w *world, random *rand.Rand) {
			w.push(1, slowFiles(random, 20_000/scale, 10, "          1\n"))
			w.push(1, map[string]string{"huge.txt": withLowID(strings.Repeat(slowFiles(random, 1, 10, "          1\n")["0.txt"], 8000/scale))})
		}, true},
		"a DFA is costly to build, and then cheap": {"content:/" + strings.Join(hexIDs(rand.New(rand.NewPCG(9, 9)), 250), "|") + "/", 50, func(w *world, random *rand.Rand) {
			w.push(1, hexFunctions(random, 1000/scale))
		}, false},
		"several symbol: regexes": {fmt.Sprintf(symbolRegex+" OR "+symbolRegex, 7, 6), 50, func(w *world, random *rand.Rand) {
			w.push(1, hexFunctions(random, 1000/scale))
		}, true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, 1)
			page.push(w, rand.New(rand.NewPCG(1, 1)))
			work := w.search(&wire.SearchRequest{View: w.now(page.query), Limit: uint32(page.files + 1)}, admin).Work
			measured := cost.Charged(work)
			require.Greater(t, measured, cost.Total(work)/4, "much of the work is charged")

			_, refused := w.judge(page.query, page.files, measured*31/10)
			require.False(t, refused, "a page of a third of the limit")
			if page.sure {
				_, refused = w.judge(page.query, page.files, measured*3/2)
				require.False(t, refused, "a page of two thirds of the limit")
			}
			progress, refused := w.judge(page.query, page.files, measured/10)
			require.True(t, refused, "a page of ten times the limit")
			require.Less(t, progress.Spent, measured/2, "it is refused long before its end")
			require.Greater(t, progress.Spent+progress.Longest(), measured/2, "a hint to wait for twice as long must work")
		})
	}
}

// withLowID adds a line that puts a text among the first 256th of all ids.
func withLowID(text string) string {
	for n := 0; ; n++ {
		if id, _ := blob.Hash(fmt.Appendf(nil, "%s%d\n", text, n)); id[0] == 0 {
			return fmt.Sprintln(text + fmt.Sprint(n))
		}
	}
}

func TestABriefRoundEndsThoughLittleIsCharged(t *testing.T) {
	tier.Integration(t)
	t.Parallel()
	w := newWorld(t, 1)
	w.push(1, numbered(40_000, "alpha"))
	req := &wire.SearchRequest{View: w.now("path:dir" + strings.Repeat(" NOT path:zzz", 200) + " NOT path:.go"), BudgetUs: uint64(cost.Allowance.Microseconds())}
	whole := w.search(req, admin)
	require.False(t, whole.OutOfBudget)
	require.Greater(t, cost.Total(whole.Work), 2*cost.Brief(1))

	req.Brief = true
	brief := w.search(req, admin)
	require.True(t, brief.OutOfBudget)
	require.Less(t, cost.Total(brief.Work), cost.Brief(1)+cost.Allowance)
}

func TestAWideRoundsScansEstimateTheRestFromFewerFiles(t *testing.T) {
	w := newWorld(t, 1)
	w.push(1, slowFiles(rand.New(rand.NewPCG(1, 1)), 1000, 2, ""))
	w.settle(w.shards[0])
	stopped := func(shards uint32) *wire.Work {
		resp := w.search(&wire.SearchRequest{View: w.now(slowRegex), Shards: []uint32{0}, OfShards: shards, BudgetUs: 100}, admin)
		require.True(t, resp.OutOfBudget)
		return resp.Work
	}
	alone, wide := stopped(1), stopped(2000)
	require.Less(t, wide.IndexNs, alone.IndexNs/2)
	require.InEpsilon(t, alone.RemainingUs, wide.RemainingUs, 0.3)
}
