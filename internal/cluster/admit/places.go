package admit

import (
	"math"
	"time"
)

const (
	// Half of the fewest places keep the shards busy, and the most are twice a
	// gateway's peak if every search took its whole timeout.
	fewestPlaces, mostPlaces = 32, 2048
	// doubling is the time in which the places double, or during overload halve.
	doubling = 100 * time.Millisecond
	// reportLife is how long a report of overload holds if no other follows it.
	reportLife = 50 * time.Millisecond
)

// places bounds the foreground steps in flight. It moves with time and not with the number of
// reports, so a burst closes few, and they open again while a slow network brings no answers.
type places struct {
	count           float64
	asOf            time.Time
	overloadedUntil time.Time
}

func (p *places) at(now time.Time) int {
	if now.After(p.asOf) {
		passed := now.Sub(p.asOf)
		overloaded := min(passed, max(0, p.overloadedUntil.Sub(p.asOf)))
		p.count = max(fewestPlaces, p.count/growth(overloaded))
		p.count = min(mostPlaces, p.count*growth(passed-overloaded))
		p.asOf = now
	}
	return int(p.count)
}

func growth(over time.Duration) float64 { return math.Exp2(float64(over) / float64(doubling)) }

func (p *places) report(overloaded bool, now time.Time) {
	p.at(now)
	p.overloadedUntil = now
	if overloaded {
		p.overloadedUntil = now.Add(reportLife)
	}
}
