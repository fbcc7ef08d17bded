package state

import (
	"time"
)

const (
	// A push's work is its bytes, and sliceWork for each shard that it touches, which costs as much to stage.
	sliceWork = 8 << 10
	// Larger pushes are staged apart, so mostWork is all that one can cost the others.
	mostWork = 2 << 20
	// The backlog may be what was published in the last flowWindow, and spareWork more. A core indexes that in a few seconds.
	flowWindow = 3 * time.Second
	spareWork  = 16 << 20
	// In a wide cluster it is spareWorkPerShard for each, which on 2,000 is eight seconds of the peak.
	spareWorkPerShard = 256 << 10
	// A push that has been pending for stuckAfter waits for one shard that is in trouble, or is huge. Holding others back wouldn't help it.
	stuckAfter = 10 * time.Second
)

// flow bounds the backlog of pushes that shards have yet to index, by telling gateways how many may begin each second.
//
// The bound follows what shards have lately done, so it needs no knowledge of their cores, and falls when searches take those.
// The rate would fill the room under it in a second. While shards keep up, the backlog is short, and the rate is about three times
// the present one, so a load is soon at full speed. When they don't, it settles at theirs, with a backlog of two seconds and the spare.
// Each gateway may use all of it, since the load may be on one alone. Together they overshoot only until their pushes have landed.
//
// It is no part of the state that is stored: a catalog that starts has a rate within seconds.
type flow struct {
	// settled holds the pushes of the last flowWindow, oldest first, and work their sum.
	settled []settledWork
	work    uint64
}

type settledWork struct {
	// ageUs is the log's age as it was settled.
	ageUs, work uint64
}

func workOf(push *Pending) uint64 {
	return min(mostWork, push.Push.Bytes+sliceWork*uint64(len(push.Shards)))
}

func (f *flow) noteSettled(push *Pending, ageUs uint64) {
	f.settled = append(f.settled, settledWork{ageUs, workOf(push)})
	f.work += workOf(push)
}

// rate returns how many pushes a second may begin, when the log has some age.
func (f *flow) rate(pending map[uint64]*Pending, shards int, ageUs uint64) float64 {
	since := func(thenUs uint64) time.Duration { return time.Duration(ageUs-thenUs) * time.Microsecond }
	for len(f.settled) > 0 && since(f.settled[0].ageUs) > flowWindow {
		f.work -= f.settled[0].work
		f.settled = f.settled[1:]
	}
	var backlog uint64
	pushes := len(f.settled)
	for _, push := range pending {
		if since(push.AcceptedAgeUs) < stuckAfter {
			backlog += workOf(push)
			pushes++
		}
	}
	bound := f.work + uint64(max(spareWork, shards*spareWorkPerShard))
	usualWork := max(sliceWork, (f.work+backlog)/uint64(max(1, pushes)))
	return float64(bound-min(bound, backlog)) / float64(usualWork)
}
