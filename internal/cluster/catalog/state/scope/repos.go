package scope

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/base/limits"
	"github.com/spur-search/spur/internal/cluster/catalog/state/fold"
	"github.com/spur-search/spur/internal/cluster/catalog/state/identity"
	"github.com/spur-search/spur/internal/cluster/catalog/state/pushqueue"
	"github.com/spur-search/spur/internal/cluster/catalog/state/repos"
	"github.com/spur-search/spur/internal/cluster/catalog/state/rows"
	"github.com/spur-search/spur/internal/wire"
)

// ownersBacklog is what one owner has pending.
type ownersBacklog struct{ bytes, work uint64 }

// backlogOf adds up the backlog once for each epoch, since every push of an import asks, and thousands are pending.
func (v *Sources) backlogOf(owner uint32) ownersBacklog {
	v.Memo.addingUp.Do(func() {
		v.Memo.backlogs = map[uint32]ownersBacklog{}
		for _, push := range v.Backlog.InOrder {
			owner := v.Table.Owner(v.Table.Word(push.Push.Repo, rows.Now))
			sum := v.Memo.backlogs[owner]
			v.Memo.backlogs[owner] = ownersBacklog{sum.bytes + push.Push.Bytes, sum.work + pushqueue.WorkOf(push)}
		}
	})
	return v.Memo.backlogs[owner]
}

// addBacklog tells a gateway how much is pending, and how much of that is of a name's owner.
func (v *Sources) addBacklog(name string, resp *wire.GetRepoResponse) {
	resp.PendingBytes = v.Backlog.Bytes - v.Backlog.Largest
	if len(v.Backlog.InOrder) == 0 {
		return
	}
	own := v.backlogOf(v.Repos.IDOfOwnerOf(name))
	resp.OwnerHasMuch = own.work > pushqueue.LittleWork
	if !resp.OwnerHasMuch {
		resp.BulkRate = new(float32(v.PushRates.BulkOfOthers))
	}
	if resp.PendingBytes > limits.LeastBacklogBytes {
		resp.OthersPendingBytes = resp.PendingBytes - min(resp.PendingBytes, own.bytes)
	}
}

// MaxListedBytes ends a page of repositories early, if they have many readers.
const MaxListedBytes = 4 << 20

// GetRepo returns a repository's current row, with its watermark at a snapshot.
// The caller must be able to read it now, and if it existed at the snapshot, then too.
func (v *View) GetRepo(req *wire.GetRepoRequest, at time.Time) (*wire.GetRepoResponse, error) {
	who, err := v.catalog.Identity.Authenticate(req.Credentials, at)
	if err != nil {
		return nil, err
	}
	epoch, err := v.catalog.snapshot(req.Snapshot)
	if err != nil {
		return nil, err
	}
	resp := &wire.GetRepoResponse{Cluster: v.catalog.Meta.Cluster, Epoch: epoch, Head: v.catalog.Meta.Epoch}
	resp.Format = v.catalog.Meta.Format
	rates := v.catalog.PushRates
	resp.PushRate, resp.FloodRate, resp.BulkRate = float32(rates.Usual), float32(rates.InFlood), new(float32(rates.Bulk))
	if who.Admin {
		v.catalog.addBacklog(req.Name, resp)
	}
	resp.Spread = v.catalog.Spread
	resp.Hash, resp.HeadHash = v.catalog.Lineage.Hash(epoch), fold.ShortHash(v.catalog.Meta)
	resp.StoreMarker = v.catalog.Meta.StoreMarker
	s := v.catalog.newScope(who, epoch, v.catalog.Meta.Epoch)
	if parent, ref := api.SplitLongName(req.Name); ref != "" {
		s.addParent(parent, resp)
		if resp.Parent == nil {
			return resp, nil
		}
	}
	repo := v.catalog.Repos.Named(req.Name)
	if repo == nil || !s.mayKnow(repo.Id) {
		return resp, nil
	}
	if resp.Parent != nil {
		repo = repos.WithSettings(repo, resp.Parent)
	}
	if req.WithRefs {
		resp.Refs = s.listRefs(repo.Id, at)
	}
	if req.WithArrivals && who.Admin {
		resp.Arrivals = v.catalog.Repos.Arrivals(repo.Id, v.catalog.Meta.RecordsFrom)
	}
	resp.Repo, resp.HeldBack = repo, s.withholds(repo.Id)
	resp.Damaged, resp.NeedsFullPush = v.catalog.Damage.Has(repo.Id, epoch), v.catalog.Damage.NeedsFullPush(repo.Id)
	if resp.NeedsFullPush && who.Admin {
		resp.KeptBundles = v.catalog.Damage.KeptBundles(repo.Id)
	}
	resp.LagSeconds = s.setWatermarks([]*wire.Repo{repo}, at)[repo.Id]
	synced := cmp.Or(resp.Parent, repo)
	resp.Mirrored = v.catalog.Mirrors.Describe([]*wire.Repo{synced}, at)[synced.Id]
	return resp, nil
}

