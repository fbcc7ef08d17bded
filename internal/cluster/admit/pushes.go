package admit

import (
	"context"
	"runtime"
	"slices"
	"time"

	"golang.org/x/time/rate"
)

const (
	// The ceiling is set anew after each pushStep that has seen fewestSearches.
	pushStep, fewestSearches = 100 * time.Millisecond, 3
	// Pushes give way once searches wait so long for a gateway's core, or for the catalog or the busier shards, or have this delay in all.
	// Each leaves a margin before the intake holds searches back.
	gatewayWait, othersWait, pushDelay = 20 * time.Millisecond, 38 * time.Millisecond, toleratedDelay / 2
	// That must have lasted for lastingSteps. A garbage collection takes a lone core for up to two, and no ceiling would shorten that.
	lastingSteps = 3
	// Their ceiling falls in proportion to the wait, within these bounds, and twice as fast if that doesn't help. It takes six steps from all that a core can do to the least.
	pushesGentlestFall, pushesSteepestFall, pushesRise = 0.9, 0.5, 1.2
	// leastPushesPerCore a second take under a tenth of it, and let the largest cluster take the peak's pushes without a zone.
	leastPushesPerCore = 25
	// Where that tenth decides whether searches are refused, a flood of pushes keeps only one part in lastResort of it.
	lastResort = 5
	// Beside many searches, the ceiling is at most unusedBy times what is used.
	unusedBy = 3
	// Those that had begun end within pushesEnd.
	pushesEnd = 300 * time.Millisecond
	// The ceiling is lifted when no step has ended for searchesGone.
	searchesGone = time.Second
)

// pushCeiling bounds the rate at which a gateway begins pushes, while its searches wait.
//
// Most of a push's work waits until the process is idle, but that in net/http and in the garbage collector can't. So the
// ceiling falls for as long as searches wait, and rises again when they don't. It goes by the median of each step, so one stall slows nothing.
// It is a rate, since a push goes on taking the shards' cores after it has ended here. No search is refused until it is at the least rate.
// A flood then falls further, for as long as that could spare all searches. An overload that it can't mend leaves it the least rate.
type pushCeiling struct {
	// turns is nil while there is no ceiling.
	turns *rate.Limiter
	// begun counts the pushes since the last step, which ended at lastStep, and strains has one for each search.
	begun    int
	strains  []float64
	lastStep time.Time
	// longSteps counts the last steps that all had a strain over 1.
	longSteps int
	// lastMany is when a step last had pushes that could still give way.
	lastMany time.Time
}

// searchState is what the ceiling follows.
type searchState struct {
	// strain is the searches' wait, as a multiple of that from which pushes give way.
	strain float64
	// areMany says that the intake could refuse some, and areHeld that they wait in this gateway.
	areMany, areHeld bool
	// fillCores says that their later rounds wait for cores, or a crowd of them for places.
	fillCores bool
	// nearlyFit says that they are overloaded by less than the pushes' least rate takes.
	nearlyFit bool
}

// Watch has pushes give way to searches that wait for this gateway's cores. Call it before any other method.
func (q *Queue) Watch(coreWait func() time.Duration) { q.coreWait = coreWait }

// AwaitPushTurn returns once searches leave room for a usual push, or for as much work of a large one.
func (q *Queue) AwaitPushTurn(ctx context.Context) error {
	q.mu.Lock()
	turns := q.pushes.begin(time.Now())
	q.mu.Unlock()
	if turns == nil {
		return nil
	}
	return turns.Wait(ctx)
}

// pacePushes is called as each search arrives.
func (q *Queue) pacePushes(now time.Time) {
	load := q.gauge.at(now)
	// The gateway's own wait needs no report, which a flood of pushes may keep from coming.
	strain := max(load.strain, float64(q.coreWait())/float64(gatewayWait))
	crowdWaits := q.hasWaitingCrowd()
	if crowdWaits || q.isFilledByACrowd(now) {
		strain = max(strain, 2)
	}
	p := &q.pushes
	p.strains = append(p.strains, strain)
	lasted := now.Sub(p.lastStep)
	if lasted < pushStep || len(p.strains) < fewestSearches {
		return
	}
	slices.Sort(p.strains)
	p.endStep(searchState{
		strain: p.strains[len(p.strains)/2], areHeld: q.isOverloaded(now) || crowdWaits,
		areMany:   float64(len(p.strains)*q.gauge.gateways) > leastRate*lasted.Seconds(),
		nearlyFit: q.isOverloaded(now) && q.hasSmallExcess(now),
		fillCores: load.longestSpareWait >= longWait || crowdWaits,
	}, now)
}

// begin counts a push, and returns what it must wait for, or nil.
func (p *pushCeiling) begin(now time.Time) *rate.Limiter {
	if now.Sub(p.lastStep) > searchesGone {
		p.turns = nil
	}
	p.begun++
	return p.turns
}

func (p *pushCeiling) isGivingWay(now time.Time) bool { return now.Sub(p.lastMany) < pushesEnd }

// endStep sets, moves or lifts the ceiling.
func (p *pushCeiling) endStep(searches searchState, now time.Time) {
	least, used := float64(leastPushesPerCore*runtime.GOMAXPROCS(0)), float64(p.begun)/now.Sub(p.lastStep).Seconds()
	p.begun, p.strains, p.lastStep = 0, p.strains[:0], now
	// Under a ceiling a step may have fewer by chance, or because the process stood still.
	ceiling := used
	if p.turns != nil {
		ceiling = float64(p.turns.Limit())
	}
	if min(used, ceiling) > least {
		p.lastMany = now
	}
	p.longSteps++
	if searches.strain <= 1 {
		p.longSteps = 0
	}
	floor := least
	if searches.nearlyFit && p.turns != nil && p.turns.TokensAt(now) < 0 {
		floor /= lastResort
	}
	ample := unusedBy * max(used, least)
	if searches.areMany && searches.fillCores {
		ample = unusedBy * least
	}
	switch {
	case p.longSteps >= lastingSteps:
		fall := max(pushesSteepestFall, min(pushesGentlestFall, 1/searches.strain))
		if p.longSteps >= 2*lastingSteps {
			fall *= fall
		}
		p.set(max(floor, fall*ceiling), now)
	case p.turns != nil && ceiling < floor:
		p.set(floor, now)
	case searches.areMany && (p.turns == nil || ceiling >= ample):
		// A flood can then only grow step by step. Shards must index all that it brings before a wait shows.
		p.set(ample, now)
	case p.longSteps > 0, searches.areHeld:
	case ceiling > ample:
		p.turns = nil
	case p.turns != nil:
		p.set(pushesRise*ceiling, now)
	}
}

func (p *pushCeiling) set(perSecond float64, now time.Time) {
	// A busy process wakes the first push in line late, and those behind it make up for that.
	burst := 1 + int(perSecond*2*gatewayWait.Seconds())
	if p.turns == nil {
		p.turns = rate.NewLimiter(0, burst)
	}
	p.turns.SetLimitAt(now, rate.Limit(perSecond))
	p.turns.SetBurstAt(now, burst)
}
