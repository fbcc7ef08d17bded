package admit

import (
	"context"
	"fmt"
	"iter"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

var brief = Need{Work: time.Millisecond}

// try enters with a patience of a millisecond.
func user(name string) Caller { return Caller{Kind: User, Name: name} }

func try(t *testing.T, q *Queue, caller Caller, need Need) (*Ticket, error) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
	defer cancel()
	return q.Enter(ctx, caller, need)
}

func enter(t *testing.T, q *Queue, caller Caller, need Need) *Ticket {
	ticket, err := try(t, q, caller, need)
	require.NoError(t, err)
	return ticket
}

func withEightCores() *Queue {
	q := New()
	q.Report(Load{Cores: 8})
	return q
}

// report tells the queue the same thing every 10 ms.
func report(q *Queue, wait, lasting time.Duration) {
	for range lasting / (10 * time.Millisecond) {
		time.Sleep(10 * time.Millisecond)
		delay := wait * (toleratedDelay / longWait)
		q.Report(Load{Cores: q.Cores(), HighPriorityWait: wait, LowPriorityWait: wait, BusierWait: delay, Delays: Delays{InFlight: mostInFlight, Shards: delay}})
	}
}

func overload(q *Queue) { report(q, longWait, time.Second) }

// use has a caller keep so many cores busy for a second, as far as the queue lets it, while others do the same with a
// twentieth of a core each. It returns the cores that the caller got.
func use(t *testing.T, q *Queue, caller Caller, cores float64, others int) (got float64) {
	const tick = 10 * time.Millisecond
	for range 100 {
		began := time.Now()
		for i := range others {
			enter(t, q, user(fmt.Sprint(i)), Need{Work: tick / 20}).Leave()
		}
		if ticket, err := try(t, q, caller, Need{Work: time.Duration(cores * float64(tick))}); err == nil {
			ticket.Leave()
			got += cores / 100
		}
		time.Sleep(tick - time.Since(began))
	}
	return got
}

func TestBurstsBetweenSilencesKeepTheLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := withEightCores()
		for range 20 {
			report(q, longWait, 100*time.Millisecond)
			time.Sleep(300 * time.Millisecond)
			q.Report(Load{Cores: 8})
		}
		require.False(t, q.IsOverloaded())
		for range 500 {
			enter(t, q, user("caller"), brief)
		}
	})
}

func TestLimitRecoversWithoutReports(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := withEightCores()
		overload(q)
		require.True(t, q.IsOverloaded())
		time.Sleep(time.Second)
		require.False(t, q.IsOverloaded())
		for range 500 {
			enter(t, q, user("caller"), brief)
		}
	})
}

func TestOnlyLastingWaitsAtHighPriorityAreOverload(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := withEightCores()
		report(q, longWait, 100*time.Millisecond)
		require.False(t, q.IsOverloaded())
		overload(q)
		require.True(t, q.IsOverloaded())
		report(q, 0, 300*time.Millisecond)
		require.False(t, q.IsOverloaded())
	})
}

func TestALoneCallerGetsAllCores(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := withEightCores()
		use(t, q, user("heavy"), 8, 0)
		require.InEpsilon(t, 8, use(t, q, user("heavy"), 8, 0), 0.2)
	})
}

// isLowPriority reports whether a caller's next search would be.
func isLowPriority(t *testing.T, q *Queue, caller Caller) bool {
	ticket := enter(t, q, caller, brief)
	defer ticket.Leave()
	return ticket.IsLowPriority()
}

func TestACallerOverTheirShareGetsLowPriorityAndDoesNotWait(t *testing.T) {
	for cores, lowPriority := range map[float64]bool{1.5: false, 3: true, 8: true} {
		synctest.Test(t, func(t *testing.T) {
			q := withEightCores()
			for range 5 {
				require.InEpsilon(t, cores, use(t, q, user("caller"), cores, 20), 0.01)
			}
			require.Equal(t, lowPriority, isLowPriority(t, q, user("caller")), "at %v cores", cores)
			require.False(t, isLowPriority(t, q, user("0")))
			time.Sleep(2 * usageMemory)
			require.False(t, isLowPriority(t, q, user("caller")))
		})
	}
}

