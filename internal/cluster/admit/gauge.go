package admit

import (
	"cmp"
	"slices"
	"time"
)

const (
	// A poll has the last mostSamples. They are sampleGap apart, since all the searches that one stall has held end together.
	mostSamples, sampleGap, sampleLasts = 15, 15 * time.Millisecond, time.Second
	// One gateway of fifteen may have only six wide rounds a second.
	wideSampleLasts = 2 * sampleLasts
	// The queue for spare cores is short, so its samples are soon out of date.
	spareSampleLasts = 250 * time.Millisecond
	// Fewer than fewestForLine could all have met a sick machine's fits by chance. But one of manyGateways would have so many only
	// after the line has outgrown every timeout. It makes do with fewestOfMany, and its wide samples last twice as long.
	fewestForLine, fewestOfMany, manyGateways = 12, 4, 24
	// The gateways share sparePlaces, which they add to what they had in flight. That evens out their parts, and leaves room for bursts.
	sparePlaces = 24
	// fewInFlight on one gateway fill no queue, unless all gateways together then have over fewInCluster.
	fewInFlight, fewInCluster = 2, 32
	// A search waits for cores several times, and a probe sees only a part of each wait.
	waitsPerSearch = 8
)

// gauge turns the rounds' reports into the state of the load.
//
// Each search reports its delay: its call to the catalog, and the time that its calls to shards spent on anything but their own work.
// So a queue shows wherever it forms: at a gateway's cores, in the network, in the catalog, or at the shards' cores or disks.
// A queue's delay is in proportion to what is in it. So a search that began as one of n, and was delayed by d, shows that
// n × toleratedDelay / d would be right. No sample builds on an earlier limit, so there is nothing to wind up or to swing.
// Heavy callers' places follow in the same way from the wait for spare cores.
//
// A sick machine is hedged, or is slow by fits, and must not set everyone's rate. So the delay leaves out the slowest calls. But a
// full machine with no twin to spare it does set the capacity. Its line never empties, so the slowest call counts if it is always slow.
// A narrow round seldom meets the machines that fill first, and would outvote the rounds that do. So wide rounds also have a poll of their own.
//
// Work on code that the caller can't read is inside the shards' handlers, and so in no delay. Slow answers alone therefore refuse nobody.
type gauge struct {
	gateways int
	// all has the samples of searches' brief rounds, wide those that asked nearly all shards, and spare any that a process has answered.
	all, wide, spare poll
	// distance is the least delay since the last leap. lastDelay has the latest with little in flight, of a wide round and of any other.
	distance  time.Duration
	lastDelay map[bool]time.Duration
	// lastSign is when a search last met a queue.
	lastSign time.Time
	// state is as of the last report.
	state state
}

func newGauge() gauge {
	return gauge{
		gateways: 1, lastDelay: map[bool]time.Duration{},
		all: poll{lasts: sampleLasts}, wide: poll{lasts: wideSampleLasts}, spare: poll{lasts: spareSampleLasts},
	}
}

func (g *gauge) isOneOfMany() bool { return g.gateways >= manyGateways }

func (g *gauge) countGateways(gateways int) {
	g.gateways, g.wide.lasts = max(1, gateways), wideSampleLasts
	if g.isOneOfMany() {
		g.wide.lasts *= 2
	}
}

// stateLasts is how long the searches' part of the state holds with no report.
func (g *gauge) stateLasts() time.Duration { return g.wide.lasts / 2 }

// sample is a report, with what this gateway knew as it came.
type sample struct {
	Load
	at time.Time
	// delay and slowest are the whole search's, without the distance.
	delay, slowest time.Duration
	ownWait        time.Duration
	heavy          int
}

// line is the slowest call's delay, on the scale of the others.
func (s sample) line() time.Duration {
	return s.slowest * (toleratedDelay / time.Millisecond) / (toleratedLine / time.Millisecond)
}

