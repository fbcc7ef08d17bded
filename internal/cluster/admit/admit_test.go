package admit

import (
	"context"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

var brief = Need{Work: time.Millisecond}

// try enters with a patience of a millisecond.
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
func report(q *Queue, overloaded bool, lasting time.Duration) {
	for range lasting / (10 * time.Millisecond) {
		time.Sleep(10 * time.Millisecond)
		q.Report(Load{Cores: q.Cores(), FrontWaits: overloaded})
	}
}

func overload(q *Queue) { report(q, true, time.Second) }

// use has a caller keep so many cores busy for a second, as far as the queue lets it, while others do the same with a
// twentieth of a core each. It returns the cores that the caller got.
func use(t *testing.T, q *Queue, caller Caller, cores float64, others int) (got float64) {
	const tick = 10 * time.Millisecond
	for range 100 {
		began := time.Now()
		for i := range others {
			enter(t, q, Caller(fmt.Sprint(i)), Need{Work: tick / 20}).Leave()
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
			report(q, true, 100*time.Millisecond)
			time.Sleep(300 * time.Millisecond)
		}
		require.False(t, q.Overloaded())
		for range 500 {
			enter(t, q, "caller", brief)
		}
	})
}

func TestLimitRecoversWithoutReports(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := withEightCores()
		overload(q)
		require.True(t, q.Overloaded())
		time.Sleep(time.Second)
		require.False(t, q.Overloaded())
	})
}

func TestALoneCallerGetsAllCores(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := withEightCores()
		use(t, q, "heavy", 8, 0)
		require.InEpsilon(t, 8, use(t, q, "heavy", 8, 0), 0.2)
	})
}

// isBehind reports whether a caller's next search would be.
func isBehind(t *testing.T, q *Queue, caller Caller) bool {
	ticket := enter(t, q, caller, brief)
	defer ticket.Leave()
	return ticket.Behind()
}

func TestACallerOverTheirShareGoesBehindAndDoesNotWait(t *testing.T) {
	for cores, behind := range map[float64]bool{1.5: false, 3: true, 8: true} {
		synctest.Test(t, func(t *testing.T) {
			q := withEightCores()
			for range 5 {
				require.InEpsilon(t, cores, use(t, q, "caller", cores, 20), 0.01)
			}
			require.Equal(t, behind, isBehind(t, q, "caller"), "at %v cores", cores)
			require.False(t, isBehind(t, q, "0"))
			time.Sleep(2 * usageMemory)
			require.False(t, isBehind(t, q, "caller"))
		})
	}
}

// flood enters until a caller must wait, and returns how many of its steps are in front and behind.
func flood(t *testing.T, q *Queue, caller Caller) (inFront, behind int) {
	for range 200 {
		ticket, err := try(t, q, caller, brief)
		switch {
		case err != nil:
			return inFront, behind
		case ticket.Behind():
			behind++
		default:
			inFront++
		}
	}
	return inFront, behind
}

func TestAFloodIsHeldBackOnlyWhileALightCallerSearches(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := withEightCores()
		inFront, behind := flood(t, q, "heavy")
		require.Equal(t, []int{manyOpen, 200 - manyOpen}, []int{inFront, behind})
		time.Sleep(time.Millisecond)
		require.False(t, isBehind(t, q, "light"))
		_, err := try(t, q, "heavy", brief)
		require.Equal(t, errShareUsed, err)
	})
}

func TestAFloodThatArrivesAllAtOnceKeepsToTheWindow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := withEightCores()
		use(t, q, "busy", 0.1, 2)
		_, behind := flood(t, q, "heavy")
		require.LessOrEqual(t, behind, leastWindow/2)
	})
}

func TestAFloodOfManyCallersSharesOneWindow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := withEightCores()
		crowd := func(i int) Caller { return Caller(fmt.Sprint(i)) }
		for i := range 2000 {
			enter(t, q, crowd(i), Need{Work: 30 * time.Millisecond}).Leave()
		}
		require.False(t, isBehind(t, q, crowd(0)), "that is far under a share")
		for i := range minInFlight / 2 {
			enter(t, q, crowd(1000+i), brief)
		}
		overload(q)
		var places []*Ticket
		for i := range 100 {
			require.False(t, isBehind(t, q, Caller(fmt.Sprint("light", i))))
			ticket, err := try(t, q, crowd(i), brief)
			if err == nil {
				require.True(t, ticket.Behind())
				places = append(places, ticket)
			}
		}
		require.Len(t, places, leastWindow)

		time.Sleep(3 * time.Second)
		require.False(t, isBehind(t, q, crowd(1999)), "the overload is over, though the window is still full")
		require.False(t, isBehind(t, q, crowd(99)), "and so it is for one who was held back")
	})
}

