package searcher

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/base/cost"
	"github.com/spur-search/spur/internal/cluster/admit"
	"github.com/spur-search/spur/internal/cluster/fanout"
	"github.com/spur-search/spur/internal/wire"
)

const (
	// A sample aims at sampleHits, which puts its bounds at ±8%, or with groups at groupedHits.
	// Under fewestHits (±15%) a larger one is drawn, if time allows.
	sampleHits, groupedHits, fewestHits = 1000, 5000, 300
	// quickSample is how long the caller's share of the cores works on the first sample.
	quickSample = 25 * time.Millisecond
	// A sample that doesn't fit its budget is made smaller by rateStep. At leastRate, it has a few of the largest cluster's locations.
	rateStep  = 16
	leastRate = 1.0 / (1 << 32)
	// A trial that has read under fewestFiles says too little of what the whole would cost. It grows by growthStep.
	fewestFiles, growthStep = 8, 4
	// exactShare is the part of the timeout that an exact count may be expected to take.
	exactShare = 0.5
	// leastCount is how long shards may work on a first round, however short the timeout is.
	leastCount = leastRound - fanout.WayBack
	// mostGroups bounds the groups that a round brings from all shards together. Each takes about groupMemory.
	mostGroups  = 1 << 19
	groupMemory = 128
)

var groupings = map[string]wire.CountRequest_By{
	api.ByRepo: wire.CountRequest_REPO, api.ByOrg: wire.CountRequest_OWNER, api.ByLanguage: wire.CountRequest_LANGUAGE,
	api.ByRef: wire.CountRequest_REPO, api.ByMonth: wire.CountRequest_MONTH,
}

// count counts in rounds. Each looks at a random part of all locations, whose size is
// chosen from what the last one found and cost. A part that is the whole gives the exact number.
//
// Those choices rest on charged work, so that none tells of files that the caller can't read.
type count struct {
	*job
	*driver
	by wire.CountRequest_By
	// byRef keeps each ref apart from its repository.
	byRef bool
	// hasFewFiles says that a sample of all shards has shown far fewer matches than mostGroups.
	hasFewFiles bool
	// silent lists the shards that some round found missing. No later one waits for them.
	silent roaring.Bitmap
}

// round is the answer of some shards, which looked at each location with the probability rate.
type round struct {
	*wire.CountResponse
	rate float64
	// scale is the shards in scope over those that answered.
	scale float64
}

func (r round) hits() (hits uint64) {
	for _, shard := range r.Counts {
		hits += shard.Files
	}
	return hits
}

// exactCost estimates the work of an exact count on all shards.
func (r round) exactCost() time.Duration {
	return time.Duration(min(float64(r.ExactUs)*r.scale*float64(time.Microsecond), 1<<60))
}

// sampleCost estimates the work of a sample on all shards.
func (r round) sampleCost(rate float64) time.Duration {
	return time.Duration(min(float64(cost.Charged(r.Work))*r.scale*rate/r.rate, float64(r.exactCost())))
}

// rateFor returns the rate that should give so many hits on all shards, or else that uses up a budget.
func (r round) rateFor(hits int, budget time.Duration) float64 {
	forHits := float64(hits) / float64(max(1, r.hits()))
	forBudget := float64(budget) / float64(max(1, cost.Charged(r.Work)))
	return min(1, max(leastRate, r.rate/r.scale*min(forHits, forBudget)))
}

// Count answers a request whose defaults are filled in.
func (s *Searcher) Count(ctx context.Context, who *wire.Credentials, req *api.CountRequest) (*api.CountResponse, error) {
	source, err := queryToCount(req)
	if err != nil {
		return nil, err
	}
	d := s.newDriver(ctx, time.Duration(req.TimeoutMS)*time.Millisecond)
	defer d.leave()
	begin := &wire.BeginRequest{Credentials: who, Query: source}
	j, err := s.enterAt(d, req.Snapshot, begin, admit.Need{Work: cost.Request + cost.Allowance})
	if err != nil {
		return nil, err
	}
	c := &count{job: j, driver: d, by: groupings[req.By], byRef: req.By == api.ByRef}
	best, err := c.run()
	if err != nil {
		return nil, err
	}
	resp, err := c.answer(best, req.Limit)
	if err == nil {
		err = c.checkStillKept(ctx, begin)
	}
	if err != nil {
		return nil, err
	}
	return resp, nil
}

// share returns the work that the caller's share of the cores does in some time.
func (c *count) share(within time.Duration) time.Duration {
	return cost.Limit(c.Queue.Cores(), len(c.shards), within)
}

// affordable returns the most work that one round may be expected to take.
func (c *count) affordable() time.Duration {
	return c.share(time.Duration(float64(c.timeout) * exactShare))
}

func (c *count) wantedHits() int {
	if c.by == wire.CountRequest_NOTHING {
		return sampleHits
	}
	return groupedHits
}

