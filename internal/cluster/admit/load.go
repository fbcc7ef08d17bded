package admit

import (
	"cmp"
	"math"
	"time"
)

const (
	// longWait is the wait for a shard's core from which more requests only make all slower. It is a few allowances.
	longWait = 10 * time.Millisecond
	// lineWait is about as long as a round on one gateway's range takes in a wide cluster.
	lineWait = 50 * time.Millisecond
	// mostInFlight is twice what a gateway would have in flight at peak if every search took its whole timeout.
	mostInFlight = 2048
	// Half of leastWide keeps the cores full, and one caller may have half of a limit.
	leastWide = 32
	// Busy cores bring a report every few milliseconds. After a whole doubling with none, a limit rises this many
	// times as fast, so that a burst behind a slow network is let in well within its patience.
	silentSpeedUp = 3
	// reportLasts outlasts a round of the default timeout. Shards that are too busy to answer report nothing.
	reportLasts = 2 * time.Second
)

// Load is what shard processes said with an answer.
type Load struct {
	// Cores is the cluster's.
	Cores float64
	// HighPriorityWait and LowPriorityWait are how long such work waits for a core, in the median process. A few slow ones aren't an overloaded cluster.
	HighPriorityWait, LowPriorityWait time.Duration
	// BusierWait is the HighPriorityWait that one process of twenty reaches.
	BusierWait time.Duration
	// LongestWait is that of the busiest process whose answer was needed.
	LongestWait time.Duration
	// IsWide is as in Delays.
	IsWide bool
}

// Report takes a load.
func (q *Queue) Report(load Load) {
	now := time.Now()
	q.mu.Lock()
	defer q.mu.Unlock()
	q.policy.cores = load.Cores
	q.window.least = float64(q.policy.window())
	q.wide.report(load.LowPriorityWait, now)
	q.window.report(load.LowPriorityWait, now)
	q.load = load
	q.highWaits.add(load.HighPriorityWait >= longWait, now)
	q.lowWaits.add(load.LowPriorityWait >= longWait, now)
	if load.IsWide {
		q.lineWaits.add(load.LongestWait >= lineWait, now)
	}
}

// WaitsForShardCores reports whether most wide rounds have lately stood in a long line for some process's cores.
// Less work for the shards then shortens a search by more than another round adds.
func (q *Queue) WaitsForShardCores() bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.lineWaits.isUsual(time.Now())
}

// Overloaded reports whether even light callers' work has lately been waiting for the cluster's cores, or at the intake.
func (q *Queue) Overloaded() bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	now := time.Now()
	return q.highWaits.isUsual(now) || q.intake.isFull(now)
}

const (
	// A frequency is averaged over about so many reports.
	averagedOver = 32
	// Each silence of calmSilence counts as a report in which nothing held. So shards that fall silent after an overload aren't taken for busy.
	calmSilence = 30 * time.Millisecond
	// wideSilence takes its place for wide rounds, of which one gateway among many has only a few each second.
	wideSilence = 300 * time.Millisecond
)

// frequency is the part of recent reports in which something held.
type frequency struct {
	// silence, unless it is zero, replaces calmSilence.
	silence    time.Duration
	part       float64
	lastReport time.Time
}

func (f *frequency) at(now time.Time) float64 {
	silences := now.Sub(f.lastReport) / cmp.Or(f.silence, calmSilence)
	return f.part * math.Pow(1-1.0/averagedOver, float64(silences))
}

func (f *frequency) add(holds bool, now time.Time) {
	f.part = f.at(now) * (1 - 1.0/averagedOver)
	f.lastReport = now
	if holds {
		f.part += 1.0 / averagedOver
	}
}

func (f *frequency) isUsual(now time.Time) bool { return f.at(now) > 0.5 }

func (f *frequency) isFrequent(now time.Time) bool { return f.at(now) > 0.1 }

// limit bounds heavy callers' steps in flight. It falls while work waits for cores, and otherwise rises. It changes with time
// and not with the number of reports. So a burst of reports lowers it only a little,
// and it recovers even while a slow network brings no answers.
type limit struct {
	least             float64
	halving, doubling time.Duration
	// tolerated is the wait for a core from which it falls.
	tolerated time.Duration

	value        float64
	asOf         time.Time
	fallingUntil time.Time
}

// newWideLimit keeps the cores full, and no more.
func newWideLimit() limit {
	return limit{least: leastWide, halving: 100 * time.Millisecond, doubling: 100 * time.Millisecond, tolerated: longWait, value: mostInFlight}
}

// newWindow stays narrow unless work seldom waits at all, as when steps are slow because of the network or a silent shard.
func newWindow() limit {
	return limit{least: leastWindow, halving: 25 * time.Millisecond, doubling: 50 * time.Millisecond, tolerated: time.Millisecond}
}

func (l *limit) at(now time.Time) float64 {
	if now.After(l.asOf) {
		passed := now.Sub(l.asOf)
		falling := min(passed, max(0, l.fallingUntil.Sub(l.asOf)))
		l.value = max(l.least, l.value/growth(falling, l.halving))
		silent := min(passed, max(0, now.Sub(l.fallingUntil)-l.doubling))
		rising := passed - falling + (silentSpeedUp-1)*silent
		l.value = min(mostInFlight, l.value*growth(rising, l.doubling))
		l.asOf = now
	}
	return l.value
}

func growth(over, doubling time.Duration) float64 {
	return math.Exp2(float64(over) / float64(doubling))
}

// report takes how long work has just waited for a core. If no other report follows, it holds for half of a halving,
// or for as long as that queue needs to drain. Among many gateways, each gets few reports.
func (l *limit) report(wait time.Duration, now time.Time) {
	l.at(now)
	l.fallingUntil = now
	if wait >= l.tolerated {
		l.fallingUntil = now.Add(min(max(l.halving/2, wait), reportLasts))
	}
}

// lowerTo takes away what is over a bound.
func (l *limit) lowerTo(most int, now time.Time) { l.value = min(l.at(now), float64(most)) }