// flood enters until a caller must wait, and returns how many of its steps have high priority, and how many low.
func flood(t *testing.T, q *Queue, caller Caller) (highPriority, lowPriority int) {
	for range 200 {
		ticket, err := try(t, q, caller, brief)
		switch {
		case err != nil:
			return highPriority, lowPriority
		case ticket.IsLowPriority():
			lowPriority++
		default:
			highPriority++
		}
	}
	return highPriority, lowPriority
}

func TestAFloodIsHeldBackOnlyWhileALightCallerSearches(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := withEightCores()
		highPriority, lowPriority := flood(t, q, user("heavy"))
		require.Equal(t, []int{manyOpen, 200 - manyOpen}, []int{highPriority, lowPriority})
		time.Sleep(time.Millisecond)
		require.False(t, isLowPriority(t, q, user("light")))
		_, err := try(t, q, user("heavy"), brief)
		require.Equal(t, errShareUsed, err)
	})
}

func TestAFloodThatArrivesAllAtOnceKeepsToTheWindow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := withEightCores()
		use(t, q, user("busy"), 0.1, 2)
		_, lowPriority := flood(t, q, user("heavy"))
		require.LessOrEqual(t, lowPriority, leastWindow/windowParts)
	})
}

func TestAFloodsFirstStepsLoseTheirPriorityOnceTheRestHasArrived(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := withEightCores()
		first, other := enter(t, q, user("heavy"), brief), enter(t, q, user("light"), brief)
		var rest []*Ticket
		for range manyOpen {
			require.False(t, first.IsLowPriority())
			rest = append(rest, enter(t, q, user("heavy"), brief))
		}
		require.True(t, first.IsLowPriority())
		require.False(t, other.IsLowPriority())
		for _, ticket := range rest {
			ticket.Leave()
		}
		require.True(t, first.IsLowPriority(), "the shards were told so, which explains a late answer")
	})
}

// askInTurns has a caller search without pause until the test ends. Each step takes so long.
func askInTurns(t *testing.T, q *Queue, caller Caller, need Need, takes time.Duration, counts *outcomes) {
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	running.Go(func() {
		for t.Context().Err() == nil {
			ctx, cancel := context.WithTimeout(t.Context(), patience)
			ticket, err := q.Enter(ctx, caller, need)
			cancel()
			if err != nil {
				counts.refused.Add(1)
				continue
			}
			if ticket.IsLowPriority() {
				counts.lowPriority.Add(1)
			} else {
				counts.highPriority.Add(1)
			}
			time.Sleep(takes)
			ticket.Leave()
		}
	})
}

// patience is that of a search with the default timeout.
const patience = 500 * time.Millisecond

type outcomes struct{ highPriority, lowPriority, refused atomic.Int32 }

// searchLightly has a new user search every 10 ms, and the shards report a long wait each time. None of them may be heavy.
func searchLightly(t *testing.T, q *Queue, lasting time.Duration) {
	for range lasting / (10 * time.Millisecond) {
		report(q, longWait, 10*time.Millisecond)
		require.False(t, isLowPriority(t, q, user(fmt.Sprint(time.Now()))))
	}
}

func TestACrowdGetsLowPriorityAndSharesOneWindow(t *testing.T) {
	for kind, callers := range map[Kind]int{User: 200, Address: 2000} {
		synctest.Test(t, func(t *testing.T) {
			q, crowd := withEightCores(), new(outcomes)
			for i := range callers {
				askInTurns(t, q, Caller{Kind: kind, Name: fmt.Sprint(i)}, Need{Work: 10 * time.Millisecond}, 20*time.Millisecond, crowd)
			}
			report(q, longWait, 400*time.Millisecond)
			searchLightly(t, q, 100*time.Millisecond)
			highPriority, lowPriority := crowd.highPriority.Load(), crowd.lowPriority.Load()
			require.LessOrEqual(t, highPriority, int32(2*leastCrowd))
			searchLightly(t, q, time.Second)
			require.Equal(t, highPriority, crowd.highPriority.Load(), "being held back makes none of them light")
			require.InEpsilon(t, leastWindow*50, crowd.lowPriority.Load()-lowPriority, 0.1)
		})
	}
}