// at returns the state. With no recent report, it is that of a lone search that met no queue.
func (g *gauge) at(now time.Time) state {
	current := g.state
	if now.Sub(g.all.latest()) >= g.stateLasts() {
		current = state{places: g.vote(1, 0), cores: current.cores}
	}
	if now.Sub(g.spare.latest()) >= sampleLasts {
		current.cores = cores{}
	}
	return current
}

// take adds a report, and computes the state. ownWait is for this gateway's cores, and heavy counts heavy callers' steps in flight.
func (g *gauge) take(load Load, ownWait time.Duration, heavy int, now time.Time) {
	s := sample{Load: load, at: now, delay: load.Catalog + load.Shards, slowest: load.Catalog + load.Slowest, ownWait: ownWait, heavy: heavy}
	if load.Cores > 0 && g.spare.take(s) {
		g.reviewCores()
	}
	if load.InFlight == 0 {
		return
	}
	distance := g.learnDistance(s)
	s.delay, s.slowest = s.delay-distance, s.slowest-distance
	if s.delay > shortDelay || g.at(now).delay >= longDelay {
		g.lastSign = now
	}
	isNew := g.all.take(s)
	if load.IsWide {
		isNew = g.wide.take(s) || isNew
	}
	if isNew {
		g.reviewDelay(s)
	}
}

// reviewCores computes the part of the state that is about the shards' cores.
func (g *gauge) reviewCores() {
	load, samples := &g.state, g.spare.samples
	spareWaits := sorted(samples, func(s sample) time.Duration { return s.LowPriorityWait })
	load.spareWait, load.longestSpareWait = spareWaits[len(samples)/2], spareWaits[len(samples)-1]
	load.ownWait = median(samples, func(s sample) time.Duration { return s.ownWait })
	load.heavy = median(samples, func(s sample) int { return s.heavy })
	// A burst doesn't fill the cores, so the samples that a full poll would have besides count as calm.
	load.coreWait = 0
	if middle := len(samples) - 1 - mostSamples/2; middle >= 0 {
		load.coreWait = sorted(samples, func(s sample) time.Duration { return s.HighPriorityWait })[middle]
	}
}

// reviewDelay computes the rest.
func (g *gauge) reviewDelay(last sample) {
	load, hadQueue := &g.state, g.state.delay >= longDelay
	load.places, load.delay = g.count(g.all.samples)
	load.longestWait = 0
	quorum := fewestForLine
	if g.isOneOfMany() {
		quorum = fewestOfMany
	}
	if wide := g.wide.samples; len(wide) >= quorum && last.at.Sub(g.wide.latest()) <= g.stateLasts() {
		load.longestWait = median(wide, func(s sample) time.Duration { return s.LongestWait })
		if places, delay := g.count(wide); delay > shortDelay {
			load.places, load.delay = min(load.places, places), max(load.delay, delay)
		}
		if latest := wide[len(wide)-quorum:]; g.isOneOfMany() && showALine(latest, hadQueue) {
			load.places, load.delay = g.countLine(latest, load.places, load.delay)
		}
	}
	load.strain = max(float64(load.delay)/float64(pushDelay), float64(max(last.BusierWait, last.Catalog))/float64(othersWait))
	load.waitsForOwnCores = last.ownWait > max(gatewayWait, last.BusierWait)
}

// count returns the places and the delay that some samples show. Delays vote by the median, and slowest calls only if they all agree.
func (g *gauge) count(samples []sample) (places float64, delay time.Duration) {
	places = median(samples, func(s sample) float64 { return g.vote(s.InFlight, s.delay) })
	delay = sorted(samples, func(s sample) time.Duration { return s.delay })[(len(samples)-1)/2]
	if len(samples) < fewestForLine {
		return places, delay
	}
	return g.countLine(samples, places, delay)
}

