package state

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/wire"
)

func TestGatewaysAreToldARateThatFallsWithTheBacklog(t *testing.T) {
	h := newHistory(t)
	rate := func() (rate float32) {
		h.view(func(v *View) {
			resp, err := v.Search.GetRepo(&wire.GetRepoRequest{}, dawn)
			require.NoError(t, err)
			rate = resp.PushRate
		})
		return rate
	}
	h.write(&wire.Batch{}, setPublic("o/r"))
	idle := rate()
	push := h.pushBundle("o/r", &wire.Commit{Id: "c1"})
	require.Less(t, rate(), idle)
	h.publish(push.Seq)
	require.Greater(t, rate(), idle)
}

func TestAMonoreposQueueHoldsBackNoOtherOwnersBulk(t *testing.T) {
	h := newHistory(t)
	for i := range 20 {
		push := h.prepare("big/mono", &wire.Commit{Id: fmt.Sprint("c", i)})
		push.GetAccept().Bytes = 1 << 20
		h.write(&wire.Batch{}, push)
	}
	rateOf := func(name string) (rate float32) {
		h.view(func(v *View) {
			resp, err := v.Search.GetRepo(&wire.GetRepoRequest{Credentials: &wire.Credentials{Admin: true}, Name: name}, dawn)
			require.NoError(t, err)
			rate = resp.GetBulkRate()
		})
		return rate
	}
	for range 2 {
		require.Zero(t, rateOf("big/mono"))
		require.Greater(t, rateOf("other/r"), float32(10))
		h.idleFor(time.Minute)
	}
}
