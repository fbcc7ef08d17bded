package leader

import (
	"cmp"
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

// losses returns the pushes that keep some shard from going on, and the shards of which no good copy is left.
//
// A replica reports that it can't read a push, or can't be restored, only after it has
// failed for a while with a store that works. Data is given up when every replica of a shard
// says one or the other. One that is down may have the data, so it is waited for until it is replaced.
func (s *survey) losses(v *state.View) (pushes []*wire.LostPush, shards []uint32) {
	troubled := map[uint32]bool{}
	for _, n := range s.roster.nodes {
		for _, shard := range n.troubled {
			// What a parent has lost is judged with each of its halves.
			if s.roster.placed.Span().Has(shard) && shard >= s.meta.Cluster.GetSplits().GetBegun() {
				troubled[shard] = true
			}
		}
	}
	for _, shard := range slices.Sorted(maps.Keys(troubled)) {
		holders := s.holdersOf(shard)
		unreadable, unrestorable := s.agreed(v.Damage.GivenUp, holders...)
		if unrestorable && !v.Checkpoints.Renewal(&holders[0]).GetLost() && !slices.Contains(shards, holders[0]) {
			shards = append(shards, holders[0])
		}
		pushes = append(pushes, unreadable...)
	}
	return fitInEntry(pushes), shards[:min(len(shards), maxLosses)]
}

// holdersOf returns the shards that have all of one's range: its parent while that is live, and itself. Either can go on
// without the other, so data is lost only if both say so. It is then the parent that is salvaged, and gives a new seed.
func (s *survey) holdersOf(shard uint32) []uint32 {
	if parent, ok := s.meta.Cluster.LiveParent(shard); ok {
		return []uint32{parent, shard}
	}
	return []uint32{shard}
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

// agreed returns the pushes that the holders of a range must go on without, or else whether none of their replicas can be restored.
func (s *survey) agreed(givenUp func(*wire.LostPush) bool, holders ...uint32) (unreadable []*wire.LostPush, unrestorable bool) {
	var stuck []*wire.ReplicaReport
	for _, shard := range holders {
		for _, n := range s.roster.placed.At(shard) {
			replica := n.replicas[shard]
			switch {
			case s.lost(n):
			case s.silence(n) >= quietAfter || !slices.Contains(n.troubled, shard):
				return nil, false
			case replica == nil:
				unrestorable = true
			default:
				left := slices.DeleteFunc(slices.Clone(replica.Unreadable), givenUp)
				if len(left) == 0 {
					return nil, false // It is about to go on.
				}
				stuck = append(stuck, &wire.ReplicaReport{Applied: replica.Applied, Unreadable: left})
			}
		}
	}
	if len(stuck) == 0 {
		return nil, unrestorable
	}
	return toGiveUp(stuck), false
}

// toGiveUp returns the pushes that none of some stuck replicas can read. If there are none, each waits for a checkpoint
// of another. Those of the foremost then go, and the others restore its checkpoint. They keep what content they have, for a refill.
func toGiveUp(stuck []*wire.ReplicaReport) []*wire.LostPush {
	foremost := slices.MaxFunc(stuck, func(a, b *wire.ReplicaReport) int { return cmp.Compare(a.Applied, b.Applied) })
	common := slices.Clone(foremost.Unreadable)
	for _, replica := range stuck {
		common = slices.DeleteFunc(common, func(push *wire.LostPush) bool {
			return !slices.ContainsFunc(replica.Unreadable, func(other *wire.LostPush) bool { return other.Seq == push.Seq })
		})
	}
	if len(common) > 0 {
		return common
	}
	return foremost.Unreadable
}
