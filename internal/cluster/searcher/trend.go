package searcher

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/base/date"
	"github.com/spur-search/spur/internal/rpc"
	"github.com/spur-search/spur/internal/search/advice"
	"github.com/spur-search/spur/internal/search/query"
	"github.com/spur-search/spur/internal/wire"
)

// A trend is a count of mainline patches by month, in which shards add up lines too. Like every sum of patches, it is
// whole or refused: one removal that was left out would show a line that isn't there, for ever after.

// queryToCount returns the query that a count's shards get.
func queryToCount(req *api.CountRequest) (string, error) {
	if req.By == api.ByMonth {
		return advice.ForTrend(req.Query)
	}
	if query.IsPast(req.Query) {
		return "", api.Errorf(api.CodeInvalidQuery, `Export the query, or leave rev:at.time out and count with "by": "month".`, "a count takes no rev:at.time")
	}
	return req.Query, nil
}

// runTrend is run for a trend. Most fit each process's allowance. Any other gets all that a count may have.
func (c *count) runTrend() (round, error) {
	c.hasFewFiles = true // A shard has few months, and each may have them all.
	whole, err := c.ask(c.shards, 1, 0, leastCount)
	if err == nil && whole.OutOfBudget {
		whole, err = c.askAll(1, c.affordable(), c.timeToWork())
	}
	switch {
	case err != nil:
		return round{}, err
	case whole.OutOfBudget:
		return round{}, c.errUnfinishedSum(c.charged, c.timeout, narrowing)
	case !unheard(c.shards, whole.Answered).IsEmpty():
		return round{}, errSumLacksShard()
	case hasOversized(whole.Oversized):
		return round{}, c.errSumLacksPatch(c.ctx)
	}
	return whole, nil
}

func errSumLacksShard() error {
	return rpc.Unavailable("a shard is missing, and without its patches the sum would be wrong")
}

func hasOversized(byShard map[uint32]uint32) bool {
	return slices.ContainsFunc(slices.Collect(maps.Values(byShard)), func(files uint32) bool { return files > 0 })
}

// errSumLacksPatch names the first files whose patches are oversized, and says how to leave them out.
func (j *job) errSumLacksPatch(ctx context.Context) error {
	const named = 5
	var places, terms []string
	for _, hit := range j.firstHits(ctx, j.query.OversizedPatches(), 4*named, largerAnswer{isCheap: true}) {
		term := "-path:/^" + strings.ReplaceAll(regexp.QuoteMeta(hit.Path), "/", `\/`) + "$/"
		if !slices.Contains(terms, term) && len(terms) < named {
			places, terms = append(places, fmt.Sprintf("%s in %s", hit.Path, hit.Repo)), append(terms, term)
		}
	}
	if len(places) == 0 {
		return api.Errorf(api.CodeTooBroad, "Leave that file out with -path:, or narrow the query with path:, lang: or repo:.",
			"a file in scope was once too large to be searched, and without its patch the sum would be wrong")
	}
	return api.Errorf(api.CodeTooBroad, "Add this to the query: "+strings.Join(terms, " "),
		"some patches were too large to be searched, and without them the sum would be wrong: those of %s", strings.Join(places, ", "))
}

// listMonths lists each month from the first of some groups to the last, or the latest of those. Undated patches are the oldest, and count in the first.
func listMonths(groups []*wire.Group, _ round, limit int) (months []api.Group, hasMore bool, _ error) {
	if len(groups) == 0 {
		return nil, false, nil
	}
	slices.SortFunc(groups, func(a, b *wire.Group) int { return cmp.Compare(a.Id, b.Id) })
	first := date.Date(1).Month()
	if dated := slices.IndexFunc(groups, func(g *wire.Group) bool { return g.Id != 0 }); dated >= 0 {
		first = groups[dated].Id
	}
	var lines int64
	for month := first; len(groups) > 0; month++ {
		var files, added, removed int64
		for ; len(groups) > 0 && groups[0].Id <= month; groups = groups[1:] {
			files, added, removed = files+int64(groups[0].Files), added+int64(groups[0].Added), removed+int64(groups[0].Removed)
		}
		lines += added - removed
		name := fmt.Sprintf("%04d-%02d", month/12, month%12+1)
		months = append(months, api.Group{Name: name, Tally: api.Tally{Files: files}, Added: &added, Removed: &removed, Lines: new(lines)})
	}
	return months[max(0, len(months)-limit):], len(months) > limit, nil
}