func TestOnlyACrowdOfUsersLowersABusyUsersPriority(t *testing.T) {
	for kind, lowPriority := range map[Kind]bool{User: true, Address: false} {
		synctest.Test(t, func(t *testing.T) {
			q, busy := withEightCores(), new(outcomes)
			for i := range 200 {
				askInTurns(t, q, Caller{Kind: kind, Name: fmt.Sprint(i)}, Need{Work: 10 * time.Millisecond}, 20*time.Millisecond, new(outcomes))
			}
			report(q, longWait, 400*time.Millisecond)
			askInTurns(t, q, user("busy"), brief, 20*time.Millisecond, busy)
			searchLightly(t, q, 3*time.Second)
			require.Equal(t, lowPriority, busy.lowPriority.Load() > 0, kind)
		})
	}
}

func TestACrowdOfAddressesGetsLowPriorityAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := withEightCores()
		var crowd []*Ticket
		for i := range leastCrowd + 1 {
			crowd = append(crowd, enter(t, q, Caller{Kind: Address, Name: fmt.Sprint(i)}, brief))
			require.Equal(t, i >= leastCrowd, crowd[i].IsLowPriority())
		}
		for _, ticket := range crowd[1:] {
			require.False(t, isLowPriority(t, q, user(fmt.Sprintf("%p", ticket))))
			ticket.Leave()
		}
		require.False(t, isLowPriority(t, q, Caller{Kind: Address, Name: "1"}))
	})
}

func TestAnOverloadOfOrdinarySearchesKeepsMoreAtHighPriorityThanAFlood(t *testing.T) {
	for work, highPriority := range map[time.Duration]int{2 * time.Millisecond: leastCrowd / 2, 30 * time.Millisecond: leastCrowd / 8} {
		synctest.Test(t, func(t *testing.T) {
			q := withEightCores()
			for i := range 1000 {
				askInTurns(t, q, user(fmt.Sprint(i)), Need{Work: work}, 20*time.Millisecond, new(outcomes))
			}
			report(q, longWait, 2*time.Second)
			for i := range highPriority {
				require.False(t, enter(t, q, user(fmt.Sprint("light", i)), brief).IsLowPriority())
			}
			ticket, err := q.Enter(t.Context(), user("last"), brief)
			require.NoError(t, err)
			require.True(t, ticket.IsLowPriority())
		})
	}
}

// The busiest user of a closed loop comes to hold most of its clients.
func TestAShortQueueRefusesNobody(t *testing.T) {
	for work, refuses := range map[time.Duration]bool{2 * time.Millisecond: false, 30 * time.Millisecond: true} {
		synctest.Test(t, func(t *testing.T) {
			q, busy := withEightCores(), new(outcomes)
			for range 110 {
				askInTurns(t, q, user("busy"), Need{Work: work}, 10*time.Millisecond, busy)
			}
			searchLightly(t, q, 3*time.Second)
			require.Equal(t, refuses, busy.refused.Load() > 0, "with steps of %v", work)
		})
	}
}

func TestAFloodOfCostlyStepsGetsHalfItsShareWhileOthersSearch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const work, seconds = 30 * time.Millisecond, 10
		q, flood := withEightCores(), new(outcomes)
		searchLightly(t, q, time.Second)
		for range 200 {
			askInTurns(t, q, user("flooder"), Need{Work: work}, 5*time.Millisecond, flood)
		}
		searchLightly(t, q, seconds*time.Second)
		before := flood.lowPriority.Load()
		searchLightly(t, q, seconds*time.Second)
		require.InEpsilon(t, q.policy.share()/2, float64(flood.lowPriority.Load()-before)*work.Seconds()/seconds, 0.1)
	})
}

