package catalog

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/wire"
)

func TestACatalogCountsOnlyWhileItAnswersUsers(t *testing.T) {
	run(t, 1, func(t *testing.T, c *cluster) {
		time.Sleep(time.Second)
		server := c.members[0].server.Load()
		for _, confirmed := range []bool{false, true} {
			server.live.Load().confirmation.confirmed.Store(confirmed)
			health, err := server.Health(t.Context(), &wire.Empty{})
			require.NoError(t, err)
			require.Equal(t, confirmed, health.CaughtUp)
		}
	})
}
