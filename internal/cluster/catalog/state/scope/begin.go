package scope

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"github.com/RoaringBitmap/roaring/v2"
	"github.com/cespare/xxhash/v2"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/cluster/catalog/state/damage"
	"github.com/spur-search/spur/internal/cluster/catalog/state/fold"
	"github.com/spur-search/spur/internal/cluster/catalog/state/identity"
	"github.com/spur-search/spur/internal/index/access"
	"github.com/spur-search/spur/internal/search/query"
	"github.com/spur-search/spur/internal/wire"
)

// snapshot returns the epoch that a request asks for, or the visible one for 0.
func (v *Sources) snapshot(epoch uint64) (uint64, error) {
	if epoch == 0 {
		return v.Meta.Visible, nil
	}
	if epoch < v.oldestSnapshot() || epoch > v.Meta.Visible {
		return 0, errSnapshotExpired()
	}
	return epoch, nil
}

func (v *Sources) oldestSnapshot() uint64 {
	return max(v.Meta.SnapshotHorizon, v.Meta.GenerationStart, v.Meta.FormatStart)
}

func errSnapshotExpired() error {
	return api.Errorf(api.CodeSnapshotExpired, "Search again from the first page.", "that snapshot is no longer kept")
}

// Begin fixes a search's epochs, rights and scope. q is req.Query parsed, or nil if that is empty.
func (v *View) Begin(req *wire.BeginRequest, q *query.Query, at time.Time) (*wire.BeginResponse, error) {
	who, err := v.catalog.Identity.CallerOf(req.Credentials, at)
	if err != nil {
		return nil, err
	}
	if q != nil && len(who.PushOwners) > 0 {
		return nil, identity.ErrPushOnly()
	}
	wanted := req.Snapshot
	if wanted == 0 && req.BeforeRefilings {
		wanted = v.catalog.Refilings.LastWithNone(v.catalog.Meta.Visible)
		if req.OnlyDeletions {
			wanted = v.catalog.Refilings.LastWithNoDeletion(v.catalog.Meta.Visible)
		}
	}
	content, err := v.catalog.snapshot(wanted)
	if err != nil {
		return nil, err
	}
	view := &wire.View{Query: req.Query, ContentEpoch: content, AccessEpoch: v.catalog.Meta.Visible, User: xxhash.Sum64String(who.User)}
	view.History, view.AccessHash = v.catalog.Meta.Cluster.History(), v.catalog.Lineage.Hash(v.catalog.Meta.Visible)
	resp := &wire.BeginResponse{Cluster: v.catalog.Meta.Cluster, View: view, User: who.User, PushOwners: who.PushOwners, Head: v.catalog.Meta.Epoch, Leader: v.catalog.Meta.Leader, Format: v.catalog.Meta.Format}
	resp.HeadHash, resp.ContentHash = fold.ShortHash(v.catalog.Meta), v.catalog.Lineage.Hash(content)
	resp.Spread, resp.LogTimeMs = v.catalog.Spread, v.catalog.Meta.LogTimeMs()
	if v.catalog.Table.Has(req.Known, req.KnownHash) {
		resp.Changed, resp.ListsChanges = v.catalog.Repos.ChangedAfter(req.Known)
	}
	if q == nil {
		return resp, nil
	}
	s := v.catalog.newScope(who, content, v.catalog.Meta.Visible)
	s.repoIDs, s.isOfWatch = req.RepoIds, req.ForWatch
	if !v.catalog.Meta.HasFormat(query.OversizedFormat) && slices.ContainsFunc(q.Terms, func(t query.Term) bool { return t.Kind == query.Oversized }) {
		return nil, api.Errorf(api.CodeInvalidQuery, "Run 'spur upgrade finish'.", "until its upgrade is finished, this cluster doesn't know is:oversized")
	}
	if err := s.resolve(q, req.Effort); err != nil {
		return nil, err
	}
	s.waiting = s.newWaitingFor(who)
	ofRepos := s
	if s, err = s.ofHistories(); err != nil {
		return nil, err
	}
	view.OfHistories = q.History
	ranker, opening := s.ranker()
	view.Reader, view.Opening, view.Withheld, view.Filed = encodeCaller(ranker), opening, s.withheld, s.filed
	if s.content != s.access {
		view.Reader, view.Ranker = encodeCaller(s.reader), view.Reader
	}
	view.Format = v.catalog.Meta.Format
	s.addFirstPage(view, who, s.firstPageEpoch(req))
	if req.NewQuery && len(req.RepoIds) == 0 && ofRepos.namesHaveMoved() {
		return nil, api.Errorf(api.CodeSnapshotExpired, "Search again, without the snapshot.", "a repository that the query names has been renamed since that snapshot")
	}
	if q.HasRefs() {
		if err := s.chooseRefs(); err != nil {
			return nil, err
		}
	}
	view.Damaged, resp.Damaged, resp.DamagedRepos = s.damaged()
	view.DamagedSince, err = s.damagedSince(req.RankedAt)
	if err != nil {
		return nil, err
	}
	if err := s.rankByWithheldSince(view, req.RankedAt); err != nil {
		return nil, err
	}
	if len(req.KnownDamaged) > 0 && bytes.Equal(req.KnownDamaged, view.Damaged.GetHash()) {
		view.Damaged = &wire.RepoSet{Hash: req.KnownDamaged}
	}
	for _, term := range s.terms {
		view.Names = append(view.Names, term.id)
	}
	view.Groups = s.encodeGroups()
	s.addSelection(resp)
	resp.Absent, resp.Lag, resp.Stale = s.absent(), s.lag(at), ofRepos.stale(at)
	s.addWithheldHistories(resp)
	s.addHistoryCounts(resp, ofRepos)
	if req.FirstPageEpoch >= content && req.FirstPageEpoch < s.access {
		view.NotesLost = true
		if err := v.catalog.newScope(who, content, req.FirstPageEpoch).widen(resp, q, req.Effort); err != nil {
			return nil, err
		}
	}
	s.waiting.report(resp)
	return resp, nil
}