func TestOnlyACrowdOfUsersMakesABusyUserHeavy(t *testing.T) {
	for prefix, behind := range map[string]bool{"user:": true, addressPrefix: false} {
		synctest.Test(t, func(t *testing.T) {
			q := withEightCores()
			for i := range 200 {
				enter(t, q, Caller(fmt.Sprint(prefix, i)), Need{Memory: 1})
			}
			enter(t, q, "busy", Need{Work: 100 * time.Millisecond}).Leave()
			for range 100 {
				q.Report(Load{Cores: 8, BehindWaits: true})
				time.Sleep(10 * time.Millisecond)
			}
			require.Equal(t, behind, isBehind(t, q, "busy"), prefix)
		})
	}
}

func TestACrowdOfAddressesGoesBehindUsersAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := withEightCores()
		var crowd []*Ticket
		for i := range manyCallers + 1 {
			crowd = append(crowd, enter(t, q, Caller(fmt.Sprint(addressPrefix, i)), brief))
			require.Equal(t, i >= manyCallers, crowd[i].Behind())
		}
		for _, ticket := range crowd[1:] {
			require.False(t, isBehind(t, q, Caller(fmt.Sprintf("user:%p", ticket))))
			ticket.Leave()
		}
		require.False(t, isBehind(t, q, addressPrefix+"1"))
	})
}

func TestHeavyCallersWaitHereWhenTheirWorkWaitsInTheShards(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := withEightCores()
		for range 100 {
			q.Report(Load{Cores: 8, BehindWaits: true})
			time.Sleep(10 * time.Millisecond)
		}
		_, behind := flood(t, q, "heavy")
		require.Equal(t, minInFlight/2, behind)
		require.False(t, q.Overloaded())
	})
}

func TestThePolicyAtEverySize(t *testing.T) {
	// The clusters hold 1 GB, 60 GB and 20 TB. search is what an ordinary one is charged there.
	for _, c := range []struct {
		cores  float64
		search time.Duration
		share  float64
		window int
	}{
		{8, 2 * time.Millisecond, 2, 8},
		{32, 5 * time.Millisecond, 8, 32},
		{4000, 400 * time.Millisecond, 62.5, 64},
	} {
		calm, overloaded := policy{c.cores, 1}, policy{c.cores, newTolerance().least}
		perSecond := func(searches float64) float64 { return searches * c.search.Seconds() }
		for name, test := range map[string]struct {
			standing
			whenCalm, whenOverloaded bool
		}{
			"a person":                {standing{open: 1, atOnce: 1, used: perSecond(1)}, false, false},
			"an agent":                {standing{open: 8, atOnce: 8, used: perSecond(20)}, false, true},
			"just within a share":     {standing{open: 1, used: 0.99 * c.share}, false, true},
			"just over a share":       {standing{open: 1, used: 1.01 * c.share}, true, true},
			"a flood that begins":     {standing{open: 200, atOnce: 200}, true, true},
			"a flood that goes on":    {standing{open: 200, wasHeavy: true}, true, true},
			"a flood that has ended":  {standing{open: 1, wasHeavy: true}, false, false},
			"a pile behind a stall":   {standing{open: 200, atOnce: 10}, false, false},
			"one of a crowd of users": {standing{open: 1, wasHeavy: true, heldBack: true}, true, true},
			"one of 20 strangers":     {standing{open: 1, strangers: 20}, false, false},
			"one of 2,000 strangers":  {standing{open: 1, strangers: 2000}, true, true},
		} {
			require.Equal(t, test.whenCalm, calm.isHeavy(test.standing), "%s on %v cores", name, c.cores)
			require.Equal(t, test.whenOverloaded, overloaded.isHeavy(test.standing), "%s on %v overloaded cores", name, c.cores)
		}
		require.Equal(t, c.window, overloaded.window(1000))
		require.True(t, calm.isLight(perSecond(1)))
		require.False(t, calm.isLight(c.share/2))
		require.Equal(t, []int{c.window, c.window - 2, c.window / 4}, []int{calm.window(0), calm.window(2), calm.window(1000)})
	}
}

