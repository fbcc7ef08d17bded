package state

import (
	"testing"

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
