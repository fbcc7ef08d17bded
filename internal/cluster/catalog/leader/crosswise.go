package leader

import (
	"cmp"
	"slices"

	"github.com/spur-search/spur/internal/cluster/catalog/state/pushqueue"
	"github.com/spur-search/spur/internal/wire"
)

// unpublished is the pushes that are still pending, as one decision goes on. Few decisions ask about it, so it is listed only then.
type unpublished struct {
	// pending is by sequence number.
	pending []*pushqueue.Pending
	// chosen has those that the decision publishes so far.
	chosen map[uint64]bool
}

func (u *unpublished) has(seq uint64) bool {
	_, isPending := slices.BinarySearchFunc(u.pending, seq, func(push *pushqueue.Pending, seq uint64) int { return cmp.Compare(push.Push.Seq, seq) })
	return isPending && !u.chosen[seq]
}

// isLeftBehind reports whether some push has been published that a replica hasn't staged. It can apply no later entry until it has.
func (u *unpublished) isLeftBehind(replica *wire.ReplicaReport) bool {
	if from := replica.GetUnderWayFrom(); from != 0 && !u.has(from) {
		return true
	}
	for seq, reported := range replica.GetPushes() {
		if (reported == wire.PushState_UNDER_WAY || reported == wire.PushState_FAILING) && !u.has(seq) {
			return true
		}
	}
	return false
}

// wouldStrand reports whether a push is staged only on replicas that have been left behind, in some shard where another keeps up.
// They count as in sync for a moment yet. Publishing on their word would leave each twin lacking another push, and their shard missing.
func (s *survey) wouldStrand(push *pushqueue.Pending, rest *unpublished) bool {
	serving := s.meta.Cluster.Serving()
	for _, sliced := range push.Shards {
		for shard := range s.synced.Span().Relatives(sliced) {
			keepingUp := slices.DeleteFunc(slices.Clone(s.synced.At(shard).reports), rest.isLeftBehind)
			if serving.Has(shard) && progressOn(keepingUp, push) == unstaged {
				return true
			}
		}
	}
	return false
}
