package fanout

import (
	"sync"
	"sync/atomic"
	"time"
)

const (
	// A request is wide if it has at least wideRoutes routes. A batch follows the last by gapPerRoute for each route
	// that the last went to, up to longestGap. That is a few times as long as a gateway's machine spends on their packets.
	wideRoutes  = 48
	gapPerRoute = 250 * time.Microsecond
	longestGap  = 25 * time.Millisecond
	// While work waits over busyFrom for the gateway's cores, each batch adds stretchStep to the longest gap, up to mostStretch. Any other takes
	// easeStep off. So the stretch settles where one batch in five finds the cores busy.
	busyFrom, mostStretch = 30 * time.Millisecond, 50 * time.Millisecond
	stretchStep, easeStep = 4 * time.Millisecond, time.Millisecond
	// A brief request of crowdingRoutes goes with a batch too, if a crowd of such requests is under way. At the peak's
	// rate that means that they take longer than a gap already. In a calm cluster, the wait would double their time.
	crowdingRoutes, crowd = 16, 4
	// Early hedges leave at multiples of hedgeStep, so that those of one batch's searches share a packet.
	hedgeStep = time.Millisecond
	// They may add half as many packets as batches have. What is saved covers a batch's calls to a few machines that stall.
	earlyHedgeEvery  = 2 * gapPerRoute
	savedEarlyHedges = 200
)

// batcher batches a gateway's wide requests, and the parts of them. A lone request leaves at once. Those that come soon after it
// wait for the next batch, and then go to the same replicas, so that each process gets one packet for them all.
// So however many searches there are, a gateway sends at most one such packet in each gapPerRoute, unless its range is very long.
//
// A very long range, such as a lone gateway's, would make searches wait too long that way, and gets more packets. Those can take most of the
// gateway's cores whatever the searches are. So when the cores are full its gap is stretched, which lets it do more searches before it must refuse any.
type batcher struct {
	// coreWait says how long work waits for this gateway's cores. With none, no gap is stretched.
	coreWait func() time.Duration
	// underWay counts the brief requests of at least crowdingRoutes, but not parts. An owner always has a crowd of those. A narrow
	// request goes to other processes than they do, so it would share no packet with them, and only double the gap after their batch.
	underWay atomic.Int32

	mu sync.Mutex
	// last is the time of the latest batch, as a reading of clock. It may be in the future.
	last time.Duration
	// count numbers the batches, and routes counts those that the latest goes to.
	count  uint64
	routes int
	// stretch is added to longestGap.
	stretch time.Duration
	// hedgesPaidUntil is when the budget of early hedges will be full again.
	hedgesPaidUntil time.Duration
}

// next returns how long a request is to wait, and the rotation that all in its batch share.
func (d *batcher) next(groups []*group) (wait time.Duration, rotation uint64) {
	d.mu.Lock()
	defer d.mu.Unlock()
	now := clock()
	if d.last <= now {
		d.last, d.routes = max(now, d.last+d.nextGap()), 0
		d.count++
	}
	for _, g := range groups {
		if g.route.batch != d.count {
			g.route.batch = d.count
			d.routes++
		}
	}
	return d.last - now, d.count
}

// nextGap returns the time from the latest batch to the next. The caller holds mu.
func (d *batcher) nextGap() time.Duration {
	unbounded := time.Duration(d.routes) * gapPerRoute
	if unbounded > longestGap && d.coreWait != nil && d.coreWait() > busyFrom {
		d.stretch = min(mostStretch, d.stretch+stretchStep)
	} else {
		d.stretch = max(0, d.stretch-easeStep)
	}
	return min(longestGap+d.stretch, unbounded)
}

// backlog returns how long work waits for this gateway's cores, beyond what a stretched batch makes it wait by being larger.
func (d *batcher) backlog() time.Duration {
	d.mu.Lock()
	defer d.mu.Unlock()
	return max(0, d.coreWait()-d.stretch/2)
}

// usualQuiet returns how long a sound process may say nothing, since only every other batch goes to it.
func (d *batcher) usualQuiet() time.Duration {
	d.mu.Lock()
	defer d.mu.Unlock()
	return 2 * (longestGap + d.stretch)
}

// forRepeats returns how long so many hedges or retries are to wait.
//
// A search waits for its slowest call, so a hedge that waited for the next batch would add most of a gap to it. But
// hedges grow with the searches, and packets must not. So they go early only within a budget, and otherwise with the batch.
func (d *batcher) forRepeats(calls int) time.Duration {
	d.mu.Lock()
	defer d.mu.Unlock()
	now := clock()
	batch, early := max(0, d.last-now), hedgeStep-now%hedgeStep
	paidUntil := max(d.hedgesPaidUntil, now) + time.Duration(calls)*earlyHedgeEvery
	if batch <= early || paidUntil > now+savedEarlyHedges*earlyHedgeEvery {
		return batch
	}
	d.hedgesPaidUntil = paidUntil
	return early
}
