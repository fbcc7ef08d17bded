package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/cluster/pacing"
	"github.com/spur-search/spur/internal/wire"
)

func TestATwinStepsInOnlyWhileCheckpointsStandStill(t *testing.T) {
	var watch uploadWatch
	for _, kept := range [][]*wire.Checkpoint{nil, {{Id: "first"}}, {{Id: "second"}, {Id: "first"}}} {
		for range stuckTurns {
			require.False(t, watch.stuck(kept, stuckTurns))
		}
		require.True(t, watch.stuck(kept, stuckTurns))
	}
}

func TestAMergedShardIsUploadedOnceThatPaysOrItHasWaitedLongEnough(t *testing.T) {
	const mib = 1 << 20
	began := time.Now()
	mark, nextTurn := newUploadMark(began, 100*mib, time.Minute), began.Add(time.Minute)
	require.True(t, mark.allowsNext(nextTurn, 1000, 100*mib), "a manifest alone")
	require.True(t, mark.allowsNext(nextTurn, 5*mib, 105*mib), "what was pushed")
	require.False(t, mark.allowsNext(nextTurn, 40*mib, 105*mib), "all, because of a merge")
	require.True(t, mark.allowsNext(nextTurn, 60*mib, 145*mib))
	require.True(t, mark.allowsNext(nextTurn.Add(mostWaitedTurns*time.Minute), 40*mib, 100*mib))
}

func TestACheckpointKeepsItsPlaceInTheQueueUntilItHasBegun(t *testing.T) {
	began := time.Now()
	var delay postponement
	for minutes, outcome := range []error{errUnpaid, pacing.ErrBusy, errUnpaid, pacing.ErrBusy} {
		delay.note(began.Add(time.Duration(minutes)*time.Minute), outcome)
		require.True(t, delay.retry)
	}
	require.Equal(t, 3*time.Minute, delay.waited(began.Add(4*time.Minute)))
	delay.note(began.Add(4*time.Minute), nil)
	require.Zero(t, delay)
}

func TestAnIdleReplicaIsSavedWithinHalfATurnAndWhileItsFeederHoldsTheRest(t *testing.T) {
	const turn = 5 * time.Minute
	last := saveMark{time.Now(), 1000}
	require.True(t, last.isRecent(last.at.Add(saveEvery), 1060, turn))
	require.False(t, last.isRecent(last.at.Add(saveEvery), 1000+idleEntries, turn))
	require.False(t, last.isRecent(last.at.Add(turn/2-saveEvery), 1060, turn), "the next look would be too late")
	require.False(t, last.isRecent(last.at, 1000, 2*saveEvery))
	require.False(t, saveMark{}.isRecent(time.Now(), 0, turn))
}
