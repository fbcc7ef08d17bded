package catalog

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/cluster/catalog/state/identity"
	"github.com/spur-search/spur/internal/wire"
)

func TestShortEntriesStillCarryThreeTimesThePeakOnASlowEtcd(t *testing.T) {
	require.Equal(t, usualCommands, commandLimit(5*time.Millisecond, leastPace))
	for took := time.Millisecond; took < 600*time.Millisecond; took *= 2 {
		require.Greater(t, float64(commandLimit(took, leastPace))/took.Seconds(), 1500.0, took)
	}
}

func TestAnEntryMovesFewMembersOfTeams(t *testing.T) {
	q := newQueue()
	for range 10 {
		q.add(&ticket{ctx: t.Context(), cmd: &wire.Command{}})
	}
	require.Len(t, q.take(usualCommands, func(*wire.Command) int { return identity.MembersAtOnce }, true), 2)
	require.Len(t, q.take(usualCommands, func(*wire.Command) int { return 100 * identity.MembersAtOnce }, true), 1)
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
		q.add(&ticket{ctx: t.Context(), cmd: commands[id]})
	}
	var order []string
	for _, cmd := range q.take(usualCommands, func(*wire.Command) int { return 0 }, true) {
		order = append(order, string(cmd.Id))
	}
	require.Equal(t, []string{"push", "grant", "join", "draft", "another", "repeat"}, order)
}

func TestFloodsOfTokensAndPushesDelayNeitherEachOtherNorARemoval(t *testing.T) {
	q := newQueue()
	token, push := &wire.Command{Kind: &wire.Command_AddToken{AddToken: &wire.AddToken{}}}, acceptCommand(&wire.Accept{})
	removal := &wire.Command{Kind: &wire.Command_RevokeTokens{RevokeTokens: &wire.RevokeTokens{}}}
	for _, cmd := range slices.Concat(slices.Repeat([]*wire.Command{token}, 1000), slices.Repeat([]*wire.Command{push}, 1000), []*wire.Command{removal}) {
		q.add(&ticket{ctx: t.Context(), cmd: cmd})
	}
	taken := map[*wire.Command]int{}
	for _, cmd := range q.take(1+2*30, func(*wire.Command) int { return 0 }, true) {
		taken[cmd]++
	}
	require.Equal(t, []int{1, 30, 30}, []int{taken[removal], taken[push], taken[token]})
}

func TestTheCatalogsCheckpointWaitsForAnEntryThatOverlapsNone(t *testing.T) {
	q, noMembers := newQueue(), func(*wire.Command) int { return 0 }
	checkpoint := &wire.Command{Kind: &wire.Command_CommitCheckpoint{CommitCheckpoint: &wire.CommitCheckpoint{}}}
	for _, cmd := range []*wire.Command{{}, checkpoint, {}} {
		q.add(&ticket{ctx: t.Context(), cmd: cmd})
	}
	require.Len(t, q.take(usualCommands, noMembers, false), 1)
	require.Len(t, q.take(usualCommands, noMembers, true), 2)
}

func TestEntriesThatOverlapAcceptAndPublishEachPushOnce(t *testing.T) {
	run(t, 1, func(t *testing.T, c *cluster) {
		const clients, each = 4 * usualCommands, 3
		c.report()
		c.push("o/first", "c")
		from := c.head() + 1
		var pushes sync.WaitGroup
		for client := range clients {
			pushes.Go(func() {
				for commit := range each {
					c.push(fmt.Sprint("o/r", client), fmt.Sprint(commit))
				}
			})
		}
		pushes.Wait()

		var accepted, published int
		for from <= c.head() {
			entries, err := c.log.Read(t.Context(), from)
			require.NoError(t, err)
			for _, entry := range entries {
				batch := &wire.Batch{}
				require.NoError(t, batch.UnmarshalVT(entry.Payload))
				accepted, published, from = accepted+len(batch.Commands), published+len(batch.Publish), entry.Epoch+1
			}
		}
		require.Equal(t, []int{clients * each, clients * each}, []int{accepted, published})
	})
}