// setWatermarks gives current rows the indexed commits that the caller sees at the snapshot. It returns, by id, the lag
// of each repository that is behind.
func (s *scope) setWatermarks(repos []*wire.Repo, at time.Time) map[uint32]float64 {
	lag := map[uint32]float64{}
	for _, repo := range repos {
		s.addHistoryState(repo)
		repo.Indexed = nil
		if !s.withholds(repo.Id) {
			repo.Indexed = s.catalog.Repos.Brief(repo.Id, s.content).GetIndexed()
		}
		if repo.Indexed.GetNumber() < repo.Acknowledged.GetNumber() {
			lag[repo.Id] = 0
		}
	}
	if len(lag) == 0 {
		return nil
	}
	pending := map[uint32][]*pushqueue.Pending{}
	for id := range lag {
		pending[id] = s.catalog.Backlog.ByRepo[id]
	}
	isBehind := func(id uint32) bool {
		_, found := pending[id]
		return found
	}
	for repo := range s.catalog.findWaiting(s.content, pending, isBehind) {
		lag[repo.id] = max(0, at.Sub(repo.since).Seconds())
	}
	for r := range s.catalog.Refilings.At(s.content) {
		if seconds, behind := lag[r.Repo]; behind && seconds == 0 {
			lag[r.Repo] = s.catalog.Meta.TimeSince(r.BeganAgeUs).Seconds()
		}
	}
	return lag
}

// ListRepos returns the next repositories by id: as they were at a snapshot, or without one, as GetRepo gives them to the admin.
func (v *View) ListRepos(req *wire.ListReposRequest, at time.Time) (*wire.ListReposResponse, error) {
	epoch, err := v.catalog.snapshot(req.Snapshot)
	if err != nil {
		return nil, err
	}
	resp := &wire.ListReposResponse{Epoch: epoch, Format: v.catalog.Meta.Format}
	size := 0
	for id, repo := range v.catalog.Repos.Between(req.After, math.MaxUint32, cmp.Or(req.Snapshot, rows.Now)) {
		if req.WithoutRefs && wire.IsRef(id) {
			break
		}
		if repo != nil {
			resp.Repos = append(resp.Repos, repo)
			size += repo.SizeVT()
			resp.More = len(resp.Repos) >= int(min(req.Limit, fold.MaxListed)) || size >= MaxListedBytes
			if resp.More {
				break
			}
		}
	}
	resp.Damaged = v.catalog.Damage.Among(resp.Repos, epoch)
	if req.Snapshot == 0 {
		resp.LagSeconds = v.catalog.newScope(identity.Caller{Admin: true}, epoch, v.catalog.Meta.Epoch).setWatermarks(resp.Repos, at)
		resp.Mirrored = v.catalog.Mirrors.Describe(resp.Repos, at)
	}
	return resp, nil
}

// addParent completes the answer about a long name, unless the caller can't read its repository.
func (s *scope) addParent(name string, resp *wire.GetRepoResponse) {
	parent := s.catalog.Repos.ID(name)
	if !s.mayKnow(parent) {
		return
	}
	resp.Parent = s.catalog.Repos.At(parent, rows.Now)
	s.addHistoryState(resp.Parent)
	if s.reader.Admin {
		resp.RefTotals, resp.AllRefFiles = s.catalog.Repos.RefTotals(parent), s.catalog.Meta.RefFiles
	}
}

// listRefs returns the current rows of a repository's refs, with their watermarks at the snapshot.
func (s *scope) listRefs(parent uint32, at time.Time) *wire.ListReposResponse {
	refs := slices.DeleteFunc(s.catalog.Repos.RefsOf(parent), func(ref *wire.Repo) bool { return ref.Unconfirmed && !s.reader.Admin })
	return &wire.ListReposResponse{Repos: refs, Epoch: s.content, LagSeconds: s.setWatermarks(refs, at), Damaged: s.catalog.Damage.Among(refs, s.content)}
}
