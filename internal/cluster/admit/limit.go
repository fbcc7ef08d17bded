package admit

import (
	"math"
	"time"
)

const (
	// One caller may have half of the limit. Half of minInFlight is enough to keep the shards busy.
	// maxInFlight is twice what a gateway would have in flight at peak if every search took its whole
	// timeout.
	minInFlight, maxInFlight = 32, 2048
	// doubling is the time in which the limit doubles, or during overload halves.
	doubling = 100 * time.Millisecond
	// reportLife is how long a report of overload holds if no other follows it.
	reportLife = 50 * time.Millisecond
)

// concurrencyLimit is an adaptive bound on the foreground steps in flight. It changes with time
// and not with the number of reports. So a burst of reports of overload lowers it only a little,
// and it recovers even while a slow network brings no answers.
type concurrencyLimit struct {
	count           float64
	asOf            time.Time
	overloadedUntil time.Time
}

func (p *concurrencyLimit) at(now time.Time) int {
	if now.After(p.asOf) {
		passed := now.Sub(p.asOf)
		overloaded := min(passed, max(0, p.overloadedUntil.Sub(p.asOf)))
		p.count = max(minInFlight, p.count/growth(overloaded))
		p.count = min(maxInFlight, p.count*growth(passed-overloaded))
		p.asOf = now
	}
	return int(p.count)
}

func growth(over time.Duration) float64 { return math.Exp2(float64(over) / float64(doubling)) }

func (p *concurrencyLimit) report(overloaded bool, now time.Time) {
	p.at(now)
	p.overloadedUntil = now
	if overloaded {
		p.overloadedUntil = now.Add(reportLife)
	}
}
