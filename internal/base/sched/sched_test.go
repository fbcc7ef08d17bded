package sched

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// compete runs jobs without pause for half a second of the test's clock, and returns the slices that each owner got.
func compete(t *testing.T, s *Scheduler, jobs ...Job) map[uint64]int {
	ctx, cancel := context.WithTimeout(t.Context(), 500*slice)
	defer cancel()
	var mu sync.Mutex
	var all sync.WaitGroup
	got := map[uint64]int{}
	for _, job := range jobs {
		all.Go(func() {
			turn := s.Begin(ctx, job)
			defer turn.End()
			for worked := time.Duration(0); turn.Yield(worked) == nil; worked += slice {
				time.Sleep(slice)
				mu.Lock()
				got[job.Owner]++
				mu.Unlock()
			}
		})
	}
	all.Wait()
	return got
}

func TestOwnersShareCoresEqually(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		got := compete(t, New(1), Job{Owner: 1}, Job{Owner: 1}, Job{Owner: 1}, Job{Owner: 2}, Job{Owner: 3, Low: true})
		require.InEpsilon(t, got[1], got[2], 0.05)
		require.InEpsilon(t, got[2], lowWeight*got[3], 0.1)
	})
}

func TestLongWorkLeavesHalfTheCoresToAnotherSearcher(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, job := New(4), Job{Owner: 1}
		require.InEpsilon(t, 4*500, compete(t, s, job, job, job, job)[1], 0.02)
		s.Begin(t.Context(), Job{Owner: 2, Free: slice}).End()
		require.InEpsilon(t, 2*500, compete(t, s, job, job, job, job)[1], 0.02)
	})
}

func TestABriefJobGoesBeforeLongOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := New(1)
		var long sync.WaitGroup
		defer long.Wait()
		long.Go(func() { compete(t, s, Job{Owner: 1}, Job{Owner: 2}, Job{Owner: 3}) })
		time.Sleep(400 * slice)
		got := compete(t, s, Job{Owner: 4})
		require.Greater(t, got[4], 490)
	})
}

func TestAJobThatRestsLeavesItsCoreToOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := New(1)
		turn := s.Begin(t.Context(), Job{Owner: 1, Low: true})
		defer turn.End()
		require.NoError(t, turn.Yield(0))
		var resting sync.WaitGroup
		resting.Go(func() { turn.Rest(time.Second) })
		require.InEpsilon(t, 500, compete(t, s, Job{Owner: 2})[2], 0.02)
		resting.Wait()
		require.NoError(t, turn.Yield(0))
		require.Empty(t, compete(t, s, Job{Owner: 2}), "it has the core again")
	})
}
