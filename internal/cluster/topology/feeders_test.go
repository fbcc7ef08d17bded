package topology

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/wire"
)

func zoneless(addresses []string) *Gateways {
	zones := map[string]string{}
	for _, address := range addresses {
		zones[address] = ""
	}
	return NewGateways(zones)
}

// inThreeZones returns dealt's map, with its processes in the zones 0, 1 and 2 in turn.
func inThreeZones() *wire.Map {
	m := dealt()
	for i, node := range m.Nodes {
		node.Zone = fmt.Sprint(i % 3)
	}
	return m
}

// gatewayZones returns the zones of so many gateways in each of the zones 0, 1 and so on.
func gatewayZones(counts ...int) map[string]string {
	zones := map[string]string{}
	for zone, count := range counts {
		for i := range count {
			zones[fmt.Sprint("gateway", i, "/", zone)] = fmt.Sprint(zone)
		}
	}
	return zones
}

func TestTheLossOfAZoneMovesNoOtherZonesProcess(t *testing.T) {
	m, zones := inThreeZones(), gatewayZones(5, 5, 5)
	shape, before, after := New(m), NewGateways(zones), NewGateways(gatewayZones(0, 5, 5))
	fed := map[string]int{}
	for _, node := range m.Nodes {
		order := shape.Briefing(node.Name, before).Feeders
		require.ElementsMatch(t, before.Addresses, order)
		require.Equal(t, node.Zone, zones[order[0]])
		require.ElementsMatch(t, []string{"0", "1", "2"}, []string{zones[order[0]], zones[order[1]], zones[order[2]]})
		fed[order[0]]++
		if node.Zone != "0" {
			require.Equal(t, order[0], shape.Briefing(node.Name, after).Feeders[0])
		}
	}
	for _, gateway := range before.Addresses {
		require.InDelta(t, 1000/15, fed[gateway], 1)
	}
}

func TestALostGatewaysProcessesGoToBothOtherZones(t *testing.T) {
	m, gateways := inThreeZones(), NewGateways(gatewayZones(5, 5, 5))
	shape, taken := New(m), map[string]int{}
	for _, node := range m.Nodes {
		if order := shape.Briefing(node.Name, gateways).Feeders; order[0] == gateways.Addresses[0] {
			taken[order[1]]++
		}
	}
	require.Len(t, taken, 2)
	require.InDelta(t, 1000/15/2, slices.Max(slices.Collect(maps.Values(taken))), 1)
}

func TestAZoneWithFewGatewaysUsesAll(t *testing.T) {
	m := inThreeZones()
	shape := New(m)
	for _, counts := range [][]int{{7, 7, 1}, {3, 3, 0}, {2, 1, 1}, {4, 0, 0}} {
		gateways, fed := NewGateways(gatewayZones(counts...)), map[string]int{}
		for _, node := range m.Nodes {
			fed[shape.Briefing(node.Name, gateways).Feeders[0]]++
		}
		most := slices.Max(slices.Collect(maps.Values(fed)))
		require.LessOrEqual(t, float64(most), mostZoneLoad*1000/float64(len(gateways.Addresses)), counts)
	}
}

// Gateways that gave a process different orders would send it back and forth.
func TestZonesCountOnlyOnceEveryGatewayNamesOne(t *testing.T) {
	m, zones := inThreeZones(), gatewayZones(2, 2, 2)
	zones["of the last release"] = ""
	shape, mixed := New(m), NewGateways(zones)
	for _, node := range m.Nodes {
		require.Equal(t, shape.Briefing(node.Name, zoneless(mixed.Addresses)).Feeders, shape.Briefing(node.Name, mixed).Feeders)
	}
}

func TestTwinsHaveDifferentFeedersWhateverTheZones(t *testing.T) {
	inOneZone := dealt()
	for _, node := range inOneZone.Nodes {
		node.Zone = "0"
	}
	for _, m := range []*wire.Map{inThreeZones(), inOneZone} {
		shape := New(m)
		for _, counts := range [][]int{{2}, {8}, {1, 1, 0}, {3, 3, 0}, {3, 3, 1}, {5, 5, 5}} {
			gateways := NewGateways(gatewayZones(counts...))
			for _, p := range m.Placements {
				require.NotEqual(t, shape.Briefing(p.Nodes[0], gateways).Feeders[0], shape.Briefing(p.Nodes[1], gateways).Feeders[0], counts)
			}
		}
	}
}
