package fanout

import (
	"math"
	"slices"
	"sync"
	"time"

	"github.com/spur-search/spur/internal/wire"
)

const (
	// A ping passes a busy process's line about three times: to be read, to be run and to be answered. The line may also have grown.
	waitsPerPing = 4
	// A wait that was reported counts half as much after each waitFades, which is as long as a call may wait unanswered.
	waitFades = time.Second
)

// Patience is a time for which a peer's silence proves nothing to one request. Either this gateway's way to others has just been
// that slow, or processes have just said that they are so busy that a ping may take that long.
type Patience time.Duration

// PatienceAfter returns the patience for a request that has just called some other process, which took so long.
func PatienceAfter(roundTrip time.Duration) Patience { return Patience(2 * roundTrip) }

// isIgnored reports whether a peer has ignored this gateway's ping for some time, and for longer than the way to it may take.
func (p Patience) isIgnored(by health, atLeast time.Duration) bool {
	return by.silence >= max(atLeast, time.Duration(p))
}

// seemsGone reports whether a request had better not count on a peer.
func (p Patience) seemsGone(h health) bool { return h.state == down || p.isIgnored(h, silentHedge) }

// longestLine is the longest wait for its cores that any process of a wide round has lately reported, here or through an owner.
//
// A process with full cores answers each gateway in bursts, and a ping waits in its line as any call does. Taken for gone, it would
// be hedged without a budget, asked again by each search's gateway, and at last called missing. Most gateways hear of it only through its owner, so they can't tell which one it is.
type longestLine struct {
	mu   sync.Mutex
	wait time.Duration
	// asOf is a reading of clock.
	asOf time.Duration
}

// note also takes the latency of the round's slowest twinless machine, for which a ping is given twice as long.
func (l *longestLine) note(loads *wire.Loads, twinless time.Duration) {
	if len(loads.GetHighPriorityWaitsUs()) < crowdingRoutes {
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.wait, l.asOf = max(l.faded(), 2*twinless/waitsPerPing, microseconds(slices.Max(loads.HighPriorityWaitsUs))), clock()
}

// faded needs the lock.
func (l *longestLine) faded() time.Duration {
	return time.Duration(float64(l.wait) * math.Exp2(float64(l.asOf-clock())/float64(waitFades)))
}

func (l *longestLine) patience() Patience {
	l.mu.Lock()
	defer l.mu.Unlock()
	return Patience(min(maxGiveUpAfter, waitsPerPing*l.faded()))
}

// CatchUpWait returns how long requests wait for a replica that is behind the log, counted from when the first of them found it so. One that has
// just woken, or found a new feeder, takes many entries at once. After that it is left out at once, so that its twin is asked.
//
// With no twin, its shard would then be missing. A process whose cores are full is always a little behind, so it gets most of a usual round.
func CatchUpWait(isTwinless bool) time.Duration {
	if isTwinless {
		return 700 * time.Millisecond
	}
	return 200 * time.Millisecond
}
