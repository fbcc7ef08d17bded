package searcher

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/base/cost"
	"github.com/spur-search/spur/internal/base/limits"
	"github.com/spur-search/spur/internal/cluster/admit"
	"github.com/spur-search/spur/internal/cluster/fanout"
	"github.com/spur-search/spur/internal/wire"
)

const (
	// briefRound is how long a brief round takes on the caller's share of the cores.
	briefRound     = 25 * time.Millisecond
	defaultTimeout = time.Second

	narrowing = "Add a longer literal that every match must contain, or narrow it with repo:, org:, path: or lang:."
)

// judgement is what a page remembers of its rounds, to judge its cost.
type judgement struct {
	// marks has one for each round that was judged, and last is the newest in full.
	marks []cost.Mark
	last  cost.Progress
	// uncharged is the work of the last round that wasn't charged, if that was more than a brief round has.
	uncharged time.Duration
	// stoppedScans counts the scans that a budget ended in the last round. Each goes on with a budget of its own.
	stoppedScans int
	probed       finding
	surveyed     bool
	// probeWork is the charged work of its probes and its survey, which take most shards no further.
	probeWork time.Duration
}

// progress sums up the search after a round.
func (p *page) progress(found *fanout.Found) cost.Progress {
	now := cost.Progress{
		Spent: cost.Charged(&p.work) - p.probeWork, Remaining: microseconds(found.Work.GetRemainingUs()), Doubtful: microseconds(found.Work.GetDoubtfulUs()),
		Shards: len(p.scans), Wanted: p.limit + 1,
		Hits: min(len(p.hits), p.limit+1), // Owners of ranges leave out some of those beyond.
	}
	for _, s := range p.scans {
		if s.asked || s.done { // A shard that is missing will take no work.
			now.Asked++
		}
	}
	for _, mark := range p.marks {
		if mark.Spent <= now.Spent/2 {
			now.Halfway = mark
		}
	}
	if earlier := p.last.Remaining - (now.Spent - p.last.Spent); earlier > now.Remaining && p.wasStoppedByClock(found) {
		now.Remaining, now.Doubtful = earlier, min(earlier, p.last.Doubtful)
	}
	p.marks, p.last = append(p.marks, cost.Mark{Spent: now.Spent, Hits: now.Hits}), now
	p.uncharged, p.stoppedScans = 0, 0
	for _, scan := range found.Scans {
		if scan.OutOfBudget {
			p.stoppedScans++
		}
		if !cost.IsBrief(scan.Work.GetIndexNs(), len(scan.Answered)) {
			p.uncharged += time.Duration(scan.Work.GetIndexNs())
		}
	}
	return now
}

// wasStoppedByClock reports whether a round ran out of time. A scan that the clock stops
// has no time to estimate the rest, and a late one's estimate doesn't arrive.
func (p *page) wasStoppedByClock(found *fanout.Found) bool {
	lacksEstimate := func(scan *wire.SearchResponse) bool { return scan.OutOfBudget && scan.Work.GetRemainingUs() == 0 }
	return p.gaps.outOfBudget || slices.ContainsFunc(found.Scans, lacksEstimate)
}

// affordable returns the most work that the page may take. A timeout under the
// default doesn't lower it: whoever asks for one wants what there is by then.
func (p *page) affordable() time.Duration {
	return cost.Limit(p.Queue.Cores(), len(p.scans), max(p.timeout, defaultTimeout))
}

// admitNextRound is for a search of all shards that is past its allowance. It reserves the work of
// a round on so many of them. If the page is too costly, it refuses the query or cuts the page short.
func (p *page) admitNextRound(progress cost.Progress, shards int) (cutShort bool, err error) {
	if p.query.NewestFirst {
		return p.admitNewestRound(progress, shards)
	}
	if p.needsSurvey(progress) {
		return false, p.survey()
	}
	limit := p.affordable()
	p.pastAllowance = true
	budget, tooCostly := progress.Decide(limit)
	switch {
	case tooCostly && p.mayBeRefused():
		return false, p.errTooBroad(progress)
	case tooCostly:
		return true, nil
	}
	p.probeEarly(progress, limit)
	// Each round may repeat the work that isn't charged, so there must be few. But that work
	// must not take the search past the point of its refusal, where a hit would change the verdict.
	return false, p.admitRound(max(budget, min(p.uncharged, progress.UntilVerdict(limit))), shards)
}

// admitAllShards admits a round for a page that a part of the shards has shown to be costly, but couldn't refuse.
func (p *page) admitAllShards() error {
	return p.admitRound(cost.SurelyAnswered(p.affordable()), len(p.unfinished()))
}

// admitRound divides the budget of the next round among so many shards, and reserves it in the queue.
func (p *page) admitRound(budget time.Duration, shards int) error {
	p.pastAllowance = true
	p.shardBudget = max(0, budget/time.Duration(max(1, shards)))
	if p.late() {
		return nil
	}
	need := p.needFor(budget)
	need.Background = need.Background || p.uncharged > 0
	return p.reserve(need)
}

// mayBeRefused reports whether a page that is too costly gets too_broad. Any other is cut short, and gives what it has found.
//
// A name that is made of common words, such as additionalId, can have thousands of false candidates in each shard, and its caller
// has no longer literal to add. The lists of definitions and words lead straight to the files that have it as a name, so those are found first.
func (p *page) mayBeRefused() bool { return len(p.hits) == 0 && !isPlainText(p.query) }

// refuseIfHopeless takes the error of the search for hits. If that ran out of time or room, and trying again would be in vain, it says so.
func (p *page) refuseIfHopeless(err error) error {
	outOfTime := err == nil && p.gaps.outOfBudget
	judgedAllShards := p.last.Asked == p.last.Shards
	if !outOfTime && !errors.Is(err, admit.ErrOverloaded) || !p.mayBeRefused() || !judgedAllShards {
		return err
	}
	limit := p.affordable()
	if p.last.HasProof(limit) || p.last.SeemsHopeless(limit) && p.hitsAreRare() {
		return p.errTooBroad(p.last)
	}
	return err
}

// needFor returns what a round reserves in the queue. A brief one stays in the
// foreground, where it doesn't wait behind its caller's exports and costly regexes.
func (j *job) needFor(work time.Duration) admit.Need {
	return admit.Need{Work: work, Background: work > cost.Limit(j.Queue.Cores(), len(j.shards), briefRound)}
}

func (p *page) errTooBroad(progress cost.Progress) error {
	return api.Errorf(api.CodeTooBroad, p.hintForTooBroad(progress), "the index rules out too few files for this query to fill a page in time")
}

// hintForTooBroad says how long the page would take, and names only the remedies that would work.
func (p *page) hintForTooBroad(progress cost.Progress) string {
	sharePerSecond := cost.Limit(p.Queue.Cores(), len(p.scans), time.Second)
	atShare := func(work time.Duration) time.Duration {
		return time.Duration(float64(work+progress.Spent) / sharePerSecond.Seconds())
	}
	page := atShare(progress.Longest())
	hint := fmt.Sprintf("Filling a page would take about %v. %s", roughly(page), narrowing)
	const longest = api.MaxTimeoutMS * time.Millisecond
	if page <= longest/2 {
		hint += fmt.Sprintf(" Or wait for it, with timeout_ms %d.", longest.Milliseconds())
	}
	if atShare(progress.ToEnd()) <= limits.ExportAge/2 {
		hint += " To get every match, use export."
	}
	return hint
}

func roughly(d time.Duration) time.Duration {
	if d < 10*time.Second {
		return d.Round(100 * time.Millisecond)
	}
	return d.Round(time.Second)
}
