package leader

import (
	"cmp"
	"slices"

	"github.com/spur-search/spur/internal/cluster/catalog/state/pushqueue"
)

// A push's weight is about the bytes of the rows that it gives the shard that gets the most.
const (
	// stepWeight is some 30,000 files, which a shard publishes in about a tenth of a second.
	stepWeight = 8 << 20
	// lightWeight is some 200 files.
	lightWeight = 64 << 10
)

// weightOf goes by the size of a push's slices if its row is of a format that has no growth.
func weightOf(push *pushqueue.Pending) uint64 {
	return cmp.Or(push.Growth.GetPerShard(), push.Push.Bytes/uint64(max(1, len(push.Shards))))
}

func isLight(push *pushqueue.Pending) bool { return weightOf(push) <= lightWeight }

// steps bounds the work that is published and not yet visible.
//
// A replica applies entries in order, and is left behind if that takes it over applyGrace. Pushes that have queued behind a slow one all
// become ready at once, so they are let through a step at a time. One push may be larger than a step, since replicas prepare it.
// Light pushes have a bound of their own, so that they don't wait for the others.
type steps struct {
	invisible    []publication
	light, heavy uint64
}

// publication is a push that was chosen for the entry with an epoch.
type publication struct {
	push  *pushqueue.Pending
	epoch uint64
}

// review forgets the pushes that are visible, and those that were chosen and then left pending.
func (s *steps) review(visible uint64, pending map[uint32][]*pushqueue.Pending) {
	s.invisible = slices.DeleteFunc(s.invisible, func(p publication) bool {
		queue := pending[p.push.Push.Repo]
		isPending := len(queue) > 0 && queue[0].Push.Seq <= p.push.Push.Seq
		return isPending || p.epoch <= visible
	})
	s.light, s.heavy = 0, 0
	for _, p := range s.invisible {
		*s.sumFor(p.push) += weightOf(p.push)
	}
}

func (s *steps) sumFor(push *pushqueue.Pending) *uint64 {
	if isLight(push) {
		return &s.light
	}
	return &s.heavy
}

func (s *steps) hasRoomFor(push *pushqueue.Pending) bool { return *s.sumFor(push) < stepWeight }

func (s *steps) add(push *pushqueue.Pending, epoch uint64) {
	s.invisible = append(s.invisible, publication{push, epoch})
	*s.sumFor(push) += weightOf(push)
}
