package state

import (
	"cmp"

	"github.com/RoaringBitmap/roaring/v2"
	"google.golang.org/protobuf/proto"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/base/sharding"
	"github.com/spur-search/spur/internal/cluster/catalog/state/fold"
	"github.com/spur-search/spur/internal/cluster/catalog/state/objects"
	"github.com/spur-search/spur/internal/cluster/catalog/state/origins"
	"github.com/spur-search/spur/internal/cluster/catalog/state/repos"
	"github.com/spur-search/spur/internal/cluster/catalog/state/rows"
	"github.com/spur-search/spur/internal/wire"
)

// accept is the point at which a push is durable: its objects were stored first,
// and from here on they are held.
func (t *txn) accept(c *wire.Accept, askedAt uint64, result *wire.Result) *api.Error {
	repo := t.repos.TargetOf(c)
	// The repository has been renamed. That rename may have been abandoned before this push began, and must not take
	// the push along.
	if t.repos.ID(c.Name) != repo.GetId() {
		return repos.ErrChangedMeanwhile(c.Name)
	}
	var parent *wire.Repo
	if name, ref := api.SplitLongName(c.Name); ref != "" {
		parent = t.repos.Named(name)
		if err := t.admitToRef(repo, parent, c); err != nil {
			return err
		}
	}
	last := repo.GetAcknowledged()
	if c.Repeat || repo.GetId() != c.Repo || !repos.FollowsLast(c, last) {
		if repos.IsAcknowledged(repo, c.Commit) {
			return t.acceptRepeat(parent, repo, c, askedAt, result) // Or a twin of this request got there first.
		}
		// A write of settings may have created the repository meanwhile. The push still applies if the repository is
		// empty.
		if c.Repeat || c.Repo != 0 || last != nil {
			return repos.ErrChangedMeanwhile(c.Name)
		}
	}
	refsBefore := t.meta.Refs
	row, readmits, err := t.acknowledge(parent, repo, c)
	if err != nil {
		return err
	}
	if t.meta.Refs < refsBefore {
		result.Version = repo.Version // So the answer waits until searches no longer see those refs.
	}
	t.damage.AcceptWhileDamaged(row.Push, c.Replaces)
	t.queuePush(row, last, result)
	if readmits {
		t.readmit(c.Name, result)
	}
	return nil
}

// acknowledge makes a push the last commit of a repository, which it creates if that is nil. It returns the push's row, or why it is refused.
// parent and readmits are as for takeEvidence.
func (t *txn) acknowledge(parent, repo *wire.Repo, c *wire.Accept) (_ *wire.PushRow, readmits bool, _ *api.Error) {
	last := repo.GetAcknowledged()
	if err := cmp.Or(CheckCreates(repo, c), origins.CheckSource(repo, c), t.checkEvidence(repo, c), t.checkDependencies(c, last)); err != nil {
		return nil, false, err
	}
	touched, err := wire.DecodeBitmap(c.Shards)
	// A shard reads its own slice or an ancestor's. It would overlook a slice that was cut for its halves.
	if err != nil || !t.meta.Cluster.Slicing().HasHadAll(touched) {
		return nil, false, api.Errorf(api.CodeInvalidRequest, "Check that the gateway belongs to this cluster.", "the push names a shard that doesn't exist")
	}
	repo, refusal := t.makeRoom(repo, c)
	if refusal != nil {
		return nil, false, refusal
	}
	replacesLost := repo.Withdrawn && c.Commit.Id != last.GetId()
	readmits = t.takeEvidence(parent, repo, c)
	t.repos.NotePush(repo, t.meta.Epoch)
	t.followPush(repo, c, origins.MovesSource(repo, c))
	if !origins.MovesSource(repo, c) {
		c.Commit.Branch = cmp.Or(c.Commit.Branch, last.GetBranch())
	}
	t.dropOldSource(repo, c)
	if last == nil && repo.Version == 0 || origins.ChangesSource(repo, c) {
		origins.TakeSource(repo, c)
		repo.Version = t.entry.Version()
	}
	touched.Or(t.shardsToKeep(repo, c))
	c.Commit.Number = last.GetNumber() + 1
	repo.Acknowledged, repo.Shards = c.Commit, sharding.NewSet(touched)
	t.noteDrop(repo, c)
	t.repos.Put(repo)
	if replacesLost {
		t.embargoes.HideLost(repo)
	}

	t.meta.LastPush++
	push := &wire.Push{Seq: t.meta.LastPush, Repo: repo.Id, Bundles: c.Bundles, Shards: c.Shards, Bytes: c.Bytes, SelfContained: c.SelfContained}
	push.Refill, push.Replaces = c.Commit.RefillOf != 0, c.Replaces && t.entry.PreparesLargeSteps
	row := &wire.PushRow{Push: push, Commit: c.Commit, ReuseEpoch: c.ReuseEpoch, Replaces: c.Replaces, AcceptedEpoch: t.meta.Epoch, AcceptedMs: t.entry.Batch.TimeMs}
	row.SharesHolds, row.AcceptedAgeUs = true, t.meta.AgeUs
	if t.meta.HasFormat(6) {
		row.Growth = c.Growth
	}
	return row, readmits, nil
}

