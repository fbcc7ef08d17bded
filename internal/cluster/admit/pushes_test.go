package admit

import (
	"context"
	"fmt"
	"runtime"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// playPushes offers a gateway with one core 2,000 pushes a second, for ten seconds. It returns the pushes a second of the last five.
func playPushes(searches func(at time.Duration) searchState) (perSecond int) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	began := time.Now()
	pushes, late := pushCeiling{lastStep: began}, 0
	for at := time.Duration(0); at < 10*time.Second; at += time.Millisecond / 2 {
		now := began.Add(at)
		if pushes.turns == nil || pushes.turns.AllowN(now, 1) {
			pushes.begin(now)
			if at >= 5*time.Second {
				late++
			}
		}
		if now.Sub(pushes.lastStep) >= pushStep {
			pushes.endStep(searches(at), now)
		}
	}
	return late / 5
}

func TestPushesKeepTheManualsLeastRateWhateverSearchesDo(t *testing.T) {
	for _, searches := range []searchState{{strain: 50}, {strain: 4, areMany: true}, {strain: 4, areMany: true, areHeld: true, fillCores: true}} {
		require.InDelta(t, 25, playPushes(func(time.Duration) searchState { return searches }), 1, "%+v", searches)
	}
}

func TestBriefStallsAndShortDelaysSlowNoPush(t *testing.T) {
	require.Equal(t, 2000, playPushes(func(at time.Duration) searchState {
		if at%time.Second < 3*pushStep/2 {
			return searchState{strain: 50, areMany: true}
		}
		return searchState{strain: 1, areMany: true}
	}))
}

func TestPushesHaveNoCeilingOnceSearchesHaveGone(t *testing.T) {
	var pushes pushCeiling
	now := time.Now()
	for range lastingSteps {
		now = now.Add(pushStep)
		pushes.endStep(searchState{strain: 50}, now)
	}
	require.NotNil(t, pushes.begin(now.Add(searchesGone)))
	require.Nil(t, pushes.begin(now.Add(2*searchesGone)))
}

func TestPushesDoNotTakeTheRoomThatRefusedSearchesLeave(t *testing.T) {
	require.InDelta(t, leastPushesPerCore, playPushes(func(at time.Duration) searchState {
		if at < 4*time.Second {
			return searchState{strain: 10, areMany: true, areHeld: true}
		}
		return searchState{areMany: true, areHeld: true}
	}), 1)
}

func TestAFloodOfPushesGrowsStepByStepAndNotAtAllOnFullShards(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	pushesBySecond := func(lowWait time.Duration) (begun [4]int) {
		synctest.Test(t, func(t *testing.T) {
			q := New()
			q.Watch(func() time.Duration { return 0 })
			var searches sync.WaitGroup
			defer searches.Wait()
			searches.Go(func() {
				for range 500 {
					enter(t, q, user("ann"), Need{Work: time.Millisecond, Begins: true}).Leave()
					q.Report(Load{Cores: 8, LowPriorityWait: lowWait})
					time.Sleep(10 * time.Millisecond)
				}
			})
			time.Sleep(time.Second)
			began := time.Now()
			for time.Since(began) < 4*time.Second {
				begun[time.Since(began)/time.Second]++
				require.NoError(t, q.AwaitPushTurn(t.Context()))
				time.Sleep(time.Millisecond)
			}
		})
		return begun
	}
	onFreeCores, onFullCores := pushesBySecond(0), pushesBySecond(longWait)
	require.Less(t, onFreeCores[0], 300)
	require.Equal(t, 1000, onFreeCores[3])
	require.InDelta(t, unusedBy*leastPushesPerCore, onFullCores[3], 5)
}

func TestPushesGiveWayToACrowdThatWaitsThoughNoCoreIsReportedFull(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := withEightCores()
		q.Watch(func() time.Duration { return 0 })
		ctx, cancel := context.WithTimeout(t.Context(), 4*time.Second)
		defer cancel()
		var searches sync.WaitGroup
		defer searches.Wait()
		searches.Go(func() {
			for i := 0; ctx.Err() == nil; i++ {
				searches.Go(func() {
					patience, cancel := context.WithTimeout(ctx, 500*time.Millisecond)
					defer cancel()
					if ticket, err := q.Enter(patience, user(fmt.Sprint(i)), Need{Work: time.Millisecond, Begins: true, Memory: Memory / 100}); err == nil {
						time.Sleep(300 * time.Millisecond) // The catalog is slow.
						ticket.Leave()
					}
				})
				time.Sleep(2 * time.Millisecond)
			}
		})
		pushes := 0
		for q.AwaitPushTurn(ctx) == nil {
			pushes++
			time.Sleep(time.Millisecond / time.Duration(runtime.GOMAXPROCS(0)))
		}
		require.Less(t, pushes, 4*2*unusedBy*leastPushesPerCore*runtime.GOMAXPROCS(0))
	})
}
