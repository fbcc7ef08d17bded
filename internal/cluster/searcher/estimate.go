package searcher

import (
	"fmt"
	"slices"
	"time"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/base/cost"
	"github.com/spur-search/spur/internal/base/limits"
	"github.com/spur-search/spur/internal/cluster/admit"
	"github.com/spur-search/spur/internal/cluster/fanout"
)

const (
	// sampleShards is under 2% of 2,000 shards. Up to fewShards, asking all is cheaper than an extra round.
	sampleShards = 36
	fewShards    = 64
	// The sample goes on while its estimate is over mostExtrapolation times its work so far. One that
	// rests on the beginning of a file or two can be several times too low.
	mostExtrapolation = 256
	// briefRound is how long a brief round takes on the caller's share of the cores.
	briefRound = 25 * time.Millisecond

	narrowing = "Add a longer literal that every match must contain, or narrow it with repo:, org:, path: or lang:."
)

// sample returns shards that are spread over the cluster, from a starting point that varies between searches.
func (j *job) sample() []uint32 {
	view := j.begin.View
	seed := view.User + view.ContentEpoch*7919 + uint64(len(view.Query))*104729 // Any primes would do.
	first := int(seed % uint64(len(j.shards)))
	shards := make([]uint32, min(sampleShards, len(j.shards)))
	for i := range shards {
		shards[i] = j.shards[(first+i*len(j.shards)/len(shards))%len(j.shards)]
	}
	return shards
}

// trySample begins the search on a few shards. Placement by hash makes them a fair sample,
// so they tell whether the page is affordable, and by which key it is full.
func (p *page) trySample() error {
	var todo []*shardScan
	for _, shard := range p.sample() {
		s := p.scanOf(shard)
		if !s.done {
			todo = append(todo, s)
		}
	}
	quota := int(fanout.Quota(uint32(p.limit+1), sampleShards, len(p.shards)))
	for len(todo) > 0 && !p.late() {
		req := p.nextRequest(todo)
		req.Limit = uint32(max(1, quota-len(p.hits)))
		found, err := p.round(inSample, req)
		if err != nil {
			return err
		}
		if len(p.hits) >= quota {
			p.cutOff = p.hits[quota-1].Key
		}
		asked, bound := len(todo), p.bound()
		todo = slices.DeleteFunc(todo, func(s *shardScan) bool { return !s.stopped || !s.fallsShortOf(bound) })
		// If at most half have stopped at the allowance, those hold some huge file, and the query itself is cheap.
		if !p.pastAllowance && 2*len(todo) <= asked {
			return nil
		}
		progress := p.progress(found)
		surelyAffordable := progress.Likely() <= min(p.affordable(), mostExtrapolation*progress.Spent)
		if len(todo) == 0 || surelyAffordable {
			return p.admitNextRound(progress, len(p.unfinished()))
		}
		if err := p.admitNextRound(progress, len(todo)); err != nil {
			return err
		}
	}
	return nil
}

// progress sums up the search after a round.
func (p *page) progress(found *fanout.Found) cost.Progress {
	return cost.Progress{
		Spent: cost.Charged(&p.work), Remaining: microseconds(found.Work.GetRemainingUs()),
		Asked: p.asked(), Shards: len(p.scans), Hits: len(p.hits), Wanted: p.limit + 1,
	}
}

// affordable returns the most work that the page may take. A timeout under the
// default doesn't lower it: whoever asks for one wants what there is by then.
func (p *page) affordable() time.Duration {
	return cost.Limit(p.Queue.Cores(), len(p.scans), max(p.timeout, time.Second))
}

// admitNextRound is for a search that is past its allowance. It refuses one that is too
// broad, and for any other reserves the work of a round on so many shards.
func (p *page) admitNextRound(progress cost.Progress, shards int) error {
	budget, tooBroad := progress.Decide(p.affordable())
	if tooBroad {
		return errTooBroad(progress, cost.Limit(p.Queue.Cores(), len(p.scans), time.Second))
	}
	p.pastAllowance = true
	p.shardBudget = max(0, budget/time.Duration(max(1, shards)))
	if p.late() {
		return nil
	}
	return p.reserve(p.needFor(budget))
}

// needFor returns what a round reserves in the queue. A brief one stays in the
// foreground, where it doesn't wait behind its caller's exports and costly regexes.
func (j *job) needFor(work time.Duration) admit.Need {
	return admit.Need{Work: work, Background: work > cost.Limit(j.Queue.Cores(), len(j.shards), briefRound)}
}

// errTooBroad says how long the page would take, and names only the remedies that would work.
func errTooBroad(progress cost.Progress, sharePerSecond time.Duration) error {
	atShare := func(work time.Duration) time.Duration {
		return time.Duration(float64(work+progress.Spent) / sharePerSecond.Seconds())
	}
	page := atShare(progress.Likely())
	hint := fmt.Sprintf("Filling a page would take about %v. %s", roughly(page), narrowing)
	const longest = api.MaxTimeoutMS * time.Millisecond
	if page <= longest/2 {
		hint += fmt.Sprintf(" Or wait for it, with timeout_ms %d.", longest.Milliseconds())
	}
	if atShare(progress.ToEnd()) <= limits.ExportAge/2 {
		hint += " To get every match, use export."
	}
	return api.Errorf(api.CodeTooBroad, hint, "the index rules out too few files for this query to fill a page in time")
}

func roughly(d time.Duration) time.Duration {
	if d < 10*time.Second {
		return d.Round(100 * time.Millisecond)
	}
	return d.Round(time.Second)
}
