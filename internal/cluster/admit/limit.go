package admit

import (
	"math"
	"time"
)

const (
	// One caller may have half of a limit. Half of minInFlight is enough to keep the shards busy.
	// maxInFlight is twice what a gateway would have in flight at peak if every search took its whole
	// timeout.
	minInFlight, maxInFlight = 32, 2048
	// halving is the time in which a limit halves while work waits in the shards.
	halving = 100 * time.Millisecond
	// reportLife is how long such a report holds if no other follows it.
	reportLife = 50 * time.Millisecond
)

// limit is a bound that falls while work waits in the shards, and otherwise rises. It changes with time
// and not with the number of reports. So a burst of reports lowers it only a little,
// and it recovers even while a slow network brings no answers.
type limit struct {
	least, most float64
	doubling    time.Duration

	value        float64
	asOf         time.Time
	fallingUntil time.Time
}

func newInFlightLimit() limit {
	return limit{least: minInFlight, most: maxInFlight, doubling: halving, value: maxInFlight}
}

// newTolerance returns the limit for policy.tolerance. It rises slowly, so that a flood spends most of its time
// behind, yet is whole again three seconds after any overload.
func newTolerance() limit {
	return limit{least: 1.0 / 1024, most: 1, doubling: 3 * halving, value: 1}
}

func (l *limit) at(now time.Time) float64 {
	if now.After(l.asOf) {
		passed := now.Sub(l.asOf)
		falling := min(passed, max(0, l.fallingUntil.Sub(l.asOf)))
		l.value = max(l.least, l.value/growth(falling, halving))
		l.value = min(l.most, l.value*growth(passed-falling, l.doubling))
		l.asOf = now
	}
	return l.value
}

func growth(over, doubling time.Duration) float64 {
	return math.Exp2(float64(over) / float64(doubling))
}

func (l *limit) report(workWaits bool, now time.Time) {
	l.at(now)
	l.fallingUntil = now
	if workWaits {
		l.fallingUntil = now.Add(reportLife)
	}
}
