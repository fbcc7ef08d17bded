package scan

import (
	"time"

	"github.com/spur-search/spur/internal/base/blob"
	"github.com/spur-search/spur/internal/search/rank"
)

// remaining estimates what the rest of a stopped scan would be charged. It extrapolates twice.
// Each kind of source is assumed to go on costing as much for its length as it has so far. Each
// candidate of a pass that hasn't begun is assumed to cost as much as the candidates so far.
//
// The file in which the scan stopped may be huge, so it isn't extrapolated. Only what was spent on
// it is added, since that must be spent again.
func (s *scan) remaining(reached key) time.Duration {
	var kinds [2 * rank.Classes]struct{ charged, behind, ahead float64 }
	for _, st := range s.streams {
		index := 2 * st.class
		if _, ok := st.source.(*locationSource); ok {
			index++
		}
		kind := &kinds[index]
		behind, ahead := st.weights(reached)
		kind.charged += float64(st.charged)
		kind.behind += behind
		if !st.ended() {
			kind.ahead += ahead
		}
	}
	var remaining float64
	for _, kind := range kinds {
		remaining += kind.charged / max(1, kind.behind) * kind.ahead
	}
	remaining += float64(s.interrupted)
	perCandidate := float64(s.charged()) / float64(max(1, s.work.Candidates))
	for _, e := range s.queue {
		if e.stream == nil && e.expand == nil {
			remaining += perCandidate
		}
	}
	s.err, s.budget, s.deadline = nil, 0, time.Time{}
	for _, p := range s.waiting {
		if start := (key{rank: RankOf(p.next, 0)}); s.unranked || start.before(s.to) {
			remaining += perCandidate * p.laterCandidates()
		}
	}
	return time.Duration(remaining)
}

// laterCandidates estimates how many readable candidates the passes that haven't begun will have, from the first few of the cover's.
func (p *shardScan) laterCandidates() (count float64) {
	const sample = 32
	p.reading = p.shard
	for _, src := range p.open {
		all := p.whole(src, p.private)
		later := 0.0
		for steps := 0; steps < sample && all.advance(); steps++ {
			if all.candidate && p.isForLater(src.id(all.at), all.pass.cursors(), all.at) {
				later++
			}
		}
		if !all.ended() {
			first, end := src.weight(all.pieces[0].from), src.weight(all.pieces[len(all.pieces)-1].to)
			later *= (end - first) / max(1, src.weight(all.at+1)-first)
		}
		count += later
	}
	return count
}

func (p *shardScan) isForLater(id blob.ID, from *cursors, doc uint32) bool {
	p.file.start(id, from, doc)
	bound, ok := p.lowerBound(0)
	return ok && bound.class() >= p.next
}