// run returns the best round of all shards that there was time for.
func (c *count) run() (round, error) {
	if c.by == wire.CountRequest_MONTH {
		return c.runTrend()
	}
	best, err := c.firstRound()
	for err == nil && best.rate < 1 && time.Until(c.deadline) > c.timeout/4 {
		c.hasFewFiles = float64(*tally(best.hits(), best.rate).High)*best.scale <= mostGroups/2
		rate := 1.0
		if best.exactCost() > c.affordable() {
			rate = best.rateFor(sampleHits, c.affordable()/2)
			if best.hits() >= fewestHits || rate < 2*best.rate {
				break
			}
		}
		better, failure := c.askAll(rate, best.sampleCost(rate), c.timeToWork())
		// If this round fails or lacks a shard, the last one still stands.
		if failure != nil || better.OutOfBudget || len(better.Answered) < len(best.Answered) {
			return best, c.ctx.Err()
		}
		best = better
	}
	return best, err
}

// firstRound returns a round of all shards, after a trial on a few.
func (c *count) firstRound() (round, error) {
	shards := c.shards
	if len(shards) > fewShards {
		shards = c.sample()
	}
	trial, err := c.shrinkToFit(1, func(rate float64) (round, error) { return c.ask(shards, rate, 0, leastCount) })
	if err == nil {
		trial, err = c.growTrial(shards, trial)
	}
	if err != nil || len(shards) == len(c.shards) {
		return trial, err
	}
	// If an exact count may well fail, there must first be an estimate to fall back on.
	rate := 1.0
	if trial.exactCost() > max(c.affordable()/4, c.share(quickSample)) {
		rate = trial.rateFor(c.wantedHits(), c.share(quickSample))
	}
	return c.shrinkToFit(rate, func(rate float64) (round, error) {
		return c.askAll(rate, trial.sampleCost(rate), max(leastCount, c.timeToWork()*2/3))
	})
}

// growTrial enlarges a trial that fitted its allowance only by reading next to nothing, as happens where one file
// takes about as much. It would make an exact count look free.
func (c *count) growTrial(shards []uint32, trial round) (round, error) {
	for trial.rate < 1 && trial.Work.GetCandidates() < fewestFiles && c.timeToWork() > c.timeout/2 {
		expected := growthStep * max(cost.Allowance, cost.Charged(trial.Work))
		if c.reserve(c.needFor(expected)) != nil {
			break
		}
		larger, err := c.ask(shards, min(1, growthStep*trial.rate), 4*c.affordable(), c.timeToWork()/4)
		if err != nil || larger.OutOfBudget || len(larger.Answered) < len(trial.Answered) {
			break
		}
		trial = larger
	}
	return trial, c.ctx.Err()
}

// shrinkToFit asks for ever smaller samples, until one is within its budget.
func (c *count) shrinkToFit(rate float64, ask func(rate float64) (round, error)) (round, error) {
	for ; rate >= leastRate; rate /= rateStep {
		r, err := ask(rate)
		if err != nil || !r.OutOfBudget {
			return r, err
		}
		if time.Since(c.deadline) > 2*leastRound {
			break
		}
	}
	return round{}, api.Errorf(api.CodeRateLimited, "Try again in a second, or with a longer timeout.", "the cluster is too busy to count in time")
}

// askAll reserves the work that a round of all shards is expected to take, and sends it.
func (c *count) askAll(rate float64, expected, within time.Duration) (round, error) {
	need := c.needFor(max(expected, cost.Allowance))
	if c.by == wire.CountRequest_REPO || c.by == wire.CountRequest_OWNER || c.by == wire.CountRequest_MONTH {
		need.Memory = min(int64(expected/cost.Group), mostGroups) * groupMemory
	}
	if err := c.reserve(need); err != nil {
		return round{}, err
	}
	// Shards differ, so each may take more than its part.
	return c.ask(c.shards, rate, 4*max(c.affordable(), c.share(quickSample)), within)
}

// groupsPerShard shares mostGroups out among so many shards. All copies of a file are on one shard, so equal shares may not do.
// But no round brings more groups than files, and where those are few, any shard may have them all.
func (c *count) groupsPerShard(shards int) uint32 {
	if c.hasFewFiles {
		return mostGroups
	}
	return uint32(mostGroups / shards)
}

// ask sends a round, on which the shards work for at most so long. However short that is, a shard
// has until the request's deadline to answer. A budget of zero is each process's allowance.
func (c *count) ask(shards []uint32, rate float64, budget, within time.Duration) (round, error) {
	parts := max(1, len(shards))
	asked := slices.DeleteFunc(slices.Clone(shards), c.silent.Contains)
	resp, missing, err := roundTrip(c.driver, inHits, asked, c.Shards.Count, &wire.CountRequest{
		View: c.stepView(c.begin.View), Shards: asked, By: c.by, Rate: rate, GroupsPerShard: c.groupsPerShard(parts),
		BudgetUs: uint64(budget.Microseconds()) / uint64(parts), BudgetMs: budgetMS(within),
	})
	if missing != nil {
		c.silent.Or(missing)
	}
	isTrial := len(shards) < len(c.shards)
	if errors.Is(err, errLate) && isTrial && len(resp.Answered) > 0 {
		err = nil // Those that answered are a sample too.
	}
	scale := float64(max(1, len(c.shards))) / float64(max(1, len(resp.Answered)))
	return round{resp, rate, scale}, err
}
