package scope

import (
	"bytes"
	"context"
	"iter"
	"slices"
	"strings"
	"time"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/base/limits"
	"github.com/spur-search/spur/internal/cluster/catalog/state/audiences"
	"github.com/spur-search/spur/internal/cluster/catalog/state/fold"
	"github.com/spur-search/spur/internal/cluster/catalog/state/repos"
	"github.com/spur-search/spur/internal/cluster/catalog/state/rows"
	"github.com/spur-search/spur/internal/index/access"
	"github.com/spur-search/spur/internal/wire"
)

// ListReadable returns the next repositories that a caller can read, as GetRepo gives them.
//
// All pages are ordered by the names at the first page's epoch, for as long as that epoch is kept. So a repository that
// is renamed meanwhile keeps its place, and a repository that is created meanwhile isn't listed.
func (v *View) ListReadable(ctx context.Context, req *wire.ListReadableRequest, at time.Time) (*wire.ListReadableResponse, error) {
	who, err := v.catalog.Identity.Authenticate(req.Credentials, at)
	if err != nil {
		return nil, err
	}
	resp := &wire.ListReadableResponse{NamesAt: req.NamesAt}
	if resp.NamesAt < v.catalog.oldestSnapshot() || resp.NamesAt > v.catalog.Meta.Epoch {
		resp.NamesAt = v.catalog.Meta.Epoch
	}
	list := &listing{catalog: &v.catalog, scope: v.catalog.newScope(who, resp.NamesAt, v.catalog.Meta.Epoch), visible: v.catalog.newScope(who, v.catalog.Meta.Visible, v.catalog.Meta.Epoch)}
	list.isBrief = req.Effort == wire.BeginRequest_BRIEF
	limit := int(min(req.Limit, fold.MaxListed))
	found, err := list.find(ctx, req, limit+1)
	if err != nil {
		return nil, err
	}
	rowOf := v.catalog.Repos.Brief
	if who.Admin {
		rowOf = v.catalog.Repos.At
	}
	size := 0
	suffix := strings.ToLower(req.Suffix)
	for i, repo := range found {
		if i > 0 && (i == limit || size >= MaxListedBytes) {
			resp.Last = found[i-1].name
			break
		}
		if !strings.HasSuffix(rows.TrimText(repo.name[1:]), suffix) {
			continue
		}
		if current := rowOf(repo.id, rows.Now); current != nil {
			resp.Repos = append(resp.Repos, current)
			size += current.SizeVT()
		}
	}
	resp.WorkUs = uint64(list.work.Microseconds())
	resp.LagSeconds = list.visible.setWatermarks(resp.Repos, at)
	resp.Mirrored = v.catalog.Mirrors.Describe(resp.Repos, at)
	resp.Damaged = v.catalog.Damage.Among(resp.Repos, v.catalog.Meta.Visible)
	return resp, nil
}

// listedOwner returns the owner that a request or its prefix names, or "".
func listedOwner(req *wire.ListReadableRequest) string {
	if owner, _, isWhole := strings.Cut(req.Prefix, "/"); isWhole {
		return owner
	}
	return req.Owner
}

// listedNames returns the range of the names' keys that have a request's owner and prefix, and follow its last page. It may be empty.
func listedNames(req *wire.ListReadableRequest) (from, to rows.Key) {
	prefix := strings.ToLower(req.Prefix)
	if req.Owner != "" {
		owned := strings.ToLower(req.Owner) + "/"
		if strings.HasPrefix(owned, prefix) {
			prefix = owned
		} else if !strings.HasPrefix(prefix, owned) {
			return nil, nil
		}
	}
	names := rows.In(rows.TableName).Raw([]byte(prefix))
	if bytes.Compare(names, req.After) <= 0 {
		return rows.Key(req.After).Raw([]byte{0}), names.End()
	}
	return names, names.End()
}

// listing finds a caller's repositories by their names at the epoch that orders a list.
type listing struct {
	catalog *Sources
	// scope is the caller at that epoch.
	scope *scope
	// visible is the same caller at the snapshot that a search would get.
	visible *scope
	// work is what going through the caller's reader lists is charged. isBrief bounds it.
	work    time.Duration
	isBrief bool
}

func (s *listing) includes(repo uint32) bool { return s.scope.mayRead(repo) && s.visible.mayKnow(repo) }

