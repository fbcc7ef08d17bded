package recovery

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/spur-search/spur/internal/cluster/catalog/state"
	"github.com/spur-search/spur/internal/cluster/catalog/state/lineage"
	"github.com/spur-search/spur/internal/store/archive"
	"github.com/spur-search/spur/internal/store/checkpoint"
	"github.com/spur-search/spur/internal/store/log"
	"github.com/spur-search/spur/internal/store/objstore"
	"github.com/spur-search/spur/internal/wire"
)

// A backup is a store of its own: the objects that the catalog needed at one epoch, under
// their own names, a checkpoint of the catalog at that epoch, and last a mark in the archive
// that names the checkpoint. Until a run stores its mark, the backup is still the one before.
// A follower adds later states to that: see follow.go.
//
// A run pins its state in the source, so nothing that it needs is collected before it is copied. A restore does the same in the backup.

// These stand for the writer in the names of a target's marks, as no leader wrote them.
const (
	backupWriter = 0
	// restoreWriter tells a restore that was cut short from a backup that someone keeps.
	restoreWriter = 1
)

// BackupConfig describes one run of a backup.
type BackupConfig struct {
	From, To objstore.Store
	// Cluster picks one by its id, if From holds several.
	Cluster string
	// Work is a folder with room for two copies of the catalog.
	Work string
	// StoppedLog is the last entries that every member of the cluster's etcd was asked to append, if all are stopped and at hand.
	StoppedLog []log.Entry
	// Verify reads what To already has, and replaces what is damaged.
	Verify bool
	// Restore fills a store for a recovery. From may be damaged, and needn't be current, since there is no better copy to wait for.
	Restore bool

	// follower is the id of the call of Follow that the run belongs to, and moves says that it belongs to a Move.
	follower string
	moves    bool
	// hasFilledTarget says that this follower has made a backup there, so any objects without a mark are its own.
	hasFilledTarget bool
}

func (c BackupConfig) writer() uint64 {
	if c.Restore {
		return restoreWriter
	}
	return backupWriter
}

var errTaken = errors.New("the destination is a cluster's own store, or another cluster's backup; give an empty folder or bucket")

func (c BackupConfig) errTaken() error {
	if c.Restore {
		return errors.New("it holds a cluster or a backup, and is left as it is; give an empty folder or bucket as --store")
	}
	return errTaken
}

// BackupResult describes a backup that is complete.
type BackupResult struct {
	// Cluster is the id of the cluster that it is of.
	Cluster string
	// AsOf is the time of its last entry.
	AsOf  time.Time
	Repos uint64
	// Damaged names what a restore went past.
	Damaged []string
	// DamagedRepos counts the repositories that had lost data in the cluster already, and DamagedNames has the first.
	DamagedRepos uint64
	DamagedNames []string
	// Losses are the epochs at which those were marked, for EarlierStates.
	Losses []uint64
	// These count what this run did.
	Copied, CopiedBytes, Replaced, Removed int64
	// Assistants counts the other machines that copied some of it.
	Assistants int
}

// Backup brings a backup up to date with every write that was answered before the call. It may run
// while the cluster does. If the cluster doesn't show that the store has them all, the backup still gets what
// the store has, and the result comes with ErrUnproved.
func Backup(ctx context.Context, config BackupConfig) (*BackupResult, error) {
	c, earlier, err := config.begin(ctx)
	if err != nil {
		return nil, err
	}
	defer c.pin.release()
	h, proved, err := c.backUp(ctx, earlier)
	if err != nil {
		return c.result(), err
	}
	h.close()
	if !proved && !config.Restore {
		return c.result(), ErrUnproved
	}
	return c.result(), nil
}

// begin claims the target and pins the source, and returns the target's marks. The caller must release the pin.
func (c BackupConfig) begin(ctx context.Context) (_ *copier, earlier archive.Listing, _ error) {
	listing, id, err := c.listSource(ctx)
	if err != nil {
		return nil, nil, err
	}
	earlier, err = c.claimTarget(ctx, id)
	if err != nil {
		return nil, nil, err
	}
	if err := checkUnfollowed(ctx, c.To, id, c.follower); err != nil {
		return nil, nil, err
	}
	c.From, err = withStandIns(ctx, c.From, listing)
	if err != nil {
		return nil, nil, err
	}
	run := newCopier(c, id)
	run.pin.take(ctx, listing)
	return run, earlier, nil
}

