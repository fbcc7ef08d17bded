package admit

import "time"

const (
	// The gateways together may always have freePlaces searches in front, and each leastPlaces. Full shards do so many in under half a second.
	freePlaces, leastPlaces = 96, 4
	// Shards that a surge has overloaded say so within newsWait.
	newsWait = 200 * time.Millisecond
)

// ramp bounds how fast the number of a gateway's searches in front can grow.
//
// Shards report their waits only with their answers. By then a steep surge through many gateways has sent them seconds of work, though
// no gateway has seen a crowd. So searches past twice the usual number wait, until the intake knows what to do about them.
//
// Slow answers alone refuse nobody, as they may come from the network or from code that the caller can't read. Unless the shards report
// long waits for their cores, a search goes on after newsWait.
type ramp struct {
	gateways int
	// open counts the searches whose first step is in flight in front, and openTime sums their seconds.
	open     int
	openTime fading
}

func newRamp() ramp { return ramp{gateways: 1, openTime: fading{memory: pressureMemory}} }

func (s step) takesTheRamp() bool { return s.Begins && s.kind == front }

// count adds a search, or with a sign of -1 takes it out.
func (r *ramp) count(sign int, now time.Time) {
	r.openTime.at(now, float64(r.open))
	r.open += sign
}

func (r *ramp) hasPlace(now time.Time) bool {
	if r.gateways <= 1 { // It sees the whole crowd.
		return true
	}
	usual := r.openTime.at(now, float64(r.open)) / pressureMemory.Seconds()
	return r.open < max(leastPlaces, freePlaces/r.gateways) || float64(r.open) < surgeFactor*usual
}

// waitsForNews reports whether the ramp holds a step back.
func (q *Queue) waitsForNews(s step, urgent bool, now time.Time) bool {
	if !s.takesTheRamp() || q.ramp.hasPlace(now) {
		return false
	}
	hasWaited := urgent || now.Sub(s.arrived) >= newsWait
	return !hasWaited || q.intake.shardsWait(now) > toleratedWait
}
