//go:build linux && stress

package faults

import (
	"cmp"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/spur-search/spur/internal/lab/checker/contract"
	"github.com/spur-search/spur/test/harness"
	"github.com/spur-search/spur/test/knownbug"
)

func TestACutBetweenTheLeadersZoneAndOneOtherLosesNoShard(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "a replica whose feeder is cut off from the leader is left behind for a twin that its zone can't reach")
	fleet := harness.NewFleet(t, harness.Shape{
		Members: map[string]int{harness.Etcd: 1, harness.Catalog: 2, harness.Gateway: 3, harness.Shard: 2}, Shards: 1, Replicas: 2,
	})
	gateways, nodes := fleet.Members(harness.Gateway), fleet.Members(harness.Shard)
	// The first replica tries its feeders in the order 0, 2, 1: its own zone's, the leader's zone's, and the third zone's.
	slices.SortFunc(gateways, func(a, b *harness.Member) int { return cmp.Compare(a.Advertised(), b.Advertised()) })
	cutOff := []*harness.Member{fleet.Follower(harness.Catalog), gateways[0], nodes[0]}
	leaders := []*harness.Member{fleet.Leader(harness.Catalog), gateways[2], nodes[1]}
	harness.PushSearchable(t, gateways[0].Admin, spread("a/r", "before", 4))
	for _, a := range cutOff {
		for _, b := range leaders {
			fleet.Cut(a.Name, b.Name)
			fleet.Cut(b.Name, a.Name)
		}
	}

	var searches sync.WaitGroup
	defer searches.Wait()
	for cut := time.Now(); time.Since(cut) < 5*time.Second; time.Sleep(50 * time.Millisecond) {
		searches.Go(func() {
			began := time.Since(cut)
			page, err := gateways[0].Admin.Search(t.Context(), contract.Search{Query: "before"})
			if assert.NoError(t, err) {
				assert.False(t, page.Partial, "%v into the cut: %+v", began, page.Coverage)
			}
		})
	}
}