// backUp makes the target a backup of the source's newest state. It returns that state, which the caller must close, and whether it is proved current.
func (c *copier) backUp(ctx context.Context, earlier archive.Listing) (_ *history, proved bool, _ error) {
	if err := cmp.Or(c.progress.load(ctx, &c.held.resumed), c.held.spoilt.load(ctx)); err != nil {
		return nil, false, err
	}
	if err := c.loadVouched(ctx, earlier); err != nil {
		return nil, false, err
	}
	for wasOvertaken := false; ; wasOvertaken = true {
		h, proved, err := c.foldCurrent(ctx)
		if err != nil {
			return nil, false, err
		}
		err = c.finish(ctx, h, earlier)
		if err != nil && c.dropLeftovers(ctx, h, err) {
			err = c.finish(ctx, h, earlier)
		}
		if err == nil {
			c.reportFlawed(ctx)
			return h, proved, nil
		}
		if errors.Is(err, errNotGivenBack) { // A run with a later state may have pruned it.
			err = cmp.Or(c.checkNotOvertaken(ctx, h), err)
		}
		h.close()
		if !errors.Is(err, ErrOvertaken) || wasOvertaken { // It goes on only once, as it might never get ahead of the others.
			return nil, false, err
		}
		slog.Info("another run has stored a later state meanwhile; going on from there")
		earlier, err = c.claimTarget(ctx, c.cluster)
		if err != nil {
			return nil, false, err
		}
	}
}

// listSource returns the source's archive, and the cluster to copy.
func (c BackupConfig) listSource(ctx context.Context) (_ archive.Listing, cluster string, _ error) {
	listing, err := archive.List(ctx, c.From)
	if err != nil {
		return nil, "", err
	}
	if len(listing) == 0 {
		return nil, "", errors.New("the store has no copy of the log; check --store, and that this release has run on it")
	}
	cluster, err = pickCluster(c.Cluster, listing, nil)
	return listing, cluster, err
}

// listMarks returns the target's marks, and fails if its archive has anything but an earlier run's for this cluster.
func (c BackupConfig) listMarks(ctx context.Context, cluster string) (archive.Listing, error) {
	marks, err := archive.List(ctx, c.To)
	if err != nil {
		return nil, err
	}
	// A restore may have been cut short after its seed. A cluster that has run from that would have added entries.
	if c.Restore && slices.ContainsFunc(marks, func(o archive.Object) bool { return o.Kind == archive.Backup }) {
		marks = marks.Where(func(o archive.Object) bool { return o.Kind != archive.Seed || o.Cluster != cluster })
	}
	for _, o := range marks {
		if o.Kind != archive.Backup || o.Cluster != cluster || o.Writer != c.writer() {
			return nil, c.errTaken()
		}
	}
	return marks, nil
}

// claimTarget refuses a target that is anything but empty or an earlier run's for this cluster, and returns its marks.
func (c BackupConfig) claimTarget(ctx context.Context, cluster string) (archive.Listing, error) {
	marks, err := c.listMarks(ctx, cluster)
	if err != nil || len(marks) > 0 {
		return marks, err
	}
	switch _, err := archive.ForEmptyLog(ctx, c.To); {
	case errors.Is(err, archive.ErrUsed) && c.hasFilledTarget:
	case errors.Is(err, archive.ErrUsed):
		return nil, c.errTaken()
	case err != nil:
		return nil, err
	}
	// This mark names no checkpoint. It tells the next run whose objects these are, if this one is cut short.
	if _, err := archive.Write(ctx, c.To, archive.Backup, c.writer(), &wire.LogTail{Cluster: &wire.Cluster{Id: cluster}}); err != nil {
		return nil, err
	}
	return archive.List(ctx, c.To)
}

// finish makes the target a backup of h, and removes what only earlier ones needed.
func (c *copier) finish(ctx context.Context, h *history, earlier archive.Listing) error {
	meta := h.Meta()
	if err := c.checkSupersedes(ctx, h, earlier); err != nil {
		return err
	}
	c.summary = BackupResult{Cluster: c.cluster, AsOf: h.asOf, Repos: meta.Repos}
	c.basedAt = meta.Epoch
	err := h.Read(func(v *state.View) error {
		c.summary.DamagedRepos, c.summary.DamagedNames = v.Search.DamagedRepos()
		c.summary.Losses = v.Damage.MarkedEpochs()
		return nil
	})
	if err != nil {
		return err
	}
	parent, err := c.copyAndGuard(ctx, h)
	if errors.Is(err, errErased) {
		parent, err = c.copyAndGuard(ctx, h)
	}
	if err != nil {
		return err
	}
	c.retireFollower(ctx, earlier)
	if meta.Epoch == earlier.Newest().Last && c.copied.Load() == 0 && !c.Verify && c.targetHasCatalog(ctx, earlier) {
		return c.trimNotes(ctx, h)
	}
	mark, err := c.storeCatalog(ctx, h, new([2]checkpoint.Uploader), parent, c.earlierSpare(ctx, earlier))
	if err != nil {
		return err
	}
	if err := c.checkNotOvertaken(ctx, h); err != nil {
		return err
	}
	if err := c.dropSeeds(ctx); err != nil {
		return err
	}
	if err := c.storeMark(ctx, mark); err != nil {
		return err
	}
	standIns, err := c.storeStandIns(ctx, h)
	if err != nil {
		return err
	}
	if err := c.releaseAndPrune(ctx, h, earlier, slices.AppendSeq(standIns, mark.Anchor[1].Parts())); err != nil {
		return err
	}
	return c.trimNotes(ctx, h)
}

