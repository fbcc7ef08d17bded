package catalog

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/cluster/catalog/state"
	"github.com/spur-search/spur/internal/wire"
)

func TestShortEntriesStillCarryThreeTimesThePeakOnASlowEtcd(t *testing.T) {
	require.Equal(t, usualCommands, commandLimit(5*time.Millisecond))
	for took := time.Millisecond; took < 600*time.Millisecond; took *= 2 {
		require.Greater(t, float64(commandLimit(took))/took.Seconds(), 1500.0, took)
	}
}

func TestAnEntryMovesFewMembersOfTeams(t *testing.T) {
	q := newQueue()
	for range 10 {
		q.waiting = append(q.waiting, &ticket{ctx: t.Context(), cmd: &wire.Command{}})
	}
	require.Len(t, q.take(usualCommands, func(*wire.Command) int { return state.MembersAtOnce }), 2)
	require.Len(t, q.take(usualCommands, func(*wire.Command) int { return 100 * state.MembersAtOnce }), 1)
}
