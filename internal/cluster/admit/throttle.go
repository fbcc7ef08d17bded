package admit

import (
	"math"
	"slices"
	"time"

	"golang.org/x/time/rate"
)

const (
	// The ceiling is set anew after each throttleStep, from the median of the delays that were seen in it.
	throttleStep = 100 * time.Millisecond
	// It begins at firstCeiling times the rate of the step that was overloaded, so that one stall refuses nobody.
	firstCeiling = 1.5
	// A surge has over surgeFactor times the rate of about the last calmSteps, and of what the cores can do.
	surgeFactor, calmSteps = 2.0, 20
	// These bound its change in one step.
	steepestFall, rise = 0.85, 1.03
	// fewestDelays keeps one stall, or a few searches on a busy machine, from counting as an overload.
	fewestDelays = 3
	// The bound is lifted once it is unusedBy times what is asked for.
	unusedBy = 3
)

// throttle bounds the rate at which searches begin, while work waits long for some cores.
//
// The rate answers each new delay at once: twice the tolerated delay halves it. The ceiling from which it
// falls moves slowly. A rate that only fell step by step would go on falling while the queue drains, and then leave the cores idle.
type throttle struct {
	// tolerated is the delay that means overload, once it has gone on for lasting.
	tolerated, lasting time.Duration
	// leastRate is too little to be what fills the cores. If they are slow all the same, refusals wouldn't help.
	leastRate float64
	// The ceiling falls by the fallRoot-th root of the delay's excess, and to gentlestFall of itself or less.
	// The later a change of rate shows in the delay, the gentler that must be, or the rate swings.
	fallRoot, gentlestFall float64

	// turns is nil while there is no overload. Otherwise its rate is the ceiling, or less while the delay is long.
	turns   *rate.Limiter
	ceiling float64
	// longSince is when the steps began to have long delays. It is zero if the last one didn't.
	longSince time.Time
	lastDelay time.Duration
	// calmRate is the mean rate of the steps that had no long delay.
	calmRate float64

	// These are for the step that began at since.
	since  time.Time
	delays []time.Duration
	begun  int
}

// measure is what one step has seen. Its rates are of the searches that came, and of those that began.
type measure struct {
	delay, lasted time.Duration
	asked, used   float64
}

func (t *throttle) hasTurn(now time.Time) bool { return t.turns == nil || t.turns.TokensAt(now) >= 1 }

func (t *throttle) take(now time.Time) {
	t.begun++
	if t.turns != nil {
		t.turns.AllowN(now, 1)
	}
}

// limit returns the searches that may begin each second.
func (t *throttle) limit() float64 {
	if t.turns == nil {
		return math.Inf(1)
	}
	return float64(t.turns.Limit())
}

// observe takes the delay that a search has found on its arrival. If that ends a step, adjust should follow.
func (t *throttle) observe(delay time.Duration, now time.Time) (step measure, hasEnded bool) {
	t.follow(delay, now)
	t.delays = append(t.delays, delay)
	lasted := now.Sub(t.since)
	if lasted < throttleStep || len(t.delays) < fewestDelays {
		return step, false
	}
	slices.Sort(t.delays)
	step = measure{
		delay: t.delays[len(t.delays)/2], lasted: lasted,
		asked: float64(len(t.delays)) / lasted.Seconds(), used: float64(t.begun) / lasted.Seconds(),
	}
	t.since, t.delays, t.begun = now, t.delays[:0], 0
	return step, true
}

func (t *throttle) rateAt(delay time.Duration) float64 {
	return max(t.leastRate, t.ceiling*float64(t.tolerated)/float64(max(t.tolerated, delay)))
}

func (t *throttle) follow(delay time.Duration, now time.Time) {
	if t.turns == nil {
		return
	}
	perSecond := t.rateAt(delay)
	t.turns.SetLimitAt(now, rate.Limit(perSecond))
	t.turns.SetBurstAt(now, fewestDelays+int(perSecond*toleratedDelay.Seconds()))
}

// excessOfSurge returns the part of a step's searches that was too many, or 0 unless it was a surge.
// After a stall the delay is at once at its longest. In a surge it grows by that part of the time, so nothing needs to be waited out.
func (t *throttle) excessOfSurge(step measure) float64 {
	const most = 0.8
	excess := float64(step.delay-t.lastDelay) / float64(step.lasted)
	if t.lastDelay <= t.tolerated || step.used <= surgeFactor*t.calmRate || excess <= 1/surgeFactor {
		return 0
	}
	return min(excess, most)
}

// adjustUnless is adjust, but sets no first ceiling while something else gives way.
func (t *throttle) adjustUnless(othersGiveWay bool, step measure, now time.Time) {
	if othersGiveWay && t.turns == nil {
		t.lastDelay = step.delay
		return
	}
	t.adjust(step, now)
}

// adjust sets, moves or lifts the ceiling.
func (t *throttle) adjust(step measure, now time.Time) {
	isLong, isDraining := step.delay > t.tolerated, step.delay < t.lastDelay*9/10
	tooMany := t.excessOfSurge(step)
	if !isLong {
		t.calmRate += (step.used - t.calmRate) / calmSteps
	}
	t.lastDelay = step.delay
	switch {
	case !isLong:
		t.longSince = time.Time{}
	case t.longSince.IsZero():
		t.longSince = now
	}
	switch {
	case t.turns == nil && isLong && (tooMany > 0 || now.Sub(t.longSince) >= t.lasting) && step.used > t.leastRate:
		t.ceiling = firstCeiling * (1 - tooMany) * step.used
		t.turns = rate.NewLimiter(rate.Limit(t.ceiling), fewestDelays)
		t.follow(step.delay, now)
	case t.turns == nil:
	case isLong && (isDraining || t.rateAt(step.delay) <= t.leastRate):
		// A lower ceiling would add nothing now, and would leave the cores idle afterwards.
	case isLong:
		excess := float64(step.delay) / float64(t.tolerated)
		fall := max(steepestFall, min(t.gentlestFall, math.Pow(excess, -1/t.fallRoot)))
		t.ceiling = max(t.leastRate, fall*t.ceiling)
	default:
		t.ceiling *= math.Pow(rise, float64(step.lasted)/float64(throttleStep))
		if t.ceiling > unusedBy*step.asked {
			t.turns = nil
		}
	}
}
