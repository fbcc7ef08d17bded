package admit

import (
	"math"
	"time"
)

const (
	// usageMemory is the time over which a caller's usage is averaged. One who has waited in
	// the queue must still count as having used more than one who seldom searches.
	usageMemory = 2 * time.Second
	// pressureMemory is the time over which a caller's open steps are averaged.
	pressureMemory = time.Second
)

// fading is a sum in which what is older counts for ever less.
type fading struct {
	memory time.Duration
	sum    float64
	asOf   time.Time
}

// at returns the sum. It has grown by perSecond since it was last asked for.
func (f *fading) at(now time.Time, perSecond float64) float64 {
	if now.After(f.asOf) {
		steady := perSecond * f.memory.Seconds()
		f.sum = steady + (f.sum-steady)*math.Exp(-float64(now.Sub(f.asOf))/float64(f.memory))
		f.asOf = now
	}
	return f.sum
}

// account is one caller's. The queue's lock guards it.
type account struct {
	tickets int
	left    time.Time
	held    holdings
	waiting [kindCount][]*waiter
	// open counts its steps that wait or are in flight, and openTime sums their seconds.
	open     int
	openTime fading
	// work is in seconds of one core.
	work fading
	// stranger says that the caller has no token.
	stranger bool
}

func newAccount(caller Caller, now time.Time) *account {
	openTime := fading{memory: pressureMemory, sum: newcomerPressure * pressureMemory.Seconds(), asOf: now}
	return &account{work: fading{memory: usageMemory}, openTime: openTime, stranger: caller.isAddress()}
}

// charge takes a negative amount too, to give back what was reserved and not used.
func (a *account) charge(work time.Duration, now time.Time) {
	a.work.sum = max(0, a.work.at(now, 0)+work.Seconds())
}

func (a *account) waiters() (count int) {
	for _, line := range a.waiting {
		count += len(line)
	}
	return count
}

func (a *account) standing(now time.Time) standing {
	return standing{
		open:        a.open - a.held.steps[long] - a.held.steps[longLowPriority],
		usuallyOpen: a.openTime.at(now, float64(a.open)) / pressureMemory.Seconds(),
		used:        a.work.at(now, 0) / usageMemory.Seconds(),
		stranger:    a.stranger,
	}
}
