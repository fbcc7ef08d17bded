package state

import (
	"cmp"
	"time"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/base/limits"
	"github.com/spur-search/spur/internal/wire"
)

const (
	// maxListed and maxUpdateBytes keep one answer to about a megabyte.
	maxListed      = 1000
	maxUpdateBytes = 1 << 20
	// maxListedBytes ends a page of repositories early, if they have many readers.
	maxListedBytes = 4 << 20
)

// GetRepo returns a repository's current row, with its watermark at a snapshot.
// The caller must be able to read it now, and if it existed at the snapshot, then too.
func (v *View) GetRepo(req *wire.GetRepoRequest, at time.Time) (*wire.GetRepoResponse, error) {
	who, err := v.authenticate(req.Credentials, at)
	if err != nil {
		return nil, err
	}
	epoch, err := v.snapshot(req.Snapshot)
	if err != nil {
		return nil, err
	}
	resp := &wire.GetRepoResponse{Cluster: v.meta.Cluster, Epoch: epoch, Head: v.meta.Epoch, PendingBytes: v.backlog.bytes - v.backlog.largest}
	resp.KeepsSizeBounds = v.HasFormat(6)
	if resp.PendingBytes > limits.LeastBacklogBytes {
		resp.OthersPendingBytes = resp.PendingBytes - min(resp.PendingBytes, v.pendingBytesOf(v.IDOfOwnerOf(req.Name)))
	}
	resp.Hash, resp.HeadHash = v.Hash(epoch), shortHash(v.meta)
	resp.PushRate, resp.FloodRate, resp.StoreMarker = float32(v.pushRates.usual), float32(v.pushRates.inFlood), v.meta.StoreMarker
	s := v.newScope(who, epoch, v.meta.Epoch)
	if parent, ref := api.SplitLongName(req.Name); ref != "" {
		s.addParent(parent, resp)
		if resp.Parent == nil {
			return resp, nil
		}
	}
	repo := v.repoNamed(req.Name)
	if repo == nil || !s.mayKnow(repo.Id) {
		return resp, nil
	}
	if resp.Parent != nil {
		repo = WithSettings(repo, resp.Parent)
	}
	if req.WithRefs {
		resp.Refs = s.listRefs(repo.Id, at)
	}
	resp.Repo, resp.HeldBack = repo, s.withholds(repo.Id)
	resp.Damaged, resp.NeedsFullPush = v.Damaged(repo.Id, epoch), v.needsFullPush(repo.Id)
	if resp.NeedsFullPush && who.admin {
		resp.KeptBundles = v.keptBundles(repo.Id)
	}
	resp.LagSeconds = s.setWatermarks([]*wire.Repo{repo}, at)[repo.Id]
	synced := cmp.Or(resp.Parent, repo)
	resp.Mirrored = v.mirrors.describe([]*wire.Repo{synced}, at)[synced.Id]
	return resp, nil
}

// setWatermarks gives current rows the indexed commits that the caller sees at the snapshot. It returns the lag of those that are behind, by id.
func (s *scope) setWatermarks(repos []*wire.Repo, at time.Time) map[uint32]float64 {
	lag := map[uint32]float64{}
	for _, repo := range repos {
		repo.Indexed = nil
		if !s.withholds(repo.Id) {
			repo.Indexed = s.briefRepo(repo.Id, s.content).GetIndexed()
		}
		if repo.Indexed.GetNumber() < repo.Acknowledged.GetNumber() {
			lag[repo.Id] = 0
		}
	}
	if len(lag) == 0 {
		return nil
	}
	for repo := range s.waiting(s.content) {
		if seconds, behind := lag[repo.id]; behind {
			lag[repo.id] = max(seconds, at.Sub(repo.since).Seconds())
		}
	}
	for r := range s.refilings.at(s.content) {
		if seconds, behind := lag[r.Repo]; behind && seconds == 0 {
			lag[r.Repo] = s.timeSince(r.BeganAgeUs).Seconds()
		}
	}
	return lag
}

// damagedAmong returns the ids of those that are withheld at an epoch.
func (v *View) damagedAmong(repos []*wire.Repo, epoch uint64) (ids []uint32) {
	for _, repo := range repos {
		if v.Damaged(repo.Id, epoch) {
			ids = append(ids, repo.Id)
		}
	}
	return ids
}

