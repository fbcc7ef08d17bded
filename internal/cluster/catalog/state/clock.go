package state

import (
	"time"

	"github.com/spur-search/spur/internal/wire"
)

// An entry's stamp is its leader's wall clock, which may be wrong by any amount. So each entry also says
// how long after the one before it came, by a monotonic clock. Their sum is the log's age: it misses
// the time in which no catalog ran, but is never too high.

// usualSkew is how far ahead a good clock may be.
const usualSkew = time.Second

// clocksDisagree is more than a request may take from a gateway to a catalog.
const clocksDisagree = 10 * time.Minute

// advanceClock ages the log by this entry.
func (t *txn) advanceClock() {
	t.meta.AgeUs += t.batch.ElapsedUs
	if t.meta.BeganMs == 0 {
		t.meta.BeganMs = t.batch.TimeMs
	}
}

// logTime returns a time in Unix milliseconds that never runs faster than the real one. It falls behind by each outage.
func logTime(meta *wire.Meta) int64 { return meta.BeganMs + int64(meta.AgeUs/1000) }

// surelyPassed returns a time of the log that has passed. This entry's stamp is a second
// opinion, for the tokens of older formats, in case the stamp that began the log's time was ahead.
func (t *txn) surelyPassed() int64 {
	return min(logTime(t.before), t.batch.TimeMs)
}

// DateUnobserved converts the stamp of an entry that this process didn't see written to its own clock.
// One from the future says nothing of its age, so its pushes count as late.
func DateUnobserved(stamp, now time.Time) time.Time {
	age := now.Sub(stamp)
	if age < -usualSkew {
		age = lagThreshold
	}
	return now.Add(-max(age, 0))
}

// acceptedAt returns when a push was accepted: at the time that it was given, or earlier if the log has aged more since.
func (v *View) acceptedAt(dated time.Time, logAgeUs uint64) time.Time {
	aged := time.Duration(v.meta.AgeUs-logAgeUs) * time.Microsecond
	if byLog := v.issued.Add(-aged); byLog.Before(dated) {
		return byLog
	}
	return dated
}
