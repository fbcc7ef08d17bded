package topology

import "github.com/spur-search/spur/internal/wire"

// Zones counts the machines of each zone that aren't drained. A zone that is down still counts, so
// that the others aren't flooded with its replicas before an operator has said that it is gone.
type Zones map[string]int

// ZonesOf returns the zones of a map's processes.
func ZonesOf(nodes []*wire.Node) Zones {
	zones, counted := Zones{}, make(map[string]bool, len(nodes))
	for _, node := range nodes {
		if !node.Draining && !counted[node.Machine] {
			counted[node.Machine] = true
			zones[node.FailureDomain()]++
		}
	}
	return zones
}

// Machines counts those of all zones.
func (z Zones) Machines() (all int) {
	for _, machines := range z {
		all += machines
	}
	return all
}

// Most returns how many of a shard's replicas one zone may hold: its even share, rounded up.
func (z Zones) Most(replicas int) int {
	zones := max(1, len(z))
	return (replicas + zones - 1) / zones
}

// Room returns how many of a shard's replicas the zones can take, each on a machine of its own.
func (z Zones) Room(replicas int) (room int) {
	for _, machines := range z {
		room += min(machines, z.Most(replicas))
	}
	return min(room, replicas)
}
