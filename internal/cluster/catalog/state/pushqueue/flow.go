package pushqueue

import (
	"slices"
	"sort"
	"time"
)

const (
	// A push's work is its bytes, and sliceWork for each shard that it touches, which costs as much to stage.
	sliceWork = 8 << 10
	// Larger pushes are staged apart, so mostWork is the most that a push can cost the other pushes.
	mostWork = 2 << 20
	// The backlog may be what shards index in flowWindow, and spareWork more. A core indexes that in a few seconds.
	// Shards that barely keep up are two to three seconds behind, and that must hold no push back. A flood may keep them ten behind.
	flowWindow = 5 * time.Second
	spareWork  = 16 << 20
	// shortestSpan holds a few entries of the log, which publish pushes in batches.
	shortestSpan = 250 * time.Millisecond
	// In a wide cluster it is spareWorkPerShard for each, which on 2,000 is eight seconds of the peak.
	spareWorkPerShard = 256 << 10
	// A push that has been pending for stuckAfter waits for one shard that is in trouble, or is huge. Holding others back wouldn't help it.
	stuckAfter = 10 * time.Second
	// LittleWork is what an owner may have pending, and still send small pushes whatever the backlog.
	LittleWork = spareWork / 4
	// In a flood the window is floodWindow more than the shortest lag of the last lagMemory, which keeps a third of a
	// second's work waiting.
	floodWindow, lagMemory = 1300 * time.Millisecond, 30 * time.Second
	// Each shard adds windowPerShard. Among many, some are always busy with a merge, and the others need work meanwhile.
	windowPerShard = 4 * time.Millisecond
)

// flow bounds the backlog of pushes that shards have yet to index, by telling gateways how many pushes may begin each
// second.
//
// The bound follows the shards' speed, so it needs no knowledge of their cores, and it falls when searches take the
// cores. The speed is measured since the oldest pending push was accepted, because the shards have had work for all
// that time. So a load that starts from nothing reaches full speed as soon as its first pushes are published. If the
// speed over all of flowWindow is higher, the higher speed counts, so a stall doesn't hold pushes back at once.
//
// The rate would fill the room under the bound in a second. While shards keep up, the backlog is short, and the rate is
// about five times the present load. When they don't, the rate settles at their speed, with a backlog of four seconds
// and the spare work. Each gateway may use the whole rate, since all the load may be on one gateway. Together they
// overshoot only until their pushes have landed.
//
// Such a backlog spares pushes a wait when shards stall. But once pushes queue at a gateway, as in a flood, they wait
// anyway, and the backlog only delays the pushes that skip the queue. So that gateway uses a lower rate, whose backlog
// is just enough to keep the shards at work.
//
// Neither rate bounds the backlog by itself. Gateways never go below a floor, and a push that has waited long no longer
// counts. So a third rate is for bulk: the pushes that aren't small, or whose owner has much pending. It has no floor, and
// counts old pushes too, but for the large ones, which have a bound of their own. For an owner with little pending, it leaves out
// the pushes that follow others of their repositories. One monorepo's queue would otherwise keep everyone else's bulk out.
//
// Nothing here is stored. A catalog that starts has a rate within seconds.
type flow struct {
	// settled holds the pushes of the last flowWindow, oldest first.
	settled []settledPush
	// work sums the work of all pushes that were ever settled. Only differences of it count, so it may wrap around.
	work uint64
	// lags has one for each second of the last lagMemory in which a push was settled, oldest first.
	lags []lagOfSecond
}

// lagOfSecond sums the times that some pushes were pending.
type lagOfSecond struct{ second, totalUs, pushes uint64 }

// Rates are how many pushes a second a gateway may begin.
type Rates struct{ Usual, InFlood, Bulk, BulkOfOthers float64 }

// settledPush has the log's age as a push was settled, and flow.work just before.
type settledPush struct{ ageUs, workBefore uint64 }

// IsLarge reports whether replicas stage a push apart from the usual ones.
func (p *Pending) IsLarge() bool { return p.Push.Bytes >= mostWork }

// WorkOf returns what a push adds to the backlog.
func WorkOf(push *Pending) uint64 {
	return min(mostWork, push.Push.Bytes+sliceWork*uint64(len(push.Shards)))
}

func (f *flow) noteSettled(push *Pending, ageUs uint64) {
	f.settled = append(f.settled, settledPush{ageUs, f.work})
	f.work += WorkOf(push)
	if len(push.Shards) == 0 {
		return
	}
	if second := ageUs / 1e6; len(f.lags) == 0 || f.lags[len(f.lags)-1].second != second {
		f.lags = append(f.lags, lagOfSecond{second: second})
	}
	last := &f.lags[len(f.lags)-1]
	last.totalUs += ageUs - push.AcceptedAgeUs
	last.pushes++
}

// shortestLag returns the mean of the best second, which had the least queueing in it.
func (f *flow) shortestLag(ageUs uint64) time.Duration {
	f.lags = slices.DeleteFunc(f.lags, func(l lagOfSecond) bool { return time.Duration(ageUs/1e6-l.second)*time.Second > lagMemory })
	shortest := flowWindow
	for _, l := range f.lags {
		shortest = min(shortest, time.Duration(l.totalUs/l.pushes)*time.Microsecond)
	}
	return shortest
}

// rates returns the rates that hold when the log's age is ageUs.
func (f *flow) rates(pending []*Pending, shards int, ageUs uint64) Rates {
	since := func(thenUs uint64) time.Duration { return time.Duration(ageUs-thenUs) * time.Microsecond }
	settledWithin := func(span time.Duration) []settledPush {
		first := sort.Search(len(f.settled), func(i int) bool { return since(f.settled[i].ageUs) <= span })
		return f.settled[first:]
	}
	f.settled = settledWithin(flowWindow)
	var backlog, stuck, stuckPushes, queued uint64
	pushes, busyFor := len(f.settled), shortestSpan
	for _, push := range pending {
		waited := since(push.AcceptedAgeUs)
		if push.Follows != 0 && (waited < stuckAfter || !push.IsLarge()) {
			queued += WorkOf(push)
		}
		if waited < stuckAfter {
			backlog += WorkOf(push)
			pushes++
			busyFor = max(busyFor, waited)
		} else if !push.IsLarge() {
			stuck += WorkOf(push)
			stuckPushes++
		}
	}
	inWindow := f.workSince(f.settled)
	speed := max(inWindow/flowWindow.Seconds(), f.workSince(settledWithin(busyFor))/busyFor.Seconds())
	usualWork := max(sliceWork, (inWindow+float64(backlog))/float64(max(1, pushes)))
	rateUnder := func(bound float64) float64 { return max(0, bound-float64(backlog)) / usualWork }
	wideSpare := float64(shards * spareWorkPerShard)
	shortWindow := min(flowWindow, floodWindow+f.shortestLag(ageUs)+time.Duration(shards)*windowPerShard)
	bound := speed*flowWindow.Seconds() + max(spareWork, wideSpare)
	bulkWork := max(usualWork, float64(stuck)/float64(max(1, stuckPushes)))
	return Rates{
		Usual:        rateUnder(bound),
		Bulk:         rateUnder(bound-float64(stuck)) * usualWork / bulkWork,
		BulkOfOthers: rateUnder(bound-float64(stuck)+float64(queued)) * usualWork / bulkWork,
		InFlood:      rateUnder(max(spareWork, speed*shortWindow.Seconds()+wideSpare)),
	}
}

// workSince returns the work of the last pushes that were settled.
func (f *flow) workSince(last []settledPush) float64 {
	if len(last) == 0 {
		return 0
	}
	return float64(f.work - last[0].workBefore)
}