// makeRoom returns the repository or ref that a push is for, which it creates if that is nil, or the limit that refuses the push.
func (t *txn) makeRoom(repo *wire.Repo, c *wire.Accept) (*wire.Repo, *api.Error) {
	if c.Parent != 0 {
		return t.refToPush(repo, c)
	}
	settings := &wire.SetRepo{Name: c.Name}
	proto.Merge(settings, c.Settings)
	t.dropEarlyHistory(settings)
	if err := t.audiences.CheckIDs(repo, settings); err != nil {
		return nil, err
	}
	if repo == nil {
		repo = t.repos.Create(c.Name)
		t.skipReadsOfNew(repo.Id, c)
		repos.AssignSettings(repo, settings) // Nothing of it is searchable yet, so no search has to see this soon.
		t.repos.NoteWhoChose(repo, settings)
		t.audiences.SetWord(repo, t.audiences.WordOf(repo))
		t.createHistory(repo)
	}
	return repo, nil
}

// CheckCreates refuses a push that has settings, unless its repository is nil. Going on would show its files to other readers than it names.
func CheckCreates(repo *wire.Repo, c *wire.Accept) *api.Error {
	if repo == nil || c.Settings == nil {
		return nil
	}
	return api.Errorf(api.CodeChanged, "Put its settings, and then push without them.", "%s exists, and a push's settings are only for a new repository", c.Name)
}

// queuePush makes an acknowledged push pending, and holds its objects. last is the commit before it.
func (t *txn) queuePush(row *wire.PushRow, last *wire.Commit, result *wire.Result) {
	push := row.Push
	t.queue.Enqueue(row)
	t.objects.HoldTree(push.Repo, objects.Unshared(row, last.GetTree(), row.Commit.Tree))
	for _, bundle := range push.Bundles {
		t.objects.Hold(bundle.Object, bundle.Salt)
	}
	result.Repo, result.PushNumber = push.Repo, row.Commit.Number
}

// acceptRepeat takes a push of the last acknowledged commit. It may change the source and the evidence, and nothing else that a caller sees.
func (t *txn) acceptRepeat(parent, repo *wire.Repo, c *wire.Accept, askedAt uint64, result *wire.Result) *api.Error {
	if err := cmp.Or(origins.CheckSource(repo, c), t.checkEvidence(repo, c)); err != nil {
		return err
	}
	readmits := t.takeEvidence(parent, repo, c)
	hadRefs := !origins.DropsRefsAgain(repo, c) && t.dropOldSource(repo, c)
	t.noteDrop(repo, c)
	if hadRefs {
		result.Version = repo.Version // So the answer waits until searches no longer see them.
	}
	if origins.ChangesSource(repo, c) {
		origins.TakeSource(repo, c)
		repo.Version = t.entry.Version()
		result.Version, t.meta.LastChange = repo.Version, t.meta.Epoch
	}
	// Repeats don't conflict, so every entry may have one. This stamp overtakes only the writes whose callers may have
	// left before the repeat began. It doesn't overtake a write that has been sent again since.
	stamp := t.meta.Epoch
	if askedAt != 0 {
		stamp = askedAt + 1
	}
	t.repos.NotePush(repo, stamp)
	t.repos.Put(repo)
	result.Repo, result.PushNumber = repo.Id, repo.Acknowledged.Number
	if readmits {
		t.readmit(c.Name, result)
	}
	return nil
}

// checkDependencies refuses a push that depends on something that may have been collected. The last commit's runs are held.
func (t *txn) checkDependencies(c *wire.Accept, last *wire.Commit) *api.Error {
	ok := (c.ReuseEpoch == 0 || c.ReuseEpoch >= t.meta.SnapshotHorizon) && t.objects.TreeUsable(objects.RunsNotIn(last.GetTree(), c.Commit.Tree))
	for _, bundle := range c.Bundles {
		ok = ok && !t.objects.Collectable(bundle.Object)
	}
	if !ok {
		return fold.ErrStale("push")
	}
	return nil
}

