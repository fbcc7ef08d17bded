package admit

import (
	"runtime"
	"time"
)

const (
	// toleratedDelay is where an overload settles. A whole search then takes under twice that at the median, and
	// about the default timeout at p99. At the peak, the widest cluster has a third of it, or two thirds without a zone.
	toleratedDelay = 200 * time.Millisecond
	longDelay      = toleratedDelay * 3 / 4
	// toleratedLine is the same for the slowest call of a round, if every recent round has met it.
	toleratedLine = 250 * time.Millisecond
	// The limit is at most mostGrowth times what was in flight. So a surge meets it before any answer has told of the surge.
	mostGrowth = 4
	shortDelay = toleratedDelay / mostGrowth
	// The gateways share sparePlaces, which they add to what they had in flight. That evens out their parts, and leaves room for bursts.
	sparePlaces = 24
	// fewInFlight fill no queue.
	fewInFlight = 2
	// The gateways together may always begin leastRate searches a second, which is a fifth of what a pair of full replicas can do.
	leastRate = 60
	// A gateway that waits for its own cores may be sharing them with other programs. So it may begin less than each of
	// its first ownCores can do in the widest cluster, or its part of twice the peak, since each works on all gateways' searches.
	leastRatePerCore, ownCores, leastGatewaysRate = 30, 4, 800

	// With no sign of a queue for signLasts, the limit holds a search for longestHold at most. Both are within a search's patience.
	signLasts, longestHold = 400 * time.Millisecond, 200 * time.Millisecond

	// While more searches wait than can begin in longestLine, each is refused after one part in impatience of its patience.
	longestLine = 250 * time.Millisecond
	impatience  = 5
)

// intake is the overload controller. It limits the searches that a gateway has in flight, so that they spend toleratedDelay in queues.
//
// Each search reports its delay: its call to the catalog, and the time that its calls to shards spent on anything but their own work.
// So a queue shows wherever it forms: at a gateway's cores, in the network, in the catalog, or at the shards' cores or disks.
// A queue's delay is in proportion to what is in it. So a search that began as one of n, and was delayed by d, shows that
// n × toleratedDelay / d would be right. No sample builds on an earlier limit, so there is nothing to wind up or to swing.
//
// A sick machine is hedged, or is slow by fits, and must not set everyone's rate. So the delay leaves out the slowest calls. But a
// full machine with no twin to spare it does set the capacity. Its line never empties, so the slowest call counts if it is always slow.
// A narrow round seldom meets the machines that fill first, and would outvote the rounds that do. So wide rounds also have a poll of their own.
//
// A limit on what is in flight never idles the cluster, since each search that ends lets in another. Nor does it need to know the other
// gateways' loads: they all see the same queues. Only a search's first step waits for a place, though its later ones count.
//
// Work on code that the caller can't read is inside the shards' handlers, and so in no delay. Slow answers alone therefore refuse nobody.
type intake struct {
	gateways int
	// all has the votes of all rounds, and wide those of the rounds on nearly all shards.
	all, wide poll
	// distance is the least delay since the last leap. lastDelay has the latest with little in flight, of a wide round and of any other.
	distance  time.Duration
	lastDelay map[bool]time.Duration
	// lastSign is when a search last met a queue, and lastHeld when the limit last kept one waiting.
	lastSign, lastHeld time.Time
	// begun counts the searches as they begin.
	begun fading
	// waitsForOwnCores says that this gateway's cores explained more of the last delay than the shards' did.
	waitsForOwnCores bool
}

// Delays is how long a request has waited. None holds any work on the request itself.
type Delays struct {
	Catalog time.Duration
	// Most calls of a round waited no longer than Shards. Slowest is the longest wait for an answer that was needed.
	Shards, Slowest time.Duration
	// IsWide says that the round asked nearly all of the cluster's shards.
	IsWide bool
}

func newIntake() intake {
	return intake{
		gateways: 1, begun: fading{memory: longestLine}, lastDelay: map[bool]time.Duration{},
		all: poll{lasts: sampleLasts, quorum: 1}, wide: poll{lasts: wideSampleLasts, quorum: fewestForLine},
	}
}

func (in *intake) spare() float64 { return max(1, sparePlaces/float64(in.gateways)) }

// observe takes a sample, and sets the limit.
func (in *intake) observe(s sample, isWide, coresAreFull bool) {
	distance := in.learnDistance(s, isWide, coresAreFull)
	s.delay, s.slowest = s.delay-distance, s.slowest-distance
	if _, delay := in.at(s.at); s.delay > shortDelay || delay >= longDelay {
		in.lastSign = s.at
	}
	in.all.take(s, in.spare())
	if isWide {
		in.wide.take(s, in.spare())
	}
}

