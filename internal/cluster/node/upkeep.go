package node

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/spur-search/spur/internal/index/shard"
	"github.com/spur-search/spur/internal/store/checkpoint"
	"github.com/spur-search/spur/internal/wait"
	"github.com/spur-search/spur/internal/wire"
)

const (
	// mergers is two, so that small merges go on during a large one.
	mergers    = 2
	mergeEvery = time.Second
	// saveEvery bounds what a restart must replay to about what its relay still holds.
	saveEvery = 30 * time.Second
	// exitSave is how long a process that is stopping spends on saving.
	exitSave = 3 * time.Second
)

var upkeepFailures = promauto.NewCounterVec(prometheus.CounterOpts{
	Name: "spur_shard_upkeep_failures_total", Help: "Failed merges, saves, scrubs and checkpoints.",
}, []string{"task"})

// attempt runs a job that can wait for its next turn if it fails.
func (r *replica) attempt(job string, work func() error) {
	err := work()
	if r.retire(err); err != nil && r.ctx.Err() == nil {
		upkeepFailures.WithLabelValues(job).Inc()
		slog.Warn("replica upkeep failed", "shard", r.number, "job", job, "error", err)
	}
}

// jitter spreads the work of thousands of replicas that started together.
func jitter(d time.Duration) time.Duration { return d*3/4 + rand.N(d/2+1) }

func (r *replica) merge() {
	for wait.Sleep(r.ctx, jitter(mergeEvery)) {
		for worked := true; worked && r.feed.merges.Acquire(r.ctx, 1) == nil; r.feed.merges.Release(1) {
			r.attempt("merge", func() (err error) {
				worked, err = r.engine.Maintain(r.ctx)
				worked = worked && err == nil
				return err
			})
		}
	}
}

// keep saves the replica, scrubs it, and uploads its checkpoints.
func (r *replica) keep() {
	uploader := &checkpoint.Uploader{Store: r.feed.Store}
	every := r.feed.CheckpointEvery
	nextUpload, nextScrub := time.Now().Add(every/2+rand.N(every)), time.Now().Add(jitter(r.feed.ScrubEvery))
	for applied := r.applied.Load(); wait.Sleep(r.ctx, jitter(min(saveEvery, every/2))); applied = r.applied.Load() {
		now := time.Now()
		if r.applied.Load() == applied {
			r.attempt("check", r.checkFloor)
		}
		if now.After(nextScrub) {
			nextScrub = now.Add(r.feed.ScrubEvery)
			r.attempt("scrub", func() error { return r.engine.Scrub(r.ctx) })
		}
		if now.After(nextUpload) && r.feed.uploads(r.number) {
			nextUpload = now.Add(every)
			r.attempt("checkpoint", func() error { return r.checkpoint(uploader) })
		} else {
			r.attempt("save", func() error { return r.save(r.ctx) })
		}
	}
}

func (r *replica) save(ctx context.Context) error {
	saved, err := r.engine.Save(ctx)
	if err == nil {
		saved.Release()
	}
	return err
}

func (r *replica) saveOnExit() {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(r.ctx), exitSave)
	defer cancel()
	_ = r.save(ctx) // It only spares the next start some replay.
}

// checkFloor retires a replica that is stuck so far back that its slices may be gone.
func (r *replica) checkFloor() error {
	kept, err := r.feed.Catalog.GetCheckpoints(r.ctx, &wire.GetCheckpointsRequest{Shard: r.number})
	if applied := r.applied.Load(); err == nil && applied < kept.LogFloor {
		r.fail(fmt.Errorf("%w: it is at epoch %d, and the log starts at %d", errUnusable, applied, kept.LogFloor))
	}
	return err
}

func (r *replica) checkpoint(uploader *checkpoint.Uploader) error {
	ctx, cancel := context.WithCancel(r.ctx)
	defer cancel()
	if err := r.feed.uploading.Acquire(ctx, 1); err != nil {
		return err
	}
	defer r.feed.uploading.Release(1)
	catalog := r.feed.Catalog
	kept, err := catalog.GetCheckpoints(ctx, &wire.GetCheckpointsRequest{Shard: r.number})
	if err != nil {
		return err
	}
	var parent *wire.Checkpoint
	if len(kept.List) > 0 {
		parent = kept.List[0]
	}
	saved, err := r.engine.Save(ctx)
	if err != nil {
		return err
	}
	defer saved.Release()
	if saved.Epoch <= parent.GetEpoch() {
		return nil
	}
	if err := catalog.HoldPin(ctx, &wire.PinRequest{Objects: kept.Head}); err != nil {
		return err
	}
	uploaded, err := uploader.Upload(ctx, r.cluster, kept.Head, saved.Epoch, r.dir, saved.Files, parent)
	if err != nil {
		return err
	}
	// Damage that no search has met must not be committed, or it would outlive this disk.
	for _, file := range uploaded.Files {
		if slices.ContainsFunc(parent.GetFiles(), func(old *wire.CheckpointFile) bool { return slices.Equal(old.Parts, file.Parts) }) {
			continue
		}
		if err := shard.VerifyFile(ctx, filepath.Join(r.dir, file.Name)); err != nil {
			return err
		}
	}
	_, err = catalog.Submit(ctx, &wire.Command{Kind: &wire.Command_CommitCheckpoint{CommitCheckpoint: &wire.CommitCheckpoint{Shard: &r.number, Checkpoint: uploaded}}})
	return err
}
