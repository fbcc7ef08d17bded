package sched

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// step is the work between two calls of Yield. The tests' work is sleeping, by the test's clock.
const step = 200 * time.Microsecond

var search = Job{Owner: 99, Allowance: time.Hour}

func newForTest(cores int) *Scheduler {
	s := New(cores)
	s.stepAside = func() {}
	return s
}

// worker works until ctx ends, and calls step for each piece.
type worker func(ctx context.Context, s *Scheduler, step func())

func request(job Job) worker {
	return func(ctx context.Context, s *Scheduler, work func()) {
		turn := s.Begin(ctx, job)
		defer turn.End()
		for worked := time.Duration(0); turn.Yield(worked) == nil; worked += step {
			work()
		}
	}
}

func upkeep(kind Lane) worker {
	return func(ctx context.Context, s *Scheduler, work func()) {
		_ = s.Sliced(ctx, kind, func(ctx context.Context) error {
			for Pause(ctx) == nil {
				work()
			}
			return nil
		})
	}
}

func urgent(urgency float64, kind Lane) worker {
	return func(ctx context.Context, s *Scheduler, work func()) {
		upkeep(kind)(WithUrgency(ctx, func() float64 { return urgency }), s, work)
	}
}

// compete runs workers for so long, and returns the cores that each got.
func compete(t *testing.T, s *Scheduler, lasting time.Duration, workers ...worker) []float64 {
	ctx, cancel := context.WithTimeout(t.Context(), lasting)
	defer cancel()
	var all sync.WaitGroup
	got := make([]float64, len(workers))
	for i, run := range workers {
		all.Go(func() {
			run(ctx, s, func() {
				time.Sleep(step)
				got[i] += step.Seconds() / lasting.Seconds()
			})
		})
	}
	all.Wait()
	return got
}

func TestHowCoresAreDivided(t *testing.T) {
	long := func(owner uint64) worker { return request(Job{Owner: owner, Allowance: slice}) }
	heavy := func(owner uint64) worker { return request(Job{Owner: owner, LowPriority: true}) }
	for name, test := range map[string]struct {
		cores   int
		workers []worker
		want    []float64
	}{
		"one caller has every core":          {3, []worker{heavy(1), heavy(1), heavy(1)}, []float64{1, 1, 1}},
		"owners get the same":                {1, []worker{long(1), long(1), long(2)}, []float64{0.25, 0.25, 0.5}},
		"heavy callers get less":             {1, []worker{long(1), heavy(2), heavy(3)}, []float64{0.84, 0.08, 0.08}},
		"a flood doesn't slow staging":       {1, []worker{upkeep(Staging), heavy(1), heavy(2), heavy(3), heavy(4)}, []float64{0.73, 0.068, 0.068, 0.068, 0.068}},
		"high priority takes only its core":  {2, []worker{request(search), heavy(1), heavy(2)}, []float64{1, 0.5, 0.5}},
		"a large push slows a search little": {1, []worker{long(1), upkeep(Bulk), upkeep(Merging)}, []float64{0.78, 0.146, 0.073}},
		"urgent merges get twice as much":    {1, []worker{request(search), urgent(5, Merging)}, []float64{1, 0.4}},
		"a share rises by degrees":           {1, []worker{request(search), urgent(0.5, Bulk)}, []float64{1, 0.3}},
		"long searches yield to urgent work": {1, []worker{long(1), urgent(1, Bulk), urgent(1, Merging)}, []float64{0.47, 0.176, 0.353}},
		"high priority starves nothing":      {1, []worker{request(search), upkeep(Staging), upkeep(Merging)}, []float64{1, 0.168, 0.032}},
	} {
		synctest.Test(t, func(t *testing.T) {
			got := compete(t, newForTest(test.cores), 4*time.Second, test.workers...)
			require.InEpsilonSlice(t, test.want, got, 0.1, "%s: %v", name, got)
		})
	}
}

func TestOnFullCoresASearchThatHasBegunGetsMostOfOneForAWhile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		laterRounds := func(work time.Duration) worker {
			return func(ctx context.Context, s *Scheduler, do func()) {
				for ctx.Err() == nil {
					turn := s.Begin(ctx, Job{Owner: 1})
					for worked := time.Duration(0); worked < work && turn.Yield(worked) == nil; worked += step {
						do()
					}
					turn.End()
				}
			}
		}
		require.InDelta(t, 0.8, compete(t, newForTest(1), 4*time.Second, request(search), laterRounds(briefTurn/2))[1], 0.1)
		require.InDelta(t, 0.2, compete(t, newForTest(1), 4*time.Second, request(search), laterRounds(time.Hour))[1], 0.05)
		time.Sleep(2 * period)
	})
}

func TestAllOtherWorkGivesWayToABriefRequestWithinAStep(t *testing.T) {
	for _, other := range []worker{upkeep(Staging), upkeep(Merging), request(Job{LowPriority: true}), request(Job{Allowance: step})} {
		synctest.Test(t, func(t *testing.T) {
			s := newForTest(1)
			var steps atomic.Int32
			go other(t.Context(), s, func() {
				time.Sleep(step)
				steps.Add(1)
			})
			for range 100 {
				time.Sleep(3*time.Millisecond + step/2)
				before, arrived := steps.Load(), time.Now()
				turn := s.Begin(t.Context(), search)
				require.Zero(t, time.Since(arrived), "a brief request doesn't wait")
				time.Sleep(4 * time.Millisecond)
				require.LessOrEqual(t, steps.Load()-before, int32(1))
				turn.End()
			}
			require.Greater(t, steps.Load(), int32(100*3*time.Millisecond/step*9/10))
			t.Cleanup(func() { time.Sleep(period) })
		})
	}
}

