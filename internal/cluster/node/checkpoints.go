package node

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/spur-search/spur/internal/base/release"
	"github.com/spur-search/spur/internal/base/trickle"
	"github.com/spur-search/spur/internal/base/wait"
	"github.com/spur-search/spur/internal/cluster/pacing"
	"github.com/spur-search/spur/internal/index/shard"
	"github.com/spur-search/spur/internal/store/checkpoint"
	"github.com/spur-search/spur/internal/store/objstore"
	"github.com/spur-search/spur/internal/store/scrub"
	"github.com/spur-search/spur/internal/wire"
)

const (
	// renewPause spaces a replica's attempts at a checkpoint that was asked for.
	renewPause = time.Second
	// Pushes and backups wait while content is unstored. So a twin steps in after this many pauses, though it has to upload the whole shard.
	unstoredPauses = 10
)

var errUnpaid = errors.New("the checkpoint would upload far more than was pushed since the last")

// occasion is why a checkpoint is taken.
type occasion int

const (
	inTurn occasion = iota
	forTwin
	asRepair
	forSplit
)

// checkpoint uploads the replica, unless the newest checkpoint is as new, or it
// hasn't got past a bad bundle that its checkpoint would then need. waited is as for pacing.Begin.
func (r *replica) checkpoint(why occasion, waited time.Duration) error {
	if !r.proved.Load() {
		return nil
	}
	ctx, cancel := context.WithCancel(r.ctx)
	defer cancel()
	if err := r.feed.uploading.Acquire(ctx, 1); err != nil {
		return err
	}
	defer r.feed.uploading.Release(1)
	kept, err := r.checkpoints(ctx)
	if err != nil {
		return err
	}
	// Until an upgrade is finished, the release before must be able to restore the shard. Only a repair can't wait.
	if kept.Format < release.ShardFormat && why != asRepair {
		return nil
	}
	var parent *wire.Checkpoint
	if len(kept.List) > 0 {
		parent = kept.List[0]
	}
	needless := r.hold.needlessFiles() // Before the save, which then has what was needed of them.
	saved, err := r.engine.Folder.Save(ctx)
	if err != nil {
		return err
	}
	defer saved.Release()
	if saved.Epoch <= max(parent.GetEpoch(), kept.Renewal.GetThrough()) {
		return nil
	}
	parent = checkpoint.Without(parent, kept.Renewal.GetBadFiles())
	fresh := freshBytes(saved, parent)
	if why == inTurn && !r.lastUpload.allowsNext(time.Now(), fresh, saved.Pushed) {
		return errUnpaid
	}
	if err := r.feed.prover.Prove(ctx, kept.StoreMarker, r.storeMarker); err != nil {
		return err
	}
	store, err := r.storeFor(ctx, why, fresh, waited)
	if err != nil {
		return err
	}
	if err := r.feed.Catalog.HoldPin(ctx, &wire.PinRequest{Objects: kept.Head}); err != nil {
		return err
	}
	commit := &wire.CommitCheckpoint{}
	if kept.Healing || r.holdsContent() || len(r.listObstacles()) > 0 {
		commit.Keep = filesToKeep(kept, saved.Files, r.ownCheckpoints[:], needless...)
	}
	if err := r.upload(trickle.With(ctx), store, saved, kept.Head, parent, commit); err != nil {
		return err
	}
	r.ownCheckpoints = [2]string{commit.Checkpoint.Id, r.ownCheckpoints[0]}
	r.lastUpload = newUploadMark(time.Now(), saved.Pushed, r.feed.CheckpointEvery)
	return nil
}

// freshBytes returns how much of a saved state its parent lacks.
func freshBytes(saved *shard.Saved, parent *wire.Checkpoint) (bytes int64) {
	for i, name := range saved.Files {
		if !slices.ContainsFunc(parent.GetFiles(), func(file *wire.CheckpointFile) bool { return file.Name == name }) {
			bytes += saved.Size(i)
		}
	}
	return bytes
}

