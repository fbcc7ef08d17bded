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
	q.Report(8, false)
	return q
}

// report tells the queue the same thing every 10 ms.
func report(q *Queue, overloaded bool, lasting time.Duration) {
	for range lasting / (10 * time.Millisecond) {
		time.Sleep(10 * time.Millisecond)
		q.Report(q.Cores(), overloaded)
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

func TestWhatOthersUseComesOutOfAShare(t *testing.T) {
	for others, want := range map[int]float64{0: 3, 1: 2, 20: 1, 100: 0.5} {
		synctest.Test(t, func(t *testing.T) {
			q := withEightCores()
			use(t, q, "heavy", 3, others)
			require.InEpsilon(t, want, use(t, q, "heavy", 3, others), 0.2, "beside %d others", others)
		})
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
			enter(t, q, "caller", brief)
		}
	})
}

func TestACostlyRegexHoldsUpOnlyItsCallersOtherCostlyWork(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q, costly := withEightCores(), Need{Work: 2 * time.Second, Background: true}
		enter(t, q, "heavy", costly)
		enter(t, q, "light", brief).Leave()
		for range 15 {
			enter(t, q, "heavy", brief)
		}
		_, err := try(t, q, "heavy", costly)
		require.Equal(t, errShareUsed, err)
		time.Sleep(contention)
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
		q := withEightCores()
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
