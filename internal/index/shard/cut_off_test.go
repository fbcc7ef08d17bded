package shard

import (
	"encoding/binary"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/index/access"
	"github.com/spur-search/spur/internal/index/scan"
	"github.com/spur-search/spur/internal/search/rank"
	"github.com/spur-search/spur/internal/wire"
	"github.com/spur-search/spur/test/tier"
)

// before returns the cut-off that ends where a class begins.
func before(class rank.Class) []byte {
	return binary.BigEndian.AppendUint16(nil, uint16(scan.RankOf(class, 0)))
}

// A search that its limit ends uses no bound. One with that last hit as its cut-off does, and no caller may be able to tell them apart.
func TestACutOffAtAnyHitGivesThePageAndTheChargeOfAWholeScan(t *testing.T) {
	t.Parallel()
	for _, seed := range seeds(tier.Size(*histories/4, 2)) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			h := newHistory(t, seed)
			h.unusual = false // Its requests say nothing of repositories that are opening.
			for range 6 {
				for range 8 {
					h.step()
				}
				for range tier.Size(40, 15) {
					h.compareCutOffs(h.onRefs(h.query(pick(h.Rand, 0, 0, 1, 2))), scan.Run{Reader: h.caller()})
				}
			}
		})
	}
}

func (h *history) compareCutOffs(source string, run scan.Run) {
	run.Ranker = run.Reader
	view := h.now(source)
	hits := h.world.ask(view).hits(run, false)
	for range min(len(hits), 4) {
		first := h.IntN(min(len(hits), pick(h.Rand, 1, 1, 30)))
		last := min(len(hits)-1, first+pick(h.Rand, 0, 0, 2, 10))
		var after []byte
		if first > 0 {
			after = hits[first-1].key
		}
		byLimit := h.search(&wire.SearchRequest{View: view, After: after, Limit: uint32(last + 1 - first)}, run)
		byCutOff := h.search(&wire.SearchRequest{View: view, After: after, Limit: 1000, Until: hits[last].key}, run)
		require.Len(h.t, byCutOff.Hits, last+1-first, "%q until %x", source, hits[last].key)
		byLimit.Covered = nil
		visible(byLimit.Work)
		visible(byCutOff.Work)
		require.Equal(h.t, byLimit.String(), byCutOff.String(), "%q until %x", source, hits[last].key)
	}
}

// A caller plants candidates for a guess at a name, so that a shard which searched for it would stop at its budget.
func TestAFileThatWasOncePublicChangesNoAnswerToASearchWithACutOff(t *testing.T) {
	planted := map[string]string{}
	for i := range 2000 {
		planted[fmt.Sprint("planted/", i, ".go")] = fmt.Sprintf("package p%d\n\n// secretLaunch retLaunchCode\nfunc other() {}\n", i)
	}
	secret := map[string]string{"secretLaunchCode.go": "package a\n\nfunc secretLaunchCode() {}\n"}
	for name, withdraw := range map[string]func(*world){
		"deleted":      func(w *world) { w.push(2, map[string]string{"secretLaunchCode.go": deleted}) },
		"made private": func(w *world) { w.setWord(2, access.Private(othersList)) },
	} {
		t.Run(name, func(t *testing.T) {
			never, once := newWorld(t, 1), newWorld(t, 1)
			once.push(2, secret)
			for _, w := range []*world{never, once} {
				w.push(1, planted)
				w.settle(w.shards[0])
			}
			require.Equal(t, []string{"2:secretLaunchCode.go"}, once.find("secretLaunchCode", scan.Run{}))
			withdraw(once)
			stops := 0
			for _, source := range []string{"secretLaunchCode", "secret launch code", `/func\s+secretLaunchCode/`, "/secretLaunchCode|absent/"} {
				for class := range rank.Classes + 1 {
					answer := func(w *world) *wire.SearchResponse {
						resp := w.search(&wire.SearchRequest{View: w.now(source), Limit: 3, Until: before(class), BudgetUs: 100, CountOversized: true}, member(1))
						resp.Work.IndexNs = 0
						return resp
					}
					want := answer(never)
					require.Equal(t, want.String(), answer(once).String(), "%q before class %d", source, class)
					if want.OutOfBudget {
						stops++
					}
				}
			}
			require.Positive(t, stops, "the planted files must be candidates")
		})
	}
}

func TestACutOffAmongDefinitionsSparesAShardTheListsOfTheTerms(t *testing.T) {
	work := func(uses int) (byBound, byCover uint64) {
		w, files := newWorld(t, 1), map[string]string{}
		for i := range 3000 {
			files[fmt.Sprint(i, ".go")] = fmt.Sprintf("package p%d\n\nfunc f() { %s }\n", i, strings.Repeat("parseHeader()", min(1, max(0, uses-i))))
		}
		w.push(1, files)
		w.settle(w.shards[0])
		ask := func(until []byte) uint64 {
			resp := w.search(&wire.SearchRequest{View: w.now("parseHeader"), Limit: 3, Until: until}, member(1))
			require.Empty(t, resp.Hits)
			return resp.Work.IndexNs
		}
		return ask(before(rank.Named)), ask(append(before(rank.WordExactly), 0, 0, 0, 0, 1))
	}
	unused, _ := work(0)
	used, byCover := work(100)
	require.Equal(t, unused, used)
	require.Less(t, used, byCover)
}