// ListRepos returns the next repositories by id: as they were at a snapshot, or without one, as GetRepo gives them to the admin.
func (v *View) ListRepos(req *wire.ListReposRequest, at time.Time) (*wire.ListReposResponse, error) {
	epoch, err := v.snapshot(req.Snapshot)
	if err != nil {
		return nil, err
	}
	resp := &wire.ListReposResponse{Epoch: epoch}
	size := 0
	for k, stamped := range v.between(repoKey(req.After).end(), in(tableRepo).end()) {
		if req.WithoutRefs && wire.IsRef(readID(k[1:])) {
			break
		}
		if repo := v.decodeRepo(v.version(k, stamped, cmp.Or(req.Snapshot, now))); repo != nil {
			resp.Repos = append(resp.Repos, repo)
			size += repo.SizeVT()
			resp.More = len(resp.Repos) >= int(min(req.Limit, maxListed)) || size >= maxListedBytes
			if resp.More {
				break
			}
		}
	}
	resp.Damaged = v.damagedAmong(resp.Repos, epoch)
	if req.Snapshot == 0 {
		resp.LagSeconds = v.newScope(caller{admin: true}, epoch, v.meta.Epoch).setWatermarks(resp.Repos, at)
		resp.Mirrored = v.mirrors.describe(resp.Repos, at)
	}
	return resp, nil
}

// Searchable reports whether every search from now on sees a push. That is an
// error once searches see that its repository is deleted, or once that is damaged with no full push on the way.
func (v *View) Searchable(req *wire.AwaitPushRequest) (bool, error) {
	if v.meta.Epoch < req.Accepted {
		return false, nil // Its id may yet be free, or an earlier ref's.
	}
	if v.needsFullPush(req.Repo) {
		return false, api.Errorf(api.CodeBaseMismatch, "Send a full push.", "the repository has lost data")
	}
	// Each waiter asks again after every entry, so this reads no row while the push is pending.
	pending := v.backlog.byRepo[req.Repo]
	if len(pending) > 0 && pending[0].Commit.Number <= req.PushNumber || v.awaitsRefiling(req) {
		return false, nil
	}
	if v.Repo(req.Repo, v.meta.Visible).GetIndexed().GetNumber() >= req.PushNumber && !v.Damaged(req.Repo, v.meta.Visible) {
		return true, nil
	}
	wasMade := wire.IsRef(req.Repo) || req.Repo <= v.meta.LastRepo
	if wasMade && v.table.Word(req.Repo, now) == 0 && v.table.Word(req.Repo, v.meta.Visible) == 0 {
		return false, api.Errorf(api.CodeNotFound, "Push it again to create it anew.", "the repository was deleted")
	}
	return false, nil
}

// ShardsOf returns the shards that a push must reach.
func (v *View) ShardsOf(req *wire.AwaitPushRequest) ([]uint32, error) {
	serving := v.meta.Cluster.Serving()
	if req.Shards == nil || req.Shards.Touched == nil {
		return ShardsOf(v.Repo(req.Repo, now)).In(serving.Span).ToArray(), nil
	}
	touched, err := wire.DecodeBitmap(req.Shards.Touched)
	if err != nil {
		return nil, err
	}
	return serving.Overlapping(touched).ToArray(), nil
}

// Updates returns the next updates after an epoch.
func (v *View) Updates(after uint64) ([]*wire.Update, error) {
	if after < v.meta.LogFloor {
		return nil, api.Errorf(api.CodeSnapshotExpired, "Restore from a checkpoint.", "the log no longer reaches back to epoch %d", after)
	}
	var updates []*wire.Update
	size := 0
	for _, value := range v.between(in(tableUpdate).epoch(after+1), in(tableUpdate).end()) {
		update := &wire.Update{}
		v.decode(value, update)
		if len(updates) == 0 && update.Previous() != after {
			return nil, api.Errorf(api.CodeSnapshotExpired, "Restore from a checkpoint.", "epoch %d was lost in a recovery", after)
		}
		update.History, update.Format = v.meta.Cluster.History(), v.meta.Format
		updates = append(updates, update)
		size += len(value)
		if size >= maxUpdateBytes {
			break
		}
	}
	return updates, nil
}

// PendingPushes counts the pushes that searches don't see yet.
func (v *View) PendingPushes() int {
	n := len(v.backlog.publishedAfter(v.meta.Visible))
	for _, queue := range v.backlog.byRepo {
		n += len(queue)
	}
	return n
}

// ResultOf returns the result of a command that was applied lately, or else nil.
func (v *View) ResultOf(id []byte) *wire.Result {
	result := &wire.Result{}
	if !v.get(resultKey(id), result) {
		return nil
	}
	return result
}

// ShortensReaders reports whether a change leaves a repository fewer readers than it has.
func (v *View) ShortensReaders(c *wire.SetRepo) bool {
	return c.Readers != nil && len(c.Readers.Principals) < len(v.repoNamed(c.Name).GetReaders())
}