// As when the catalog stalls for a second, and then answers them all.
func TestAPileOfOpenRequestsIsNoFlood(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := withEightCores()
		var pile []*Ticket
		for range 400 {
			pile = append(pile, enter(t, q, "caller", brief))
			enter(t, q, "light", Need{Work: time.Microsecond}).Leave()
			time.Sleep(time.Second / 400)
		}
		report(q, true, 200*time.Millisecond)
		for _, ticket := range pile {
			ticket.Leave()
		}
		for range 100 {
			time.Sleep(time.Second / 400)
			require.False(t, enter(t, q, "caller", brief).Behind())
		}
	})
}

func TestACostlyRegexHoldsUpOnlyItsCallersOtherCostlyWork(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q, costly := withEightCores(), Need{Work: 2 * time.Second, Background: true}
		first := enter(t, q, "heavy", costly)
		for range 2 {
			enter(t, q, "heavy", costly)
		}
		enter(t, q, "light", brief).Leave()
		for range 15 {
			enter(t, q, "heavy", brief).Leave()
		}
		_, err := try(t, q, "heavy", costly)
		require.Equal(t, errShareUsed, err)
		enter(t, q, "light", costly).Leave()
		first.Leave()
		enter(t, q, "heavy", costly)
	})
}

func TestOneCallerCannotHoldAllMemory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q, need := withEightCores(), Need{Memory: Memory / 8}
		var last *Ticket
		for range 4 {
			last = enter(t, q, "heavy", need)
		}
		_, err := try(t, q, "heavy", need)
		require.Equal(t, errShareUsed, err)
		enter(t, q, "light", need).Leave()
		last.Leave()
		enter(t, q, "heavy", need)
	})
}

func TestInOverloadTheLeastServedGoesFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		// So little work leaves every caller in front.
		q, brief := withEightCores(), Need{Work: time.Microsecond}
		overload(q)
		var last *Ticket
		for range minInFlight / 2 {
			last = enter(t, q, "heavy", brief)
		}
		_, err := try(t, q, "heavy", brief)
		require.Equal(t, errShareUsed, err)
		for i := range minInFlight / 2 {
			enter(t, q, Caller(fmt.Sprint(i)), brief)
		}
		_, err = try(t, q, "other", brief)
		require.Equal(t, ErrOverloaded, err)

		admitted := make(chan Caller, 2)
		for _, caller := range []Caller{"heavy", "light"} {
			go func() {
				if ticket, err := q.Enter(t.Context(), caller, brief); err == nil {
					admitted <- caller
					ticket.Leave()
				}
			}()
			synctest.Wait()
		}
		last.Leave()
		require.Equal(t, Caller("light"), <-admitted)
	})
}

func TestInOverloadBackgroundWorkWaitsForAPlace(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q, round := withEightCores(), Need{Work: time.Millisecond, Background: true}
		overload(q)
		var last *Ticket
		for i := range minInFlight {
			last = enter(t, q, Caller(fmt.Sprint(i)), brief)
		}
		_, err := try(t, q, "exporter", round)
		require.Equal(t, ErrOverloaded, err)
		last.Leave()
		enter(t, q, "exporter", round)
		enter(t, q, "light", brief)
	})
}

func TestOneCallerCannotFillTheQueue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q, half := withEightCores(), Need{Memory: Memory / 2}
		enter(t, q, "first", half)
		enter(t, q, "second", half)
		join := func(caller Caller) { _, _ = q.Enter(t.Context(), caller, half) } // They wait until the test ends.
		for range mostWaiting / 2 {
			go join("heavy")
		}
		synctest.Wait()
		_, err := q.Enter(t.Context(), "heavy", half)
		require.Equal(t, errShareUsed, err)
		go join("light")
		synctest.Wait()
		require.Equal(t, mostWaiting/2+1, q.State().Waiting)
	})
}
