package searcher

import (
	"slices"
	"time"

	"github.com/spur-search/spur/internal/base/cost"
	"github.com/spur-search/spur/internal/cluster/fanout"
)

// needsSurvey reports whether a wide search seems hopeless, and could be refused without going on in every shard.
func (p *page) needsSurvey(progress cost.Progress) bool {
	return len(p.shards) > fewShards && !p.surveyed && p.mayBeRefused() && progress.SeemsHopeless(p.affordable())
}

// survey looks for a single hit in a part of the shards, by the steps of cost.Survey, and refuses the query if there is none.
//
// If it finds a hit, or the query proves cheaper than it seemed, or the clock stops a step, it admits a round on all shards.
// Its scans are ordinary ones, so that round goes on from where they stopped.
func (p *page) survey() error {
	p.surveyed = true
	plan := cost.Survey{
		Limit: p.affordable(), Shards: len(p.shards), Wanted: p.limit + 1,
		Lookups: cost.Lookups(len(p.source), 1) - cost.Lookups(len(p.source), 0),
	}
	first := plan.First()
	part := &surveyedPart{shards: p.pickForSurvey(first.Shards)}
	err := p.deepen(part, first.Depth)
	if err == nil && part.isHopeless {
		second := plan.Second(part.depth)
		part.shards = p.spread(part.shards, second.Shards)
		err = p.deepen(part, second.Depth)
	}
	switch {
	case err != nil:
		return err
	case part.isHopeless:
		return p.errTooBroad(part.progress)
	}
	return p.admitAllShards()
}

// surveyedPart is the shards of a survey's step, and what they have shown.
type surveyedPart struct {
	shards []uint32
	// depth is the work so far on each of them, on average.
	depth    time.Duration
	progress cost.Progress
	// isHopeless says that they got as far as they were asked to, found no hit, and expect the page to be too costly.
	isHopeless bool
}

// pickForSurvey prefers shards that haven't been asked. The others would resume in scans of their own, and each scan overruns its budget.
func (p *page) pickForSurvey(count int) []uint32 {
	fresh := slices.DeleteFunc(slices.Clone(p.shards), func(shard uint32) bool { return p.scanOf(shard).asked })
	if len(fresh) < count {
		return p.spread(p.shards, count)
	}
	return p.spread(fresh, count)
}

// deepen searches a part of the shards up to a depth. If they have nothing left to do, the last verdict stands.
func (p *page) deepen(part *surveyedPart, depth time.Duration) error {
	todo := p.unfinishedAmong(part.shards)
	if len(todo) == 0 || part.depth >= depth {
		return nil
	}
	part.isHopeless = false
	budget := (depth - part.depth) * time.Duration(len(todo))
	if err := p.admitRound(budget, len(todo)); err != nil || p.late() {
		return err
	}
	found, err := p.round(inSample, p.nextRequest(todo))
	if err != nil {
		return err
	}
	p.probeWork += cost.Charged(found.Work)
	count := time.Duration(len(part.shards))
	part.depth += cost.Charged(found.Work) / count
	part.progress = cost.Progress{
		Spent: part.depth * count, Remaining: microseconds(found.Work.GetRemainingUs()), Doubtful: microseconds(found.Work.GetDoubtfulUs()),
		Asked: len(part.shards), Shards: len(p.shards), Wanted: p.limit + 1,
	}
	fellShort := p.wasStoppedByClock(found) && !didNearlyAll(found, budget)
	part.isHopeless = len(p.hits) == 0 && !fellShort && part.progress.SeemsHopeless(p.affordable())
	return nil
}

// didNearlyAll reports whether a round used so much of its budget that finding nothing counts as evidence.
func didNearlyAll(found *fanout.Found, budget time.Duration) bool {
	return cost.Charged(found.Work) >= budget*19/20
}
