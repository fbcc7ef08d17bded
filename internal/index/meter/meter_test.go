package meter

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/base/cost"
	"github.com/spur-search/spur/internal/index/disk"
)

// workSlice spends enough to look at the clock, once a slice has passed on it.
func workSlice(m *Meter) bool {
	time.Sleep(sliceOfWork)
	return m.Spend(ClockEvery)
}

func TestOnlyChargesCountTowardsTheBudget(t *testing.T) {
	m := New(t.Context(), Options{Disk: new(disk.Meter)})
	require.True(t, m.Spend(1000))
	require.Zero(t, m.Charged())
	m.ChargeCandidate()
	require.Equal(t, cost.Candidate, m.Charged())
}

func TestTheDeadlineStopsWorkUntilItIsLifted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := New(t.Context(), Options{Deadline: time.Now().Add(sliceOfWork * 3 / 2), Disk: new(disk.Meter)})
		require.True(t, workSlice(&m))
		require.False(t, workSlice(&m))
		require.ErrorIs(t, m.Err(), ErrLate)
		require.True(t, m.StoppedEarly())

		m.Resume()
		m.LiftDeadline()
		require.True(t, workSlice(&m))
	})
}

func TestWorkWhileTheSpendLimitIsLiftedDoesNotUseItUp(t *testing.T) {
	m := New(t.Context(), Options{SpendLimit: 2 * ClockEvery, Disk: new(disk.Meter)})
	limit := m.LiftSpendLimit()
	require.True(t, m.Spend(100*ClockEvery))
	m.LimitSpending(limit)
	require.True(t, m.Spend(2*ClockEvery))
	require.False(t, m.Spend(ClockEvery))
	require.ErrorIs(t, m.Err(), ErrLate)
}

func TestEachSliceYieldsWithAllWorkSoFar(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var told []time.Duration
		yield := func(worked time.Duration) error {
			told = append(told, worked)
			return nil
		}
		ctx, cancel := context.WithCancel(t.Context())
		reads := new(disk.Meter)
		m := New(ctx, Options{Yield: yield, Disk: reads})
		require.True(t, m.Spend(ClockEvery), "no time has passed, so this doesn't end the slice")
		require.True(t, workSlice(&m))
		reads.Reads++
		require.True(t, workSlice(&m))
		require.Equal(t, []time.Duration{2 * ClockEvery, 3*ClockEvery + cost.DiskRead}, told)

		cancel()
		require.False(t, workSlice(&m))
		require.ErrorIs(t, m.Err(), context.Canceled)
		require.False(t, m.StoppedEarly())
	})
}

func TestAFailureReplacesAStopAndAStopReplacesNothing(t *testing.T) {
	damage := errors.New("damage")
	m := New(t.Context(), Options{Disk: new(disk.Meter)})
	m.Stop(ErrBudget)
	m.Fail(damage)
	m.Stop(ErrLate)
	require.Equal(t, damage, m.Err())
}
