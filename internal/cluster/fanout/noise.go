package fanout

import (
	"slices"
	"time"
)

const (
	// A gateway's usual hop is a moving average over about hopWindow parts, which is a second or two at the peak.
	hopWindow = 400
	// One stall counts for at most outlierHop times that average.
	outlierHop = 6
	// A gateway is noisy if its usual hop is noisierBy times that of the quiet ones, and at least leastExcess longer.
	noisierBy, leastExcess = 1.25, time.Millisecond
	// It stays noisy down to quietAgainAt of that limit, so that ranges seldom move.
	quietAgainAt = 0.95
	// compareEvery spaces its comparisons with the others.
	compareEvery = 250 * time.Millisecond
)

// noise is a gateway's opinion of its own machine. It does no I/O, and reads no clock.
//
// Every wide search waits for every owner. A machine whose host is busy is a little late with each packet: too little to lose races,
// and enough to be the last in most searches. So a gateway whose hops to owners take much longer than other gateways' do stands aside, and owns no range.
//
// Each gateway decides for itself, and the others obey. So they all agree, and no range gets packets from two owners. Its own searches
// go on making hops while it stands aside, so it needs no trials to tell when it is quiet again. At most about a third are noisy.
type noise struct {
	usualHop time.Duration
	samples  int
	isNoisy  bool
	// nextComparison is a reading of clock.
	nextComparison time.Duration
}

// note takes the time that one part spent between this gateway and its owner. It reports whether a comparison is due.
func (n *noise) note(hop, now time.Duration) bool {
	if n.samples == hopWindow {
		hop = min(hop, outlierHop*n.usualHop)
	}
	n.samples = min(hopWindow, n.samples+1)
	n.usualHop += (hop - n.usualHop) / time.Duration(n.samples)
	if n.samples < hopWindow || now < n.nextComparison {
		return false
	}
	n.nextComparison = now + compareEvery
	return true
}

// reported returns the usual hop, or zero while too few are known.
func (n *noise) reported() time.Duration {
	if n.samples < hopWindow {
		return 0
	}
	return n.usualHop
}

// compare takes the usual hops of the other gateways.
func (n *noise) compare(others []time.Duration) {
	hops := append(slices.Clone(others), n.usualHop)
	slices.Sort(hops)
	quiet, lastNeeded := hops[len(hops)/3], hops[len(hops)-len(hops)/3-1]
	limit := max(noisierBy*float64(quiet), float64(quiet+leastExcess))
	if n.isNoisy {
		limit *= quietAgainAt
	}
	n.isNoisy = float64(n.usualHop) > limit && n.usualHop > lastNeeded
}
