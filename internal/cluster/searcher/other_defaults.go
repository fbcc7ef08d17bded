package searcher

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/index/access"
	"github.com/spur-search/spur/internal/index/scan"
	"github.com/spur-search/spur/internal/search/query"
	"github.com/spur-search/spur/internal/wire"
)

// mostDefaultPages bounds the calls that one request makes to list default branches.
const mostDefaultPages = 2 * api.MaxRefsInScope / describeBatch

// anyOwner stands for the owners that a query doesn't name. To the catalog's list, it is all owners.
const anyOwner = ""

// otherDefaults returns the default branches that ref:HEAD or ref:* selects, but for the damaged and the empty ones. A search doesn't need them listed,
// and they may be millions, so wire.RefScope leaves them out. It stops once it has more than are wanted.
func (j *job) otherDefaults(ctx context.Context, wanted int) (ids *roaring.Bitmap, areAll bool, _ error) {
	ids = roaring.New()
	if !j.begin.View.Refs.GetOtherDefaults() {
		return ids, true, nil
	}
	var todo []*wire.ListReadableRequest
	for _, owner := range j.ownersInScope() {
		todo = append(todo, &wire.ListReadableRequest{Credentials: j.caller, Owner: owner, NamesAt: j.begin.View.ContentEpoch, Limit: describeBatch})
	}
	for pages := 0; len(todo) > 0 && pages < mostDefaultPages && ids.GetCardinality() <= uint64(wanted); pages++ {
		req := todo[0]
		todo = todo[1:]
		page, err := j.listReadable(ctx, req)
		if err != nil {
			return nil, false, err
		}
		var listed []uint32
		for _, repo := range page.Repos {
			listed = append(listed, repo.Id)
		}
		searched, err := j.describeSearched(ctx, listed)
		if err != nil {
			return nil, false, err
		}
		for _, repo := range searched {
			ids.Add(repo.Id)
		}
		if len(page.Last) > 0 {
			todo = append(todo, &wire.ListReadableRequest{Credentials: j.caller, Owner: req.Owner, NamesAt: page.NamesAt, Limit: describeBatch, After: page.Last})
		}
	}
	return ids, len(todo) == 0, nil
}

// listReadable charges the request for the catalog's work.
func (j *job) listReadable(ctx context.Context, req *wire.ListReadableRequest) (*wire.ListReadableResponse, error) {
	ctx, cancel := catalogContext(ctx, j.due)
	defer cancel()
	page, err := j.Catalog.ListReadable(ctx, req)
	j.drivenBy.charged += microseconds(page.GetWorkUs())
	return page, err
}

// ownersInScope returns the owners that the query keeps to, or else anyOwner.
func (j *job) ownersInScope() (owners []string) {
	allows := func(owner string) bool {
		return j.query.Eval(func(i int) query.Tri { return j.query.Terms[i].HoldsForOwner(owner) }) != query.No
	}
	if allows(anyOwner) {
		return []string{anyOwner}
	}
	for _, term := range j.query.Terms {
		if term.Kind == query.Org && !slices.Contains(owners, term.Name) && allows(term.Name) {
			owners = append(owners, term.Name)
		}
	}
	return owners
}

// describeSearched is describeIDs, but leaves out the refs and default branches that weren't searched.
func (j *job) describeSearched(ctx context.Context, ids []uint32) ([]*wire.RepoName, error) {
	wasSearched, err := j.testOfSearched()
	if err != nil {
		return nil, err
	}
	repos, err := j.describeIDs(ctx, ids) // This leaves out those that are unreadable or withheld.
	return slices.DeleteFunc(repos, func(repo *wire.RepoName) bool { return !wasSearched(repo) }), err
}

// testOfSearched goes by the snapshot's names and settings, as shards do.
func (j *job) testOfSearched() (func(*wire.RepoName) bool, error) {
	damaged, err := wire.DecodeBitmap(j.begin.View.Damaged.GetRepos())
	if err != nil {
		return nil, err
	}
	var byName []*roaring.Bitmap
	for _, term := range j.begin.View.Refs.GetTerms() {
		ids, err := wire.DecodeBitmap(term.Ids)
		if err != nil {
			return nil, err
		}
		byName = append(byName, ids)
	}
	groups, err := scan.DecodeGroups(j.query, j.begin.View.Groups)
	if err != nil {
		return nil, err
	}
	return func(repo *wire.RepoName) bool {
		owner, _, _ := strings.Cut(strings.ToLower(cmp.Or(repo.FormerName, repo.Name)), "/")
		word := access.Word(cmp.Or(repo.FormerWord, repo.Word))
		verdict := j.query.Eval(func(i int) query.Tri {
			switch term := &j.query.Terms[i]; {
			case i < len(byName) && byName[i].Contains(repo.Id), term.Kind == query.Repo && j.begin.View.Names[i] == repo.Id:
				return query.Yes
			case term.Kind == query.Group && groups[i].Contains(repo.Id):
				return query.Yes
			case term.Kind == query.Ref && term.SelectsDefaults() && !wire.IsRef(repo.Id):
				return query.Yes
			case term.Kind == query.Fork && word.IsFork(), term.Kind == query.Archived && word.IsArchived():
				return query.Yes
			case term.Kind == query.Ref, term.Kind == query.Fork, term.Kind == query.Archived:
				return query.No
			default:
				return term.HoldsForOwner(owner)
			}
		})
		return verdict != query.No && repo.Commit != "" && !damaged.Contains(repo.Id)
	}, nil
}
