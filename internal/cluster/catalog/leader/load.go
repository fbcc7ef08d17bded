package leader

// A process's load is the part of all hashes that it serves, and it should be in proportion to the process's capacity.
// Load is counted in the smallest serving shards, so it is a whole number, and equal processes compare exactly.

// sizeOf returns the load of one replica of a shard: 1, or 2 if others have been split and it hasn't yet. It is 0 if the shard doesn't serve.
func (p *planner) sizeOf(shard uint32) int {
	if !p.serving.Has(shard) {
		return 0
	}
	return int(p.serving.RangeOf(shard).Share()/p.smallestShare + 0.5)
}

// fullness returns how full a node would be with some more load.
func (n *node) fullness(more int) float64 { return float64(n.load+more) / n.capacity }

// isFuller reports whether a move of some load would leave its receiver below where its donor was. So such moves come to an end.
func isFuller(from, to *node, size int) bool { return to.fullness(size) < from.fullness(0) }

// isAsEven reports whether such a move makes the load more even, or only swaps that of two equal nodes.
func isAsEven(from, to *node, size int) bool {
	return isFuller(from, to, size) || from.capacity == to.capacity && to.load+size == from.load
}

// fairShare is a node's load when all that are open are even, rounded down.
func (p *planner) fairShare(n *node) int {
	const rounding = 1e-6
	return int(float64(p.want)/p.smallestShare*n.capacity/p.openCapacity + rounding)
}
