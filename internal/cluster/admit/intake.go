package admit

import (
	"math"
	"slices"
	"time"

	"golang.org/x/time/rate"
)

const (
	// The rate is set anew after each intakeStep, from the median of the delays that were seen in it.
	intakeStep = 100 * time.Millisecond
	// toleratedDelay is the wait for a gateway's core from which the rate falls. A search has about ten such waits.
	toleratedDelay = 15 * time.Millisecond
	// In one step the rate falls by a tenth at least, and by more for a longer delay. It rises by a twentieth.
	gentlestFall, steepestFall, rise = 0.9, 0.6, 1.05
	// leastRate is less than a gateway with one core can do in the widest cluster.
	leastRate = 30
	// fewestDelays keeps one stall, or a few searches on a busy machine, from counting as an overload.
	fewestDelays = 3
	// The bound is lifted once it is unusedBy times what is asked for.
	unusedBy = 8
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
// It bounds a rate, and not the searches in flight, and it follows the wait for a gateway's core, and not the searches'
// times. Either of the others would let a shard's work on code that a caller can't read decide that caller's 429.
// They would also take a slow network or a paused pair of twins for load.
type intake struct {
	// delay is nil for a queue that has no such bound.
	delay func() time.Duration
	// turns is nil while there is no overload.
	turns *rate.Limiter
	// lastMedian is the delay of the step before.
	lastMedian time.Duration

	// These are for the step that began at since.
	since  time.Time
	delays []time.Duration
	begun  int
}

// Watch has the queue hold new searches back while delay is long. That says how long work waits for the gateways' cores. Call it before any other method.
func (q *Queue) Watch(delay func() time.Duration) { q.intake.delay = delay }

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
	lasted := now.Sub(in.since)
	if lasted < intakeStep || len(in.delays) < fewestDelays {
		return
	}
	slices.Sort(in.delays)
	median, used := in.delays[len(in.delays)/2], float64(in.begun)/lasted.Seconds()
	in.since, in.delays, in.begun = now, in.delays[:0], 0

	steps := float64(lasted) / float64(intakeStep)
	risen := in.limit() * math.Pow(rise, steps)
	draining := median > toleratedDelay && float64(median) < gentlestFall*float64(in.lastMedian)
	in.lastMedian = median
	switch {
	case draining:
		// The rate is low enough already. A further fall would leave the cores idle once the queue is gone.
	case median > toleratedDelay && (in.turns != nil || used > leastRate):
		fall := max(steepestFall, min(gentlestFall, math.Sqrt(float64(toleratedDelay)/float64(median))))
		in.setLimit(max(leastRate, fall*min(in.limit(), used)), now)
	case risen > unusedBy*max(used, leastRate):
		in.turns = nil
	default:
		in.setLimit(risen, now)
	}
}

// setLimit lets one step's searches begin at once.
func (in *intake) setLimit(perSecond float64, now time.Time) {
	burst := int(perSecond * intakeStep.Seconds())
	if in.turns == nil {
		in.turns = rate.NewLimiter(0, 0)
	}
	in.turns.SetLimitAt(now, rate.Limit(perSecond))
	in.turns.SetBurstAt(now, burst)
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
