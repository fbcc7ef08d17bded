package node

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAPersonsPushPassesAFloodsBacklog(t *testing.T) {
	const bot, person = 1, 2
	c := newCrowds()
	ended, cancel := context.WithCancel(t.Context())
	cancel()
	var leaves []func()
	admits := func(ctx context.Context, pushes ...ownedPush) bool {
		leave, err := c.admit(ctx, pushes)
		if err == nil {
			leaves = append(leaves, leave)
		}
		return err == nil
	}
	for seq := range uint64(1 + crowdedStages) {
		require.True(t, admits(t.Context(), ownedPush{bot, seq}))
	}
	require.False(t, c.places.TryAcquire(1))
	require.False(t, admits(ended, ownedPush{bot, 100}))
	require.True(t, admits(ended, ownedPush{bot, 101}, ownedPush{person, 102}))
	require.True(t, admits(ended, ownedPush{person, 102}), "its slice for another shard")
	require.False(t, admits(ended, ownedPush{person, 103}))

	for _, leave := range leaves {
		leave()
	}
	require.Empty(t, c.byOwner)
	require.True(t, c.places.TryAcquire(crowdedStages))
}
