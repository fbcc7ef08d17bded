package catalog

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/cluster/catalog/catalogclient"
	"github.com/spur-search/spur/internal/wire"
	"github.com/spur-search/spur/test/knownbug"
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
	knownbug.Expect(t, "a process whose --catalog-hosts names only catalogs that have stopped finds no other")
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
