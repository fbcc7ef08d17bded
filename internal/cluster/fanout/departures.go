package fanout

import (
	"sync"
	"time"
)

const (
	// A request for at least wideRoutes routes leaves at least gapPerRoute for each after the last
	// such, and at most longestGap. That is a few times what its packets take a gateway's machine.
	wideRoutes  = 48
	gapPerRoute = 150 * time.Microsecond
	longestGap  = 25 * time.Millisecond
)

// departures spaces a gateway's wide requests. Those that come meanwhile leave together and for the
// same twins, so each process gets one packet for them all. A busy gateway's machine spends more on
// packets than on anything else, and its queue for them is what searches wait in. A lone request leaves at once.
type departures struct {
	mu sync.Mutex
	// last is a reading of clock, perhaps in the future, and count the departures so far.
	last  time.Duration
	count uint64
}

// next returns how long a request for so many routes is to wait, and the rotation that it shares with its fellows.
func (d *departures) next(routes int) (wait time.Duration, rotation uint64) {
	d.mu.Lock()
	defer d.mu.Unlock()
	now := clock()
	if d.last <= now {
		d.last = max(now, d.last+min(longestGap, time.Duration(routes)*gapPerRoute))
		d.count++
	}
	return d.last - now, d.count
}
