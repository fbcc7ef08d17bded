package catalog

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/cluster/catalog/catalogclient"
	"github.com/spur-search/spur/internal/wire"
)

func TestWritesReachALeaderThatTheClientsListLacks(t *testing.T) {
	run(t, 2, func(t *testing.T, c *cluster) {
		leads, follows := c.roles()
		c.Client = catalogclient.NewDialing([]string{follows.address}, 0, c.dial)
		c.set(&wire.SetRepo{Name: "o/first"})
		status, err := c.Status(t.Context(), &wire.Empty{})
		require.NoError(t, err)
		require.True(t, strings.HasPrefix(status.Leader, leads.address))

		leads.pause(true)
		time.Sleep(2 * electionAfter)
		c.set(&wire.SetRepo{Name: "o/second"})
		leads.pause(false)
	})
}

func TestAClientOutlivesEveryCatalogOnItsList(t *testing.T) {
	run(t, 2, func(t *testing.T, c *cluster) {
		_, follows := c.roles()
		c.Client = catalogclient.NewDialing([]string{follows.address}, 0, c.dial)
		c.set(&wire.SetRepo{Name: "o/first"})
		follows.pause(true)
		defer follows.pause(false)
		_, err := c.GetRepo(t.Context(), &wire.GetRepoRequest{Credentials: admin, Name: "o/first"})
		require.NoError(t, err)
	})
}

func TestAClientLearnsOfAFollowerBeforeItsOnlyCatalogStops(t *testing.T) {
	run(t, 2, func(t *testing.T, c *cluster) {
		leads, follows := c.roles()
		c.Client = catalogclient.NewDialing([]string{leads.address}, 0, c.dial)
		learn := func() []string {
			answer, err := c.Report(t.Context(), &wire.Reports{Feeder: "gateway"})
			require.NoError(t, err)
			return c.Learn(answer.Catalogs)
		}
		time.Sleep(claimLife)
		require.Len(t, learn(), 2)
		require.Len(t, c.Health(t.Context()), 2)

		leads.pause(true)
		defer leads.pause(false)
		c.set(&wire.SetRepo{Name: "o/first"})
		time.Sleep(2 * time.Minute)
		require.Equal(t, []string{follows.address}, learn())
	})
}
