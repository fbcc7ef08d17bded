package admit

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/test/tier"
)

// Each of so many gateways has only a search or two in flight, and a few wide rounds a second.
// The value is the share of the capacity that they must get. It counts the first second, in which a hundred let in more than can be served.
var manyGatewaysGet = map[int]float64{40: 0.9, 100: 0.65}

func TestManyGatewaysFindTheCapacityWhereverItEnds(t *testing.T) {
	tier.Integration(t)
	const capacity = 300
	for _, where := range []string{"the catalog", "the shards' cores", "the shards' disks"} {
		limit := bottlenecks[where]
		for gateways, share := range manyGatewaysGet {
			t.Run(fmt.Sprint(where, "/", gateways), func(t *testing.T) {
				got := small.with(func(s *scene) { s.gateways, s.searches, s.users = gateways, 3*capacity, 2000; limit(s, capacity) }).play(t)
				require.Greater(t, float64(len(got.good)), capacity*sceneSeconds*share)
			})
		}
	}
}

func TestNarrowSearchesHideNoFullMachineFromManyGateways(t *testing.T) {
	tier.Integration(t)
	const capacity, narrow = 200, 0.5
	for gateways, share := range manyGatewaysGet {
		for _, searches := range []int{480, 1200} {
			t.Run(fmt.Sprint(gateways, "/", searches), func(t *testing.T) {
				got := wide.with(func(s *scene) {
					s.gateways, s.lacksTwins, s.narrow, s.searches = gateways, true, narrow, searches
					s.event = func(m *model) { m.shards[0].search, m.shards[0].stolen = takes(1, capacity), 0 }
				}).play(t)
				require.Greater(t, float64(len(got.good)), capacity/(1-narrow)*sceneSeconds*share)
			})
		}
	}
}

func TestManyGatewaysTakeNoSlownessForAnOverload(t *testing.T) {
	tier.Integration(t)
	for name, change := range map[string]func(*scene){
		"five times the peak": func(s *scene) { s.searches = 2000 },
		"a slow network":      func(s *scene) { s.event = func(m *model) { m.distance = 300 * time.Millisecond } },
		"a sick machine":      func(s *scene) { s.event = func(m *model) { m.sickness = 700 * time.Millisecond } },
	} {
		for gateways := range manyGatewaysGet {
			t.Run(fmt.Sprint(name, "/", gateways), func(t *testing.T) {
				got := wide.with(func(s *scene) { s.gateways, s.narrow = gateways, 0.5; change(s) }).play(t)
				// A sick machine makes a quarter of the wide searches late, and a run of its fits can pass for a line.
				require.LessOrEqual(t, len(got.refusals), got.late/10)
			})
		}
	}
}

func TestManyGatewaysRefuseThoseWhoOverloadAClusterAndNotTheOthers(t *testing.T) {
	tier.Integration(t)
	got := small.with(func(s *scene) {
		s.gateways, s.agents, s.searches, s.users, s.shard.search = 40, 2000, 100, 1000, takes(1, 700)
	}).play(t)
	require.Less(t, len(got.refusals)+got.late, len(got.good)/100)
}
