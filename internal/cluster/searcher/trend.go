package searcher

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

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
		return round{}, api.Errorf(api.CodeTooBroad, narrowing, "too many changed lines match to add them up in time")
	case !unheard(c.shards, whole.Answered).IsEmpty():
		return round{}, errSumLacksShard()
	case slices.ContainsFunc(slices.Collect(maps.Values(whole.Oversized)), func(files uint32) bool { return files > 0 }):
		return round{}, errSumLacksPatch()
	}
	return whole, nil
}

func errSumLacksShard() error {
	return rpc.Unavailable("a shard is missing, and without its patches the sum would be wrong")
}

func errSumLacksPatch() error {
	return api.Errorf(api.CodeTooBroad, "Leave that file out with -path:, or narrow the query with path:, lang: or repo:.",
		"a file in scope was once too large to be searched, and without its patch the sum would be wrong")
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
