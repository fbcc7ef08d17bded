package admit

import (
	"math"
	"time"

	"github.com/spur-search/spur/internal/base/cost"
)

const (
	// manyOpen is more requests than a person or an agent sends at once. They count because a flood has cost nothing yet when it arrives.
	manyOpen = 16
	// manyCallers with a request open is more than a gateway has at the peak. Addresses are easy to come by, so as many of those count as one flood.
	manyCallers = 64
	// Beside light callers, the window has a step for each of the cluster's cores, within these bounds, less those in front. A step asks many
	// processes at once, so a few fill the spare cores. Each also takes the gateway's own cores, which know no priority.
	leastWindow, mostWindow = 8, 64
	// shortPause is longer than a flood's connection takes to send its next request.
	shortPause = 250 * time.Millisecond
	// lightPause is the time between the searches of a caller who is never heavy.
	lightPause = 500 * time.Millisecond
)

// policy says who is heavy, and how much heavy callers may have in flight. It is a pure function of its fields.
type policy struct {
	// cores is the cluster's.
	cores float64
	// tolerance is the part of a share that a caller may use in front. It is 1 unless the cluster has been overloaded.
	tolerance float64
}

func (p policy) isOverloaded() bool { return p.tolerance <= 0.5 }

// share is in charged cores. An ordinary search is charged about half of what it takes, since work in the index isn't.
func (p policy) share() float64 { return cost.Share(p.cores) / 2 }

// lightUse is the cores that a light caller is charged, if each search asks a process for each core.
func (p policy) lightUse() float64 {
	search := cost.Request.Seconds() + p.cores*2*cost.Call.Seconds()
	return search / lightPause.Seconds()
}

// standing is what the queue knows of a caller.
type standing struct {
	// open counts its requests, and atOnce those of them that came together or are waiting.
	open, atOnce int
	// used is the cores that it has lately kept busy.
	used float64
	// wasHeavy is of its last step. heldBack says that this waited for the window too, and that the caller hasn't paused since.
	wasHeavy, heldBack bool
	// strangers counts the addresses that have a request open, if it is one of them.
	strangers int
}

// isHeavy reports whether a caller goes behind the others. Being held back lowers its use, so one who presses on stays there.
func (p policy) isHeavy(s standing) bool {
	floods := s.atOnce > manyOpen || s.strangers > manyCallers
	overShare := s.used > max(p.lightUse(), p.tolerance*p.share())
	pressesOn := s.heldBack || s.wasHeavy && s.open > manyOpen
	return floods || overShare || pressesOn
}

// isLight reports whether heavy callers must make room for one who isn't heavy. They don't for another busy one, or cores would lie idle.
func (p policy) isLight(used float64) bool { return used <= p.share()/8 }

// window returns the steps that all heavy callers together may have in flight while light callers search, and usually have so many in front.
func (p policy) window(inFront float64) int {
	whole := min(mostWindow, max(leastWindow, p.cores))
	if p.isOverloaded() {
		return int(whole) // Busy honest callers are then heavy too, and need it all.
	}
	return int(max(whole/4, math.Round(whole-inFront)))
}
