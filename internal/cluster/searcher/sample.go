package searcher

import (
	"slices"

	"github.com/spur-search/spur/internal/cluster/fanout"
	"github.com/spur-search/spur/internal/search/query"
)

const (
	// sampleShards is under 2% of 2,000 shards. Up to fewShards, asking all is cheaper than an extra round.
	sampleShards = 36
	fewShards    = 64
	// The sample goes on while its estimate is over mostExtrapolation times its work so far. One that
	// rests on the beginning of a file or two can be several times too low.
	mostExtrapolation = 256
	// With manyShards, a sample's cut-off leaves under half of them a hit to find, and with 2,000 a sixth.
	manyShards = 256
	// In shards with less public text than largeShard, a round costs more time than a cut-off saves, unless their cores are full.
	largeShard = 512 << 20
	// The sample is then one shard in neighboursPart, which is about the range of one gateway in a wide cluster.
	neighboursPart = 16
)

// beginOnSample takes some rounds on a few shards first, where that pays. A query that may be costly needs their estimate.
// A selective one needs only a cut-off, so it takes one round, and its cost is judged on all shards.
func (p *page) beginOnSample() (err error) {
	switch {
	case len(p.shards) <= fewShards || p.isCheap:
	case p.query.NewestFirst: // A shard gathers all its candidates, whatever the cut-off is.
	case !LooksSelective(p.query):
		err = p.trySample()
	case len(p.shards) < manyShards || p.timeout < defaultTimeout || isConfined(p.query):
		// A cut-off would spare few shards a real search, or there is no time for the round that finds it.
	case p.hasLargeShards.Load():
		err = p.findCutOff(p.sample())
	case p.OwnRange != nil && p.Queue.WaitsForShardCores():
		err = p.findCutOff(p.neighbours(p.OwnRange(p.shards), len(p.shards)/neighboursPart))
	}
	return err
}

func (p *page) findCutOff(sample []uint32) error {
	todo := p.unfinishedAmong(sample)
	if len(todo) == 0 {
		return nil
	}
	_, err := p.sampleRound(todo, len(sample))
	return err
}

// neighbours picks a run of up to count of the shards. Small shards cost by the call, and neighbours share their processes.
func (j *job) neighbours(shards []uint32, count int) []uint32 {
	if len(shards) <= count {
		return shards
	}
	first := int(j.seed()%uint64(len(shards)/count)) * count
	return shards[first : first+count]
}

// isConfined reports whether a query names its repositories. However many shards those are on, each has little of them.
func isConfined(q *query.Query) bool {
	return q.Requires(func(term int) bool { return q.Terms[term].Kind.NamesRepos() })
}

// noteShardSize learns from a round on many shards whether the cluster's are large. It goes by public text,
// so that nobody's private code has a part in the rounds of other callers.
func (s *Searcher) noteShardSize(found *fanout.Found) {
	if answered := uint64(len(found.Answered)); answered >= manyShards {
		s.hasLargeShards.Store(found.Work.GetPublicBytes()/answered >= largeShard)
	}
}

// sample returns the shards on which a wide search begins.
func (j *job) sample() []uint32 { return j.spread(j.shards, sampleShards) }

// spread picks up to count of the shards at even distances, from a starting point that varies between searches.
func (j *job) spread(shards []uint32, count int) []uint32 {
	first := int(j.seed() % uint64(len(shards)))
	picked := make([]uint32, min(count, len(shards)))
	for i := range picked {
		picked[i] = shards[(first+i*len(shards)/len(picked))%len(shards)]
	}
	return picked
}

func (j *job) seed() uint64 {
	view := j.begin.View
	return view.User + view.ContentEpoch*7919 + uint64(len(view.Query))*104729 // Any primes would do.
}

// sampleRound asks some of a sample of so many shards for its share of the page. If it has that, the last such hit is the cut-off.
func (p *page) sampleRound(todo []*shardScan, size int) (*fanout.Found, error) {
	quota := int(fanout.Quota(uint32(p.limit+1), size, len(p.shards)))
	req := p.nextRequest(todo)
	req.Limit = uint32(max(1, quota-len(p.hits)))
	found, err := p.round(inSample, req)
	if len(p.hits) >= quota {
		p.cutOff = p.hits[quota-1].Key
	}
	return found, err
}

// trySample begins the search on a few shards. Placement by hash makes them a fair sample,
// so they tell what the page will cost, and by which key it is full. They are too few to show that it has no hits.
func (p *page) trySample() error {
	todo := p.unfinishedAmong(p.sample())
	for len(todo) > 0 && !p.late() {
		found, err := p.sampleRound(todo, sampleShards)
		if err != nil {
			return err
		}
		asked, bound := len(todo), p.bound()
		todo = slices.DeleteFunc(todo, func(s *shardScan) bool { return !s.stopped || !s.fallsShortOf(bound) })
		// If at most half have stopped at the allowance, those hold some huge file, and the query itself is cheap.
		if !p.pastAllowance && 2*len(todo) <= asked {
			return nil
		}
		progress := p.progress(found)
		if p.needsSurvey(progress) {
			return p.survey()
		}
		budget, tooCostly := progress.Decide(p.affordable())
		if tooCostly {
			return p.admitAllShards()
		}
		surelyAffordable := progress.Likely() <= min(p.affordable(), mostExtrapolation*progress.Spent)
		if len(todo) == 0 || surelyAffordable {
			return p.admitRound(budget, len(p.unfinished()))
		}
		if err := p.admitRound(budget, len(todo)); err != nil {
			return err
		}
	}
	return nil
}