// firstPageEpoch lets a search that began before the upgrade keep its order, until its snapshot expires.
func (vp *viewpoint) firstPageEpoch(req *wire.BeginRequest) uint64 {
	isLaterPage := req.RankedAt != 0
	if isLaterPage && vp.content < vp.catalog.Meta.SignedCursorsFrom {
		return cmp.Or(req.FirstPageEpoch, vp.content)
	}
	return cmp.Or(req.FirstPageEpoch, vp.access)
}

// addFirstPage gives a view the rights that its caller had at the search's first page, if the first page came after the
// snapshot.
func (vp *viewpoint) addFirstPage(view *wire.View, who identity.Caller, epoch uint64) {
	epoch = min(epoch, vp.access)
	if epoch <= vp.content {
		return
	}
	view.FirstPageEpoch = epoch
	if epoch == vp.access {
		return
	}
	lists := wire.EncodeBitmap(vp.catalog.rightsAt(who, epoch).Lists)
	if !bytes.Equal(lists, view.Reader.Lists) {
		view.FirstPageReader = &wire.Caller{Admin: who.Admin, Lists: lists}
	}
}

// widen has a later page ask the shards of its first, whose scope this is, since only they can tell what the caller has lost.
// A name that was found then doesn't count as absent.
func (s *scope) widen(later *wire.BeginResponse, q *query.Query, effort wire.BeginRequest_Effort) error {
	if err := s.resolve(q, effort); err != nil {
		return err
	}
	s, err := s.ofHistories()
	if err != nil {
		return err
	}
	if q.HasRefs() {
		if err := s.chooseRefs(); err != nil {
			return err
		}
	}
	first := &wire.BeginResponse{View: &wire.View{}}
	s.addSelection(first)
	later.Scoped, later.Shards, later.Absent = first.Scoped, first.Shards, s.absent()
	later.RefsUs += first.RefsUs
	return nil
}

// addSelection says what the query's names select, and which shards have that.
func (s *scope) addSelection(resp *wire.BeginResponse) {
	var shards *roaring.Bitmap
	resp.RefsUs = uint64(s.groupsWork.Microseconds())
	if c := s.choice; c != nil {
		resp.View.Refs, resp.Named, shards = c.encode(), c.named(), c.shards()
		resp.UnnamedBranch, resp.ManyOtherBranches = c.findUnnamed()
		resp.RefsUs += uint64(c.work.Microseconds())
	} else {
		resp.Named, shards = s.named(), s.shards()
	}
	if shards != nil {
		resp.Scoped, resp.Shards = true, shards.ToArray()
	}
}

func encodeCaller(r access.Reader) *wire.Caller {
	lists := wire.EncodeBitmap(r.Lists)
	return &wire.Caller{Admin: r.Admin, Lists: lists, ListsHash: damage.HashIfLong(lists)}
}

// Describe names the repositories of a search's results that the caller may read.
func (v *View) Describe(req *wire.DescribeRequest) (*wire.DescribeResponse, error) {
	if _, err := v.catalog.snapshot(req.ContentEpoch); err != nil {
		return nil, err
	}
	if !v.catalog.Table.Has(req.AccessEpoch, req.AccessHash) {
		return nil, errSnapshotExpired()
	}
	who := identity.Caller{Admin: req.Admin, User: req.User}
	s := v.catalog.newScope(who, req.ContentEpoch, req.AccessEpoch)
	first := s
	if req.FirstPageEpoch != 0 && req.FirstPageEpoch != req.AccessEpoch {
		first = v.catalog.newScope(who, req.ContentEpoch, req.FirstPageEpoch)
	}
	resp := &wire.DescribeResponse{Head: v.catalog.Meta.Epoch, Leader: v.catalog.Meta.Leader}
	for _, id := range req.Repos {
		if repo := s.describe(id); repo != nil && !s.withholds(id) && first.mayRead(id) {
			resp.Repos = append(resp.Repos, repo)
		}
	}
	return resp, nil
}
