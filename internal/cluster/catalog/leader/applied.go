package leader

import (
	"slices"

	"github.com/spur-search/spur/internal/wire"
)

// HaveApplied reports whether some replica of each of these shards has said that it has applied an epoch.
func (l *Leader) HaveApplied(layout *wire.Map, shards []uint32, epoch uint64) bool {
	l.roster.follow(layout)
	for _, shard := range shards {
		hasApplied := func(n *node) bool { return n.replicas[shard].GetApplied() >= epoch }
		if !slices.ContainsFunc(l.roster.placed.At(shard), hasApplied) {
			return false
		}
	}
	return true
}
