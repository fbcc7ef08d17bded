package catalog

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/wire"
)

func TestWritesWaitForNoElectionWhenTheLeaderIsToldToStop(t *testing.T) {
	run(t, 2, func(t *testing.T, c *cluster) {
		c.set(&wire.SetRepo{Name: "o/before"})
		leads, _ := c.roles()
		began := time.Now()
		require.NoError(t, leads.stop())
		c.submit(&wire.Command{Kind: &wire.Command_AddToken{AddToken: &wire.AddToken{Hash: []byte("hash"), User: "ann"}}})
		require.Less(t, time.Since(began), electionAfter/3)
	})
}
