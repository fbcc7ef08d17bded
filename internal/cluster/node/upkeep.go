package node

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/spur-search/spur/internal/base/wait"
	"github.com/spur-search/spur/internal/cluster/pacing"
	"github.com/spur-search/spur/internal/index/shard"
	"github.com/spur-search/spur/internal/store/durable"
	"github.com/spur-search/spur/internal/store/scrub"
	"github.com/spur-search/spur/internal/wire"
)

const (
	// saveEvery bounds what a restart must replay to about what its feeder still holds.
	saveEvery = 30 * time.Second
	// A replica that has gained nothing but a later epoch is saved only after idleEntries, which its feeder holds, or half a turn.
	idleEntries = 256
	// noteEvery is about the time in which searches at the peak read a cache's worth of pages.
	noteEvery = 5 * time.Minute
	// exitSave is how long a process that is stopping spends on saving.
	exitSave = 3 * time.Second
	// A shard waits one CheckpointEvery (a turn) between checkpoints for each bytesPerTurn that it
	// holds, up to maxTurns.
	bytesPerTurn = 1 << 30
	maxTurns     = 6
	// A replica takes over its twin's checkpoints after stuckTurns without one. That outlasts a
	// reboot, because taking over means uploading the whole shard again.
	stuckTurns = 6
	// A merge makes new files of bytes that the store already has. So a checkpoint waits until it would
	// upload at most uploadsPerPushed times what was pushed since the last one, plus freeBytes.
	uploadsPerPushed = 1.5
	freeBytes        = 1 << 20
	// It waits for half to all of mostWaitedTurns at most, so that the log is trimmed and deleted
	// content leaves the store. All shards merge at about the same time, and this spreads their uploads.
	mostWaitedTurns = 6
)

var upkeepFailures = promauto.NewCounterVec(prometheus.CounterOpts{
	Name: "spur_shard_upkeep_failures_total", Help: "Failed merges, saves, scrubs, checkpoints and repairs.",
}, []string{"task"})

// An alert sees an increase only of a counter that was there before.
func init() {
	for _, task := range []string{"check", "checkpoint", "merge", "repair", "save", "scrub"} {
		upkeepFailures.WithLabelValues(task)
	}
}

// keeper saves a replica, uploads its checkpoints, and scrubs both.
type keeper struct {
	host      *host
	engine    *shard.Shard
	sliceLog  *sliceLog
	life      *life
	position  *position
	hold      *contentHold
	obstacles *obstacles

	// unstored is not zero while wire.Renewal's may not be. A push that names the replica's content by its id must then wait.
	unstored atomic.Uint64
	// failsSplitCheckpoint is as in the replica's report.
	failsSplitCheckpoint atomic.Bool
	// renewals wakes renewCheckpoints.
	renewals chan struct{}
	// lastUpload and ownCheckpoints belong to the holder of Node.uploading. The latter has the ids of its last two.
	lastUpload     uploadMark
	ownCheckpoints [2]string
}

// jitter spreads the work of thousands of replicas that started together.
func jitter(d time.Duration) time.Duration { return d*3/4 + rand.N(d/2+1) }

// keep saves the replica. After each save it has a checkpoint considered, unless one is under way: a large one takes many minutes.
func (k *keeper) keep() {
	rounds := make(chan time.Time)
	defer close(rounds)
	k.life.tasks.Go(func() { k.uploadInTurn(rounds) })
	var last saveMark
	for applied := k.position.applied.Load(); wait.Sleep(k.life.ctx, jitter(min(saveEvery, k.host.feed.CheckpointEvery/2))); applied = k.position.applied.Load() {
		now := time.Now()
		if k.position.applied.Load() == applied {
			k.life.attempt("check", k.checkFloor)
		}
		k.life.attempt("save", func() error { return k.saveIfDue(&last, now) })
		select {
		case rounds <- now:
		default:
		}
	}
}

func (k *keeper) uploadInTurn(rounds <-chan time.Time) {
	every := k.checkpointEvery()
	nextTurn := time.Now().Add(every/2 + rand.N(every))
	var watch uploadWatch
	var delay postponement
	for now := range rounds {
		turnHasCome := now.After(nextTurn)
		if turnHasCome {
			nextTurn = now.Add(k.checkpointEvery())
		}
		if !turnHasCome && !delay.retry {
			continue
		}
		switch {
		case k.host.feed.uploads(k.host.number):
			k.attemptCheckpoint(inTurn, &delay)
		case k.uploaderIsStuck(&watch):
			// An uploader that is only waiting for the store has waited longer, and goes first.
			k.attemptCheckpoint(forTwin, &delay)
		default:
			delay = postponement{}
		}
	}
}

// postponement is what a replica remembers of a checkpoint that has to wait.
type postponement struct {
	// retry says that it is to be tried again soon, and not only at the next turn.
	retry bool
	// refused is when it first found the store busy, if it has.
	refused time.Time
}

// waited returns how long the checkpoint has waited for the store.
func (p *postponement) waited(now time.Time) time.Duration {
	if p.refused.IsZero() {
		return 0
	}
	return now.Sub(p.refused)
}

// note takes the outcome of an attempt.
func (p *postponement) note(now time.Time, err error) {
	busy := errors.Is(err, pacing.ErrBusy)
	p.retry = busy || errors.Is(err, errUnpaid)
	switch {
	case !p.retry:
		p.refused = time.Time{}
	case busy && p.refused.IsZero():
		p.refused = now
	}
}

