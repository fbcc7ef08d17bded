package admit

import (
	"context"
	"runtime"
	"time"

	"golang.org/x/time/rate"
)

const (
	// Pushes give way from pushDelay on, which leaves a margin before searches are held back.
	pushDelay = toleratedDelay / 2
	// It must have lasted for lastingSteps. A garbage collection takes a lone core for up to two, and no ceiling would shorten that.
	lastingSteps = 3
	// Their ceiling falls in proportion to the delay, within these bounds, and twice as fast if that doesn't help. It takes six steps from all that a core can do to the least.
	pushesGentlestFall, pushesSteepestFall, pushesRise = 0.9, 0.5, 1.2
	// leastPushesPerCore a second take under a tenth of it. If searches wait even then, as when other processes
	// have the machine's cores, holding more pushes back wouldn't help them.
	leastPushesPerCore = 25
	// Those that had begun end within pushesEnd.
	pushesEnd = 300 * time.Millisecond
	// The ceiling is lifted when no step has ended for searchesGone.
	searchesGone = time.Second
)

// pushCeiling bounds the rate at which a gateway begins pushes, while its searches wait for a core.
//
// Most of a push's work waits until the process is idle, but that in net/http and in the garbage collector can't. So the
// ceiling falls for as long as the delay is long, and rises again when it isn't. It goes by the median delay of each of the
// intake's steps, so one stall slows nothing. The intake holds no search back until this can fall no further.
type pushCeiling struct {
	// turns is nil while there is no ceiling.
	turns *rate.Limiter
	// begun counts the pushes since the last step, which ended at lastStep.
	begun    int
	lastStep time.Time
	// longSteps counts the last steps that all had a long delay.
	longSteps int
	// lastMany is when a step last had pushes that could still give way.
	lastMany time.Time
	// searchesAreMany says that the intake could refuse some, and clusterIsFull that their later rounds wait for cores, or a crowd of them for places.
	searchesAreMany, clusterIsFull bool
}

// AwaitPushTurn returns once searches leave room for a usual push, or for as much work of a large one.
func (q *Queue) AwaitPushTurn(ctx context.Context) error {
	q.mu.Lock()
	turns := q.intake.pushes.begin(time.Now())
	q.mu.Unlock()
	if turns == nil {
		return nil
	}
	return turns.Wait(ctx)
}

// begin counts a push, and returns what it must wait for, or nil.
func (p *pushCeiling) begin(now time.Time) *rate.Limiter {
	if now.Sub(p.lastStep) > searchesGone {
		p.turns = nil
	}
	p.begun++
	return p.turns
}

// endStep takes a step's median delay, and reports whether pushes have yet to give all the way that they can.
// While searches are held back, a short delay is no sign of room for more pushes.
func (p *pushCeiling) endStep(delay, lasted time.Duration, searchesWait bool, now time.Time) (givingWay bool) {
	least := float64(leastPushesPerCore * runtime.GOMAXPROCS(0))
	used := float64(p.begun) / lasted.Seconds()
	p.begun, p.lastStep = 0, now
	// Under a ceiling a step may have fewer by chance, or because the process stood still.
	ceiling := used
	if p.turns != nil {
		ceiling = float64(p.turns.Limit())
	}
	if min(used, ceiling) > least {
		p.lastMany = now
	}
	p.longSteps++
	if delay <= pushDelay {
		p.longSteps = 0
	}
	ample := unusedBy * max(used, least)
	if p.searchesAreMany && p.clusterIsFull {
		ample = unusedBy * least
	}
	switch {
	case p.longSteps >= lastingSteps:
		fall := max(pushesSteepestFall, min(pushesGentlestFall, float64(pushDelay)/float64(delay)))
		if p.longSteps >= 2*lastingSteps {
			fall *= fall
		}
		p.set(max(least, fall*ceiling), now)
	case p.searchesAreMany && (p.turns == nil || ceiling >= ample):
		// A flood can then only grow step by step. Shards must index all that it brings before a delay shows.
		p.set(ample, now)
	case p.longSteps > 0, searchesWait:
	case ceiling > ample:
		p.turns = nil
	case p.turns != nil:
		p.set(pushesRise*ceiling, now)
	}
	return now.Sub(p.lastMany) < pushesEnd
}

func (p *pushCeiling) set(perSecond float64, now time.Time) {
	// A busy process wakes the first push in line late, and those behind it make up for that.
	burst := 1 + int(perSecond*toleratedDelay.Seconds())
	if p.turns == nil {
		p.turns = rate.NewLimiter(0, burst)
	}
	p.turns.SetLimitAt(now, rate.Limit(perSecond))
	p.turns.SetBurstAt(now, burst)
}
