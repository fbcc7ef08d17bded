package state

import (
	"time"
)

// An entry's stamp is its leader's wall clock, which may be wrong by any amount. So each entry also says
// how long after the one before it came, by a monotonic clock. Their sum is the log's age: it misses
// the time in which no catalog ran, but is never too high.

const (
	// catchUpFactor is how much faster than the log's age its trusted time may advance, which makes up for outages.
	// A clock must be wrong for over two hours before that passes tokenGrace.
	catchUpFactor = 10
	// usualSkew is how far ahead a good clock may be.
	usualSkew = time.Second
)

// advanceClock ages the log by this entry.
func (t *txn) advanceClock() {
	t.meta.AgeUs += t.batch.ElapsedUs
	stamp := t.batch.TimeMs
	if trusted := t.meta.TrustedMs; trusted != 0 {
		stamp = min(max(stamp, trusted), trusted+int64(catchUpFactor*t.batch.ElapsedUs/1000))
	}
	t.meta.TrustedMs = stamp
}

// surelyPassed returns a time that has passed, in Unix milliseconds, even if this entry's stamp is wrong.
func (t *txn) surelyPassed() int64 {
	if !t.since(4) {
		return t.batch.TimeMs
	}
	return min(t.before.TrustedMs, t.batch.TimeMs)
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
