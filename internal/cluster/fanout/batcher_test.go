package fanout

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/wire"
)

func TestALoneRequestLeavesAtOnceAndThoseSoonAfterItTogether(t *testing.T) {
	bubble(t, func(t *testing.T) {
		const routes = 60
		gap := routes * gapPerRoute
		var d batcher
		groups := make([]*group, routes)
		for i := range groups {
			groups[i] = &group{route: &Route{}}
		}
		next := func(after time.Duration) []any {
			time.Sleep(after)
			wait, rotation := d.next(groups)
			return []any{wait, int(rotation)}
		}
		require.Equal(t, []any{time.Duration(0), 1}, next(0))
		require.Equal(t, []any{gap * 2 / 3, 2}, next(gap/3))
		require.Equal(t, []any{gap / 3, 2}, next(gap/3), "it shares the time and the twins")
		require.Equal(t, []any{gap * 2 / 3, 3}, next(gap*2/3))
		require.Equal(t, []any{time.Duration(0), 4}, next(2*gap))
	})
}

func TestOnlyAVeryLongRangeGetsALongerGapAndOnlyWhileTheCoresAreFull(t *testing.T) {
	var d batcher
	settledGap := func(routes int, coreWait time.Duration) (gap time.Duration) {
		d.routes, d.coreWait = routes, func() time.Duration { return coreWait }
		for range mostStretch / easeStep {
			gap = d.nextGap()
		}
		return gap
	}
	require.Equal(t, 60*gapPerRoute, settledGap(60, time.Second))
	require.Equal(t, longestGap+mostStretch, settledGap(500, time.Second))
	require.Equal(t, longestGap, settledGap(500, busyFrom))
}

func TestHedgesGoEarlyOnlyWithinTheirBudget(t *testing.T) {
	bubble(t, func(t *testing.T) {
		var d batcher
		require.Zero(t, d.forRepeats(1), "no batch is pending")
		const far = time.Hour
		d.last = clock() + far
		early := 0
		for range time.Second / hedgeStep {
			for range 10 {
				if wait := d.forRepeats(1); wait <= hedgeStep {
					early++
				} else {
					require.Equal(t, d.last-clock(), wait)
				}
			}
			time.Sleep(hedgeStep)
		}
		require.InDelta(t, int(savedEarlyHedges+time.Second/earlyHedgeEvery), early, 2)
	})
}

func TestACancelledSearchDelaysNoOther(t *testing.T) {
	bubble(t, func(t *testing.T) {
		c := newWideCluster()
		searcher := &c.gateways[0]
		for i := range c.gateways {
			c.gateways[i].in.slowBy(2 * time.Millisecond)
		}
		ctx, cancel := context.WithCancel(t.Context())
		time.AfterFunc(time.Millisecond/2, cancel)
		searcher.Search(ctx, &wire.SearchRequest{View: &wire.View{}, Shards: c.shards}, 0)
		require.Equal(t, []int{1, leastRange}, []int{int(searcher.batcher.count), searcher.batcher.routes})
	})
}

func TestSearchesThatAreNotWideWaitForABatchOnlyInACrowd(t *testing.T) {
	bubble(t, func(t *testing.T) {
		p := newPairs()
		batchesFor := func(together int) uint64 {
			before := p.batcher.count
			var searches sync.WaitGroup
			for range together {
				searches.Go(func() { p.searchTimes(t, 1) })
			}
			searches.Wait()
			return p.batcher.count - before
		}
		require.EqualValues(t, 2, batchesFor(crowd+10), "the first past the crowd leaves at once, and the rest together")
		time.Sleep(longestGap)
		require.Zero(t, batchesFor(crowd))
	})
}

func TestAnOwnersPartsAreNoCrowdForANarrowSearch(t *testing.T) {
	bubble(t, func(t *testing.T) {
		c := newWideCluster()
		owner := &c.gateways[0]
		owner.out.slowBy(10 * time.Millisecond)
		var searches sync.WaitGroup
		defer searches.Wait()
		for range 2 * crowd {
			searches.Go(func() { c.search(t, c.gateways[1].Owners, &wire.View{}) })
		}
		time.Sleep(time.Millisecond)
		inOtherRange := c.shards[len(c.shards)-2*crowdingRoutes:]
		found, _ := owner.Search(t.Context(), &wire.SearchRequest{View: &wire.View{}, Shards: inOtherRange}, 0)
		require.Len(t, found.Answered, len(inOtherRange))
		require.Equal(t, leastRange, owner.batcher.routes)
	})
}