func (k *keeper) attemptCheckpoint(why occasion, delay *postponement) {
	k.life.attempt("checkpoint", func() error {
		err := k.checkpoint(why, delay.waited(time.Now()))
		delay.note(time.Now(), err)
		if delay.retry {
			return nil
		}
		return err
	})
}

// checkpointEvery is longer for a large shard. Most of its small merges are then
// merged again before a checkpoint sees them, and are never uploaded.
func (k *keeper) checkpointEvery() time.Duration {
	turns := min(max(1, k.engine.Folder.DiskBytes()/bytesPerTurn), maxTurns)
	return time.Duration(turns) * k.host.feed.CheckpointEvery
}

// uploadMark is what a replica remembers of its last checkpoint, or of its start.
type uploadMark struct {
	// pushed is as in shard.Saved.
	pushed int64
	// waitUntil is when the next one no longer has to pay.
	waitUntil time.Time
}

func newUploadMark(now time.Time, pushed int64, turn time.Duration) uploadMark {
	half := mostWaitedTurns * turn / 2
	return uploadMark{pushed: pushed, waitUntil: now.Add(half + rand.N(half+1))}
}

// allowsNext reports whether it is time for a checkpoint that would upload fresh bytes.
func (m uploadMark) allowsNext(now time.Time, fresh, pushed int64) bool {
	return float64(fresh) <= freeBytes+uploadsPerPushed*float64(pushed-m.pushed) || now.After(m.waitUntil)
}

// uploadWatch counts the turns for which a shard's newest checkpoint has stayed the same.
type uploadWatch struct {
	newest string
	turns  int
}

func (w *uploadWatch) stuck(kept []*wire.Checkpoint, patience int) bool {
	var newest string
	if len(kept) > 0 {
		newest = kept[0].Id
	}
	if newest != w.newest {
		*w = uploadWatch{newest: newest}
	}
	w.turns++
	return w.turns > patience
}

// uploaderIsStuck reports whether this replica should take a checkpoint in its twin's
// place. A shard that takes none holds back the log's floor for the whole cluster.
func (k *keeper) uploaderIsStuck(watch *uploadWatch) bool {
	kept, err := k.host.checkpoints(k.life.ctx)
	patience := stuckTurns
	if k.engine.Folder.DiskBytes() > freeBytes {
		// The uploader may be waiting for its checkpoint to pay.
		patience += int(mostWaitedTurns * k.host.feed.CheckpointEvery / k.checkpointEvery())
	}
	return err == nil && watch.stuck(kept.List, patience)
}

// saveMark is when keep last saved a replica.
type saveMark struct {
	at    time.Time
	epoch uint64
}

// isRecent reports whether a replica whose parts are saved may go without another save. It is never so for a short turn.
func (m saveMark) isRecent(now time.Time, epoch uint64, turn time.Duration) bool {
	return epoch < m.epoch+idleEntries && now.Add(saveEvery).Before(m.at.Add(turn/2))
}

func (k *keeper) saveIfDue(last *saveMark, now time.Time) error {
	epoch := k.position.applied.Load()
	if last.isRecent(now, epoch, k.host.feed.CheckpointEvery) && k.engine.Folder.SavedParts() && k.sliceLog.isEmpty() {
		return nil
	}
	k.life.retire(k.engine.JoinFresh(k.life.ctx)) // Any other failure only makes more files.
	if err := k.save(k.life.ctx); err != nil {
		return err
	}
	*last = saveMark{now, epoch}
	return nil
}

func (k *keeper) save(ctx context.Context) error {
	epoch := k.position.applied.Load()
	pending := k.engine.Pending() // In this order, any other push of that epoch is over before the save.
	saved, err := k.engine.Folder.Save(ctx)
	if durable.IsFull(err) {
		return errors.Join(err, k.sliceLog.drop()) // It may have the room that the next save needs, and the store has its slices too.
	}
	if err != nil {
		return err
	}
	saved.Release()
	return k.sliceLog.trim(epoch, pending)
}

func (k *keeper) saveOnExit() {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(k.life.ctx), exitSave)
	defer cancel()
	_ = k.save(ctx) // These only spare the next start some replay, and some reads.
	_ = k.engine.Folder.NoteCached(ctx)
}

// noteCached lets the next process warm its cache even if this one crashes.
func (k *keeper) noteCached() {
	for wait.Sleep(k.life.ctx, jitter(noteEvery)) {
		k.life.attempt("save", func() error { return k.engine.Folder.NoteCached(k.life.ctx) })
	}
}

// checkFloor retires a replica that is stuck so far back that its slices may be gone.
func (k *keeper) checkFloor() error {
	kept, err := k.host.checkpoints(k.life.ctx)
	if applied := k.position.applied.Load(); err == nil && applied < kept.LogFloor {
		k.life.fail(fmt.Errorf("%w: it is at epoch %d, and the log starts at %d", errTooOld, applied, kept.LogFloor))
	}
	return err
}

// scrubDisk reads the replica's own files, for damage that no search has met.
func (k *keeper) scrubDisk() {
	scrub.Passes(k.life.ctx, k.host.feed.ScrubEvery, func() {
		pacer := scrub.NewPacer(k.engine.Folder.DiskBytes(), k.host.feed.ScrubEvery)
		k.life.attempt("scrub", func() error { return k.engine.Folder.Scrub(k.life.ctx, pacer.Did) })
	})
}
