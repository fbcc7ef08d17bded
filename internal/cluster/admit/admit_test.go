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

func overload(q *Queue) {
	for range 20 {
		time.Sleep(pressureFading / 10)
		q.Report(q.Cores(), true)
	}
}

func TestABurstIsNoOverload(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := withEightCores()
		for range 500 {
			q.Report(8, true)
		}
		for range 500 {
			enter(t, q, "caller", brief)
		}
	})
}

func TestAFloodOfCheapRequestsRunsSinglyInOverload(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := withEightCores()
		for range 2 * manyRequests {
			enter(t, q, "flood", Need{Memory: 1})
		}
		enter(t, q, "light", brief).Leave()
		overload(q)
		enter(t, q, "flood", brief)
		_, err := try(t, q, "flood", brief)
		require.Equal(t, errShareUsed, err)
		enter(t, q, "light", brief)
		enter(t, q, "light", brief)
	})
}

func TestWaitingForTheCatalogIsNoFlood(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := withEightCores()
		for range mostPlaces {
			defer enter(t, q, "caller", brief).AwaitCatalog()()
			time.Sleep(time.Millisecond)
		}
		time.Sleep(lateCatalog)
		enter(t, q, "light", brief).Leave()
		overload(q)
		enter(t, q, "caller", brief)
		enter(t, q, "caller", brief)
	})
}

func TestAShareBindsOnlyInCompany(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := withEightCores()
		for range 50 {
			enter(t, q, "heavy", Need{Work: 100 * time.Millisecond})
		}
		enter(t, q, "light", brief).Leave()
		_, err := try(t, q, "heavy", brief)
		require.Equal(t, errShareUsed, err)
		enter(t, q, "light", brief).Leave()
		time.Sleep(company)
		enter(t, q, "heavy", brief)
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
		for range fewestPlaces / 2 {
			last = enter(t, q, "heavy", brief)
		}
		_, err := try(t, q, "heavy", brief)
		require.Equal(t, errShareUsed, err)
		for i := range fewestPlaces / 2 {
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
