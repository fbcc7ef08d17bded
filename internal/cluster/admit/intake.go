package admit

import (
	"math"
	"runtime"
	"time"

	"github.com/spur-search/spur/internal/base/fading"
)

const (
	// The gateways together may always begin leastRate searches a second, which is a fifth of what a pair of full replicas can do.
	leastRate = 60
	// A gateway that waits for its own cores may be sharing them with other programs. So it may begin less than each of
	// its first ownCores can do in the widest cluster, or its part of twice the peak, since each works on all gateways' searches.
	leastRatePerCore, ownCores, leastGatewaysRate = 30, 4, 800

	// With no sign of a queue for signLasts, the limit holds a search for longestHold at most. Both are within a search's patience.
	signLasts, longestHold = 400 * time.Millisecond, 200 * time.Millisecond

	// In an overload, the line may hold the searches that can begin in longestLine, less those that were refused in about excessMemory.
	// It may always hold those of shortestLine, so that no place stays empty.
	longestLine, shortestLine, excessMemory = 250 * time.Millisecond, 10 * time.Millisecond, time.Second
	// While it is full, those in it are refused after one part in impatience of their patience.
	impatience = 5
	// A caller who returns within hastyReturn of a refusal has ignored Retry-After. Refusing it at once would only bring it back sooner.
	hastyReturn = 100 * time.Millisecond
)

var overLongestLine, overExcessMemory = fading.Exponential(longestLine), fading.Exponential(excessMemory)

// intake is where searches begin. It lets in as many as the load's state has places for, and keeps a line for the rest.
//
// A limit on what is in flight never idles the cluster, since each search that ends lets in another. Nor does it need to know the other
// gateways' loads: they all see the same queues. Only a search's first step waits for a place, though its later ones count.
//
// The line is for bursts and stalls, which pass. In a lasting overload it would only delay both answers and refusals. So a search
// that finds it full is refused at once, and for a while counts as if it stood in it. The greater the excess, the shorter the line.
type intake struct {
	// begun counts the searches as they begin, and excess those that are refused, unless they were hasty.
	begun, excess fading.Value
	// lastHeld is when the limit last kept a search waiting, and lastRefused when one was last refused.
	lastHeld, lastRefused time.Time
	// waitingPressure is the mean of the callers who wait, as shed last found it, and refusedPressure that of those lately refused at once.
	waitingPressure float64
	refusedPressure fading.Value
}

// hasIntakePlace lets a light caller's search ignore those of heavy callers. If that lengthens the delay, it is they who wait.
func (q *Queue) hasIntakePlace(s step, now time.Time) bool {
	inFlight, load := q.held.briefSteps(), q.gauge.at(now)
	if s.kind == highPriority {
		inFlight = q.held.steps[highPriority]
	}
	switch {
	case inFlight == 0 || float64(inFlight) < load.places:
	case q.beginWithin(longestLine, now) < q.leastRate(load)*longestLine.Seconds():
	case now.Sub(q.gauge.lastSign) > signLasts && now.Sub(s.arrived) >= longestHold:
	default:
		q.intake.lastHeld = now
		return false
	}
	return true
}

func (q *Queue) leastRate(load state) float64 {
	gateways := float64(q.gauge.gateways)
	if !load.waitsForOwnCores {
		return leastRate / gateways
	}
	return min(float64(leastRatePerCore*min(ownCores, runtime.GOMAXPROCS(0))), leastGatewaysRate/gateways)
}

// beginWithin returns how many searches begin in some time, at the recent rate.
func (q *Queue) beginWithin(span time.Duration, now time.Time) float64 {
	return q.intake.begun.At(now, overLongestLine) * float64(span) / float64(longestLine)
}

// isLineFull reports whether an overload leaves no room for another search to wait. There is room while pushes can still give way.
func (q *Queue) isLineFull(now time.Time) bool {
	room := max(q.beginWithin(shortestLine, now), q.beginWithin(longestLine, now)-q.intake.excess.At(now, overExcessMemory))
	return float64(q.waiting.steps+1) > room && q.isOverloaded(now) && !q.pushes.isGivingWay(now)
}

// hasSmallExcess reports whether the searches that can't begin are under a tenth of those that do.
func (q *Queue) hasSmallExcess(now time.Time) bool {
	tenth := q.beginWithin(excessMemory, now) / 10
	return q.intake.excess.At(now, overExcessMemory) < tenth && float64(q.waiting.steps) < q.beginWithin(longestLine, now)+tenth
}

// isSpared reports whether a caller presses far less than those who wait or are refused. It goes ahead of them, so the line's length means nothing to it.
func (q *Queue) isSpared(a *account, now time.Time) bool {
	return alike*a.standing(now).pressure() < max(q.intake.waitingPressure, q.intake.refusedPressure.At(now, overExcessMemory))
}

// refusesAtOnce reports whether a new search that has no place is turned away.
func (q *Queue) refusesAtOnce(a *account, s step, now time.Time) bool {
	if s.isHasty || q.isSpared(a, now) || !q.isLineFull(now) {
		return false
	}
	const averagedOver = 8
	q.intake.refusedPressure.Blend(a.standing(now).pressure(), averagedOver, now, overExcessMemory)
	return true
}

// noteRefusal counts a search that is turned away.
func (q *Queue) noteRefusal(a *account, s step, now time.Time) {
	q.intake.lastRefused, a.refused = now, now
	if !s.isHasty {
		q.intake.excess.Add(1, now, overExcessMemory)
	}
}

// shed refuses the searches that have waited longest for a place, if too many wait. They came before the overload showed, or were hasty.
func (q *Queue) shed(now time.Time) {
	if !q.isOverloaded(now) {
		q.intake.waitingPressure = math.Inf(1)
		return
	}
	q.intake.waitingPressure = 0
	for k := range kindCount {
		for _, a := range q.lines[k] {
			q.intake.waitingPressure += a.standing(now).pressure() * float64(len(a.waiting[k])) / float64(q.waiting.steps)
		}
	}
	if !q.isLineFull(now) {
		return
	}
	var overdue []*waiter
	for k := range kindCount {
		for _, a := range q.lines[k] {
			if q.isSpared(a, now) {
				continue
			}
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
