package wire

import "slices"

// UpWith returns the processes that hold a shard, and aren't down.
func (m *Map) UpWith(shard uint32) (nodes []*Node) {
	if int(shard) >= len(m.Placements) {
		return nil
	}
	for _, node := range m.Nodes {
		if !node.Down && slices.Contains(m.Placements[shard].Nodes, node.Name) {
			nodes = append(nodes, node)
		}
	}
	return nodes
}