// retireFollower ends the alarm of a follower whose destination a single run takes over. It goes by the increments, before that run prunes them, since the two may name the destination differently.
func (c *copier) retireFollower(ctx context.Context, earlier archive.Listing) {
	if c.follower != "" || c.Restore || c.moves || !slices.ContainsFunc(earlier, archive.Object.IsIncrement) {
		return
	}
	if err := archive.RetireFollower(ctx, c.From, c.cluster); err != nil {
		slog.Warn("can't tell the cluster that no backup follows it any more", "error", err)
	}
}

// storeCatalog returns the base that names two new checkpoints of h. Each shares what it can with its parent, which may be nil.
func (c BackupConfig) storeCatalog(ctx context.Context, h *history, uploaders *[2]checkpoint.Uploader, parent, parentSpare *wire.Checkpoint) (*wire.LogTail, error) {
	// Without the catalog all the rest is of no use, so there is a spare that shares no object with it, and no bytes.
	uploaders[0].Store, uploaders[1].Store = readingBack{c.To}, checkpoint.Inverting(readingBack{c.To})
	uploaded, err := h.checkpointWith(ctx, &uploaders[0], parent)
	if err != nil {
		return nil, err
	}
	spare, err := h.checkpointWith(ctx, &uploaders[1], parentSpare)
	if err != nil {
		return nil, err
	}
	meta := h.Meta()
	return &wire.LogTail{
		Cluster: meta.Cluster, After: meta.Epoch, Parent: meta.Hash, Anchor: []*wire.Checkpoint{uploaded, spare},
		TimeMs: h.asOf.UnixMilli(), Leader: lineage.RecordedLeader(meta),
	}, nil
}

// releaseAndPrune removes what no state from h on needs, but for the objects in keep. The target must have h's mark.
func (c *copier) releaseAndPrune(ctx context.Context, h *history, earlier archive.Listing, keep []string) error {
	if err := c.checkNotRecovering(ctx); err != nil {
		return err
	}
	lastCopies, err := c.releaseStandIns(ctx, h, keep)
	if err != nil {
		return err
	}
	return c.prune(ctx, h, earlier, append(keep, lastCopies...))
}

// copyAndGuard is copyAll with stand-ins. Only those that are stored after the mark miss no note. These are for a run that is killed just then.
func (c *copier) copyAndGuard(ctx context.Context, h *history) (own *wire.Checkpoint, err error) {
	own, err = c.copyAll(ctx, h)
	if err := errors.Join(err, c.held.spoilt.save(ctx)); err != nil {
		return nil, err
	}
	_, err = c.storeStandIns(ctx, h)
	return own, err
}

// dropSeeds removes those that an earlier run of a restore has left, since their state's objects are about to be pruned.
func (c BackupConfig) dropSeeds(ctx context.Context) error {
	if !c.Restore {
		return nil
	}
	listing, err := archive.List(ctx, c.To)
	if err != nil {
		return err
	}
	for _, seed := range listing.Where(func(o archive.Object) bool { return o.Kind == archive.Seed }) {
		if err := c.To.Delete(ctx, seed.Name); err != nil {
			return err
		}
	}
	return nil
}

// ErrOvertaken means that another run has stored a later state meanwhile, and so may have pruned what this one's needs.
var ErrOvertaken = errors.New("other runs keep storing later states in the destination, so this one vouches for none; run one at a time")

func (c *copier) checkNotOvertaken(ctx context.Context, h *history) error {
	marks, err := c.claimTarget(ctx, c.cluster)
	if err == nil && c.isOvertaken(marks, h) {
		return ErrOvertaken
	}
	return err
}

