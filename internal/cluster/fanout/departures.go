package fanout

import (
	"sync"
	"time"
)

const (
	// A request is wide if it has at least wideRoutes routes. Departures of wide requests are gapPerRoute apart
	// for each route, up to longestGap. That is a few times as long as a gateway's machine spends on their packets.
	wideRoutes  = 48
	gapPerRoute = 150 * time.Microsecond
	longestGap  = 25 * time.Millisecond
)

// departures batches a gateway's wide requests. A lone request leaves at once. Those that come soon after it wait
// for the next departure, and then go to the same replicas, so that each process gets one packet for them all.
// A busy gateway's machine spends more on packets than on anything else, and searches wait in its queue of packets.
type departures struct {
	mu sync.Mutex
	// last is the time of the latest departure, as a reading of clock. It may be in the future.
	last time.Duration
	// count numbers the departures.
	count uint64
}

// next returns how long a request for so many routes is to wait, and the rotation that all in its departure share.
func (d *departures) next(routes int) (wait time.Duration, rotation uint64) {
	d.mu.Lock()
	defer d.mu.Unlock()
	now := clock()
	if d.last <= now {
		gap := min(longestGap, time.Duration(routes)*gapPerRoute)
		d.last = max(now, d.last+gap)
		d.count++
	}
	return d.last - now, d.count
}
