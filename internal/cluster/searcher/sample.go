package searcher

import (
	"slices"
	"time"

	"github.com/spur-search/spur/internal/base/cost"
	"github.com/spur-search/spur/internal/cluster/fanout"
)

const (
	// sampleShards is under 2% of 2,000 shards. Up to fewShards, asking all is cheaper than an extra round.
	sampleShards = 36
	fewShards    = 64
	// The sample goes on while its estimate is over mostExtrapolation times its work so far. One that
	// rests on the beginning of a file or two can be several times too low.
	mostExtrapolation = 256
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

// othersRefuteSample is for a page that the sample would refuse. A sample is fair to a query's cost, but may miss all of a page's few hits.
// So the other shards go as far as a page that is sure to be answered needs. It reports whether they found what was wanted.
// If there is no time or room to ask them, the sample stands.
func (p *page) othersRefuteSample() bool {
	others := slices.DeleteFunc(p.unfinished(), func(s *shardScan) bool { return s.asked })
	work := cost.SurelyAnswered(p.affordable())
	if len(others) == 0 || p.late() || p.reserve(p.needFor(work)) != nil {
		return false
	}
	p.shardBudget = work / time.Duration(len(p.scans))
	_, err := p.round(inHits, p.nextRequest(others))
	return err == nil && (len(p.hits) > p.limit || p.hasFoundLiteral())
}
