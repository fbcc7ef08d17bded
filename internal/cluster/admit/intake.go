package admit

import (
	"math"
	"runtime"
	"slices"
	"time"

	"golang.org/x/time/rate"
)

const (
	// toleratedDelay is the wait for a gateway's core that means overload. Until the cores are full, it is nearly always under 10 ms.
	toleratedDelay = 40 * time.Millisecond
	// The ceiling is set anew after each intakeStep, from the median of the delays that were seen in it.
	intakeStep = 100 * time.Millisecond
	// It begins at firstCeiling times the rate of the step that was overloaded, so that one stall refuses nobody.
	firstCeiling = 1.5
	// It falls by more for a longer delay, within these bounds.
	gentlestFall, steepestFall, rise = 0.95, 0.85, 1.03
	// leastRatePerCore is less than a core can do in the widest cluster. A gateway with over ownCores likely shares them with other roles.
	leastRatePerCore, ownCores = 30, 4
	// fewestDelays keeps one stall, or a few searches on a busy machine, from counting as an overload.
	fewestDelays = 3
	// The bound is lifted once it is unusedBy times what is asked for.
	unusedBy = 3
	// While more searches wait than can begin in longestLine, each is refused after one part in impatience of its patience.
	longestLine = 250 * time.Millisecond
	impatience  = 5
)

// intake bounds the rate at which a gateway begins searches, while the gateways can't keep up with them.
//
// The shards say nothing of such an overload: they idle while calls and answers queue for the gateways' cores. Every search
// then makes all of its calls and times out, and none is answered. So the intake watches that queue. While it is long, the rate
// falls to what the gateways can do, and the rest is refused before it has cost anything. Queue.next says who gets the turns.
//
// The rate answers each new delay at once: twice the tolerated delay halves it. The ceiling from which it
// falls moves slowly. A rate that only fell step by step would go on falling while the queue drains, and then leave the cores idle.
//
// It bounds a rate, and not the searches in flight, and it follows the wait for a gateway's core, and not the searches'
// times. Either of the others would let a shard's work on code that a caller can't read decide that caller's 429.
// They would also take a slow network or a paused pair of twins for load.
type intake struct {
	// delay is nil for a queue that has no such bound.
	delay func() time.Duration
	// turns is nil while there is no overload. Otherwise its rate is the ceiling, or less while the delay is long.
	turns   *rate.Limiter
	ceiling float64

	// pushes give way first. No search is held back until they have.
	pushes pushCeiling

	// These are for the step that began at since.
	since  time.Time
	delays []time.Duration
	begun  int
}

// Watch has the queue hold new searches back while delay is long. That says how long work waits for the gateways' cores. Call it before any other method.
func (q *Queue) Watch(delay func() time.Duration) { q.intake.delay = delay }

// leastRate is too little to be what fills a gateway's cores. If they are slow all the same, as when their host takes them away for a moment, refusals wouldn't help.
func leastRate() float64 { return float64(leastRatePerCore * min(ownCores, runtime.GOMAXPROCS(0))) }

func (in *intake) hasTurn(now time.Time) bool { return in.turns == nil || in.turns.TokensAt(now) >= 1 }

func (in *intake) take(now time.Time) {
	in.begun++
	if in.turns != nil {
		in.turns.AllowN(now, 1)
	}
}

// limit returns the searches that may begin each second.
func (in *intake) limit() float64 {
	if in.turns == nil {
		return math.Inf(1)
	}
	return float64(in.turns.Limit())
}

// observe takes the delay that a search has found on its arrival.
func (in *intake) observe(delay time.Duration, now time.Time) {
	in.delays = append(in.delays, delay)
	if now.Sub(in.since) >= intakeStep && len(in.delays) >= fewestDelays {
		in.endStep(now)
	}
	if in.turns == nil {
		return
	}
	perSecond := max(leastRate(), in.ceiling*float64(toleratedDelay)/float64(max(toleratedDelay, delay)))
	in.turns.SetLimitAt(now, rate.Limit(perSecond))
	in.turns.SetBurstAt(now, fewestDelays+int(perSecond*toleratedDelay.Seconds()))
}

func (in *intake) endStep(now time.Time) {
	slices.Sort(in.delays)
	lasted := now.Sub(in.since)
	median := in.delays[len(in.delays)/2]
	asked, used := float64(len(in.delays))/lasted.Seconds(), float64(in.begun)/lasted.Seconds()
	in.since, in.delays, in.begun = now, in.delays[:0], 0
	overloaded := median > toleratedDelay
	pushesGiveWay := in.pushes.endStep(median, lasted, in.limit() < asked, now)
	switch {
	case in.turns == nil && pushesGiveWay:
	case in.turns == nil && overloaded && used > leastRate():
		in.ceiling = firstCeiling * used
		in.turns = rate.NewLimiter(rate.Limit(in.ceiling), fewestDelays)
	case in.turns == nil:
	case overloaded:
		fall := max(steepestFall, min(gentlestFall, math.Cbrt(float64(toleratedDelay)/float64(median))))
		in.ceiling = max(leastRate(), fall*in.ceiling)
	default:
		in.ceiling *= math.Pow(rise, float64(lasted)/float64(intakeStep))
		if in.ceiling > unusedBy*asked {
			in.turns = nil
		}
	}
}

// shed refuses the searches that have waited longest for a turn, if too many wait. Their clients can then soon try again, or elsewhere.
func (q *Queue) shed(now time.Time) {
	if float64(q.waiting.steps) <= q.intake.limit()*longestLine.Seconds() {
		return
	}
	var overdue []*waiter
	for k := range kindCount {
		for _, a := range q.lines[k] {
			for _, w := range a.waiting[k] {
				if w.step.Begins && !w.deadline.IsZero() && now.Sub(w.since) >= w.deadline.Sub(w.since)/impatience {
					overdue = append(overdue, w)
				}
			}
		}
	}
	for _, w := range overdue {
		q.dequeue(w)
		w.decided <- q.refuse(w.ticket.account, w.step)
	}
}
