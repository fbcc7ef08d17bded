package fanout

import (
	"sync"
	"sync/atomic"
	"time"
)

const (
	// A request is wide if it has at least wideRoutes routes. A departure follows the last by gapPerRoute for each route
	// that the last went to, up to longestGap. That is a few times as long as a gateway's machine spends on their packets.
	wideRoutes  = 48
	gapPerRoute = 250 * time.Microsecond
	longestGap  = 25 * time.Millisecond
	// While work waits over busyFrom for the gateway's cores, each departure adds stretchStep to the longest gap, up to mostStretch. Any other takes
	// easeStep off. So the stretch settles where one departure in five finds the cores busy.
	busyFrom, mostStretch = 30 * time.Millisecond, 50 * time.Millisecond
	stretchStep, easeStep = 4 * time.Millisecond, time.Millisecond
	// A brief request of crowdingRoutes goes with a departure too, if a crowd of such requests is under way. At the peak's
	// rate that means that they take longer than a gap already. In a calm cluster, the wait would double their time.
	crowdingRoutes, crowd = 16, 4
	// Early hedges leave at multiples of hedgeStep, so that those of one departure's searches share a packet.
	hedgeStep = time.Millisecond
	// They may add half as many packets as departures have. What is saved covers a departure's calls to a few machines that stall.
	earlyHedgeEvery  = 2 * gapPerRoute
	savedEarlyHedges = 200
)

// departures batches a gateway's wide requests, and the parts of them. A lone request leaves at once. Those that come soon after it
// wait for the next departure, and then go to the same replicas, so that each process gets one packet for them all.
// So however many searches there are, a gateway sends at most one such packet in each gapPerRoute, unless its range is very long.
//
// A very long range, such as a lone gateway's, would make searches wait too long that way, and gets more packets. Those can take most of the
// gateway's cores whatever the searches are. So when the cores are full its gap is stretched, which lets it do more searches before it must refuse any.
type departures struct {
	// coreWait says how long work waits for this gateway's cores. With none, no gap is stretched.
	coreWait func() time.Duration
	// underWay counts the brief requests of at least crowdingRoutes.
	underWay atomic.Int32

	mu sync.Mutex
	// last is the time of the latest departure, as a reading of clock. It may be in the future.
	last time.Duration
	// count numbers the departures, and routes counts those that the latest goes to.
	count  uint64
	routes int
	// stretch is added to longestGap.
	stretch time.Duration
	// hedgesPaidUntil is when the budget of early hedges will be full again.
	hedgesPaidUntil time.Duration
}

// next returns how long a request is to wait, and the rotation that all in its departure share.
func (d *departures) next(groups []*group) (wait time.Duration, rotation uint64) {
	d.mu.Lock()
	defer d.mu.Unlock()
	now := clock()
	if d.last <= now {
		d.last, d.routes = max(now, d.last+d.nextGap()), 0
		d.count++
	}
	for _, g := range groups {
		if g.route.departure != d.count {
			g.route.departure = d.count
			d.routes++
		}
	}
	return d.last - now, d.count
}

// nextGap returns the time from the latest departure to the next. The caller holds mu.
func (d *departures) nextGap() time.Duration {
	unbounded := time.Duration(d.routes) * gapPerRoute
	if unbounded > longestGap && d.coreWait != nil && d.coreWait() > busyFrom {
		d.stretch = min(mostStretch, d.stretch+stretchStep)
	} else {
		d.stretch = max(0, d.stretch-easeStep)
	}
	return min(longestGap+d.stretch, unbounded)
}

// backlog returns how long work waits for this gateway's cores, beyond what a stretched departure makes it wait by being larger.
func (d *departures) backlog() time.Duration {
	d.mu.Lock()
	defer d.mu.Unlock()
	return max(0, d.coreWait()-d.stretch/2)
}

// usualQuiet returns how long a sound process may say nothing, since only every other departure goes to it.
func (d *departures) usualQuiet() time.Duration {
	d.mu.Lock()
	defer d.mu.Unlock()
	return 2 * (longestGap + d.stretch)
}

// forHedges returns how long so many hedges are to wait.
//
// A search waits for its slowest call, so a hedge that waited for the next departure would add most of a gap to it. But
// hedges grow with the searches, and packets must not. So they go early only within a budget, and otherwise with the departure.
func (d *departures) forHedges(calls int) time.Duration {
	d.mu.Lock()
	defer d.mu.Unlock()
	now := clock()
	departure, early := max(0, d.last-now), hedgeStep-now%hedgeStep
	paidUntil := max(d.hedgesPaidUntil, now) + time.Duration(calls)*earlyHedgeEvery
	if departure <= early || paidUntil > now+savedEarlyHedges*earlyHedgeEvery {
		return departure
	}
	d.hedgesPaidUntil = paidUntil
	return early
}
