package searcher

import (
	"slices"
	"time"

	"github.com/spur-search/spur/internal/base/cost"
	"github.com/spur-search/spur/internal/cluster/admit"
	"github.com/spur-search/spur/internal/wire"
)

const (
	// probeTime is for the last round before a refusal at the deadline. It is the time that was kept for lines.
	probeTime = wrapUp
	// A probe that is expected to find probeHits finds none about once in 60 times.
	probeHits = 4
	// speedKnownAfter is long enough for a search's work to outweigh its round trips.
	speedKnownAfter = 50 * time.Millisecond
)

// hitsAreRare reports whether a probe finds no hit among the files that the search would have read before a refusal, if it had had the time.
// The files that it did read say nothing of those: the hits may begin just after them.
//
// The probe looks at a share of those files that would hold probeHits of the hits which the page lacks, if all of these were there.
// One that uses all its work also shows that the whole of them would have taken the work of a proof, whatever the estimate says.
// One that the cores were too busy to finish proves nothing, so a slow machine can cut a page short but can't have it refused.
func (p *page) hitsAreRare() bool {
	if p.probed == notProbed && p.timeout >= defaultTimeout { // Whoever asks for less wants what there is by then.
		p.probed = p.probe(probeTime)
	}
	return p.probed == foundNone
}

// probeEarly makes the probe while there is time for it, if the cores have proved too slow for a page that seems hopeless to be judged without one.
func (p *page) probeEarly(progress cost.Progress, limit time.Duration) {
	elapsed := time.Since(p.began)
	if p.probed != notProbed || !p.mayBeRefused() || elapsed < speedKnownAfter || p.timeToWork() < probeTime || !progress.SeemsHopeless(limit) {
		return
	}
	reachable := float64(progress.Spent) * float64(elapsed+p.timeToWork()) / float64(elapsed)
	if reachable < float64(progress.Proof(limit)) {
		p.probed = p.probe(p.timeToWork() / 2)
	}
}

// finding is what a probe has shown.
type finding int

const (
	notProbed finding = iota
	foundSome
	foundNone
)

func (p *page) probe(within time.Duration) finding {
	stopped := slices.DeleteFunc(p.unfinished(), func(s *shardScan) bool { return !s.stopped })
	share := min(1, probeHits/float64(max(1, p.last.Wanted-p.last.Hits)))
	work := max(cost.Allowance, time.Duration(share*float64(p.last.Proof(p.affordable())-p.last.Spent)))
	if len(stopped) == 0 || work > cost.Limit(p.Queue.Cores(), len(p.shards), p.probeLength()) {
		return notProbed
	}
	if p.reserve(admit.Need{Work: work}) != nil {
		return notProbed
	}
	req := p.request(stopped)
	req.Limit, req.Rate = 1, share
	req.BudgetUs, req.BudgetMs = uint64(work.Microseconds())/uint64(max(1, p.stoppedScans))+1, budgetMS(within)
	found, _, _ := p.scan(p.driver, inSample, req) // Those that have answered are a sample too.
	p.probeWork += cost.Charged(found.Work)
	switch {
	case slices.ContainsFunc(found.Scans, func(scan *wire.SearchResponse) bool { return len(scan.Hits) > 0 }):
		return foundSome
	case didNearlyAll(found, work):
		return foundNone
	default:
		return notProbed
	}
}

// probeLength returns the longest that a probe may take on the caller's share of the cores. It runs at high priority.
func (p *page) probeLength() time.Duration { return max(p.timeout, defaultTimeout) / 20 }
