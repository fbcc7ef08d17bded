package admit

import (
	"math"
	"time"
)

const (
	// usageMemory is the time over which a caller's usage is averaged. One who has waited in
	// the queue must still count as having used more than one who seldom searches.
	usageMemory = 2 * time.Second
	// burstMemory is how close together requests must come to count as sent at once.
	burstMemory = 25 * time.Millisecond
)

// fading is a sum in which what is older counts for ever less.
type fading struct {
	memory time.Duration
	sum    float64
	asOf   time.Time
}

func (f *fading) at(now time.Time) float64 {
	if now.After(f.asOf) {
		f.sum *= math.Exp(-float64(now.Sub(f.asOf)) / float64(f.memory))
		f.asOf = now
	}
	return f.sum
}

// add takes a negative amount too.
func (f *fading) add(amount float64, now time.Time) { f.sum = max(0, f.at(now)+amount) }

// account is one caller's. The queue's lock guards it.
type account struct {
	tickets int
	left    time.Time
	held    holdings
	waiting [kindCount][]*waiter
	// work is in seconds of one core, and arrivals counts requests.
	work, arrivals fading
	// rank orders accounts as their usage does. Unlike that it stays the same as time passes, so comparing thousands is cheap.
	rank float64
	// lastInFront is when it last asked for a step and wasn't heavy.
	lastInFront time.Time
	// These are as in standing.
	wasHeavy, heldBack bool
	// stranger says that the caller has no token.
	stranger bool
}

func newAccount(caller Caller) *account {
	return &account{work: fading{memory: usageMemory}, arrivals: fading{memory: burstMemory}, rank: math.Inf(-1), stranger: caller.isAddress()}
}

// used returns how many cores the caller has lately kept busy.
func (a *account) used(now time.Time) float64 { return a.work.at(now) / usageMemory.Seconds() }

// charge takes a negative amount too, to give back what was reserved and not used.
func (a *account) charge(work time.Duration, now time.Time) {
	a.work.add(work.Seconds(), now)
	a.rank = math.Log(a.work.sum) + float64(now.UnixNano())/float64(usageMemory)
}

// noteWait takes whether a step must wait.
func (a *account) noteWait(s step, waits bool) {
	if s.heavy {
		a.heldBack = waits
	}
}

func (a *account) waiters() (count int) {
	for _, line := range a.waiting {
		count += len(line)
	}
	return count
}

// standing doesn't take requests that piled up one by one, as behind a stalled catalog, to have come at once.
func (a *account) standing(strangers int, now time.Time) standing {
	s := standing{open: a.tickets, used: a.used(now), wasHeavy: a.wasHeavy, heldBack: a.heldBack}
	s.atOnce = min(a.tickets, int(a.arrivals.at(now))+a.waiters())
	if a.stranger {
		s.strangers = strangers
	}
	return s
}
