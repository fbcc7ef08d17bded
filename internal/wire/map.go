package wire

import (
	"cmp"
	"iter"
	"slices"

	"github.com/spur-search/spur/internal/base/blob"
	"github.com/spur-search/spur/internal/base/sharding"
)

// Code asks for a cluster's shards by what it needs them for, and never reads their count.

// Serving returns the shards that answer searches and lookups.
func (c *Cluster) Serving() sharding.Layout { return c.LayoutAfter(c.GetSplits().GetSwitched()) }

// Slicing returns the shards for which gateways cut a push into slices.
func (c *Cluster) Slicing() sharding.Layout { return c.LayoutAfter(c.GetSplits().GetRetired()) }

// Live returns the shards that have replicas, follow the log and take checkpoints. While a shard is being split, it and its halves all are.
func (c *Cluster) Live() sharding.Span { return c.Slicing().WithHalves(c.OpenSplits()) }

// LayoutAfter returns the shards that so many splits leave.
func (c *Cluster) LayoutAfter(splits uint32) sharding.Layout {
	return sharding.Even(c.GetShards()).Halve(splits)
}

// OpenSplits counts the shards whose halves are live beside them.
func (c *Cluster) OpenSplits() uint32 { return c.GetSplits().GetBegun() - c.GetSplits().GetRetired() }

// Target returns how many shards the cluster is to have.
func (c *Cluster) Target() uint32 { return max(c.GetShards(), c.GetGrowth().GetTarget()) }

// IsGrowing reports whether some split has yet to begin or to end.
func (c *Cluster) IsGrowing() bool { return uint32(c.Slicing().Len()) < c.Target() }

// LiveParent returns the shard of which one is a half, if that is live.
func (c *Cluster) LiveParent(shard uint32) (parent uint32, ok bool) {
	live := c.Live()
	parent, ok = live.Parent(shard)
	return parent, ok && live.Has(parent)
}

// Heirs yields a shard if it is live, and otherwise the live ones that have its range.
func (c *Cluster) Heirs(shard uint32) iter.Seq[uint32] {
	if c.Live().Has(shard) {
		return slices.Values([]uint32{shard})
	}
	return c.Live().Relatives(shard)
}

// IsSplitting reports whether a shard is the parent or a half in an open split.
func (c *Cluster) IsSplitting(shard uint32) bool {
	_, isHalf := c.LiveParent(shard)
	return c.Live().Has(shard) && (isHalf || shard < c.GetSplits().GetBegun())
}

// OtherHolder takes a blob whose shard is splitting. It returns the one of parent and half that has the blob and doesn't serve.
func (c *Cluster) OtherHolder(id blob.ID) uint32 {
	if parent := c.Slicing().ShardOf(id); !c.Serving().Has(parent) {
		return parent
	}
	return c.LayoutAfter(c.GetSplits().GetBegun()).ShardOf(id)
}

// Capacity returns what a process's part of the load is in proportion to: the weight that it was given, or else its cores at their speed.
func (n *Node) Capacity() float64 {
	if n.Weight > 0 {
		return float64(n.Weight)
	}
	return float64(cmp.Or(n.Cores, 1) * cmp.Or(n.Speed, 1))
}

// FailureDomain returns a process's zone. A machine that was given none is a zone of its own.
func (n *Node) FailureDomain() string {
	if n.Zone == "" {
		return "\n" + n.Machine // No name has a control character.
	}
	return n.Zone
}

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
