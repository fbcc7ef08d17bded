package node

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/semaphore"

	"github.com/spur-search/spur/internal/wire"
)

func TestAPersonsPushPassesAFloodsBacklog(t *testing.T) {
	const bot, person = 1, 2
	by := func(owner uint32, seq uint64) share {
		return share{staging: &staging{owner: owner, push: &wire.Push{Seq: seq}}}
	}
	c := newCrowds()
	ended, cancel := context.WithCancel(t.Context())
	cancel()
	var leaves []func()
	admits := func(ctx context.Context, shares ...share) bool {
		leave, err := c.admit(ctx, shares)
		if err == nil {
			leaves = append(leaves, leave)
		}
		return err == nil
	}
	for seq := range uint64(1 + crowdedStages) {
		require.True(t, admits(t.Context(), by(bot, seq)))
	}
	require.False(t, c.inLane.TryAcquire(1))
	require.False(t, admits(ended, by(bot, 100)))
	mixed := []share{by(bot, 101), by(person, 102)}
	require.True(t, admits(ended, mixed...))
	require.True(t, admits(ended, by(person, 102)), "its slice for another shard")
	require.False(t, admits(ended, by(person, 103)))

	var staged []uint64
	stage := func(s share) error {
		staged = append(staged, s.push.Seq)
		return nil
	}
	require.NoError(t, c.stageInTurn(t.Context(), mixed, stage))
	c.atWork = semaphore.NewWeighted(0)
	require.Error(t, c.stageInTurn(ended, mixed, stage))
	require.Equal(t, []uint64{102, 101, 102}, staged)

	for _, leave := range leaves {
		leave()
	}
	require.Empty(t, c.byOwner)
	require.True(t, c.inLane.TryAcquire(crowdedStages))
}