// As behind a slow network, or while a shard is silent. The shards must then be called missing, and not busy.
func TestTheWindowOpensWhileStepsAreSlowAndCoresAreFree(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q, all := withEightCores(), new(outcomes)
		for i := range 400 {
			askInTurns(t, q, user(fmt.Sprint(i%300)), brief, time.Second, all)
			time.Sleep(time.Second / 400)
			q.Report(Load{Cores: 8})
		}
		report(q, 0, 2*time.Second)
		require.Zero(t, all.refused.Load())
		ticket, err := q.Enter(t.Context(), user("0"), brief)
		require.NoError(t, err)
		require.True(t, ticket.IsLowPriority())
		require.False(t, ticket.MayWait())
	})
}

func TestHeavyCallersWaitHereWhenTheirWorkWaitsInTheShards(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := withEightCores()
		for range 100 {
			q.Report(Load{Cores: 8, LowPriorityWait: longWait})
			time.Sleep(10 * time.Millisecond)
		}
		_, lowPriority := flood(t, q, user("heavy"))
		require.Equal(t, leastHeavy/2, lowPriority)
		require.False(t, q.IsOverloaded())
	})
}

func TestThePolicyAtEverySize(t *testing.T) {
	// The clusters hold 1 GB, 60 GB and 20 TB. search is what an ordinary one is charged there.
	for _, c := range []struct {
		cores             float64
		search            time.Duration
		share             float64
		crowd, longWindow int
	}{
		{8, 2 * time.Millisecond, 2, 64, 2},
		{32, 5 * time.Millisecond, 8, 64, 8},
		{4000, 400 * time.Millisecond, 62.5, 256, 16},
	} {
		p := policy{c.cores}
		perSecond := func(searches float64) float64 { return searches * c.search.Seconds() }
		tireless := standing{open: 1, usuallyOpen: 1}
		for name, test := range map[string]struct {
			standing
			heavy, crowdedOut bool
		}{
			"a person":                       {standing{open: 1, usuallyOpen: 0.05, used: perSecond(1)}, false, false},
			"a person without a token":       {standing{open: 1, usuallyOpen: 0.05, stranger: true}, false, false},
			"an agent":                       {standing{open: 8, usuallyOpen: 2, used: perSecond(20)}, false, true},
			"just within a share":            {standing{open: 1, usuallyOpen: 1, used: 0.99 * c.share}, false, true},
			"just over a share":              {standing{open: 1, usuallyOpen: 1, used: 1.01 * c.share}, true, true},
			"a flood that begins":            {standing{open: 200, usuallyOpen: 4}, true, true},
			"a flood that is served quickly": {standing{open: 8, usuallyOpen: 30}, true, true},
			"a flood that has just ended":    {standing{open: 1, usuallyOpen: 200}, false, true},
			"one of the crowd":               {tireless, false, true},
		} {
			among := func(others int) iter.Seq[standing] {
				return slices.Values(append(slices.Repeat([]standing{tireless}, others), test.standing))
			}
			require.Equal(t, test.heavy, p.isHeavy(test.standing), "%s on %v cores", name, c.cores)
			require.False(t, p.isCrowdedOut(test.standing, among(c.crowd-1), false), "%s on %v cores", name, c.cores)
			require.Equal(t, test.crowdedOut, p.isCrowdedOut(test.standing, among(c.crowd), false), "%s in a crowd on %v cores", name, c.cores)
		}
		require.Equal(t, c.longWindow, p.longWindow())
	}
}

// As when the catalog stalls for a second, and then answers them all.
func TestAPileOfOpenRequestsIsServedAndForgotten(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := withEightCores()
		var pile errgroup.Group
		stallEnds := time.Now().Add(time.Second)
		for range 400 {
			pile.Go(func() error {
				ctx, cancel := context.WithTimeout(t.Context(), patience)
				defer cancel()
				ticket, err := q.Enter(ctx, user("caller"), brief)
				if err != nil {
					return err
				}
				time.Sleep(time.Until(stallEnds))
				ticket.Leave()
				return nil
			})
			enter(t, q, user("light"), Need{Work: time.Microsecond}).Leave()
			time.Sleep(time.Second / 400)
		}
		require.NoError(t, pile.Wait())
		report(q, longWait, 200*time.Millisecond)
		for range 100 {
			time.Sleep(time.Second / 400)
			require.False(t, isLowPriority(t, q, user("caller")))
		}
	})
}

