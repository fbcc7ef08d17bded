package leader

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/cluster/topology"
	"github.com/spur-search/spur/internal/wire"
)

// addZones starts a machine with one process for each letter, which names its zone. A dot names none.
func (f *farm) addZones(letters string) {
	for _, letter := range letters {
		f.add(1)
		f.layout.Nodes[len(f.layout.Nodes)-1].Zone = strings.Trim(string(letter), ".")
	}
}

// mostInAZone returns the most replicas that any shard has in one named zone.
func (f *farm) mostInAZone() (most int) {
	zoneOf := map[string]string{}
	for _, n := range f.layout.Nodes {
		zoneOf[n.Name] = n.FailureDomain()
	}
	for _, p := range f.layout.Placements {
		counts := map[string]int{}
		for _, name := range p.Nodes {
			counts[zoneOf[name]]++
			most = max(most, counts[zoneOf[name]])
		}
	}
	return most
}

func (f *farm) loadOf(n *wire.Node) (replicas int) {
	for _, p := range f.layout.Placements {
		if slices.Contains(p.Nodes, n.Name) {
			replicas++
		}
	}
	return replicas
}

func TestNoZoneHoldsMoreThanItsShare(t *testing.T) {
	for name, c := range map[string]struct {
		first, later string
		replicas     uint32
		copies, most int
		loads        []int
	}{
		"three zones":                    {first: "abcabcabcabc", replicas: 2, copies: 2, most: 1, loads: []int{10, 10}},
		"two zones":                      {first: "aaabbb", replicas: 2, copies: 2, most: 1, loads: []int{20, 20}},
		"two zones grow":                 {first: "aabb", later: "ab", replicas: 2, copies: 2, most: 1, loads: []int{20, 20}},
		"a third zone joins":             {first: "aabb", later: "cc", replicas: 2, copies: 2, most: 1, loads: []int{20, 20}},
		"a second zone joins":            {first: "aaa", later: "bbb", replicas: 2, copies: 2, most: 1, loads: []int{20, 20}},
		"one zone is small":              {first: "aaaaaabb", replicas: 2, copies: 2, most: 1, loads: []int{10, 30}},
		"three replicas in two zones":    {first: "aaabbb", replicas: 3, copies: 3, most: 2, loads: []int{30, 30}},
		"a machine is given no zone":     {first: "abcabc", later: "..", replicas: 2, copies: 2, most: 1, loads: []int{15, 15}},
		"one zone is no limit on itself": {first: "aaa", replicas: 2, copies: 2, most: 2, loads: []int{40, 40}},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFarm(t, 60, c.replicas)
			f.addZones(c.first)
			f.round()
			f.addZones(c.later)
			require.Equal(t, c.loads, f.settle(c.copies))
			require.Equal(t, c.most, f.mostInAZone())
		})
	}
}

func TestTheFirstPlacementInThreeZonesMovesNothingAndKeepsRuns(t *testing.T) {
	f := newFarm(t, 2000, 2)
	f.addZones(strings.Repeat("abc", 333) + "a")
	f.settle(2)
	require.Equal(t, 1, f.mostInAZone())
	require.Zero(t, f.built)
	asked := map[*wire.Node]bool{}
	for _, nodes := range topology.Replicas(f.layout).All() {
		asked[nodes[0]] = true
	}
	require.Len(t, asked, 500)
}

func TestTheLastZoneIsNotFloodedUntilTheOtherIsDrained(t *testing.T) {
	f := newFarm(t, 60, 2)
	f.addZones("aaabbb")
	f.settle(2)
	lost := f.layout.Nodes[3:]
	for _, n := range lost {
		n.Down = true
	}
	f.now = f.now.Add(time.Hour)
	f.built = 0
	f.settle(2)
	require.Zero(t, f.built)
	require.Len(t, f.layout.Nodes, 6, "the zone is still expected back")

	for _, n := range lost {
		n.Draining = true
	}
	f.settle(2)
	require.GreaterOrEqual(t, f.built, 60)
	require.Len(t, f.layout.Nodes, 3)
}

func TestLoadFollowsWeightOrElseCoresAtTheirSpeed(t *testing.T) {
	f := newFarm(t, 120, 2)
	f.add(1, 1, 1, 1, 1)
	nodes := f.layout.Nodes
	for i, cores := range []float32{2, 4, 4, 8, 8} {
		nodes[i].Cores = cores
	}
	nodes[2].Speed, nodes[3].Weight, nodes[3].Speed = 1.5, 4, 3
	f.settle(2)
	var loads []int
	for _, n := range nodes {
		loads = append(loads, f.loadOf(n))
	}
	require.Equal(t, []int{20, 40, 60, 40, 80}, loads)
}

func TestAnyZonesAndWeightsSettle(t *testing.T) {
	for seed := range uint64(100) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 0))
			f := newFarm(t, 1+random.Uint32N(40), 1+random.Uint32N(3))
			for range 3 {
				for range 1 + random.IntN(4) {
					f.addZones(string("abc."[random.IntN(4)]))
				}
				for _, n := range f.layout.Nodes {
					n.Weight = float32(1 + random.IntN(4))
				}
				zones, replicas := topology.ZonesOf(f.layout.Nodes), int(f.meta.Cluster.Replicas)
				f.settle(zones.Room(replicas))
				require.LessOrEqual(t, f.mostInAZone(), zones.Most(replicas))
			}
		})
	}
}