// noteDrop is called once a push is the repository's last.
func (t *txn) noteDrop(repo *wire.Repo, c *wire.Accept) {
	if c.DropRefs && t.meta.HasFormat(origins.RefFateFormat) {
		repo.RefsDroppedBy = origins.ClientsNumber(repo.Acknowledged)
	}
}

// dropOldSource removes what a repository has of the code that a push replaces. It reports whether that included refs.
func (t *txn) dropOldSource(repo *wire.Repo, c *wire.Accept) (hadRefs bool) {
	origins.UnlinkOldSource(repo, c)
	if !t.origins.DropsRefs(repo, c) {
		return false
	}
	refs := t.repos.RefsOf(repo.Id)
	t.deleteRefs(repo, refs...)
	return len(refs) > 0
}

// admitToRef judges a push to a ref by its parent. ref is nil if the push is to create it.
// It then takes out of the push what only the parent can have.
func (t *txn) admitToRef(ref, parent *wire.Repo, c *wire.Accept) *api.Error {
	parentName, name := api.SplitLongName(c.Name)
	if parent == nil {
		return repos.ErrNoParent(parentName)
	}
	if name == api.HistoryRef {
		if err := admitToHistory(ref, parent, c); err != nil {
			return err
		}
	}
	// Another repository may have the parent's name by now, and another ref both this one's name and its id.
	if parent.Id != c.Parent || c.Repo != 0 && ref.GetVersion() != c.RefVersion {
		return repos.ErrChangedMeanwhile(c.Name)
	}
	if err := origins.CheckRefSource(ref, parent, c); err != nil {
		return err
	}
	if t.hasEvidence() {
		if err := origins.CheckEvidence(parent, ref, c); err != nil {
			return err
		}
		if c.Source != "" {
			c.Evidence = cmp.Or(origins.EvidenceOfPush(parent, c), wire.Evidence_EVIDENCE_NONE)
		}
	}
	c.Source, c.Origin = "", nil
	return nil
}

// refToPush returns the ref that a push is for, which it creates if that is nil, or why it is refused. It counts the push's files.
func (t *txn) refToPush(ref *wire.Repo, c *wire.Accept) (*wire.Repo, *api.Error) {
	room := repos.RefRoom{Cluster: t.meta.Cluster, Own: t.repos.RefTotals(c.Parent), AllFiles: t.meta.RefFiles}
	if err := room.Check(c.Name, ref, c.Commit.Files); err != nil {
		return nil, err
	}
	if ref == nil {
		if t.repos.LacksRefID() {
			return nil, fold.ErrNoIDs()
		}
		_, name := api.SplitLongName(c.Name)
		ref = t.createRef(t.repos.Brief(c.Parent, rows.Now), name)
	}
	t.repos.CountRefFiles(ref, c.Commit.Files)
	return ref, nil
}

// shardsToKeep returns which of a repository's shards stay in its set as it takes a push. The set must
// cover the indexed commit and every pending one, so it shrinks only if this push follows the indexed commit.
func (t *txn) shardsToKeep(repo *wire.Repo, c *wire.Accept) *roaring.Bitmap {
	layout := t.meta.Cluster.Slicing()
	kept := repos.ShardsOf(repo).In(layout.Span)
	if len(c.Occupied) == 0 || c.Replaces || len(t.pushes.ByRepo[repo.Id]) > 0 {
		return kept
	}
	if occupied, err := wire.DecodeBitmap(c.Occupied); err == nil {
		kept.And(layout.Overlapping(occupied))
		repo.ShardsShrunk = t.meta.Epoch
	}
	return kept
}

// acceptAndConfirm accepts a push, and notes if the admin has named the repository's source by it. Nothing else
// tells a sync that has lost its records that no token wrote that source.
func (t *txn) acceptAndConfirm(cmd *wire.Command, result *wire.Result) *api.Error {
	push := cmd.GetAccept()
	namesSource := push.Parent == 0 && push.Source != "" && (push.TakeOver || t.repos.ID(push.Name) == 0)
	if err := t.accept(push, cmd.UnchangedSince, result); err != nil {
		return err
	}
	if push.Parent == 0 {
		t.syncs.EndWait(push.Name)
	}
	if push.Unconfirmed && !t.hasEvidence() {
		name, _ := api.SplitLongName(push.Name)
		if repo := t.repos.Named(name); t.repos.MarkUnconfirmed(repo) {
			t.repos.Put(repo)
		}
	}
	if namesSource && len(cmd.ByToken) == 0 && t.meta.HasFormat(6) {
		repo := t.repos.Named(push.Name)
		repo.SourceConfirmed = true
		t.repos.Put(repo)
	}
	return nil
}
