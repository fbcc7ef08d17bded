package searcher

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// start begins n regexes for a user without waiting, and returns those that may run.
func start(t *testing.T, ls *lanes, user uint64, n int) (passes []*pass) {
	for range n {
		if p, ok := ls.enter(t.Context(), user, false, 0); ok {
			passes = append(passes, p)
		}
	}
	return passes
}

func TestALoneUserRunsAnyNumberOfRegexes(t *testing.T) {
	require.Len(t, start(t, newLanes(), 1, 64), 64)
}

func TestAGreedyUserYieldsToOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ls := newLanes()
		other := start(t, ls, 2, 1)
		flood := start(t, ls, 1, 64)
		require.Len(t, flood, greedy+1)
		_, literal := ls.enter(t.Context(), 1, true, 0)
		require.True(t, literal)
		other = append(other, start(t, ls, 2, 1)...)
		require.Len(t, other, 2)

		time.Sleep(10 * time.Millisecond)
		for _, p := range append(flood, other...) {
			p.leave(weakBytes, false)
		}
		require.Empty(t, start(t, ls, 1, 1), "the lane rests after a weak regex")
		time.Sleep(restFactor*10*time.Millisecond + 1)
		flood = start(t, ls, 1, 3)
		require.Len(t, flood, 1)

		flood[0].leave(0, false)
		time.Sleep(2 * probation)
		require.Empty(t, ls.byUser)
	})
}

func TestARefusalPutsItsUserOnProbation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ls := newLanes()
		start(t, ls, 1, 1)[0].leave(0, true)
		passes := start(t, ls, 1, 3)
		require.Len(t, passes, 1)
		passes[0].leave(0, false)
		time.Sleep(probation + 1)
		require.Len(t, start(t, ls, 1, 3), 3)
	})
}
