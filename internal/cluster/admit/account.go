package admit

import (
	"time"

	"github.com/spur-search/spur/internal/base/fading"
)

const (
	// usageMemory is the time over which a caller's usage is averaged. One who has waited in
	// the queue must still count as having used more than one who seldom searches.
	usageMemory = 2 * time.Second
	// pressureMemory is the time over which a caller's open steps are averaged.
	pressureMemory = time.Second
)

var overUsageMemory, overPressureMemory = fading.Exponential(usageMemory), fading.Exponential(pressureMemory)

// account is one caller's. The queue's lock guards it.
type account struct {
	tickets int
	left    time.Time
	held    holdings
	waiting [kindCount][]*waiter
	// open counts its steps that wait or are in flight, and openExcess is by how much their recent average exceeds that.
	open       int
	openExcess fading.Value
	// work is in seconds of one core.
	work fading.Value
	// refused is when a search of its was last refused.
	refused time.Time
	// stranger says that the caller has no token.
	stranger bool
}

func newAccount(caller Caller, now time.Time) *account {
	a := &account{stranger: caller.isAddress()}
	a.openExcess.Set(newcomerPressure, now)
	return a
}

// charge takes a negative amount too, to give back what was reserved and not used.
func (a *account) charge(work time.Duration, now time.Time) {
	a.work.Set(max(0, a.work.At(now, overUsageMemory)+work.Seconds()), now)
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
		usuallyOpen: float64(a.open) + a.openExcess.At(now, overPressureMemory),
		used:        a.work.At(now, overUsageMemory) / usageMemory.Seconds(),
		stranger:    a.stranger,
	}
}
