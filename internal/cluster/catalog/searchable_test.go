package catalog

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/RoaringBitmap/roaring/v2"
	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/wire"
	"github.com/spur-search/spur/test/tier"
)

func onShard(shard uint32) []byte { return wire.EncodeBitmap(roaring.BitmapOf(shard)) }

func TestAPushIsSearchableOnlyOnceItsShardsHaveIt(t *testing.T) {
	tier.Integration(t)
	run(t, 2, func(t *testing.T, c *cluster) {
		var down atomic.Bool
		c.reportAs(func(replica *wire.ReplicaReport) bool { return replica.Shard != 1 || !down.Load() })
		c.push("o/first", "c1")
		down.Store(true)
		awaits := func(result *wire.Result, shards *wire.PushShards) bool {
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			_, err := c.AwaitPush(ctx, &wire.AwaitPushRequest{Repo: result.Repo, PushNumber: result.PushNumber, Shards: shards})
			return err == nil
		}
		time.Sleep(time.Second)
		elsewhere := c.submit(acceptCommand(&wire.Accept{Name: "o/elsewhere", Commit: &wire.Commit{Id: "c1"}, Shards: onShard(0)}))
		require.True(t, awaits(elsewhere, &wire.PushShards{Touched: onShard(0)}))

		push := c.submit(acceptCommand(&wire.Accept{Name: "o/r", Commit: &wire.Commit{Id: "c1"}, Shards: onShard(1)}))
		require.True(t, awaits(push, nil), "a grant needn't wait for the shard")
		require.False(t, awaits(push, &wire.PushShards{Touched: onShard(1)}))
		require.False(t, awaits(push, &wire.PushShards{}), "a repeat")

		time.AfterFunc(10*time.Second, func() { down.Store(false) })
		require.True(t, awaits(push, &wire.PushShards{Touched: onShard(1)}))
		require.True(t, awaits(push, &wire.PushShards{}), "a repeat")
	})
}

func TestTheLogAgesAsItsLeadersClocksRun(t *testing.T) {
	run(t, 2, func(t *testing.T, c *cluster) {
		leads, follows := c.roles()
		age := func() float64 { return float64(follows.server.Load().live.Load().state.Meta().AgeUs) / 1e6 }
		before := age()
		time.Sleep(10 * time.Second)
		leads.pause(true)
		time.Sleep(10 * time.Second)
		require.InDelta(t, 20, age()-before, heartbeat.Seconds())
		leads.pause(false)
	})
}

// A closed log takes no commands, but its leader still publishes.
func TestARecoveryWithNoLossShowsNoReplacedCommit(t *testing.T) {
	run(t, 1, func(t *testing.T, c *cluster) {
		var busy atomic.Bool
		c.reportAs(func(replica *wire.ReplicaReport) bool {
			if busy.Load() {
				replica.Received = 0
			}
			return true
		})
		m := c.members[0]
		c.push("o/r", "with the secret")
		busy.Store(true)
		time.Sleep(time.Second)
		c.submit(acceptCommand(&wire.Accept{Name: "o/r", Repo: 1, PushNumber: 1, Commit: &wire.Commit{Id: "without it"}, Shards: onShard(0)}))
		require.NoError(t, m.stop())

		c.storeFull.Store(true)
		busy.Store(false)
		m.start()
		time.Sleep(5 * time.Second)
		require.Equal(t, "without it", m.repo("o/r").Indexed.Id)

		left := c.copyOfStore()
		busy.Store(true)
		require.NoError(t, m.stop())
		c.storeFull.Store(false)
		c.recoverFrom(left)
		require.Equal(t, "without it", m.repo("o/r").Indexed.Id)
	})
}
