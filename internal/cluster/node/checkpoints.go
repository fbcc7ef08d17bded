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
func (k *keeper) checkpoint(why occasion, waited time.Duration) error {
	if !k.position.proved.Load() {
		return nil
	}
	ctx, cancel := context.WithCancel(k.life.ctx)
	defer cancel()
	if err := k.host.feed.uploading.Acquire(ctx, 1); err != nil {
		return err
	}
	defer k.host.feed.uploading.Release(1)
	kept, err := k.host.checkpoints(ctx)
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
	needless := k.hold.needlessFiles() // Before the save, which then has what was needed of them.
	saved, err := k.engine.Folder.Save(ctx)
	if err != nil {
		return err
	}
	defer saved.Release()
	if saved.Epoch <= max(parent.GetEpoch(), kept.Renewal.GetThrough()) {
		return nil
	}
	parent = checkpoint.Without(parent, kept.Renewal.GetBadFiles())
	fresh := freshBytes(saved, parent)
	if why == inTurn && !k.lastUpload.allowsNext(time.Now(), fresh, saved.Pushed) {
		return errUnpaid
	}
	if err := k.host.feed.prover.Prove(ctx, kept.StoreMarker, k.host.storeMarker); err != nil {
		return err
	}
	store, err := k.storeFor(ctx, why, fresh, waited)
	if err != nil {
		return err
	}
	if err := k.host.feed.Catalog.HoldPin(ctx, &wire.PinRequest{Objects: kept.Head}); err != nil {
		return err
	}
	commit := &wire.CommitCheckpoint{}
	if kept.Healing || k.hold.isHeld() || len(k.obstacles.list()) > 0 {
		commit.Keep = filesToKeep(kept, saved.Files, k.ownCheckpoints[:], needless...)
	}
	if err := k.host.upload(trickle.With(ctx), store, saved, kept.Head, parent, commit); err != nil {
		return err
	}
	k.ownCheckpoints = [2]string{commit.Checkpoint.Id, k.ownCheckpoints[0]}
	k.lastUpload = newUploadMark(time.Now(), saved.Pushed, k.host.feed.CheckpointEvery)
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
func (k *keeper) storeFor(ctx context.Context, why occasion, fresh int64, waited time.Duration) (objstore.Store, error) {
	switch {
	case fresh <= freeBytes:
		return k.host.feed.Store, nil
	case why == asRepair || why == forSplit:
		return pacing.NewPaced(k.host.feed.Store, k.host.feed.Catalog.Pace), nil
	}
	return pacing.Begin(ctx, k.host.feed.Store, k.host.feed.Catalog.Pace, fresh, waited)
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
func (k *keeper) askToRenew() {
	select {
	case k.renewals <- struct{}{}:
	default:
	}
}

// renewCheckpoints takes checkpoints out of turn, while the log says that the kept ones can't be relied on, or that a split waits for them.
func (k *keeper) renewCheckpoints() {
	var uploader, splitUploader uploadWatch
	for {
		select {
		case <-k.renewals:
		case <-k.life.ctx.Done():
			return
		}
		unstored := k.unstored.Load()
		kept, err := k.host.checkpoints(k.life.ctx)
		if err == nil && kept.Head >= unstored {
			why := kept.Renewal
			if why.GetUnstored() == 0 {
				k.unstored.CompareAndSwap(unstored, 0)
				uploader = uploadWatch{}
			}
			mayUpload := why != nil && (why.ByAnyReplica || why.Lost || k.host.feed.uploads(k.host.number) || uploader.stuck(kept.List, unstoredPauses))
			splitWaits := kept.SplitWaits && k.position.applied.Load() >= k.position.firstHead
			isAwaited := splitWaits && (k.host.feed.uploads(k.host.number) || splitUploader.stuck(kept.List, k.splitPauses()))
			switch {
			case mayUpload:
				k.life.attempt("checkpoint", func() error { return k.checkpoint(asRepair, 0) })
			case isAwaited:
				k.life.attempt("checkpoint", k.checkpointForSplit)
			case why.GetUnstored() == 0 && !kept.SplitWaits:
				continue
			}
		}
		k.askToRenew()
		wait.Sleep(k.life.ctx, jitter(renewPause))
	}
}

func (k *keeper) checkpointForSplit() error {
	err := k.checkpoint(forSplit, 0)
	k.failsSplitCheckpoint.Store(err != nil)
	return err
}

// splitPauses is how long the twin of a half's uploader waits before it steps in. It allows for a slow upload of the whole half.
func (k *keeper) splitPauses() int {
	const bytesPerPause = 4 << 20
	return unstoredPauses + int(k.engine.Folder.DiskBytes()/bytesPerPause)
}

// scrubCheckpoints reads the shard's checkpoints from the store, if this replica is the one that uploads them.
func (k *keeper) scrubCheckpoints() {
	kept := func() ([]*wire.Checkpoint, error) {
		if !k.host.feed.uploads(k.host.number) {
			return nil, nil
		}
		resp, err := k.host.checkpoints(k.life.ctx)
		return resp.GetList(), err
	}
	report := func(id string) error {
		return k.host.askForCheckpoints(k.life.ctx, &wire.RenewCheckpoints{BadFiles: []string{id}})
	}
	scrub.Passes(k.life.ctx, k.host.feed.ScrubEvery, func() {
		k.life.attempt("scrub", func() error {
			return checkpoint.Scrub(k.life.ctx, k.host.feed.Store, k.host.cluster, k.host.feed.ScrubEvery, kept, report)
		})
	})
}
