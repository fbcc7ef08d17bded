package admit

import (
	"time"

	"github.com/spur-search/spur/internal/base/cost"
)

const (
	// manyOpen is more requests than a person or an agent sends at once. They count because a flood has cost nothing yet when it arrives.
	manyOpen = 16
	// Beside light callers, the window has a step for each of the cluster's cores, within these bounds. A step asks many
	// processes at once, so a few fill the spare cores. Each also takes the gateway's own cores, which know no priority.
	leastWindow, mostWindow = 8, 64
	// lightPause is the time between the searches of a caller who is never heavy.
	lightPause = 500 * time.Millisecond
)

// policy says who is heavy, and how much heavy callers may have in flight. It is a pure function of its fields.
type policy struct {
	// cores is the cluster's.
	cores float64
	// tolerance is the part of a share that a caller may use in front. It is 1 unless the front has been overloaded.
	tolerance float64
}

// share is in charged cores. An ordinary search is charged about half of what it takes, since work in the index isn't.
func (p policy) share() float64 { return cost.Share(p.cores) / 2 }

// lightUse is the cores that a light caller is charged, if each search asks a process for each core.
func (p policy) lightUse() float64 {
	search := cost.Request.Seconds() + p.cores*2*cost.Call.Seconds()
	return search / lightPause.Seconds()
}

// isHeavy reports whether a caller who has so many requests open, and lately used so many cores, goes behind the others.
func (p policy) isHeavy(open int, used float64) bool {
	return open > manyOpen || used > max(p.lightUse(), p.tolerance*p.share())
}

// isLight reports whether heavy callers must make room for one who isn't heavy. They don't for another busy one, or cores would lie idle.
func (p policy) isLight(used float64) bool { return used <= p.share()/8 }

// window returns the steps that all heavy callers together may have in flight while light callers search.
func (p policy) window() int { return int(min(mostWindow, max(leastWindow, p.cores))) }
