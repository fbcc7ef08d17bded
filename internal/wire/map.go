package wire

import (
	"cmp"
	"slices"

	"github.com/spur-search/spur/internal/base/sharding"
)

// Code asks for a cluster's shards by what it needs them for, and never reads their count.

// Serving returns the shards that answer searches and lookups.
func (c *Cluster) Serving() sharding.Layout { return sharding.Even(c.GetShards()) }

// Slicing returns the shards for which gateways cut a push into slices.
func (c *Cluster) Slicing() sharding.Layout { return sharding.Even(c.GetShards()) }

// Live returns the shards that have replicas, follow the log and take checkpoints.
func (c *Cluster) Live() sharding.Span { return sharding.Even(c.GetShards()).Span }

// Placement returns where a shard is, or nil if it is nowhere.
func (m *Map) Placement(shard uint32) *Placement {
	i, found := slices.BinarySearchFunc(m.Placements, shard, func(p *Placement, shard uint32) int { return cmp.Compare(p.Shard, shard) })
	if !found {
		return nil
	}
	return m.Placements[i]
}

// UpWith returns the processes that hold a shard, and aren't down.
func (m *Map) UpWith(shard uint32) (nodes []*Node) {
	holders := m.Placement(shard).GetNodes()
	for _, node := range m.Nodes {
		if !node.Down && slices.Contains(holders, node.Name) {
			nodes = append(nodes, node)
		}
	}
	return nodes
}