// trimNotes forgets the bad objects that no later state can need. A restore has no later run, and its cluster would take the notes for its own.
func (c *copier) trimNotes(ctx context.Context, h *history) error {
	if err := errors.Join(c.progress.clear(ctx), c.dropOldNotices(ctx)); err != nil {
		return err
	}
	return h.Read(func(v *state.View) error {
		return c.held.spoilt.forget(ctx, func(name string) bool { return c.Restore || v.Objects.Collectable(name) })
	})
}

// checkSupersedes refuses a target whose last backup has writes that h lacks. A higher epoch doesn't show that h has them: a recovery's jump.
func (c BackupConfig) checkSupersedes(ctx context.Context, h *history, earlier archive.Listing) error {
	last := earlier.Newest().Last
	if last == 0 {
		return nil
	}
	mark, err := archive.ReadNewest(ctx, c.To, earlier)
	if err != nil && !unusable(err) {
		return err
	}
	return h.Read(func(v *state.View) error {
		if v.Lineage.HasEntry(last, mark.GetLeader()) {
			return nil
		}
		return errors.New("the destination's backup may have writes that this store lacks: it is later, or from before a recovery that gave " +
			"writes up, or that an earlier release made. It is left as it is; give an empty one")
	})
}

// targetHasCatalog reports whether the last listing showed both checkpoints that the newest base among these marks names.
func (c *copier) targetHasCatalog(ctx context.Context, marks archive.Listing) bool {
	mark, err := archive.ReadNewest(ctx, c.To, basesOf(marks))
	for _, saved := range mark.GetAnchor() {
		for part := range saved.Parts() {
			if !c.held.has(part) {
				return false
			}
		}
	}
	return err == nil
}

// earlierSpare returns what can be used again of the last run's spare, or nil.
func (c *copier) earlierSpare(ctx context.Context, earlier archive.Listing) *wire.Checkpoint {
	mark, err := archive.ReadNewest(ctx, c.To, basesOf(earlier))
	if err != nil || len(mark.Anchor) < 2 || c.Verify {
		return nil
	}
	return c.held.listedFilesOf(onlyInverted(mark.Anchor[1]))
}

// onlyInverted takes from a spare the files that an early release stored as they are.
func onlyInverted(spare *wire.Checkpoint) *wire.Checkpoint {
	spare.Files = slices.DeleteFunc(spare.Files, func(file *wire.CheckpointFile) bool { return !checkpoint.IsInverted(file) })
	return spare
}

// prune deletes by the collector's rule, so no later state of the cluster needs what it takes. It spares the earlier states that are kept.
func (c *copier) prune(ctx context.Context, h *history, earlier archive.Listing, keep []string) error {
	// If a cluster was recovered into the target meanwhile, it is that cluster's to collect.
	marks, err := c.claimTarget(ctx, c.cluster)
	if err != nil {
		return err
	}
	// Other runs may have ended since this one began. One with a later state knows of losses that h doesn't.
	if c.isOvertaken(marks, h) {
		return ErrOvertaken
	}
	// A restore is reading an earlier state. A later run removes that.
	pinned, err := archive.PinnedFrom(ctx, c.To, c.cluster)
	if err != nil || pinned < h.epoch() {
		return err
	}
	kept, err := c.marksToKeep(h, marks)
	if err != nil {
		return err
	}
	superseded := marks.Where(func(o archive.Object) bool { return o.Last < h.epoch() || slices.Contains(earlier, o) })
	for _, mark := range superseded.Where(func(o archive.Object) bool { return !slices.Contains(kept, o) }) {
		if err := c.To.Delete(ctx, mark.Name); err != nil {
			return err
		}
	}
	spared := setOf(keep)
	return c.removeDead(ctx, h, func(name string) bool { return spared.has(name) || mayNeed(kept, name) })
}

// removeDead deletes the target's objects that no state from h on needs, but for those that are spared.
func (c *copier) removeDead(ctx context.Context, h *history, isSpared func(name string) bool) error {
	deletes, ctx := errgroup.WithContext(ctx)
	deletes.SetLimit(objectsInFlight)
	err := c.To.List(ctx, func(name string) error {
		var dead bool
		err := h.Read(func(v *state.View) error {
			dead = v.Objects.Collectable(name)
			return nil
		})
		if dead && err == nil && !isSpared(name) {
			c.removed.Add(1)
			c.onRemoved(name)
			deletes.Go(func() error { return c.To.Delete(ctx, name) })
		}
		return err
	})
	return errors.Join(deletes.Wait(), err)
}
