package leader

import (
	"maps"
	"slices"

	"github.com/spur-search/spur/internal/cluster/catalog/state"
	"github.com/spur-search/spur/internal/wire"
)

// maxLosses and maxLostBundles keep an entry small. The rest are decided again for the next.
const (
	maxLosses      = 256
	maxLostBundles = 2000
)

// losses returns the pushes and the shards of which no good copy is left.
//
// A replica reports that it can't read a push, or can't be restored, only after it has
// failed for a while with a store that works. Data is lost when every replica of a shard
// says so. One that is down may have the data, so it is waited for until it is replaced.
func (s *survey) losses(v *state.View) (pushes []*wire.LostPush, shards []uint32) {
	troubled := map[uint32]bool{}
	for _, n := range s.roster.nodes {
		for _, shard := range n.troubled {
			if int(shard) < len(s.roster.placed) {
				troubled[shard] = true
			}
		}
	}
	for _, shard := range slices.Sorted(maps.Keys(troubled)) {
		unreadable, unrestorable := s.agreed(shard)
		if unrestorable && !v.Renewal(&shard).GetLost() {
			shards = append(shards, shard)
		}
		pushes = append(pushes, slices.DeleteFunc(unreadable, v.GivenUp)...)
	}
	return fitInEntry(pushes), shards[:min(len(shards), maxLosses)]
}

// fitInEntry returns the first pushes, each once, though many shards have reported it.
func fitInEntry(pushes []*wire.LostPush) (some []*wire.LostPush) {
	taken, bundles := map[uint64]bool{}, 0
	for _, push := range pushes {
		if len(some) == maxLosses || bundles >= maxLostBundles {
			break
		}
		if !taken[push.Seq] {
			taken[push.Seq] = true
			some = append(some, push)
			bundles += len(push.Bundles)
		}
	}
	return some
}

// agreed returns the pushes that none of a shard's replicas can read, or else whether none can be restored.
func (s *survey) agreed(shard uint32) (unreadable []*wire.LostPush, unrestorable bool) {
	open := 0
	for _, n := range s.roster.placed[shard] {
		switch {
		case s.lost(n):
		case s.silence(n) >= quietAfter || !slices.Contains(n.troubled, shard):
			return nil, false
		case n.replicas[shard] == nil:
			unrestorable = true
		default:
			own := n.replicas[shard].Unreadable
			if open == 0 {
				unreadable = slices.Clone(own)
			}
			open++
			unreadable = slices.DeleteFunc(unreadable, func(push *wire.LostPush) bool {
				return !slices.ContainsFunc(own, func(other *wire.LostPush) bool { return other.Seq == push.Seq })
			})
		}
	}
	return unreadable, unrestorable && open == 0
}
