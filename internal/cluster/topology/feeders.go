package topology

import (
	"cmp"
	"maps"
	"slices"

	"github.com/spur-search/spur/internal/wire"
)

// A gateway reads each bundle's slices once for a whole range of shards, so it should feed processes that hold neighbouring shards.
// It should also be in their zone. The loss of a zone then takes no surviving process's feeder, and gives no gateway another process.

// mostZoneLoad is how many times their even share of the processes a zone's gateways may feed. The processes of a zone with too few use all gateways.
const mostZoneLoad = 1.5

// Gateways lists a cluster's gateways. It never changes.
type Gateways struct {
	// Addresses is sorted.
	Addresses []string
	zoneOf    map[string]string
	// byZone has the addresses of each zone, in order of the zones' names. It is empty if some gateway has named no zone.
	// One of the last release names none, so it and the others agree on who feeds whom.
	byZone [][]string
}

// NewGateways takes the zone of each address, which may be empty.
func NewGateways(zoneOf map[string]string) *Gateways {
	g := &Gateways{Addresses: slices.Sorted(maps.Keys(zoneOf)), zoneOf: zoneOf}
	zones := slices.Compact(slices.Sorted(maps.Values(zoneOf)))
	if slices.Contains(zones, "") {
		return g
	}
	g.byZone = make([][]string, len(zones))
	for _, address := range g.Addresses {
		zone := slices.Index(zones, zoneOf[address])
		g.byZone[zone] = append(g.byZone[zone], address)
	}
	return g
}

// Are reports whether NewGateways would return the same list. The receiver may be nil.
func (g *Gateways) Are(zoneOf map[string]string) bool {
	return g != nil && maps.Equal(g.zoneOf, zoneOf)
}

func (t *Topology) middleShard(process string) uint32 {
	held := t.held[process]
	return held[len(held)/2]
}

func (t *Topology) rankByZone() {
	t.zoneSizes, t.rankInZone = map[string]int{}, make(map[string]int, len(t.held))
	holders := slices.SortedFunc(maps.Keys(t.held), func(a, b string) int {
		return cmp.Or(cmp.Compare(t.middleShard(a), t.middleShard(b)), cmp.Compare(a, b))
	})
	for _, process := range holders {
		zone := t.nodes[process].Zone
		t.rankInZone[process] = t.zoneSizes[zone]
		t.zoneSizes[zone]++
	}
}

// feedersOf orders the gateways for a process that holds shards: its own feeder first, and then those to try if that fails.
// Twins have different feeders, so that a paused gateway holds back only one of them.
func (t *Topology) feedersOf(process string, replicaIndex int, gateways *Gateways) []string {
	if order := t.feedersInOwnZone(process, gateways); order != nil {
		return order
	}
	order := t.feedersByShard(t.middleShard(process), replicaIndex, gateways.Addresses)
	for _, twin := range t.twinsOf(process) {
		if twins := t.feedersInOwnZone(twin.Name, gateways); twins != nil {
			at := slices.Index(order, twins[0])
			order = append(slices.Delete(order, at, at+1), twins[0])
		}
	}
	return order
}

// twinsOf returns the other processes that hold any of a process's shards.
func (t *Topology) twinsOf(process string) (twins []*wire.Node) {
	for _, shard := range t.held[process] {
		for _, node := range t.replicas.At(shard) {
			if node.Name != process && !slices.Contains(twins, node) {
				twins = append(twins, node)
			}
		}
	}
	return twins
}

// feedersInOwnZone returns nil if a process's zone has too few gateways, or has a twin of the process too.
func (t *Topology) feedersInOwnZone(process string, gateways *Gateways) []string {
	zone := t.nodes[process].Zone
	home := slices.IndexFunc(gateways.byZone, func(addresses []string) bool { return gateways.zoneOf[addresses[0]] == zone })
	if home < 0 || slices.ContainsFunc(t.twinsOf(process), func(twin *wire.Node) bool { return twin.Zone == zone }) {
		return nil
	}
	zoneLoad := float64(t.zoneSizes[zone]) / float64(len(gateways.byZone[home]))
	evenLoad := float64(len(t.held)) / float64(len(gateways.Addresses))
	if zoneLoad > mostZoneLoad*evenLoad {
		return nil
	}
	return feedersByZone(t.rankInZone[process], t.zoneSizes[zone], home, gateways)
}

// feedersByZone orders the gateways for the process with a rank among so many in the zone home.
//
// Each zone's gateways divide a zone's processes into ranges. The order takes the zones in turn, so that it soon leaves one that is cut off,
// and begins in each with the gateway that already reads the process's slices. Neighbours try the other zones in different orders, and so share them.
func feedersByZone(rank, processes, home int, gateways *Gateways) []string {
	others := slices.Delete(slices.Clone(gateways.byZone), home, home+1)
	first := rank % max(1, len(others))
	zones := slices.Concat(gateways.byZone[home:home+1], others[first:], others[:first])
	order := make([]string, 0, len(gateways.Addresses))
	for step := 0; len(order) < cap(order); step++ {
		for _, addresses := range zones {
			if step < len(addresses) {
				order = append(order, addresses[(rank*len(addresses)/processes+step)%len(addresses)])
			}
		}
	}
	return order
}

// feedersByShard orders the gateways for one replica of a shard, whatever their zones. The shards are cut into a range for each gateway.
// Twins begin half of the list apart.
//
// The order should soon leave a lost zone. A zone's addresses
// are usually one run of the list, or else take turns with the other zones'. Taking the list's two halves in turn leaves either kind.
func (t *Topology) feedersByShard(shard uint32, replicaIndex int, feeders []string) []string {
	if len(feeders) == 0 {
		return nil
	}
	shardRange := t.replicas.Span().Index(shard) * len(feeders) / t.replicas.Len()
	first := (shardRange + replicaIndex%2*(len(feeders)/2)) % len(feeders)
	half := (len(feeders) + 1) / 2
	order := make([]string, len(feeders))
	for i := range order {
		order[i] = feeders[(first+i/2+i%2*half)%len(feeders)]
	}
	return order
}
