package admit

import (
	"iter"
	"time"

	"github.com/spur-search/spur/internal/base/cost"
)

const (
	// manyOpen is more steps than a person or an agent has open at once. They count because a flood has cost nothing yet when it arrives.
	manyOpen, fewOpen = 16, 4
	// A crowd is a caller for each of the cluster's cores, within these bounds. Either is several times what a gateway has at once at the peak.
	leastCrowd, mostCrowd = 64, 256
	// The window has a step for each core, within these bounds. One caller may have one of windowParts.
	leastWindow, mostWindow, windowParts = 8, 64, 8
	// alike is how many times as hard another caller may press, and still be of the same part of a crowd.
	alike = 3

	// leastOpen is added to the time that each step is open. So a flood of quick requests presses too, and any flood does as it arrives.
	leastOpen = 20 * time.Millisecond
	// newcomerPressure is what a caller begins with. It sets a flood of new users apart from those who are known to be light.
	newcomerPressure = 0.05
	// strangerPressure sets a flood of addresses apart from new users too, since addresses are easy to come by.
	strangerPressure = 0.25
	// A user who presses less than steadyPressure pauses between searches.
	steadyPressure = 0.5
	// pressureCores is the use that a caller who never pauses counts for in the queue, besides its own.
	pressureCores = 0.1
)

// standing is what the queue knows of a caller.
type standing struct {
	// open counts its steps that wait, and its brief ones in flight. usuallyOpen is the average of all its steps of late.
	open        int
	usuallyOpen float64
	// used is the cores that it has lately kept busy.
	used     float64
	stranger bool
}

// pressure is near 0 for a person, and 1 or more for each connection that never pauses. Unlike use, it doesn't fall when the caller is held back.
func (s standing) pressure() float64 {
	if s.stranger {
		return s.usuallyOpen + strangerPressure
	}
	return s.usuallyOpen
}

func (s standing) isOccasionalUser() bool { return !s.stranger && s.pressure() < steadyPressure }

// floods reports whether it has very many steps open. Being served at high priority would
// keep a flood's open steps down, so one who usually has many floods with a few.
func (s standing) floods() bool {
	return s.open > manyOpen || s.open > fewOpen && s.usuallyOpen > manyOpen
}

// rank orders those who wait, the least first. Use alone would favour a crowd that hasn't been served yet.
func (s standing) rank() float64 { return s.used + pressureCores*min(1, s.pressure()) }

// policy says who is heavy, and what heavy callers get. It is a pure function of the cluster's cores.
type policy struct{ cores float64 }

// share is in charged cores. An ordinary search is charged about half of what it takes, since work in the index isn't.
func (p policy) share() float64 { return cost.Share(p.cores) / 2 }

func (p policy) crowd() int { return int(min(mostCrowd, max(leastCrowd, p.cores))) }

// window returns how many brief steps all heavy callers together may have in flight while light callers search, if the cores are busy.
// It is what keeps them so: a step asks many processes at once.
func (p policy) window() int { return int(min(mostWindow, max(leastWindow, p.cores))) }

// longWindow is the same for long steps, which also spread over each process's cores.
func (p policy) longWindow() int { return p.window() / 4 }

// shortQueue returns the work that a share gets through well within a search's patience.
func (p policy) shortQueue() time.Duration {
	const within = 350 * time.Millisecond
	return time.Duration(p.share() * float64(within))
}

// isHeavy reports whether a caller gets low priority on its own account.
func (p policy) isHeavy(caller standing) bool { return caller.floods() || caller.used > p.share() }

// hasFloodedEnough reports whether a caller's costly steps must pause while light callers search. Much of their work is in the
// gateway, the catalog and the kernel, which know no priority. So even one at a time slows others, if it never pauses.
func (p policy) hasFloodedEnough(caller standing) bool {
	return caller.open > manyOpen && caller.used > p.share()/2
}

// isCrowdedOut reports whether all the callers are a crowd, and this one isn't among the few who press least. It is one of them.
// If the crowd's searches are ordinary, enough stay at high priority to fill the cores. Addresses are easy to come by, so they crowd out no user.
func (p policy) isCrowdedOut(caller standing, all iter.Seq[standing], ordinary bool) bool {
	few, bound := p.crowd()/8, alike*caller.pressure()
	if ordinary {
		few = p.crowd() / 2
	}
	callers, lighterSteps := 0, 0
	for other := range all {
		if other.stranger && !caller.stranger {
			continue
		}
		if other.open > 0 {
			callers++
		}
		if other.pressure() <= bound {
			lighterSteps += other.open
		}
		if callers > p.crowd() && lighterSteps > few {
			return true
		}
	}
	return false
}
