//go:build linux && stress

package faults

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/lab/checker/contract"
	"github.com/spur-search/spur/test/harness"
)

func TestALeaderThatNoGatewayReachesGivesWay(t *testing.T) {
	t.Parallel()
	fleet := harness.NewFleet(t, harness.Shape{
		Members: map[string]int{harness.Etcd: 1, harness.Catalog: 2, harness.Gateway: 1, harness.Shard: 2}, Shards: 4, Replicas: 2,
	})
	gateway := fleet.Members(harness.Gateway)[0]
	harness.PushSearchable(t, gateway.Admin, spread("a/r", "before", 40))
	for _, node := range fleet.Members(harness.Shard) {
		fleet.Delay(node.Name, 80*time.Millisecond) // It stands for a search that takes a shard this long.
	}
	fleet.Cut(gateway.Name, fleet.Leader(harness.Catalog).Name)

	harness.Eventually(t, "a push to land", func(ctx context.Context) error {
		_, err := gateway.Admin.Push(ctx, spread("b/r", "after", 40))
		return err
	})
	harness.Eventually(t, "the push to be searchable", func(ctx context.Context) error {
		page, err := gateway.Admin.Search(ctx, contract.Search{Query: "after", TimeoutMS: longestTimeout})
		if err == nil && (page.Partial || len(page.Results) != 40) {
			return errors.New("it isn't whole yet")
		}
		return err
	})
	page, err := gateway.Admin.Search(t.Context(), contract.Search{Query: "before", TimeoutMS: longestTimeout})
	require.NoError(t, err)
	require.Len(t, page.Results, 40)
}

func TestALeaderThatOnlyItsOwnHostsGatewayReachesGivesWay(t *testing.T) {
	t.Parallel()
	fleet := harness.NewFleet(t, harness.Shape{
		Members: map[string]int{harness.Etcd: 1, harness.Catalog: 2, harness.Gateway: 2, harness.Shard: 1}, Shards: 1, Replicas: 1,
	})
	outside, leader := fleet.Members(harness.Gateway)[1], fleet.Leader(harness.Catalog)
	follower := fleet.Follower(harness.Catalog)
	fleet.BlockCalls(follower.Name, leader.Name)
	fleet.BlockCalls(outside.Name, leader.Name)
	harness.Eventually(t, "a push to land", func(ctx context.Context) error {
		_, err := outside.Admin.Push(ctx, spread("b/r", "after", 4))
		return err
	})
	awaitLead(t, fleet, follower)
}

func TestALeaderThatIsWalledInWithMostGatewaysGivesWay(t *testing.T) {
	t.Parallel()
	fleet := harness.NewFleet(t, harness.Shape{
		Members: map[string]int{harness.Etcd: 1, harness.Catalog: 2, harness.Gateway: 3, harness.Shard: 1}, Shards: 1, Replicas: 1,
	})
	outside, leader := fleet.Members(harness.Gateway)[2], fleet.Leader(harness.Catalog)
	follower := fleet.Follower(harness.Catalog)
	fleet.BlockCalls(follower.Name, leader.Name)
	fleet.BlockCalls(outside.Name, leader.Name)
	var err error
	for range 3 { // Each looks for a leader for 15 seconds.
		if err = outside.Admin.PutRepo(t.Context(), "b/r", contract.Settings{}); err == nil {
			break
		}
	}
	require.NoError(t, err, "the gateway outside found no leader")
	awaitLead(t, fleet, follower)
}

func TestACatalogThatIsElectedBehindAFirewallGivesWay(t *testing.T) {
	t.Parallel()
	fleet := harness.NewFleet(t, harness.Shape{
		Members: map[string]int{harness.Etcd: 1, harness.Catalog: 2, harness.Gateway: 3, harness.Shard: 1}, Shards: 1, Replicas: 1,
	})
	gateways, other, walledIn := fleet.Members(harness.Gateway), fleet.Leader(harness.Catalog), fleet.Follower(harness.Catalog)
	for _, outside := range []*harness.Member{other, gateways[1], gateways[2]} {
		fleet.BlockCalls(outside.Name, walledIn.Name)
	}
	pushThrough := func(gateway *harness.Member, repo string) {
		harness.Eventually(t, "a push to land", func(ctx context.Context) error {
			_, err := gateway.Admin.Push(ctx, spread(repo, "after", 4))
			return err
		})
	}
	other.Stop()
	pushThrough(gateways[0], "a/r")
	other.Start()
	pushThrough(gateways[1], "b/r")
	awaitLead(t, fleet, other)
}

func TestAGatewayThatAloneIsCutOffFromTheLeaderStillWrites(t *testing.T) {
	t.Parallel()
	fleet := harness.NewFleet(t, harness.Shape{
		Members: map[string]int{harness.Etcd: 1, harness.Catalog: 2, harness.Gateway: 3, harness.Shard: 2}, Shards: 4, Replicas: 2,
	})
	gateway, leader := fleet.Members(harness.Gateway)[0], fleet.Leader(harness.Catalog)
	harness.PushSearchable(t, gateway.Admin, spread("a/r", "before", 40))
	fleet.Cut(gateway.Name, leader.Name)

	require.NoError(t, gateway.Admin.PutRepo(t.Context(), "a/r", contract.Settings{Public: true}))
	push := spread("b/r", "after", 40)
	push.Wait = true
	ack, err := gateway.Admin.Push(t.Context(), push)
	require.NoError(t, err)
	require.True(t, ack.Searchable)
	_, err = gateway.Admin.Status(t.Context())
	require.NoError(t, err)
}

// Neither side could hear more gateways than the other, so the lead stays.
func TestBothHalvesOfAnEvenCutWriteIfTheyReachEtcd(t *testing.T) {
	t.Parallel()
	fleet := harness.NewFleet(t, harness.Shape{
		Members: map[string]int{harness.Etcd: 1, harness.Catalog: 2, harness.Gateway: 2, harness.Shard: 2}, Shards: 2, Replicas: 2,
	})
	gateways, shards := fleet.Members(harness.Gateway), fleet.Members(harness.Shard)
	harness.PushSearchable(t, gateways[0].Admin, spread("a/r", "before", 4))
	leader, follower := fleet.Leader(harness.Catalog), fleet.Follower(harness.Catalog)
	for _, near := range []*harness.Member{leader, gateways[0], shards[0]} {
		for _, far := range []*harness.Member{follower, gateways[1], shards[1]} {
			fleet.Cut(near.Name, far.Name)
			fleet.Cut(far.Name, near.Name)
		}
	}

	for i, gateway := range gateways {
		harness.Eventually(t, "a write, and a push that becomes searchable", func(ctx context.Context) error {
			push := spread(fmt.Sprint("b/r", i), "after", 4)
			push.Wait = true
			if err := gateway.Admin.PutRepo(ctx, push.Repo, contract.Settings{Public: true}); err != nil {
				return err
			}
			ack, err := gateway.Admin.Push(ctx, push)
			if err == nil && !ack.Searchable {
				return errors.New("it isn't searchable")
			}
			return err
		})
	}
}

// awaitLead waits until a catalog leads. Writes alone don't show that, since they can pass through etcd.
func awaitLead(t *testing.T, fleet *harness.Fleet, catalog *harness.Member) {
	harness.Eventually(t, "the lead to move", func(context.Context) error {
		if leader := fleet.Leader(harness.Catalog); leader != catalog {
			return fmt.Errorf("%s still leads", leader.Name)
		}
		return nil
	})
}