// learnDistance returns what a slow network adds at any load, and no refusal would shorten.
//
// A queue grows little by little, as more is in flight. So a delay that leaps with little in flight, or that a nearly lone
// search meets, is taken for distance, until a shorter one disproves that, as after a stall.
// A short distance is left in the delay, where all gateways judge it alike.
func (in *intake) learnDistance(s sample, isWide, coresAreFull bool) time.Duration {
	limit, _ := in.at(s.at)
	isCalm := float64(s.inFlight)+in.spare() <= limit/2
	hasLeapt := isCalm && s.delay-in.lastDelay[isWide] >= longDelay
	if (hasLeapt || s.inFlight <= fewInFlight) && !coresAreFull || s.delay < in.distance {
		in.distance = s.delay
	}
	if isCalm {
		in.lastDelay[isWide] = s.delay
	}
	if in.distance < longDelay {
		return 0
	}
	return in.distance
}

// at returns the limit and the delay. With no recent sample, they are those of a lone search that met no queue.
func (in *intake) at(now time.Time) (limit float64, delay time.Duration) {
	switch {
	case !in.all.holds(now):
		return (1 + in.spare()) * mostGrowth, 0
	case !in.wide.holds(now) || in.wide.delay <= shortDelay:
		return in.all.limit, in.all.delay
	}
	return min(in.all.limit, in.wide.limit), max(in.all.delay, in.wide.delay)
}

// hasPlace reports whether a search that arrived at some time may begin beside so many.
func (in *intake) hasPlace(inFlight int, arrived, now time.Time) bool {
	limit, _ := in.at(now)
	switch {
	case float64(inFlight) < limit:
	case in.begun.at(now, 0) < in.leastRate()*longestLine.Seconds():
	case now.Sub(in.lastSign) > signLasts && now.Sub(arrived) >= longestHold:
	default:
		in.lastHeld = now
		return false
	}
	return true
}

func (in *intake) leastRate() float64 {
	gateways := float64(in.gateways)
	if !in.waitsForOwnCores {
		return leastRate / gateways
	}
	return min(float64(leastRatePerCore*min(ownCores, runtime.GOMAXPROCS(0))), leastGatewaysRate/gateways)
}

func (in *intake) take(now time.Time) { in.begun.sum = in.begun.at(now, 0) + 1 }

// isFull reports whether the delay is near what is tolerated, and searches wait for that reason.
func (in *intake) isFull(now time.Time) bool {
	_, delay := in.at(now)
	return delay >= longDelay && now.Sub(in.lastHeld) < signLasts
}

// CountGateways says how many gateways share the shards, with this one.
func (q *Queue) CountGateways(gateways int) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.intake.gateways = max(1, gateways)
}

// Observe takes the delays of the ticket's request, after each round. Call Report first.
func (t *Ticket) Observe(d Delays) {
	q, now := t.q, time.Now()
	q.mu.Lock()
	defer q.mu.Unlock()
	q.catalogWait = d.Catalog
	if t.step.Background {
		return
	}
	// A search waits for cores several times, and a probe sees only a part of each wait.
	const waitsPerSearch = 8
	delay, ownWait := d.Catalog+d.Shards, q.coreWait()
	q.intake.waitsForOwnCores = ownWait > max(gatewayWait, q.load.BusierWait)
	coresAreFull := max(q.load.BusierWait, ownWait)*waitsPerSearch >= delay
	q.intake.observe(sample{at: now, inFlight: t.inFlight, delay: delay, slowest: d.Catalog + d.Slowest}, d.IsWide, coresAreFull)
}

// hasIntakePlace lets a light caller's search ignore those of heavy callers. If that lengthens the delay, it is they who wait.
func (q *Queue) hasIntakePlace(s step, now time.Time) bool {
	inFlight := q.held.briefSteps()
	if s.kind == highPriority {
		inFlight = q.held.steps[highPriority]
	}
	return q.intake.hasPlace(inFlight, s.arrived, now)
}

// IsShedding reports whether the cluster is so far past its capacity that new searches are being held back.
func (q *Queue) IsShedding() bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	now := time.Now()
	return q.intake.isFull(now) || q.isOverrun(now) && q.isFilledByACrowd(now)
}

// isOverrun reports whether a crowd wants more than the shards can do. Few of it have high priority, so the delay may stay short.
func (q *Queue) isOverrun(now time.Time) bool {
	return now.Sub(q.turnedAway) < contention && q.hasCrowd()
}

// shed refuses the searches that have waited longest for a place, if too many wait. Their clients can then soon try again, or elsewhere.
func (q *Queue) shed(now time.Time) {
	// A flood of costly searches is left to wait, since its clients would only come back sooner.
	isOverloaded := q.intake.isFull(now) && !q.pushes.isGivingWay(now) || q.isOverrun(now) && q.waiting.isOrdinary()
	if !isOverloaded || float64(q.waiting.steps) <= q.intake.begun.at(now, 0) {
		return
	}
	// No place is free while a limit that has just fallen takes effect. Those who press far less than the rest can wait that out.
	var usualPressure float64
	for k := range kindCount {
		for _, a := range q.lines[k] {
			usualPressure += a.standing(now).pressure() * float64(len(a.waiting[k])) / float64(q.waiting.steps)
		}
	}
	var overdue []*waiter
	for k := range kindCount {
		for _, a := range q.lines[k] {
			if alike*a.standing(now).pressure() < usualPressure {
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
