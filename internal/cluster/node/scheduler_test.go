package node

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/wire"
)

// tick is the work between two yields.
const tick = time.Millisecond

// query works for some steps, or until ctx ends, and returns how many it did.
func query(ctx context.Context, t *testing.T, s *scheduler, view *wire.View, steps int) (done int) {
	turn, err := s.begin(ctx, view, time.Time{})
	assert.NoError(t, err)
	defer turn.end()
	for ; done < steps && turn.yield() == nil; done++ {
		time.Sleep(tick)
	}
	return done
}

// compete runs endless queries on one core for six seconds, and returns the steps that each got.
func compete(t *testing.T, views ...*wire.View) []int {
	s, done := newScheduler(2), make([]int, len(views))
	ctx, cancel := context.WithTimeout(t.Context(), 6*time.Second)
	defer cancel()
	var queries sync.WaitGroup
	for i, view := range views {
		queries.Go(func() { done[i] = query(ctx, t, s, view, 1e9) })
	}
	queries.Wait()
	require.Equal(t, []int{1, 1, 0, 0}, []int{s.free, s.freeBulk, len(s.waiting), len(s.users)}, "cancelled queries leave nothing behind")
	return done
}

func TestUsersShareACoreEquallyHoweverManyQueriesTheyRun(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		greedy := &wire.View{User: 1}
		done := compete(t, &wire.View{User: 2}, greedy, greedy, greedy)
		require.InDeltaSlice(t, []int{3000, 1000, 1000, 1000}, done, 2*freeYields)
	})
}

func TestExportYieldsToSearches(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		done := compete(t, &wire.View{User: 1}, &wire.View{User: 2, Background: true})
		require.InDeltaSlice(t, []int{6000, 0}, done, 2*freeYields)
	})
}

func TestExportsKeepToHalfOfTheCoresOnlyWhileThereAreSearches(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newScheduler(8)
		for range 10 {
			go query(t.Context(), t, s, &wire.View{Background: true}, 1e9)
		}
		t.Cleanup(func() { time.Sleep(2 * tick) })
		freeAfter := func(d time.Duration) int {
			time.Sleep(d)
			synctest.Wait()
			s.mu.Lock()
			defer s.mu.Unlock()
			return s.free
		}
		require.Equal(t, 0, freeAfter(2*freeYields*tick))
		query(t.Context(), t, s, &wire.View{User: 1}, 1)
		require.Equal(t, 3, freeAfter(sliceYields*tick))
		require.Equal(t, 0, freeAfter(quietAfter))
	})
}

func TestOrdinaryQueriesDoNotQueueBehindWeakRegexes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newScheduler(4)
		for user := range uint64(20) {
			go query(t.Context(), t, s, &wire.View{User: user}, 1e9)
		}
		t.Cleanup(func() { time.Sleep(2 * tick) })
		time.Sleep(20 * bulkYields * tick)
		for _, steps := range []int{freeYields - 1, bulkYields / 2} {
			began := time.Now()
			query(t.Context(), t, s, &wire.View{User: 99}, steps)
			require.Equal(t, time.Duration(steps)*tick, time.Since(began))
		}
	})
}

func TestQueryIsNotKeptWaitingPastItsBudget(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, stop := newScheduler(2), time.Now().Add(time.Second)
		s.free = 0
		turn, err := s.begin(t.Context(), &wire.View{}, stop)
		require.NoError(t, err)
		for range freeYields {
			require.NoError(t, turn.yield())
		}
		require.WithinDuration(t, stop, time.Now(), 0)
		require.Zero(t, turn.busy(), "waiting isn't work")
	})
}

func TestRequestsBeyondTheLimitAreRefused(t *testing.T) {
	s := newScheduler(2)
	s.requests.Store(maxRequests)
	_, err := s.begin(t.Context(), &wire.View{}, time.Time{})
	require.True(t, api.HasCode(err, api.CodeRateLimited))
	require.EqualValues(t, maxRequests, s.requests.Load())
}