// countLine lowers some places and raises a delay, as far as the slowest calls of all the samples agree.
func (g *gauge) countLine(samples []sample, places float64, delay time.Duration) (float64, time.Duration) {
	votes := sorted(samples, func(s sample) float64 { return g.vote(s.InFlight, s.line()) })
	return min(places, slices.Max(votes)), max(delay, sorted(samples, sample.line)[0])
}

// showALine reports whether a few slowest calls are alike, or ever longer, or ever shorter as a known line drains.
// Those of a sick machine's fits seldom are.
func showALine(samples []sample, mayDrain bool) bool {
	lines := sorted(samples, sample.line)
	byLine := func(a, b sample) int { return cmp.Compare(a.slowest, b.slowest) }
	isFalling := slices.IsSortedFunc(samples, func(a, b sample) int { return byLine(b, a) })
	return 2*lines[len(lines)-1] <= 3*lines[0] || slices.IsSortedFunc(samples, byLine) || mayDrain && isFalling
}

func (g *gauge) sparePlaces() float64 { return sparePlaces / float64(g.gateways) }

// vote returns the places that one search's delay shows to be right. Each gateway has a spare place for its bursts, but
// gives it back as the delay grows if the gateways are too many for that.
func (g *gauge) vote(inFlight int, delay time.Duration) float64 {
	spare := g.sparePlaces()
	return (float64(inFlight)+max(1, spare))*float64(toleratedDelay)/float64(max(shortDelay, delay)) - max(0, 1-spare)
}

// learnDistance returns what a slow network adds at any load, and no refusal would shorten.
//
// A queue grows little by little, as more is in flight. So a delay that leaps with little in flight, or that a nearly lone
// search meets, is taken for distance, until a shorter one disproves that, as after a stall. To one gateway of many, which
// has few samples, a queue seems to leap too. So it forgets the distance if the delay goes on growing.
// A short distance is left in the delay, where all gateways judge it alike.
func (g *gauge) learnDistance(s sample) time.Duration {
	coresAreFull := max(s.BusierWait, s.ownWait)*waitsPerSearch >= s.delay
	isCalm := float64(s.InFlight)+g.sparePlaces() <= g.at(s.at).places/2
	isAlone := s.InFlight <= fewInFlight && s.InFlight*g.gateways <= fewInCluster
	last := g.lastDelay[s.IsWide]
	hasLeapt := isCalm && s.delay-last >= longDelay && (last < longDelay || !g.isOneOfMany())
	if (hasLeapt || isAlone) && !coresAreFull || s.delay < g.distance {
		g.distance = s.delay
	}
	if g.isOneOfMany() && g.at(s.at).delay >= longDelay {
		g.distance = 0
	}
	if isCalm {
		g.lastDelay[s.IsWide] = s.delay
	}
	if g.distance < longDelay {
		return 0
	}
	return g.distance
}

// poll holds recent samples, the oldest first. Each counts for lasts.
type poll struct {
	lasts   time.Duration
	samples []sample
}

// latest returns the time of the last sample, or zero.
func (p *poll) latest() time.Time {
	if len(p.samples) == 0 {
		return time.Time{}
	}
	return p.samples[len(p.samples)-1].at
}

// take adds a sample, and reports whether it did.
func (p *poll) take(s sample) bool {
	if s.at.Sub(p.latest()) < sampleGap {
		return false
	}
	p.samples = append(p.samples, s)
	p.samples = slices.DeleteFunc(p.samples[max(0, len(p.samples)-mostSamples):], func(old sample) bool { return s.at.Sub(old.at) > p.lasts })
	return true
}

func sorted[T cmp.Ordered](samples []sample, of func(sample) T) []T {
	values := make([]T, len(samples))
	for i, s := range samples {
		values[i] = of(s)
	}
	slices.Sort(values)
	return values
}

// median returns the higher of two in the middle.
func median[T cmp.Ordered](samples []sample, of func(sample) T) T {
	return sorted(samples, of)[len(samples)/2]
}
