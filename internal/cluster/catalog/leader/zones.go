package leader

import "slices"

// No zone holds more than its even share of a shard's replicas, rounded up: see topology.Zones. Like any
// other, a replica that breaks that rule is dropped only once its replacement serves.

func countInZone(zone string, nodes []*node) (count int) {
	for _, n := range nodes {
		if n.zone == zone {
			count++
		}
	}
	return count
}

// zoneAllows reports whether a node's zone may have one more replica of a shard, once leaving has gone. That may be nil.
func (p *planner) zoneAllows(n *node, shard uint32, leaving *node) bool {
	staying := p.sets.At(shard).keep
	inZone := countInZone(n.zone, staying)
	if slices.Contains(staying, leaving) && leaving.zone == n.zone {
		inZone--
	}
	return inZone < p.mostInZone
}

// withinZones takes out of some of a shard's replicas those of which a zone has too many.
func (p *planner) withinZones(set *replicaSet, nodes []*node) []*node {
	for {
		crowded := slices.IndexFunc(nodes, func(n *node) bool { return countInZone(n.zone, nodes) > p.mostInZone })
		if crowded < 0 {
			return nodes
		}
		rivals := slices.DeleteFunc(slices.Clone(nodes), func(n *node) bool { return n.zone != nodes[crowded].zone })
		surplus := rivals[set.surplus(rivals, nil)]
		nodes = slices.DeleteFunc(nodes, func(n *node) bool { return n == surplus })
	}
}

// soleZone returns the zone that has all of some nodes, or "".
func soleZone(nodes []*node) string {
	if len(nodes) == 0 {
		return ""
	}
	zone := nodes[0].logged.GetZone()
	if slices.ContainsFunc(nodes, func(n *node) bool { return n.logged.GetZone() != zone }) {
		return ""
	}
	return zone
}
