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
	// toleratedDelay is the wait for a gateway's core from which a step counts as overloaded. Short of that, it is nearly always under 10 ms.
	toleratedDelay = 30 * time.Millisecond
	// In one step the rate falls by a tenth at least, and by more for a longer delay.
	gentlestFall, steepestFall = 0.9, 0.6
	// It then rises quickly, up to safeShare of the rate that was too much, and from there slowly.
	quickRise, slowRise, safeShare = 1.4, 1.02, 0.85
	// leastRate is less than a gateway with one core can do in the widest cluster.
	leastRate = 30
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
	// tooMuch is the rate at which the latest overload began, and falling says that it still lasts.
	tooMuch float64
	falling bool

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

	if median > toleratedDelay {
		in.fall(median, used, now)
	} else {
		in.rise(lasted, used, now)
	}
	in.lastMedian = median
}

func (in *intake) fall(delay time.Duration, used float64, now time.Time) {
	switch {
	case in.lastMedian <= toleratedDelay:
		return // One such step may be a stall, or a collection of garbage.
	case in.falling && float64(delay) < gentlestFall*float64(in.lastMedian):
		return // The queue is draining. A further fall would leave the cores idle once it is gone.
	case in.turns == nil && used <= leastRate:
		return // Searches aren't what keeps the cores busy.
	}
	from := min(in.limit(), used)
	if !in.falling {
		in.falling, in.tooMuch = true, from
	}
	by := max(steepestFall, min(gentlestFall, math.Sqrt(float64(toleratedDelay)/float64(delay))))
	in.setLimit(max(leastRate, by*from), now)
}

func (in *intake) rise(lasted time.Duration, used float64, now time.Time) {
	in.falling = false
	steps := float64(lasted) / float64(intakeStep)
	quickly := min(in.limit()*math.Pow(quickRise, steps), safeShare*in.tooMuch)
	risen := max(quickly, in.limit()*math.Pow(slowRise, steps))
	if risen > unusedBy*used {
		in.turns = nil
		return
	}
	in.setLimit(risen, now)
}

// setLimit lets one step's searches begin at once.
func (in *intake) setLimit(perSecond float64, now time.Time) {
	burst := int(perSecond * intakeStep.Seconds())
	if in.turns == nil {
		in.turns = rate.NewLimiter(rate.Limit(perSecond), 1)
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
