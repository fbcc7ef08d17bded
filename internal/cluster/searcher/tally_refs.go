package searcher

import (
	"context"
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/wire"
)

// selectedRefs returns what a query's ref: terms select, and the part of that which isn't damaged.
func (j *job) selectedRefs() (selected, sound *roaring.Bitmap, err error) {
	selected, err = wire.DecodeBitmap(j.begin.View.Refs.GetSelected())
	if err != nil {
		return nil, nil, err
	}
	damaged, err := wire.DecodeBitmap(j.begin.View.Damaged.GetRepos())
	if err != nil {
		return nil, nil, err
	}
	return selected, roaring.AndNot(selected, damaged), nil
}

// searchedRefs is api.ExportDone.Refs and MoreRefs.
func (j *job) searchedRefs(ctx context.Context) (names []string, hasMore bool, _ error) {
	_, sound, err := j.selectedRefs()
	if err != nil || !j.gaps.missing.IsEmpty() {
		return nil, false, err
	}
	others, areAll, err := j.otherDefaults(ctx, api.MaxRefsInScope)
	if err != nil {
		return nil, false, err
	}
	repos, err := j.describeSearched(ctx, roaring.Or(sound, others).ToArray())
	for _, repo := range repos {
		names = append(names, repo.Name)
	}
	slices.Sort(names)
	return names, !areAll, err
}

// groupsOfRefs is largestGroups for a query that selects refs, by repository or by ref.
//
// Shards count each ref as a repository. Only its name tells whose it is, so every ref is named before
// the largest groups are chosen. There are at most api.MaxRefsInScope. Default branches may be many more.
func (c *count) groupsOfRefs(groups []*wire.Group, r round, limit int) (listed []api.Group, hasMore bool, _ error) {
	selected, sound, err := c.selectedRefs()
	if err != nil {
		return nil, false, err
	}
	foldsRefs := !c.byRef && slices.ContainsFunc(groups, func(group *wire.Group) bool { return wire.IsRef(group.Repo) })
	files := map[uint32]uint64{}
	var ids []uint32
	room := limit // for the default branches that are groups by themselves
	take := func(id uint32) {
		switch {
		case wire.IsRef(id) || foldsRefs && selected.Contains(id):
			ids = append(ids, id)
		case room > 0:
			ids = append(ids, id)
			room--
		default:
			hasMore = true
		}
	}
	for _, group := range groups {
		files[group.Repo] = group.Files
		take(group.Repo)
	}
	// Only a whole count shows that a ref has no match.
	if c.byRef && r.rate == 1 && c.gaps.missing.IsEmpty() {
		others, areAll, err := c.otherDefaults(c.ctx, limit)
		if err != nil {
			return nil, false, err
		}
		hasMore = hasMore || !areAll
		for _, id := range roaring.Or(sound, others).ToArray() {
			if files[id] == 0 {
				take(id)
			}
		}
	}
	repos, err := c.describeSearched(c.ctx, ids)
	if err != nil {
		return nil, false, err
	}
	listed = c.sumByName(repos, files, r.rate)
	sortGroups(listed)
	return listed[:min(len(listed), limit)], hasMore || len(listed) > limit, nil
}

func (c *count) sumByName(repos []*wire.RepoName, files map[uint32]uint64, rate float64) []api.Group {
	sums := map[api.Group]uint64{}
	for _, repo := range repos {
		group := api.Group{Name: repo.Name, Commit: repo.Commit}
		if !c.byRef {
			parent, _ := api.SplitLongName(repo.Name)
			group = api.Group{Name: parent}
		}
		sums[group] += files[repo.Id]
	}
	groups := make([]api.Group, 0, len(sums))
	for group, hits := range sums {
		if rate == 1 || hits >= leastGroupHits {
			group.Tally = tally(hits, rate)
			groups = append(groups, group)
		}
	}
	return groups
}
