package catalog

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/wire"
)

// takeOver is the second push to o/r, from a source.
func takeOver(repo *wire.Repo, source string) *wire.Command {
	return &wire.Command{Kind: &wire.Command_Accept{Accept: &wire.Accept{
		Name: repo.Name, Repo: repo.Id, PushNumber: 1, Commit: &wire.Commit{Id: "c2"}, Source: source, TakeOver: true,
	}}}
}

func TestAnOldHookDropsNoOrigin(t *testing.T) {
	run(t, 1, func(t *testing.T, c *cluster) {
		c.report()
		c.push("o/r", "c1")
		c.set(&wire.SetRepo{Name: "o/r", Source: new("file://host/r"), Origin: &wire.Origin{Sync: "1", Former: true}})
		leads, _ := c.roles()
		const asText = "file://host/r (branch 1a2b3c4d)"
		patch := &wire.Command{Kind: &wire.Command_SetRepo{SetRepo: &wire.SetRepo{Name: "o/r", Source: new(asText)}}}
		for _, cmd := range []*wire.Command{patch, takeOver(leads.repo("o/r"), asText)} {
			_, err := c.Submit(t.Context(), cmd)
			require.True(t, api.HasCode(err, api.CodeForbidden), err)
		}
		require.True(t, leads.repo("o/r").Origin.Former)
	})
}

func TestTheRepeatOfATakeOverWaitsUntilSearchesSeeTheFirst(t *testing.T) {
	run(t, 1, func(t *testing.T, c *cluster) {
		var stalledAt atomic.Uint64
		c.reportAs(func(replica *wire.ReplicaReport) bool {
			if epoch := stalledAt.Load(); epoch != 0 {
				replica.Received, replica.Applied = epoch, epoch
			}
			return true
		})
		c.push("o/r", "c1")
		c.set(&wire.SetRepo{Name: "o/r", Source: new("old")})
		leads, _ := c.roles()
		repo := leads.repo("o/r")
		ref := c.submit(&wire.Command{Kind: &wire.Command_Accept{Accept: &wire.Accept{Name: "o/r:refs/heads/dev", Parent: repo.Id, Commit: &wire.Commit{Id: "d"}}}})
		_, err := c.AwaitPush(t.Context(), &wire.AwaitPushRequest{Repo: ref.Repo, PushNumber: ref.PushNumber})
		require.NoError(t, err)

		time.Sleep(time.Minute) // The replicas are placed, and catch up.
		stalledAt.Store(c.head())
		for _, attempt := range []string{"the first", "its repeat"} {
			ctx, cancel := context.WithTimeout(t.Context(), 300*time.Millisecond)
			_, err := c.Submit(ctx, takeOver(repo, "new"))
			cancel()
			require.Error(t, err, "%s is answered while the shards still have the ref", attempt)
			require.Equal(t, "new", leads.repo("o/r").Source)
		}
		stalledAt.Store(0)
		c.submit(takeOver(repo, "new"))
	})
}
