package searcher

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"strings"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/search/query"
	"github.com/spur-search/spur/internal/wire"
)

const (
	// confidence is the standard deviations within which 99% of samples fall.
	confidence = 2.576
	// leastGroupHits keeps out of an estimate the many small groups, of which some get a few hits by luck.
	leastGroupHits = 10
)

// tally scales a sample's hits up to all locations. Each was looked at independently, so the
// hits are binomial. The bounds are the score interval for that, with a continuity correction.
func tally(hits uint64, rate float64) api.Tally {
	if rate == 1 {
		return api.Tally{Files: int64(hits)}
	}
	found := float64(hits)
	spread := confidence * confidence * (1 - rate)
	bound := func(found, sign float64) float64 {
		return (found + spread/2 + sign*math.Sqrt(spread*found+spread*spread/4)) / rate
	}
	low := max(found, math.Floor(bound(max(0, found-0.5), -1)))
	high := math.Ceil(bound(found+0.5, +1))
	return api.Tally{Files: int64(math.Round(found / rate)), Low: new(int64(low)), High: new(int64(high))}
}

func (c *count) answer(r round, limit int) (*api.CountResponse, error) {
	c.lose(unheard(c.shards, r.Answered))
	for _, files := range r.Oversized {
		c.gaps.oversized += int(files)
	}
	c.gaps.obstacles = query.Obstacles(r.Obstacles)

	list := c.largestGroups
	if c.begin.View.Refs != nil && c.by == wire.CountRequest_REPO {
		list = c.groupsOfRefs
	}
	if c.by == wire.CountRequest_MONTH {
		list = listMonths
	}
	groups, hasMore, err := list(sumGroups(r.Counts), r, limit)
	if err != nil {
		return nil, err
	}
	resp := &api.CountResponse{Tally: tally(r.hits(), r.rate), Exact: r.rate == 1 && c.gaps.missing.IsEmpty(), Groups: groups}
	// A sample may have missed a group altogether.
	lacksGroups := c.by != wire.CountRequest_NOTHING && (hasMore || r.rate < 1)
	closing := c.closing(reason{api.ReasonGroups, lacksGroups})
	resp.Partial, resp.PartialReasons, resp.OversizedFiles = closing.Partial, closing.PartialReasons, closing.OversizedFiles
	resp.Snapshot, resp.Shards, resp.Lag, resp.Damaged = closing.Snapshot, closing.Shards, closing.Lag, closing.Damaged
	resp.DamagedRepos, resp.Stale, resp.Withheld = closing.DamagedRepos, closing.Stale, closing.Withheld
	resp.HistoryScope = closing.HistoryScope
	advice := c.advise(c.ctx, resp.Exact && resp.Files == 0)
	resp.Hint, resp.Suggestion = advice.Hint, advice.Suggestion
	return resp, nil
}

// sumGroups adds up each group over the shards, and returns them largest first. Equal ones go by their
// first repository that matches, since an owner's id tells when it first had any, private ones too.
func sumGroups(counts []*wire.ShardCount) []*wire.Group {
	sums := map[wire.GroupKey]*wire.Group{}
	for _, shard := range counts {
		for _, group := range shard.Groups {
			if sum := sums[group.Key()]; sum != nil {
				sum.Files += group.Files
				sum.Added, sum.Removed = sum.Added+group.Added, sum.Removed+group.Removed
				sum.Repo = min(sum.Repo, group.Repo)
			} else {
				sums[group.Key()] = group
			}
		}
	}
	return slices.SortedFunc(maps.Values(sums), func(a, b *wire.Group) int {
		return cmp.Or(cmp.Compare(b.Files, a.Files), strings.Compare(a.Language, b.Language), cmp.Compare(a.Repo, b.Repo))
	})
}

// largestGroups names as many of the groups as an answer lists.
func (c *count) largestGroups(groups []*wire.Group, r round, limit int) (_ []api.Group, hasMore bool, _ error) {
	listed := groups[:min(len(groups), limit)]
	if r.rate < 1 {
		listed = slices.DeleteFunc(listed, func(g *wire.Group) bool { return g.Files < leastGroupHits })
	}
	named, err := c.nameGroups(listed, r.rate)
	return named, len(listed) < len(groups), err
}

// nameGroups has the catalog name a repository of each group, which checks access a second time.
func (c *count) nameGroups(groups []*wire.Group, rate float64) ([]api.Group, error) {
	examples := &wire.File{}
	for _, group := range groups {
		examples.Locations = append(examples.Locations, &wire.Location{Repo: group.Repo})
	}
	repos, err := c.describe(c.ctx, []*wire.File{examples})
	if err != nil {
		return nil, err
	}
	named := make([]api.Group, 0, len(groups))
	for _, group := range groups {
		repo := repos[group.Repo]
		if repo == nil {
			continue
		}
		name := repo.Name
		switch c.by {
		case wire.CountRequest_OWNER:
			// Shards know the owners of the snapshot, and this one repository may have left since.
			name, _, _ = strings.Cut(cmp.Or(repo.FormerName, name), "/")
		case wire.CountRequest_LANGUAGE:
			name = group.Language
		}
		one := api.Group{Name: name, Tally: tally(group.Files, rate)}
		if c.byRef {
			one.Commit = repo.Commit
		}
		named = append(named, one)
	}
	sortGroups(named)
	return named, nil
}

func sortGroups(groups []api.Group) {
	slices.SortFunc(groups, func(a, b api.Group) int {
		return cmp.Or(cmp.Compare(b.Files, a.Files), strings.Compare(a.Name, b.Name))
	})
}
