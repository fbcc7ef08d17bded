package admit

import (
	"math"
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

	// longWait is the wait for a shard's core from which more requests only make all slower. It is a few allowances.
	longWait = 10 * time.Millisecond
	// noticedWait is the wait that heavy callers may cause at the shards while light ones search, and noticedOwnWait in this gateway.
	noticedWait, noticedOwnWait = time.Millisecond, 5 * time.Millisecond
	// lineWait is about as long as a round on one gateway's range takes in a wide cluster.
	lineWait = 50 * time.Millisecond
	// mostInFlight is twice what a gateway would have in flight at peak if every search took its whole timeout.
	mostInFlight = 2048
	// Half of leastHeavy keeps the cores full, and one caller may have half of a limit.
	leastHeavy = 32
	// Busy cores bring a report every few milliseconds. After a silence of usualSilence, heavy callers' places double in each
	// silentDoubling, so that a burst behind a slow network is let in well within its patience.
	usualSilence, silentDoubling = 50 * time.Millisecond, 15 * time.Millisecond
)

// Load is what one round has met.
type Load struct {
	Delays
	// Cores is the cluster's. It is zero if no process has answered, and the waits are then unknown.
	Cores float64
	// HighPriorityWait and LowPriorityWait are how long such work waits for a core, in the median process. A few slow ones aren't an overloaded cluster.
	HighPriorityWait, LowPriorityWait time.Duration
	// BusierWait is the HighPriorityWait that one process of twenty reaches.
	BusierWait time.Duration
	// LongestWait is that of the busiest process whose answer was needed.
	LongestWait time.Duration
	// IsWide says that the round asked nearly all of the cluster's shards.
	IsWide bool
}

// Delays is how long a request has waited. None holds any work on the request itself.
type Delays struct {
	// InFlight is the request's Ticket.InFlight. If it is zero, the delays don't count.
	InFlight int
	Catalog  time.Duration
	// Most calls of a round waited no longer than Shards. Slowest is the longest wait for an answer that was needed.
	Shards, Slowest time.Duration
}

// state is all that a queue knows of the cluster's load. The gauge computes it on each report, and each limit is a function of it.
type state struct {
	// delay is how long searches spend in queues. With places of them in flight, it would be toleratedDelay.
	delay  time.Duration
	places float64
	// longestWait is for the cores of the busiest process that a wide round needs.
	longestWait time.Duration
	// strain is the longest of the searches' waits, as a multiple of that from which pushes give way.
	strain           float64
	waitsForOwnCores bool
	cores
}

// cores is the part of the state that long steps report too. Its waits are those of the median shard process.
type cores struct {
	// coreWait is at high priority, and spareWait at low, with heavy of the heavy callers' steps in flight. ownWait is in this gateway.
	coreWait, spareWait, ownWait time.Duration
	heavy                        int
	// longestSpareWait is the most that any recent round has met.
	longestSpareWait time.Duration
}

// hasQueue reports whether searches wait about as long as they may, and cores explain it or the intake has had to hold some back.
func (s state) hasQueue(areHeld bool) bool {
	return s.delay >= longDelay && (areHeld || s.fillsCores())
}

func (s state) fillsCores() bool { return s.coreWait >= longWait }

func (s state) lacksSpareCores() bool { return s.spareWait >= longWait }

// heavyPlaces returns how many steps heavy callers could have in flight, if a wait should be only half of what is tolerated.
func (s state) heavyPlaces(wait, tolerated time.Duration) float64 {
	return float64(s.heavy+1) * float64(tolerated/2) / float64(max(1, wait))
}

// Report takes what a round has met.
func (q *Queue) Report(load Load) {
	now := time.Now()
	q.mu.Lock()
	defer q.mu.Unlock()
	if load.Cores > 0 {
		q.policy.cores = load.Cores
	}
	q.gauge.take(load, q.coreWait(), q.held.heavySteps(), now)
}

// CountGateways says how many gateways share the shards, with this one.
func (q *Queue) CountGateways(gateways int) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.gauge.countGateways(gateways)
}

// IsOverloaded reports whether searches want more than the cluster can do.
func (q *Queue) IsOverloaded() bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.isOverloaded(time.Now())
}

// isOverloaded also counts a crowd of ordinary searches that is being turned away. Few of it have high priority, so it waits here and not at the shards.
func (q *Queue) isOverloaded(now time.Time) bool {
	return q.gauge.at(now).hasQueue(now.Sub(q.intake.lastHeld) < signLasts) || q.hasWaitingCrowd() && now.Sub(q.intake.lastRefused) < contention
}

// WaitsForShardCores reports whether most wide rounds have lately stood in a long line for some process's cores.
// Less work for the shards then shortens a search by more than another round adds.
func (q *Queue) WaitsForShardCores() bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.gauge.at(time.Now()).longestWait >= lineWait
}

// heavyLimit bounds heavy callers' steps in flight. It keeps the cores full, and no more.
func (q *Queue) heavyLimit(now time.Time) int {
	load := q.gauge.at(now)
	return q.growInSilence(max(leastHeavy, load.heavyPlaces(load.spareWait, longWait)), now)
}

// window bounds their brief steps while light callers search. It stays narrow unless work seldom waits at all, as when
// steps are slow because of the network or a silent shard. It grows only with what is in use, so that a new flood finds it narrow.
func (q *Queue) window(now time.Time) int {
	load := q.gauge.at(now)
	// Heavy steps take this process's cores too, which know no priority.
	places := min(load.heavyPlaces(load.spareWait, noticedWait), load.heavyPlaces(load.ownWait, noticedOwnWait), float64(mostGrowth*load.heavy))
	return q.growInSilence(max(float64(q.policy.window()), places), now)
}

// growInSilence raises a limit while heavy steps are in flight and nothing is reported, once the last known queue has had time to drain.
func (q *Queue) growInSilence(places float64, now time.Time) int {
	silence := min(now.Sub(q.gauge.spare.latest()), now.Sub(q.heavySince)) - usualSilence - q.gauge.at(now).spareWait
	if q.held.heavySteps() > 0 && silence > 0 {
		places *= math.Exp2(float64(silence) / float64(silentDoubling))
	}
	return int(min(mostInFlight, places))
}
