package topology

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/wire"
)

// dealt returns a map of 2,000 shards in runs, on 1,000 machines.
func dealt() *wire.Map {
	const shards, processes = 2000, 1000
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

func TestGatewaysFeedEvenlyAndTwinsApart(t *testing.T) {
	m := dealt()
	shape, mapSize := New(m), m.SizeVT()
	for count := 2; count <= 20; count++ {
		var gateways []string
		for i := range count {
			gateways = append(gateways, fmt.Sprint("gateway", i))
		}
		followers := map[string]int{}
		for _, node := range m.Nodes {
			b := shape.Briefing(node.Name, zoneless(gateways))
			require.ElementsMatch(t, gateways, b.Feeders)
			require.Less(t, b.SizeVT(), mapSize/3)
			followers[b.Feeders[0]]++
		}
		for _, gateway := range gateways {
			require.InDelta(t, 1000/count, followers[gateway], 2)
		}
		for _, p := range m.Placements {
			require.NotEqual(t, shape.Briefing(p.Nodes[0], zoneless(gateways)).Feeders[0], shape.Briefing(p.Nodes[1], zoneless(gateways)).Feeders[0])
		}
	}
}

func TestFewProcessesCopyTheAccessTableFromACatalog(t *testing.T) {
	m := dealt()
	m.Nodes[0].Down = true
	shape, sources := New(m), map[string]int{}
	for _, node := range m.Nodes[1:] {
		sources[shape.Briefing(node.Name, zoneless(nil)).TableSource]++
	}
	require.Equal(t, 32, sources[""])
	require.NotContains(t, sources, m.Nodes[0].Address)
	for source := range sources {
		require.Empty(t, shape.Briefing(source, zoneless(nil)).GetTableSource(), "a source waits for nobody")
	}
}

func TestAProcessThatIsDownKeepsItsUploads(t *testing.T) {
	m := dealt()
	m.Nodes[0].Down = true
	shape := New(m)
	require.Equal(t, []uint32{0, 1, 2, 3}, shape.Briefing("0", zoneless(nil)).Assignment.Uploads)
	require.Empty(t, shape.Briefing("500", zoneless(nil)).Assignment.Uploads)
}

func TestSidesKeepARunTogether(t *testing.T) {
	m := dealt()
	slices.Reverse(m.Placements[2].Nodes)
	replicas := Replicas(m)
	require.Equal(t, replicas.At(1), replicas.At(2))
}
