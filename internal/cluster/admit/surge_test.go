package admit

import (
	"runtime"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/test/knownbug"
)

func requireAdmittedSearchesEndInTime(t *testing.T, perSecond int) {
	synctest.Test(t, func(t *testing.T) {
		answers, _ := offerThroughMany(t, &modelGateway{}, perSecond, 3)
		require.Less(t, slices.Max(answers), time.Second)
	})
}

func TestASurgeOfThreeTimesTheCapacityIsRefusedInTime(t *testing.T) {
	requireAdmittedSearchesEndInTime(t, 3*capacity)
}

func TestASurgeOfTenTimesTheCapacityIsRefusedInTime(t *testing.T) {
	requireAdmittedSearchesEndInTime(t, 10*capacity)
}

func TestNoSearchIsHeldBackForPushesThatFillTheShardsCores(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	const roomInAStep = 30
	in, now := newIntake(), time.Now()
	in.delay = func() time.Duration { return 0 }
	var lately []time.Time
	for range 10_000 {
		now = now.Add(time.Millisecond)
		if in.pushes.turns == nil || in.pushes.turns.AllowN(now, 1) {
			in.pushes.begin(now)
			lately = append(lately, now)
		}
		lately = slices.DeleteFunc(lately, func(began time.Time) bool { return now.Sub(began) > throttleStep })
		var load Load
		if len(lately) > roomInAStep {
			load.BusierWait = 4 * toleratedWait
		}
		in.report(load, now)
		in.observe(now)
		require.True(t, in.hasTurn(now))
		in.take(now)
	}
}

func TestNoSearchIsHeldBackForPushesOnCoresThatWereNearlyFull(t *testing.T) {
	knownbug.Expect(t, "pushes at their least rate can tip cores that were nearly full", "searches were held back")
	_, heldBack := playPushes(func(_ time.Duration, lately int) time.Duration {
		if lately > 1 {
			return 5 * toleratedDelay
		}
		return time.Millisecond
	})
	require.Zero(t, heldBack, "searches were held back")
}

func TestSlowAnswersAloneRefuseNoneOfASurgeThroughManyGateways(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := newModelGateway(800 * time.Millisecond)
		g.queue.CountGateways(20)
		_, refusals := g.offer(t, "user", 2000, capacity/2, 3)
		require.Empty(t, refusals)
	})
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