// storeFor returns the way to the store for a checkpoint, or pacing.ErrBusy. A repair or a split is never refused.
func (r *replica) storeFor(ctx context.Context, why occasion, fresh int64, waited time.Duration) (objstore.Store, error) {
	switch {
	case fresh <= freeBytes:
		return r.feed.Store, nil
	case why == asRepair || why == forSplit:
		return pacing.NewPaced(r.feed.Store, r.feed.Catalog.Pace), nil
	}
	return pacing.Begin(ctx, r.feed.Store, r.feed.Catalog.Pace, fresh, waited)
}

// upload stores a saved state, and fills in and submits commit. The caller has pinned begun.
func (h *host) upload(ctx context.Context, store objstore.Store, saved *shard.Saved, begun uint64, parent *wire.Checkpoint, commit *wire.CommitCheckpoint) error {
	open := func(name string) (checkpoint.File, error) { return saved.Open(name) }
	uploaded, err := checkpoint.UploadImmutable(ctx, store, h.cluster, begun, saved.Epoch, saved.Files, open, parent)
	if err != nil {
		return err
	}
	uploaded.Format = release.ShardFormat
	commit.Shard, commit.Checkpoint = &h.number, uploaded.Since(parent)
	_, err = h.submit(ctx, &wire.Command{Kind: &wire.Command_CommitCheckpoint{CommitCheckpoint: commit}})
	return err
}

// askToRenew wakes renewCheckpoints. It never waits.
func (r *replica) askToRenew() {
	select {
	case r.renewals <- struct{}{}:
	default:
	}
}

// renewCheckpoints takes checkpoints out of turn, while the log says that the kept ones can't be relied on, or that a split waits for them.
func (r *replica) renewCheckpoints() {
	var uploader, splitUploader uploadWatch
	for {
		select {
		case <-r.renewals:
		case <-r.ctx.Done():
			return
		}
		unstored := r.unstored.Load()
		kept, err := r.checkpoints(r.ctx)
		if err == nil && kept.Head >= unstored {
			why := kept.Renewal
			if why.GetUnstored() == 0 {
				r.unstored.CompareAndSwap(unstored, 0)
				uploader = uploadWatch{}
			}
			mayUpload := why != nil && (why.ByAnyReplica || why.Lost || r.feed.uploads(r.number) || uploader.stuck(kept.List, unstoredPauses))
			splitWaits := kept.SplitWaits && r.applied.Load() >= r.firstHead
			isAwaited := splitWaits && (r.feed.uploads(r.number) || splitUploader.stuck(kept.List, r.splitPauses()))
			switch {
			case mayUpload:
				r.attempt("checkpoint", func() error { return r.checkpoint(asRepair, 0) })
			case isAwaited:
				r.attempt("checkpoint", r.checkpointForSplit)
			case why.GetUnstored() == 0 && !kept.SplitWaits:
				continue
			}
		}
		r.askToRenew()
		wait.Sleep(r.ctx, jitter(renewPause))
	}
}

func (r *replica) checkpointForSplit() error {
	err := r.checkpoint(forSplit, 0)
	r.failsSplitCheckpoint.Store(err != nil)
	return err
}

// splitPauses is how long the twin of a half's uploader waits before it steps in. It allows for a slow upload of the whole half.
func (r *replica) splitPauses() int {
	const bytesPerPause = 4 << 20
	return unstoredPauses + int(r.engine.Folder.DiskBytes()/bytesPerPause)
}

// scrubCheckpoints reads the shard's checkpoints from the store, if this replica is the one that uploads them.
func (r *replica) scrubCheckpoints() {
	kept := func() ([]*wire.Checkpoint, error) {
		if !r.feed.uploads(r.number) {
			return nil, nil
		}
		resp, err := r.checkpoints(r.ctx)
		return resp.GetList(), err
	}
	report := func(id string) error {
		return r.askForCheckpoints(r.ctx, &wire.RenewCheckpoints{BadFiles: []string{id}})
	}
	scrub.Passes(r.ctx, r.feed.ScrubEvery, func() {
		r.attempt("scrub", func() error { return checkpoint.Scrub(r.ctx, r.feed.Store, r.cluster, r.feed.ScrubEvery, kept, report) })
	})
}
