package admit

import "time"

const (
	// The gateways together may always have freePlaces searches at high priority, and each leastPlaces. Full shards do so many in under half a second.
	freePlaces, leastPlaces = 96, 4
	// Shards that a surge has overloaded say so within newsWait.
	newsWait = 200 * time.Millisecond
	// Full shards get no more searches at once than end in fullFlight. The slowest take about three times the mean.
	fullFlight = 200 * time.Millisecond
)

// ramp bounds how fast the number of a gateway's searches at high priority can grow.
//
// Shards report their waits only with their answers. By then a steep surge through many gateways has sent them seconds of work, though
// no gateway has seen a crowd. So searches past twice the usual number wait, until the intake knows what to do about them.
//
// The reported wait is only a part of what a search meets on a full core. So there, the searches in flight are kept to what soon ends.
//
// Slow answers alone refuse nobody, as they may come from the network or from code that the caller can't read. Unless the shards report
// long waits for their cores, a search goes on after newsWait.
type ramp struct {
	gateways int
	// open counts the searches whose first step is in flight at high priority, and openTime sums their seconds.
	open     int
	openTime fading
	// ended counts those steps as they end.
	ended fading
	// waited is when the median shard process last reported a long wait for its cores.
	waited time.Time
}

func newRamp() ramp {
	return ramp{gateways: 1, openTime: fading{memory: pressureMemory}, ended: fading{memory: pressureMemory}}
}

func (s step) takesTheRamp() bool { return s.Begins && s.kind == highPriority }

// count adds a search, or with a sign of -1 takes it out.
func (r *ramp) count(sign int, now time.Time) {
	r.openTime.at(now, float64(r.open))
	r.open += sign
	if sign < 0 {
		r.ended.sum = r.ended.at(now, 0) + 1
	}
}

func (r *ramp) hasFreePlace() bool { return r.open < max(leastPlaces, freePlaces/max(1, r.gateways)) }

func (r *ramp) isSurging(now time.Time) bool {
	if r.gateways <= 1 { // It sees the whole crowd.
		return false
	}
	usual := r.openTime.at(now, float64(r.open)) / pressureMemory.Seconds()
	return float64(r.open) >= surgeFactor*usual
}

// waitsAtRamp reports whether the ramp holds a step back. If it would hold one at high priority, heavy callers keep only a few places.
func (q *Queue) waitsAtRamp(s step, urgent bool, now time.Time) bool {
	isBound := s.takesTheRamp() || s.Begins && s.kind == lowPriority && q.held.steps[lowPriority] >= leastPlaces
	switch {
	case !isBound || q.ramp.hasFreePlace():
		return false
	case q.shardsAreFull(now):
		return float64(q.ramp.open) >= q.ramp.ended.at(now, 0)*float64(fullFlight)/float64(pressureMemory)
	}
	hasWaited := urgent || now.Sub(s.arrived) >= newsWait
	return !hasWaited && q.ramp.isSurging(now)
}

// shardsAreFull needs only one long wait in a surge, when a gateway has had few reports.
func (q *Queue) shardsAreFull(now time.Time) bool {
	if now.Sub(q.ramp.waited) < 2*newsWait && q.ramp.isSurging(now) {
		return true
	}
	return q.highWaits.isUsual(now) || q.intake.shardsWait(now) > toleratedWait
}