func TestACostlyRegexHoldsUpOnlyItsCallersOtherCostlyWork(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q, costly := withEightCores(), Need{Work: 2 * time.Second, Background: true}
		first := enter(t, q, user("heavy"), costly)
		for range 2 {
			enter(t, q, user("heavy"), costly)
		}
		enter(t, q, user("light"), brief).Leave()
		for range 15 {
			enter(t, q, user("heavy"), brief).Leave()
		}
		_, err := try(t, q, user("heavy"), costly)
		require.Equal(t, errShareUsed, err)
		enter(t, q, user("light"), costly).Leave()
		first.Leave()
		enter(t, q, user("heavy"), costly)
	})
}

func TestOneCallerCannotHoldAllMemory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q, need := withEightCores(), Need{Memory: (Memory - searchMemory) / 8}
		var last *Ticket
		for range 4 {
			last = enter(t, q, user("heavy"), need)
		}
		_, err := try(t, q, user("heavy"), need)
		require.Equal(t, errShareUsed, err)
		enter(t, q, user("light"), need).Leave()
		last.Leave()
		enter(t, q, user("heavy"), need)
	})
}

func TestExportsLeaveMemoryForSearches(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q, export := withEightCores(), Need{Memory: 1 << 20}
		for i := range (Memory - searchMemory) / export.Memory {
			enter(t, q, user(fmt.Sprint(i)), export)
		}
		_, err := try(t, q, user("another"), export)
		require.Equal(t, ErrOverloaded, err)
		enter(t, q, user("light"), Need{Work: time.Millisecond, Memory: export.Memory})
	})
}

func TestInOverloadTheLeastServedGoesFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := withEightCores()
		enter(t, q, user("served"), Need{Work: time.Second}).Leave()
		var last *Ticket
		for i := range mostInFlight {
			ticket, err := try(t, q, user(fmt.Sprint(i)), brief)
			if err != nil {
				require.Equal(t, ErrOverloaded, err)
				break
			}
			last = ticket
		}
		require.True(t, last.IsLowPriority())

		admitted := make(chan Caller, 2)
		for _, caller := range []Caller{user("served"), user("new")} {
			go func() {
				ticket, err := q.Enter(t.Context(), caller, brief)
				if err == nil {
					admitted <- caller
					ticket.Leave()
				}
			}()
			synctest.Wait()
		}
		last.Leave()
		require.Equal(t, user("new"), <-admitted)
	})
}

func TestInOverloadLongStepsKeepToTheirWindow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q, round := withEightCores(), Need{Work: time.Millisecond, Background: true}
		for i := range leastCrowd {
			enter(t, q, user(fmt.Sprint(i)), brief)
		}
		first := enter(t, q, user("first"), round)
		enter(t, q, user("second"), round)
		_, err := try(t, q, user("third"), round)
		require.Equal(t, ErrOverloaded, err)
		first.Leave()
		enter(t, q, user("third"), round)
	})
}

func TestOneCallerCannotFillTheQueue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q, half := withEightCores(), Need{Memory: (Memory - searchMemory) / 2}
		enter(t, q, user("first"), half)
		enter(t, q, user("second"), half)
		join := func(caller Caller) { _, _ = q.Enter(t.Context(), caller, half) } // They wait until the test ends.
		for range mostWaiting / 2 {
			go join(user("heavy"))
		}
		synctest.Wait()
		_, err := q.Enter(t.Context(), user("heavy"), half)
		require.Equal(t, errShareUsed, err)
		go join(user("light"))
		synctest.Wait()
		require.Equal(t, mostWaiting/2+1, q.State().Waiting)
	})
}

// The first answers over a slow network come all at once, and may narrow the window again. So the burst must be in before them.
func TestABurstIsLetInQuicklyWhileNoAnswerComes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q, began := withEightCores(), time.Now()
		enter(t, q, user("light"), brief).Leave()
		var burst errgroup.Group
		for range 200 {
			burst.Go(func() error {
				_, err := q.Enter(t.Context(), user("busy"), brief)
				return err
			})
		}
		require.NoError(t, burst.Wait())
		require.Less(t, time.Since(began), 200*time.Millisecond)
	})
}
