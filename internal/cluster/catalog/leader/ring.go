package leader

import "slices"

// ring is the first placement of two replicas in three or more zones. It lists machines, each as its processes, in a
// circle in which neighbours are in different zones. The shards are cut into one stretch for each machine, and a
// stretch goes to its machine and the next:
//
//	stretch      0    1    2    3    4    5
//	replica 0    a0   c0   c0   b1   b1   a0
//	replica 1    b0   b0   a1   a1   c1   c1
//
// So half of a machine's twins are in each of the other two zones, however few processes it has. When a zone is
// lost, every other machine does half as much again, where pairs of whole machines would double the work of some.
// A machine keeps one replica index for both of its stretches, so a search still calls only half of the machines.
type ring [][]*node

// newRing returns nil unless the cluster suits a ring: its machines are alike, and no zone has over half of them.
func (p *planner) newRing() ring {
	if p.want != 2 || slices.ContainsFunc(p.open, func(n *node) bool { return n.logged.Zone == "" }) {
		return nil
	}
	zones := groupBy(groupBy(p.open, func(n *node) string { return n.logged.Machine }), zoneOfMachine)
	machines := slices.Concat(zones...)
	isUnlike := func(machine []*node) bool { return len(machine) != len(machines[0]) }
	isTooLarge := func(zone [][]*node) bool { return 2*len(zone) > len(machines) }
	if len(zones) < 3 || slices.ContainsFunc(machines, isUnlike) || slices.ContainsFunc(zones, isTooLarge) {
		return nil
	}
	return alternateZones(zones)
}

func zoneOfMachine(machine []*node) string { return machine[0].zone }

// groupBy cuts a list wherever its key changes.
func groupBy[T any](list []T, keyOf func(T) string) (groups [][]T) {
	start := 0
	for i := range list {
		if i+1 == len(list) || keyOf(list[i+1]) != keyOf(list[i]) {
			groups = append(groups, list[start:i+1])
			start = i + 1
		}
	}
	return groups
}

// alternateZones takes each next machine from the zone that has most left, other than the last machine's zone.
// Among equals it takes the first machine's zone, so that the ring doesn't end in that zone, and then the zone that has waited longest.
func alternateZones(zones [][][]*node) (r ring) {
	for {
		next := -1
		for i, zone := range zones {
			if len(zone) == 0 || len(r) > 0 && i == len(zones)-1 {
				continue
			}
			isFirstsZone := len(r) > 0 && zoneOfMachine(zone[0]) == zoneOfMachine(r[0])
			if next < 0 || len(zone) > len(zones[next]) || len(zone) == len(zones[next]) && isFirstsZone {
				next = i
			}
		}
		if next < 0 {
			return r
		}
		taken := zones[next]
		r = append(r, taken[0])
		zones = append(slices.Delete(zones, next, next+1), taken[1:]) // The zones are in order of their last turns.
	}
}

// holder returns the process for a replica of the shard at a position among so many.
func (r ring) holder(position, shards, replica int) *node {
	stretch, within := position*len(r)/shards, position*len(r)%shards
	// A machine's processes divide its two stretches evenly. within counts from 0 to shards in each.
	machine := r[(stretch+1)%len(r)]
	if stretch%2 == replica {
		machine, within = r[stretch], within+shards
	}
	return machine[within*len(machine)/(2*shards)]
}
