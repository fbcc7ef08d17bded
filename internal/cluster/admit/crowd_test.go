package admit

import (
	"context"
	"fmt"
	"runtime"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// The few that stay at high priority keep the shards' wait under what the intake tolerates, so it sets no limit.
func TestACrowdThatOverrunsOneCoreIsRefusedQuicklyAndNeverLetInAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const perSecond, seconds, work = 2000, 6, 2 * time.Millisecond
		q, shards := New(), &modelGateway{}
		q.Watch(func() time.Duration { return 0 })
		q.Report(Load{Cores: 8})
		var mu sync.Mutex
		var waits, refusals []time.Duration
		search := func(caller Caller) {
			began := time.Now()
			ctx, cancel := context.WithTimeout(t.Context(), 500*time.Millisecond)
			defer cancel()
			ticket, err := q.Enter(ctx, caller, Need{Work: work, Begins: true})
			took, list := time.Since(began), &refusals
			if err == nil {
				took, list = shards.book(work), &waits
				time.Sleep(took)
				q.Report(Load{Cores: 8, HighPriorityWait: took, LowPriorityWait: work})
				ticket.Leave()
			}
			mu.Lock()
			defer mu.Unlock()
			*list = append(*list, took)
		}
		var searches sync.WaitGroup
		for i := range perSecond * seconds {
			searches.Go(func() { search(user(fmt.Sprint(i % 500))) })
			time.Sleep(time.Second / perSecond)
		}
		searches.Wait()
		slices.Sort(refusals)
		require.Greater(t, time.Duration(len(waits))*work, seconds*time.Second*9/10, "the core is kept busy")
		require.Less(t, refusals[len(refusals)/2], longestLine)
		require.Less(t, slices.Max(waits), 900*time.Millisecond)
	})
}

func TestLongStepsWaitHereOnlyWhileACrowdFillsTheCores(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := withEightCores()
		long := Need{Work: time.Second, Background: true}
		overload(q)
		enter(t, q, user("first"), long)
		enter(t, q, user("second"), long)
		for i := range leastCrowd - 1 {
			enter(t, q, user(fmt.Sprint(i)), brief)
		}
		_, err := try(t, q, user("third"), long)
		require.Error(t, err)
		report(q, 0, time.Second)
		enter(t, q, user("third"), long)
	})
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
