package catalog

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/base/wait"
	"github.com/spur-search/spur/internal/wire"
)

func TestARewriteKeepsItsShardsInSearchesAndDelaysNoRemoval(t *testing.T) {
	run(t, 2, func(t *testing.T, c *cluster) {
		var stuckAt atomic.Uint64
		c.reportAs(func(replica *wire.ReplicaReport) bool {
			if epoch := stuckAt.Load(); epoch != 0 {
				replica.Applied, replica.Rewriting = epoch, true
			}
			return true
		})
		go func() { // A leader that hears no gateway holds every epoch.
			for wait.Sleep(t.Context(), 100*time.Millisecond) {
				_, _ = c.Report(t.Context(), &wire.Reports{Feeder: "gateway"}) // The next one makes up for it.
			}
		}()
		for _, name := range []string{"o/mono", "o/closed", "o/deleted"} {
			c.set(&wire.SetRepo{Name: name, Public: new(true)})
		}
		c.set(&wire.SetRepo{Name: "o/private", Readers: &wire.Readers{Principals: []string{"team:t"}}})
		team := func(members ...string) *wire.Command {
			return &wire.Command{Kind: &wire.Command_SetTeam{SetTeam: &wire.SetTeam{Name: "t", Members: members}}}
		}
		c.submit(team("stays", "leaves"))
		sees := func(name string) bool {
			begun, err := c.Begin(t.Context(), &wire.BeginRequest{Credentials: &wire.Credentials{}, Query: "repo:" + name})
			require.NoError(t, err)
			return len(begun.Named) > 0
		}
		holds := func(cmd *wire.Command) bool {
			ctx, cancel := context.WithTimeout(t.Context(), 6*time.Second)
			defer cancel()
			result, err := c.Submit(ctx, cmd)
			require.NoError(t, err)
			return !result.Unseen
		}
		change := func(to *wire.SetRepo) *wire.Command { return &wire.Command{Kind: &wire.Command_SetRepo{SetRepo: to}} }

		time.Sleep(5 * time.Second) // A new leader waits for every shard.
		stuckAt.Store(c.head())
		require.True(t, holds(change(&wire.SetRepo{Name: "o/mono", Stars: new(uint32(100))})))
		require.True(t, holds(change(&wire.SetRepo{Name: "o/closed", Public: new(false)})))
		require.False(t, sees("o/closed"))
		require.True(t, holds(&wire.Command{Kind: &wire.Command_DeleteRepo{DeleteRepo: &wire.DeleteRepo{Name: "o/deleted"}}}))
		require.False(t, sees("o/deleted"))
		require.True(t, holds(team("stays")))
		require.False(t, holds(team("stays", "joins")))
		require.True(t, holds(change(&wire.SetRepo{Name: "o/new", Create: true})))
		for range 2 {
			require.False(t, holds(change(&wire.SetRepo{Name: "o/private", Public: new(true)})), "searches don't have it yet")
		}
		require.LessOrEqual(t, c.begin(admin, 0).View.ContentEpoch, stuckAt.Load())
		require.True(t, sees("o/mono"))

		time.Sleep(45 * time.Second)
		require.True(t, sees("o/private"), "no rewrite holds the cluster for longer")
	})
}