func TestStagingKeepsUpBesideAProgramThatHoldsEveryCoreItIsGiven(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := New(1)
		s.stepAside = func() { time.Sleep(3 * time.Millisecond) }
		s.Begin(t.Context(), search).End()
		require.InDelta(t, 0.5, compete(t, s, highPriorityMemory, upkeep(Staging))[0], 0.05)
	})
}

func TestALongSearchKeepsItsCoreBesideAProgramThatHoldsEveryCoreItIsGiven(t *testing.T) {
	for othersSearch, kept := range map[bool]float64{false: 1, true: 0.5} {
		synctest.Test(t, func(t *testing.T) {
			s := New(1)
			s.stepAside = func() { time.Sleep(3 * time.Millisecond) }
			if othersSearch {
				s.Begin(t.Context(), search).End()
			}
			long := request(Job{Owner: 1, Allowance: 4 * time.Millisecond})
			require.InDelta(t, kept, compete(t, s, highPriorityMemory, long)[0], 0.05)
		})
	}
}

func TestALongJobOfUpkeepEndsThoughShortOnesFillTheCore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newForTest(1)
		stage := func(steps int) {
			_ = s.Sliced(t.Context(), Staging, func(ctx context.Context) error {
				for range steps {
					time.Sleep(step)
					_ = Pause(ctx) // The test waits for every job.
				}
				return nil
			})
		}
		var jobs sync.WaitGroup
		defer jobs.Wait()
		var ended atomic.Bool
		jobs.Go(func() {
			stage(500)
			ended.Store(true)
		})
		for range 500 {
			time.Sleep(5 * step)
			jobs.Go(func() { stage(5) })
		}
		synctest.Wait() // It is due to end by this very instant.
		require.True(t, ended.Load())
	})
}

func TestASearchJustPastItsAllowanceGoesBeforeLongOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newForTest(1)
		var long sync.WaitGroup
		defer long.Wait()
		long.Go(func() { compete(t, s, time.Second, request(Job{Owner: 1}), request(Job{Owner: 2})) })
		time.Sleep(800 * time.Millisecond)
		require.Greater(t, compete(t, s, 50*time.Millisecond, request(Job{Owner: 3}))[0], 0.95)
	})
}

func TestAHeavyCallerGainsNothingByComingAnew(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		brief := func(ctx context.Context, s *Scheduler, work func()) {
			for ctx.Err() == nil {
				turn := s.Begin(ctx, Job{Owner: 1, LowPriority: true})
				for range slice / step {
					work()
				}
				turn.End()
			}
		}
		got := compete(t, newForTest(1), time.Second, brief, brief, request(Job{Owner: 2, LowPriority: true}))
		require.InEpsilon(t, 0.5, got[2], 0.1)
	})
}

func TestNobodyWaitsLongForAJobThatCannotPause(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newForTest(1)
		var begun atomic.Int32
		var jobs sync.WaitGroup
		defer jobs.Wait()
		for range 5 {
			jobs.Go(func() {
				_ = s.Whole(t.Context(), Staging, func() error {
					begun.Add(1)
					time.Sleep(time.Second)
					return nil
				})
			})
		}
		synctest.Wait()
		require.Greater(t, compete(t, s, 100*time.Millisecond, request(Job{Owner: 1}))[0], 0.9)
		require.EqualValues(t, 2, begun.Load(), "such jobs don't all start at once")
	})
}

func TestAJobThatRestsLeavesItsCoreToOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newForTest(1)
		turn := s.Begin(t.Context(), Job{Owner: 1, LowPriority: true})
		defer turn.End()
		var resting sync.WaitGroup
		resting.Go(func() { turn.Rest(time.Second) })
		require.InEpsilon(t, 1, compete(t, s, 10*time.Millisecond, request(Job{Owner: 2}))[0], 0.03)
		resting.Wait()
		require.NoError(t, turn.Yield(0))
		require.Zero(t, compete(t, s, slice, request(Job{Owner: 2}))[0], "it has the core again")
	})
}

func TestAWaitEndsAtTheDeadline(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newForTest(1)
		defer s.Begin(t.Context(), search).End()
		deadline := time.Now().Add(period / 2)
		turn := s.Begin(t.Context(), Job{LowPriority: true, Deadline: deadline})
		require.Equal(t, deadline, time.Now())
		require.Equal(t, period/2, s.LowPriorityWait())
		turn.End()
		require.Zero(t, s.LowPriorityWait())
	})
}

func TestAShortMergePassesLongOnesOnACoreThatSearchesFill(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var took time.Duration
		short := func(ctx context.Context, s *Scheduler, work func()) {
			time.Sleep(2 * time.Second)
			began := time.Now()
			_ = s.Whole(ctx, Merging, func() error {
				work()
				return nil
			})
			took = time.Since(began)
		}
		compete(t, newForTest(1), 4*time.Second, request(search), upkeep(Merging), upkeep(Merging), upkeep(Merging), short)
		require.Less(t, took, 2*period)
	})
}
