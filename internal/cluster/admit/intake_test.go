package admit

import (
	"context"
	"fmt"
	"math"
	"runtime"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// capacity is the searches a second that a modelGateway has the core for.
const capacity = 200

// modelGateway does each search's work on one core, in the order of arrival, and then waits for the shards.
type modelGateway struct {
	queue      *Queue
	shardsTake time.Duration
	// shards, if set, do as much work again for each search, and report their wait as they begin on it.
	shards *modelGateway

	mu        sync.Mutex
	busyUntil time.Time
}

func newModelGateway(shardsTake time.Duration) *modelGateway {
	g := &modelGateway{queue: New(), shardsTake: shardsTake}
	g.queue.Watch(func() time.Duration { return g.book(0) })
	g.queue.Report(Load{Cores: 1000})
	return g
}

// book returns how long it is until some more work will be done.
func (g *modelGateway) book(work time.Duration) time.Duration {
	g.mu.Lock()
	defer g.mu.Unlock()
	wait := max(0, time.Until(g.busyUntil)) + work
	g.busyUntil = time.Now().Add(wait)
	return wait
}

func (g *modelGateway) search(t *testing.T, caller Caller) error {
	ctx, cancel := context.WithTimeout(t.Context(), 500*time.Millisecond)
	defer cancel()
	ticket, err := g.queue.Enter(ctx, caller, Need{Work: time.Millisecond, Begins: true})
	if err == nil {
		time.Sleep(g.book(time.Second/capacity) + g.shardsTake)
		if g.shards != nil {
			wait := g.shards.book(time.Second / capacity)
			time.Sleep(wait)
			g.queue.Report(Load{Cores: 1000, BusierWait: wait})
		}
		ticket.Leave()
	}
	return err
}

// offer sends searches at a rate, from so many callers in turn. It returns how long each answer and each refusal took.
func (g *modelGateway) offer(t *testing.T, name string, callers, perSecond, seconds int) (answers, refusals []time.Duration) {
	var searches sync.WaitGroup
	for i := range perSecond * seconds {
		searches.Go(func() {
			began := time.Now()
			err := g.search(t, user(fmt.Sprint(name, i%callers)))
			g.mu.Lock()
			defer g.mu.Unlock()
			if err == nil {
				answers = append(answers, time.Since(began))
			} else {
				refusals = append(refusals, time.Since(began))
			}
		})
		time.Sleep(time.Second / time.Duration(perSecond))
	}
	searches.Wait()
	return answers, refusals
}

func TestAGatewayThatIsOfferedThreeTimesItsCapacityStillDeliversIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const seconds = 10
		g := newModelGateway(10 * time.Millisecond)
		answers, refusals := g.offer(t, "user", 2000, 3*capacity, seconds)
		t.Log(len(answers), "answers")
		require.Greater(t, len(answers), capacity*seconds*8/10)
		require.Less(t, slices.Max(answers), time.Second)
		require.Less(t, slices.Max(refusals), longestLine)

		g.offer(t, "user", 2000, capacity/2, 5)
		require.Equal(t, math.Inf(1), g.queue.State().Intake)
	})
}

func TestThoseWhoOverloadAGatewayAreRefusedAndOthersAreNot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := newModelGateway(10 * time.Millisecond)
		var flood sync.WaitGroup
		defer flood.Wait()
		flood.Go(func() { g.offer(t, "agent", 30, 3*capacity, 5) })
		_, refusals := g.offer(t, "person", 50, capacity/10, 5)
		require.Empty(t, refusals)
	})
}

func TestALongDelayThatRefusalsDoNotMendLeavesTheCeilingAboveTheLeastRate(t *testing.T) {
	const least, tooLong = 50, 4
	bound, now := throttle{tolerated: toleratedDelay, leastRate: least}, time.Now()
	for range 100 {
		bound.adjust(measure{delay: tooLong * toleratedDelay, lasted: throttleStep, asked: 1000, used: 1000}, now)
	}
	require.Greater(t, bound.rateAt(0), steepestFall*tooLong*least)
}

// offerThroughMany spreads searches over gateways that share their shards. It returns how long each answer and each refusal took.
func offerThroughMany(t *testing.T, shards *modelGateway, perSecond, seconds int) (answers, refusals []time.Duration) {
	const gateways = 20
	var took, refused [gateways][]time.Duration
	var offers sync.WaitGroup
	for i := range gateways {
		g := newModelGateway(0)
		g.shards = shards
		g.queue.CountGateways(gateways)
		offers.Go(func() { took[i], refused[i] = g.offer(t, "user", 2000, perSecond/gateways, seconds) })
		time.Sleep(time.Second/time.Duration(perSecond) + time.Microsecond)
	}
	offers.Wait()
	return slices.Concat(took[:]...), slices.Concat(refused[:]...)
}

func TestManyGatewaysLetFullShardsDeliverTheirCapacity(t *testing.T) {
	for _, perSecond := range []int{capacity * 3 / 2, 3 * capacity} {
		synctest.Test(t, func(t *testing.T) {
			const seconds = 30
			answers, _ := offerThroughMany(t, &modelGateway{}, perSecond, seconds)
			inTime := slices.DeleteFunc(answers, func(took time.Duration) bool { return took >= time.Second })
			t.Log(len(inTime)/seconds, "answers a second are in time")
			require.Greater(t, len(inTime), capacity*seconds*7/10)
		})
	}
}

func TestOneProcessOverloadsTheShardsOnlyByALongWaitThatItKeepsReporting(t *testing.T) {
	in, now := newIntake(), time.Now()
	isOverloaded := func(after, longestWait time.Duration) bool {
		now = now.Add(after)
		in.report(Load{LongestWait: longestWait}, now)
		return in.shardsWait(now) > toleratedWait
	}
	require.False(t, isOverloaded(0, 2*toleratedWait))
	require.True(t, isOverloaded(0, 10*toleratedWait))
	require.True(t, isOverloaded(longestFades, 0), "a search that it didn't answer")
	require.False(t, isOverloaded(longestFades, 0))
}

func TestOneStallOfAllShardsRefusesNobody(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		shards := &modelGateway{}
		time.AfterFunc(time.Second, func() { shards.book(shardsLasting) })
		_, refusals := offerThroughMany(t, shards, capacity/2, 5)
		require.Empty(t, refusals)
	})
}

// The shards may be slow because of code that the caller can't read, or because of the network.
func TestTheShardsTimeChangesNoRefusalAtTheIntake(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := newModelGateway(800 * time.Millisecond)
		_, refusals := g.offer(t, "user", 2000, capacity*9/10, 3)
		require.Empty(t, refusals)
		require.Equal(t, math.Inf(1), g.queue.State().Intake)
	})
}

func TestAGatewayThatStuttersRefusesNoneOfAFewSearches(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(ownCores))
	synctest.Test(t, func(t *testing.T) {
		g := newModelGateway(10 * time.Millisecond)
		g.queue.Watch(func() time.Duration { return 4 * toleratedDelay })
		_, refusals := g.offer(t, "user", 2000, 2*leastRatePerCore, 3)
		require.Empty(t, refusals)
	})
}
