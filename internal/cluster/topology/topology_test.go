package topology

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/wire"
)

// dealt returns a map of 2,000 shards in runs, on one process a machine.
func dealt(processes int) *wire.Map {
	const shards = 2000
	m := &wire.Map{Cluster: &wire.Cluster{Shards: shards, Replicas: 2}}
	for i := range processes {
		name := fmt.Sprint(i)
		m.Nodes = append(m.Nodes, &wire.Node{Name: name, Machine: name, Address: name})
	}
	for shard := range shards {
		nodes := []string{fmt.Sprint(shard * processes / (2 * shards)), fmt.Sprint((shards + shard) * processes / (2 * shards))}
		m.Placements = append(m.Placements, &wire.Placement{Shard: uint32(shard), Nodes: nodes})
	}
	return m
}

func TestShapeOfAThousandMachines(t *testing.T) {
	m := dealt(1000)
	shape, followers := New(m), map[string]int{}
	require.Equal(t, 22, shape.Ranges())
	for i := range shape.Ranges() {
		require.InDelta(t, 2*23, len(shape.Members(i)), 2)
	}
	for _, node := range m.Nodes {
		b := shape.Briefing(node.Name)
		followers[b.Feeders[0]]++
		require.Less(t, b.SizeVT(), m.SizeVT()/3)
	}
	require.Len(t, followers, 44)
	for _, count := range followers {
		require.InDelta(t, 23, count, 1)
	}
	for _, p := range m.Placements {
		require.NotEqual(t, shape.Briefing(p.Nodes[0]).Feeders[0], shape.Briefing(p.Nodes[1]).Feeders[0])
	}
}

func TestSmallClusterHasOneRange(t *testing.T) {
	require.Equal(t, []int{1, 1, 4}, []int{New(dealt(2)).Ranges(), New(dealt(32)).Ranges(), New(dealt(34)).Ranges()})
}

func TestAProcessThatIsDownStopsFeedingAndKeepsItsUploads(t *testing.T) {
	m := dealt(1000)
	before := New(m).Briefing("0")
	for _, node := range m.Nodes {
		node.Down = node.Name == "0" || node.Address == before.Feeders[0]
	}
	shape := New(m)
	require.NotContains(t, shape.Briefing("1").Feeders, before.Feeders[0])
	require.Equal(t, before.Assignment.Shards, shape.Briefing("0").Assignment.Uploads)
	require.Empty(t, shape.Briefing("500").Assignment.Uploads)
}

func TestSidesKeepARunTogether(t *testing.T) {
	m := dealt(1000)
	slices.Reverse(m.Placements[2].Nodes)
	replicas := Replicas(m)
	require.Equal(t, replicas[1], replicas[2])
}

// A gateway and a relay may have maps from before and after the cluster grew.
func TestMembersKnowTheRangesOfAnotherMap(t *testing.T) {
	small, large := dealt(1000), dealt(1000)
	for i := range 300 {
		large.Nodes = append(large.Nodes, &wire.Node{Name: fmt.Sprint("new", i)})
	}
	for _, pair := range [][2]*Topology{{New(small), New(large)}, {New(large), New(small)}} {
		gateway, relay := pair[0], pair[1]
		for i, r := range gateway.ranges {
			for _, member := range gateway.Members(i) {
				known := relay.Briefing(member.Name).Neighbours.Placements
				require.LessOrEqual(t, known[0].Shard, r.part[0].Shard)
				require.GreaterOrEqual(t, known[len(known)-1].Shard, r.part[len(r.part)-1].Shard)
			}
		}
	}
}
