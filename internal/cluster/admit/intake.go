package admit

import (
	"runtime"
	"time"
)

const (
	// toleratedDelay is the wait for a gateway's core that means overload. Until the cores are full, it is nearly always under 10 ms.
	toleratedDelay = 40 * time.Millisecond
	// leastRatePerCore is less than a core can do in the widest cluster. A gateway with over ownCores likely shares them with other roles.
	leastRatePerCore, ownCores = 30, 4

	// leastGatewaysRate is twice the peak. Each gateway works on all of their searches, so many together have no higher least rate than that.
	leastGatewaysRate = 800

	// Shards are overloaded once, for shardsLasting, requests have waited toleratedWait in one process of twenty, or
	// busiestFactor times that in any. A search waits for the slowest, and machines differ, so the median process may have no wait at all.
	// A call takes a few such waits, which still leaves a search of two rounds within the default timeout.
	toleratedWait, busiestFactor, shardsLasting = 75 * time.Millisecond, 3, 300 * time.Millisecond
	// The busiest process answers only some searches in time. So its wait is remembered, and halves in each longestFades.
	longestFades = 150 * time.Millisecond
	// leastClusterRate is a fifth of what a pair of full replicas can do. The gateways share it.
	leastClusterRate = 60
	// reportLasts outlasts a round of the default timeout. Shards that are too busy to answer report nothing.
	reportLasts = 2 * time.Second

	// While more searches wait than can begin in longestLine, each is refused after one part in impatience of its patience.
	longestLine = 250 * time.Millisecond
	impatience  = 5
)

// intake bounds the rate at which a gateway begins searches, while the gateways or the shards can't keep up with them.
//
// In either overload every search would make all of its calls and time out, and none would be answered. Among many gateways,
// none has enough searches in flight to tell that from their number. So the intake watches how long work waits for the cores of each
// kind. While that is long, the rate falls to what they can do, and the rest is refused before it has cost anything. Queue.next says who gets the turns.
//
// It bounds a rate, and not the searches in flight, and it follows the wait for a core, and not the searches'
// times. Either of the others would let a search's work on code that its caller can't read decide that caller's 429.
// They would also take a slow network or a paused pair of twins for load.
type intake struct {
	// delay is the wait for the gateways' cores. It is nil for a queue that has no such bound.
	delay func() time.Duration
	// These are the waits for the shards' cores, as of reported.
	busierWait, longestWait time.Duration
	reported                time.Time

	byGateways, byShards throttle
	// lastRate is that at which searches began in the last step.
	lastRate float64
	// pushes give way first. No search is held back until they have.
	pushes        pushCeiling
	pushesGiveWay bool
	// crowdFillsShards is Queue.isFilledByACrowd, as of the last arrival.
	crowdFillsShards bool
}

func newIntake() intake {
	return intake{
		byGateways: throttle{tolerated: toleratedDelay, leastRate: leastOwnRate(), fallRoot: 3, gentlestFall: 0.95},
		byShards:   throttle{tolerated: toleratedWait, lasting: shardsLasting, leastRate: leastClusterRate, fallRoot: 10, gentlestFall: 0.99},
	}
}

func leastOwnRate() float64 { return float64(leastRatePerCore * min(ownCores, runtime.GOMAXPROCS(0))) }

// Watch has the queue hold new searches back in an overload. delay says how long work waits for the gateways' cores. Call it before any other method.
func (q *Queue) Watch(delay func() time.Duration) { q.intake.delay = delay }

// CountGateways says how many gateways share the shards, with this one.
func (q *Queue) CountGateways(gateways int) {
	q.mu.Lock()
	defer q.mu.Unlock()
	share := 1 / float64(max(1, gateways))
	q.intake.byGateways.leastRate = min(leastOwnRate(), leastGatewaysRate*share)
	q.intake.byShards.leastRate = leastClusterRate * share
	q.ramp.gateways = gateways
}

func (in *intake) report(load Load, now time.Time) {
	faded := time.Duration(float64(in.longestWait) / growth(now.Sub(in.reported), longestFades))
	in.busierWait, in.longestWait, in.reported = load.BusierWait, max(faded, load.LongestWait), now
}

func (in *intake) shardsWait(now time.Time) time.Duration {
	if now.Sub(in.reported) > reportLasts {
		return 0
	}
	return max(in.busierWait, in.longestWait/busiestFactor)
}

func (in *intake) hasTurn(now time.Time) bool {
	return in.byGateways.hasTurn(now) && in.byShards.hasTurn(now)
}

func (in *intake) take(now time.Time) {
	in.byGateways.take(now)
	in.byShards.take(now)
}

// limit returns the searches that may begin each second.
func (in *intake) limit() float64 { return min(in.byGateways.limit(), in.byShards.limit()) }

// observe looks at the waits as a search arrives.
func (in *intake) observe(now time.Time) {
	if step, hasEnded := in.byGateways.observe(in.delay(), now); hasEnded {
		in.lastRate = step.used
		// Pushes take the shards' cores too, and give way at the same part of what is tolerated there.
		atShards := time.Duration(float64(in.byShards.lastDelay) * float64(toleratedDelay) / float64(toleratedWait))
		if in.crowdFillsShards {
			atShards = max(atShards, toleratedDelay)
		}
		in.pushes.searchesAreMany = step.asked > min(in.byGateways.leastRate, in.byShards.leastRate)
		in.pushesGiveWay = in.pushes.endStep(max(step.delay, atShards), step.lasted, in.limit() < step.asked, now)
		in.byGateways.adjustUnless(in.pushesGiveWay, step, now)
	}
	if step, hasEnded := in.byShards.observe(in.shardsWait(now), now); hasEnded {
		in.byShards.adjustUnless(in.pushesGiveWay, step, now)
	}
}

// IsShedding reports whether the shards are so far past their capacity that new searches are being held back.
func (q *Queue) IsShedding() bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	now := time.Now()
	isThrottled := q.intake.byShards.turns != nil && q.intake.shardsWait(now) > toleratedWait
	return isThrottled || q.isOverrun(now) && q.isFilledByACrowd(now)
}

// isOverrun reports whether a crowd wants more than the shards can do. Its size at high priority is bounded, so their waits may stay too short for the intake.
func (q *Queue) isOverrun(now time.Time) bool {
	return now.Sub(q.turnedAway) < contention && q.hasCrowd()
}

// shed refuses the searches that have waited longest for a turn, if too many wait. Their clients can then soon try again, or elsewhere.
func (q *Queue) shed(now time.Time) {
	perSecond := q.intake.limit()
	// A flood of costly searches is left to wait, since its clients would only come back sooner.
	if q.isOverrun(now) && q.waiting.isOrdinary() {
		perSecond = min(perSecond, q.intake.lastRate)
	}
	if float64(q.waiting.steps) <= perSecond*longestLine.Seconds() {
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
