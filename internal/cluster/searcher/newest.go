package searcher

import (
	"time"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/base/cost"
)

// admitNewestRound is admitNextRound for a search with sort:updated.
//
// In each round, a shard gathers all its candidates before it reads one, and the first round has told what that takes. A round with a
// smaller budget would be wasted. So the page is too costly as soon as there is no room to gather, and otherwise gets that and more at once.
func (p *page) admitNewestRound(progress cost.Progress, shards int) (cutShort bool, err error) {
	limit := p.affordable()
	p.pastAllowance = true
	gathering, reading := progress.Remaining-progress.Doubtful, progress.Doubtful
	room := limit - progress.Spent
	switch {
	case gathering < room:
	case len(p.hits) == 0:
		return false, p.errTooManyToSort(progress)
	default:
		return true, nil
	}
	// Most pages fill long before their candidates end. If this one doesn't, each round reads several times as far as the last.
	reading = min(2*reading, max(3*progress.Spent, limit/8))
	// The estimate is from a sample, and some shards have more than the average.
	wanted := gathering*3/2 + reading + time.Duration(p.stoppedScans)*cost.Allowance
	return false, p.admitRound(min(room, max(wanted, progress.Spent)), shards)
}

// errTooManyToSort leaves the reading out of its estimate, since a page seldom needs much of that.
func (p *page) errTooManyToSort(progress cost.Progress) error {
	progress.Remaining, progress.Doubtful = progress.Remaining-progress.Doubtful, 0
	hint := p.hintForTooBroad(progress)
	if isPlainText(p.query) {
		hint += " Without sort:updated, it stops at a page of the best files."
	}
	return api.Errorf(api.CodeTooBroad, hint, "too many files may match this query to sort them by date in time")
}
