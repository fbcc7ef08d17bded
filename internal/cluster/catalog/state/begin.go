package state

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"time"

	"github.com/RoaringBitmap/roaring/v2"
	"github.com/cespare/xxhash/v2"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/index/access"
	"github.com/spur-search/spur/internal/search/query"
	"github.com/spur-search/spur/internal/wire"
)

// longSet is the size from which a set costs a gateway more to send than to name.
const longSet = 1024

// snapshot returns the epoch that a request asks for, or the visible one for 0.
func (v *View) snapshot(epoch uint64) (uint64, error) {
	if epoch == 0 {
		return v.meta.Visible, nil
	}
	if epoch < v.oldestSnapshot() || epoch > v.meta.Visible {
		return 0, errSnapshotExpired()
	}
	return epoch, nil
}

func (v *View) oldestSnapshot() uint64 {
	return max(v.meta.SnapshotHorizon, v.meta.GenerationStart, v.meta.FormatStart)
}

func errSnapshotExpired() error {
	return api.Errorf(api.CodeSnapshotExpired, "Search again from the first page.", "that snapshot is no longer kept")
}

// Begin fixes a search's epochs, rights and scope. q is req.Query parsed, or nil if that is empty.
func (v *View) Begin(req *wire.BeginRequest, q *query.Query, at time.Time) (*wire.BeginResponse, error) {
	who, err := v.identify(req.Credentials, at)
	if err != nil {
		return nil, err
	}
	if q != nil && len(who.pushOwners) > 0 {
		return nil, ErrPushOnly()
	}
	wanted := req.Snapshot
	if wanted == 0 && req.BeforeRefilings {
		wanted = v.refilings.lastWithNone(v.meta.Visible)
		if req.OnlyDeletions {
			wanted = v.lastWithNoDeletion(v.meta.Visible)
		}
	}
	content, err := v.snapshot(wanted)
	if err != nil {
		return nil, err
	}
	view := &wire.View{Query: req.Query, ContentEpoch: content, AccessEpoch: v.meta.Visible, User: xxhash.Sum64String(who.user)}
	view.History, view.AccessHash = v.meta.Cluster.History(), v.Hash(v.meta.Visible)
	resp := &wire.BeginResponse{Cluster: v.meta.Cluster, View: view, User: who.user, PushOwners: who.pushOwners, Head: v.meta.Epoch, Leader: v.meta.Leader, Format: v.meta.Format}
	resp.HeadHash, resp.ContentHash = shortHash(v.meta), v.Hash(content)
	if v.table.Has(req.Known, req.KnownHash) {
		resp.Changed, resp.ListsChanges = v.changedAfter(req.Known)
	}
	if q == nil {
		return resp, nil
	}
	s := v.newScope(who, content, v.meta.Visible)
	ranker, opening := s.withOpening()
	view.Reader, view.Opening, view.Withheld, view.Filed = encodeCaller(ranker), opening, s.withheld, s.filed
	if s.content != s.access {
		view.Reader, view.Ranker = encodeCaller(s.reader), view.Reader
	}
	if v.HasFormat(6) {
		view.LinesByLocation, view.RanksByAllNames, view.Format = true, true, v.meta.Format
		s.addFirstPage(view, who, s.firstPageEpoch(req))
	}
	s.repoIDs = req.RepoIds
	s.resolve(q)
	if req.NewQuery && len(req.RepoIds) == 0 && s.namesHaveMoved() {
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
	if len(req.KnownDamaged) > 0 && bytes.Equal(req.KnownDamaged, view.Damaged.GetHash()) {
		view.Damaged = &wire.RepoSet{Hash: req.KnownDamaged}
	}
	for _, term := range s.terms {
		view.Names = append(view.Names, term.id)
	}
	s.addSelection(resp)
	resp.Absent, resp.Lag, resp.Stale = s.absent(), s.lag(at), s.stale(at)
	if req.FirstPageEpoch >= content && req.FirstPageEpoch < s.access {
		view.NotesLost = true
		if err := v.newScope(who, content, req.FirstPageEpoch).widen(resp, q); err != nil {
			return nil, err
		}
	}
	return resp, nil
}

// firstPageEpoch lets a search that began before the upgrade keep its order, until its snapshot expires.
func (s *scope) firstPageEpoch(req *wire.BeginRequest) uint64 {
	isLaterPage := req.RankedAt != 0
	if isLaterPage && s.content < s.meta.SignedCursorsFrom {
		return cmp.Or(req.FirstPageEpoch, s.content)
	}
	return cmp.Or(req.FirstPageEpoch, s.access)
}

// addFirstPage gives a view the rights that its caller had at the search's first page, if that came after the snapshot.
func (s *scope) addFirstPage(view *wire.View, who caller, epoch uint64) {
	epoch = min(epoch, s.access)
	if epoch <= s.content {
		return
	}
	view.FirstPageEpoch = epoch
	if epoch == s.access {
		return
	}
	lists := wire.EncodeBitmap(s.rightsAt(who, epoch).Lists)
	if !bytes.Equal(lists, view.Reader.Lists) {
		view.FirstPageReader = &wire.Caller{Admin: who.admin, Lists: lists}
	}
}

// widen has a later page ask the shards of its first, whose scope this is, since only they can tell what the caller has lost.
// A name that was found then doesn't count as absent.
func (s *scope) widen(later *wire.BeginResponse, q *query.Query) error {
	s.resolve(q)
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
	if c := s.choice; c != nil {
		resp.View.Refs, resp.Named, shards = c.encode(), c.named(), c.shards()
		resp.UnnamedBranch, resp.ManyOtherBranches = c.findUnnamed()
		resp.RefsUs = uint64(c.work.Microseconds())
	} else {
		resp.Named, shards = s.named(), s.shards(s.query.Root)
	}
	if shards != nil {
		resp.Scoped, resp.Shards = true, shards.ToArray()
	}
}

func encodeCaller(r access.Reader) *wire.Caller {
	lists := wire.EncodeBitmap(r.Lists)
	return &wire.Caller{Admin: r.Admin, Lists: lists, ListsHash: hashIfLong(lists)}
}

func hashIfLong(set []byte) []byte {
	if len(set) < longSet {
		return nil
	}
	sum := sha256.Sum256(set)
	return sum[:]
}

// Describe names the repositories of a search's results that the caller may read.
func (v *View) Describe(req *wire.DescribeRequest) (*wire.DescribeResponse, error) {
	if _, err := v.snapshot(req.ContentEpoch); err != nil {
		return nil, err
	}
	if !v.table.Has(req.AccessEpoch, req.AccessHash) {
		return nil, errSnapshotExpired()
	}
	who := caller{admin: req.Admin, user: req.User}
	s := v.newScope(who, req.ContentEpoch, req.AccessEpoch)
	first := s
	if req.FirstPageEpoch != 0 && req.FirstPageEpoch != req.AccessEpoch {
		first = v.newScope(who, req.ContentEpoch, req.FirstPageEpoch)
	}
	resp := &wire.DescribeResponse{Head: v.meta.Epoch, Leader: v.meta.Leader}
	for _, id := range req.Repos {
		if repo := s.describe(id); repo != nil && !s.withholds(id) && first.mayRead(id) {
			resp.Repos = append(resp.Repos, repo)
		}
	}
	return resp, nil
}
