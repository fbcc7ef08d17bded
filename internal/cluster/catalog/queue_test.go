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

// Were the push after a join, the grant or the other join would hold back its member, whose answer waits for nothing.
func TestTheJoinsOfAnEntryComeAfterItsPushesAndGrants(t *testing.T) {
	commands := map[string]*wire.Command{
		"join":    {Kind: &wire.Command_SetTeam{SetTeam: &wire.SetTeam{Name: "a"}}},
		"repeat":  acceptCommand(&wire.Accept{Repeat: true}),
		"push":    acceptCommand(&wire.Accept{}),
		"draft":   {Kind: &wire.Command_DraftTeam{DraftTeam: &wire.DraftTeam{}}},
		"grant":   {Kind: &wire.Command_SetRepo{SetRepo: &wire.SetRepo{}}},
		"another": {Kind: &wire.Command_ChangeTeam{ChangeTeam: &wire.ChangeTeam{Name: "b"}}},
	}
	q := newQueue()
	for _, id := range []string{"join", "repeat", "push", "draft", "grant", "another"} {
		commands[id].Id = []byte(id)
		q.waiting = append(q.waiting, &ticket{ctx: t.Context(), cmd: commands[id]})
	}
	var order []string
	for _, cmd := range q.take(usualCommands, func(*wire.Command) int { return 0 }) {
		order = append(order, string(cmd.Id))
	}
	require.Equal(t, []string{"push", "grant", "join", "draft", "another", "repeat"}, order)
}
