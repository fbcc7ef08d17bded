package sched

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// stepsBesideBriefRequest returns the steps that a long request at high priority takes while a brief one lasts.
func stepsBesideBriefRequest(t *testing.T, cores int, lasting time.Duration) (taken int32) {
	synctest.Test(t, func(t *testing.T) {
		s := newForTest(cores)
		var steps atomic.Int32
		go request(search)(t.Context(), s, func() {
			steps.Add(1)
			time.Sleep(step)
		})
		time.Sleep(briefSteps*step + step/2)
		before, turn := steps.Load(), s.Begin(t.Context(), search)
		time.Sleep(lasting)
		taken = steps.Load() - before
		turn.End()
		time.Sleep(step)
		require.Greater(t, steps.Load(), before+taken, "it goes on afterwards")
		t.Cleanup(func() { time.Sleep(step) })
	})
	return taken
}

func TestALongRequestLetsBriefOnesPassOnlyOnFullCoresAndOnlyForAWhile(t *testing.T) {
	require.Zero(t, stepsBesideBriefRequest(t, 1, 10*step))
	require.EqualValues(t, 10, stepsBesideBriefRequest(t, 2, 10*step))
	require.EqualValues(t, 10, stepsBesideBriefRequest(t, 1, mostGiven+10*step))
}

func TestARequestSaysOnceThatItIsLong(t *testing.T) {
	for name, c := range map[string]struct {
		job          Job
		steps, times int
	}{
		"brief":                {search, briefSteps - 1, 0},
		"long":                 {search, 3 * briefSteps, 1},
		"past its allowance":   {Job{Allowance: step}, 3 * briefSteps, 1},
		"without an allowance": {Job{}, 0, 1},
	} {
		s, said := newForTest(1), 0
		c.job.OnLong = func() { said++ }
		turn := s.Begin(t.Context(), c.job)
		for range c.steps {
			require.NoError(t, turn.Yield(step))
		}
		turn.End()
		require.Equal(t, c.times, said, name)
		require.Zero(t, s.brief, name)
	}
}
