package leader

import (
	"math"

	"github.com/spur-search/spur/internal/base/sharding"
	"github.com/spur-search/spur/internal/cluster/catalog/state/pushqueue"
	"github.com/spur-search/spur/internal/wire"
)

// stagedMark says which pushes one shard surely has no reason to hold back.
//
// An import's push has some sixty shards, and is looked at about three times. Nearly all of those shards have long staged it. A mark
// tells that with two comparisons, in a table that fits a core's cache, where the shard's reports are scattered over the heap.
type stagedMark struct {
	// Each replica in sync has staged the pushes before belowSeq that were accepted by the epoch received.
	belowSeq, received uint64
	// isKnown is false until the decision first asks for it.
	isKnown bool
}

// forgetMarks begins a decision.
func (s *survey) forgetMarks() {
	if s.stagedMarks.Span() != s.synced.Span() {
		s.stagedMarks = sharding.NewTable[stagedMark](s.synced.Span())
	}
	for shard := range s.stagedMarks.All() {
		s.stagedMarks.Set(shard, stagedMark{})
	}
}

// isSurelyStaged may be false for a push that is staged.
func (s *survey) isSurelyStaged(push *pushqueue.Pending, shard uint32) bool {
	mark := s.stagedMarks.At(shard)
	if !mark.isKnown {
		mark = s.findMark(shard)
		s.stagedMarks.Set(shard, mark)
	}
	return push.Push.Seq < mark.belowSeq && push.AcceptedEpoch <= mark.received
}

func (s *survey) findMark(shard uint32) stagedMark {
	replicas := s.synced.At(shard).reports
	if len(replicas) == 0 || s.hasUnheard(shard) {
		return stagedMark{isKnown: true}
	}
	mark := stagedMark{belowSeq: math.MaxUint64, received: math.MaxUint64, isKnown: true}
	for _, replica := range replicas {
		mark.received = min(mark.received, replica.Received)
		if replica.UnderWayFrom != 0 {
			mark.belowSeq = min(mark.belowSeq, replica.UnderWayFrom)
		}
		for seq, reported := range replica.Pushes {
			if reported != wire.PushState_STAGED {
				mark.belowSeq = min(mark.belowSeq, seq)
			}
		}
	}
	return mark
}
