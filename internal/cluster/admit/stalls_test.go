package admit

import (
	"context"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// stallOn has a caller hold memory for a client that reads nothing. It reports whether that client has been dropped.
func stallOn(t *testing.T, q *Queue, caller Caller, memory int64) (dropped func() bool) {
	broken := make(chan struct{})
	client := NewClient(func() { close(broken) })
	ticket, err := q.Enter(WithClient(t.Context(), client), caller, Need{Memory: memory})
	require.NoError(t, err)
	client.Await()
	go func() {
		defer ticket.Leave()
		select {
		case <-broken:
		case <-t.Context().Done():
		}
	}()
	return client.dropped.Load
}

func TestAStalledClientGivesItsMemoryToAnotherCaller(t *testing.T) {
	for _, c := range []struct {
		stalled, waiting Kind
		admitted         bool
	}{{User, User, true}, {Address, User, true}, {Address, Address, true}, {User, Address, false}} {
		synctest.Test(t, func(t *testing.T) {
			q := NewRoom(4)
			var dropped []func() bool
			for i := range 4 {
				dropped = append(dropped, stallOn(t, q, Caller{Kind: c.stalled, Name: fmt.Sprint(i)}, 1))
				time.Sleep(time.Millisecond)
			}
			ctx, cancel := context.WithTimeout(t.Context(), 2*stallForOthers)
			defer cancel()
			_, err := q.Enter(ctx, Caller{Kind: c.waiting, Name: "new"}, Need{Memory: 1})
			require.Equal(t, c.admitted, err == nil, "%+v", c)
			for i, isDropped := range dropped {
				require.Equal(t, c.admitted && i == 0, isDropped(), "only the longest stall is dropped: %+v", c)
			}
		})
	}
}

func TestNobodyIsDroppedForACallerWhoHoldsMore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := NewRoom(8)
		dropped := stallOn(t, q, user("small"), 1)
		enter(t, q, user("large"), Need{Memory: 4})
		time.Sleep(time.Minute)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, err := q.Enter(ctx, user("large"), Need{Memory: 1})
		require.Error(t, err)
		require.False(t, dropped())
	})
}

func TestDownloadsThatMoveLeaveRoomForASearch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := withEightCores()
		for i := 0; ; i++ {
			ticket, err := try(t, q, user(fmt.Sprint(i)), Need{Work: time.Microsecond, Memory: largeMemory})
			if err != nil {
				break
			}
			ticket.Settle(0)
		}
		enter(t, q, user("light"), Need{Work: time.Millisecond, Memory: largeMemory / 4})
	})
}

func TestLittleLocalWorkIsInFlightAndNoFloodKeepsACheapStepOut(t *testing.T) {
	for _, work := range []time.Duration{5 * time.Millisecond, 400 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			q, inFlight := withEightCores(), time.Duration(0)
			for i := range 1000 {
				if _, err := try(t, q, user(fmt.Sprint(i%10)), Need{Work: work, Local: true}); err == nil {
					inFlight += work
				}
			}
			require.Positive(t, inFlight)
			require.Less(t, inFlight, localBacklog+work)
			enter(t, q, user("light"), Need{Work: time.Millisecond, Local: true})
		})
	}
}
