package leader

import "slices"

// reindexed reports whether searches can begin to rank by class: every shard is served,
// and no replica that is up still has content that an earlier release indexed.
func (s *survey) reindexed() bool {
	if s.meta.KindsFrom != 0 || s.roster.placed.Len() == 0 {
		return false
	}
	for shard, nodes := range s.roster.placed.All() {
		served := slices.ContainsFunc(nodes, func(n *node) bool { return s.standing(n, shard) == current })
		waits := slices.ContainsFunc(nodes, func(n *node) bool {
			return (s.silence(n) < downAfter || !s.isDown(n)) && (n.replicas[shard] == nil || n.replicas[shard].OutdatedBytes > 0)
		})
		if !served || waits {
			return false
		}
	}
	return true
}
