package node

import (
	"context"
	"time"

	"github.com/spur-search/spur/internal/base/sched"
	"github.com/spur-search/spur/internal/base/wait"
	"github.com/spur-search/spur/internal/index/room"
	"github.com/spur-search/spur/internal/store/durable"
)

const (
	// A replica has a merger for each core, and spareMergers, so that small merges go on during a large one of segments and one of runs.
	spareMergers = 2
	mergeEvery   = 500 * time.Millisecond
	// A replica with nothing to merge looks only every idleMergeEvery, for what the horizon has passed.
	idleMergeEvery = 15 * time.Second
	// A replica that keeps up with its pushes has up to calmSegments. With urgentSegments, its merges get all that they can.
	calmSegments, urgentSegments = 14, 22
)

// keepMerging has each replica that may have something to merge look for it, until ctx ends.
// They share one timer, since waking a process costs more than the look.
func (f *feed) keepMerging(ctx context.Context) {
	for wait.Sleep(ctx, jitter(mergeEvery)) {
		now := time.Now()
		for r := range f.openReplicas() {
			r.offerMerge(now)
		}
	}
}

// offerMerge starts one of the replica's mergers, if one is free and may find work.
func (r *replica) offerMerge(now time.Time) {
	if r.freeMergers.Load() == 0 || !r.engine.Stats().Merging && now.Before(r.nextIdleLook) {
		return
	}
	r.nextIdleLook = now.Add(jitter(min(idleMergeEvery, r.feed.CheckpointEvery)))
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.life.ctx.Err() == nil {
		r.freeMergers.Add(-1)
		r.life.start(r.merge)
	}
}

// mergeUrgency rises with the segments, each of which every search must look in.
func (r *replica) mergeUrgency() float64 {
	return float64(r.engine.Stats().Segments-calmSegments) / (urgentSegments - calmSegments)
}

// merge works until nothing is due, and then has what it made, or what the replica was opened with, cached.
func (r *replica) merge() {
	defer r.freeMergers.Add(1)
	ctx := sched.WithUrgency(r.life.ctx, r.mergeUrgency)
	for worked := true; worked && r.feed.merges.Acquire(r.life.ctx, 1) == nil; r.feed.merges.Release(1) {
		r.life.attempt("merge", func() (err error) {
			worked, err = r.engine.Maintain(ctx)
			if durable.IsFull(err) {
				r.feed.account.NoteFull(room.Merges)
			}
			worked = worked && err == nil
			return err
		})
		if worked {
			r.dropReplaced()
		}
	}
	r.life.attempt("check", func() error { return r.engine.Folder.FillCache(ctx) })
}