// find returns the first repositories that a request lists. It returns at least as many as are wanted, or else all.
//
// A walk through the names takes longer for each hidden name that it passes. A caller who could choose where the walk
// begins could work out hidden names from its time. So a prefix is looked for only among the caller's own repositories,
// and gateways sign the places that lists go on from.
func (s *listing) find(ctx context.Context, req *wire.ListReadableRequest, wanted int) ([]namedID, error) {
	from, to := listedNames(req)
	if bytes.Compare(from, to) >= 0 {
		return nil, nil
	}
	if req.Prefix == "" && s.isListedByName() {
		return s.mergeLists(ctx, req.Owner, from, to, wanted)
	}
	if req.Prefix == "" || s.scope.reader.Admin {
		return s.readableBetween(req.Owner, from, to, wanted), nil
	}
	ids, ok := s.audienceRepos(listedOwner(req), limits.PrefixRepos)
	if !ok {
		return nil, api.Errorf(api.CodeTooLarge, "Begin the prefix with an owner and a slash, or list without it.",
			"a prefix is looked for in at most %d repositories", limits.PrefixRepos)
	}
	return s.sortedBetween(ids, from, to), nil
}

// listGrowth is how many times more rows each try of readableBetween may read than the last.
const listGrowth = 4

// AlwaysSorted is as many repositories as the longest page sorts anyway, so no request costs more than the longest
// page.
const AlwaysSorted = listGrowth * fold.MaxListed

// readableBetween returns the first readable repositories whose names' keys are in a range: as many as are wanted, or more, or all.
// It serves the admin, and others until an upgrade has listed all repositories by name.
//
// Sorting all of a caller's repositories is cheap if they are few, and walking all names is cheap if most are theirs.
// It tries both with a growing budget, and so costs a few times the cheaper. Both give the same answer.
// Only the walk's time tells of hidden names, so nobody walks who has few enough repositories to sort.
func (s *listing) readableBetween(owner string, from, to rows.Key, wanted int) []namedID {
	for budget := max(AlwaysSorted, listGrowth*wanted); ; budget *= listGrowth {
		if ids, ok := s.audienceRepos(owner, budget); ok {
			return s.sortedBetween(ids, from, to)
		}
		if repos, ok := s.walkNames(from, to, wanted, budget); ok {
			return repos
		}
	}
}

// walkNames is not ok if it would have to read more than so many rows.
func (s *listing) walkNames(from, to rows.Key, wanted, budget int) (repos []namedID, ok bool) {
	for k, stamped := range s.catalog.Rows.Between(from, to) {
		if budget == 0 {
			return nil, false
		}
		budget--
		id := rows.ReadID(s.catalog.Rows.Version(k, stamped, s.scope.content))
		if id == 0 || !s.includes(id) {
			continue
		}
		repos = append(repos, namedID{slices.Clone(k), id})
		if len(repos) == wanted {
			break
		}
	}
	return repos, true
}

// sortedBetween returns the given repositories whose names' keys are in a range, in the order of those keys.
func (s *listing) sortedBetween(ids []uint32, from, to rows.Key) (found []namedID) {
	for _, id := range ids {
		repo := s.catalog.Repos.Brief(id, s.scope.content)
		if repo == nil {
			continue
		}
		k := repos.NameKey(repo.Name)
		if bytes.Compare(from, k) <= 0 && bytes.Compare(k, to) < 0 {
			found = append(found, namedID{k, id})
		}
	}
	slices.SortFunc(found, byName)
	return slices.CompactFunc(found, func(a, b namedID) bool { return a.id == b.id })
}

// audienceRepos returns all that the caller can read, and touches the rows of no others.
// It is not ok for the admin, or if it would have to read more than so many rows.
func (s *listing) audienceRepos(owner string, budget int) (ids []uint32, ok bool) {
	if s.scope.reader.Admin {
		return nil, false
	}
	for from, to := range s.audienceRanges(owner) {
		for k, stamped := range s.catalog.Rows.Between(from, to) {
			if budget == 0 {
				return nil, false
			}
			budget--
			id := rows.ReadID(k[len(audiences.Key(0)):])
			if len(s.catalog.Rows.Version(k, stamped, s.scope.content)) > 0 && s.includes(id) {
				ids = append(ids, id)
			}
		}
	}
	return ids, true
}

// audienceRanges yields the ranges of keys of the caller's reader lists, and then of public repositories. An owner of "" is any.
func (s *listing) audienceRanges(owner string) iter.Seq2[rows.Key, rows.Key] {
	return func(yield func(from, to rows.Key) bool) {
		under := func(prefix rows.Key) bool { return yield(prefix, prefix.End()) }
		ownerID := s.catalog.Repos.OwnerID(owner)
		if owner != "" && ownerID == 0 {
			return
		}
		for lists := s.scope.then.Lists.Iterator(); lists.HasNext(); {
			word := access.Private(lists.Next())
			if (owner == "" || s.catalog.Table.Owner(word) == ownerID) && !under(audiences.Key(word)) {
				return
			}
		}
		if owner == "" {
			yield(audiences.Key(access.Public(0, 0)), rows.In(rows.TableAudience).End())
		} else {
			under(audiences.Key(access.Public(ownerID, 0)))
		}
	}
}
