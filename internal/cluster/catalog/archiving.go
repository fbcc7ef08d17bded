package catalog

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"github.com/spur-search/spur/internal/base/wait"
	"github.com/spur-search/spur/internal/cluster/catalog/follower"
	"github.com/spur-search/spur/internal/cluster/catalog/janitor"
	"github.com/spur-search/spur/internal/cluster/catalog/storeguard"
)

const (
	// archiveEvery is how often new entries are archived. A recovery may lose at most five seconds of
	// writes, so this leaves four for a slow store.
	archiveEvery = time.Second
	// flushTimeout is well within the time that a supervisor allows for stopping. lastCallTimeout is
	// the part of it that a call to etcd gets, whose other members may have stopped already.
	flushTimeout    = 5 * time.Second
	lastCallTimeout = time.Second / 2
)

// keepArchive stores an object each second, and at once while writes wait for one.
func (r *replica) keepArchive() {
	var lastTry, lastSuccess, lastComplaint time.Time
	defer archivedAt.Store(nil)
	for wait.Sleep(r.ctx, tick) {
		if !r.leads() {
			archivedAt.Store(nil)
			continue
		}
		archivedAt.CompareAndSwap(nil, new(time.Now()))
		if !r.guard.IsChecked() || time.Since(lastTry) < archiveEvery && !r.guard.AwaitsArchive() {
			continue
		}
		lastTry = time.Now()
		err := r.guard.CatchUpArchive(r.ctx)
		if err == nil {
			archivedAt.Store(new(lastTry))
			r.leaderHealth.noteArchived(time.Now())
			// This leader may have been cut off from the store since. On a slow store there is such a gap all the time.
			if !lastSuccess.IsZero() && time.Since(lastSuccess) >= archiveEvery+follower.LongSilence {
				r.follower.LookInBackground()
			}
			lastSuccess = time.Now()
			continue
		}
		if r.ctx.Err() != nil || errors.Is(err, follower.ErrNotLeader) {
			continue
		}
		r.leaderHealth.noteArchiveFailed(lastTry)
		janitor.Failures.WithLabelValues("archive").Inc()
		if time.Since(lastComplaint) > storeguard.ArchiveTimeout {
			lastComplaint = time.Now()
			slog.Warn("can't copy the log to the object store; the newest writes are only in etcd", "error", err)
		}
		wait.Sleep(r.ctx, heartbeat)
	}
}

// leave is the end of a leader that was told to stop, once the replica's loops have ended.
func (r *replica) leave() {
	if !r.leads() {
		return
	}
	ctx, cancel := context.WithTimeout(context.Background(), flushTimeout)
	defer cancel()
	r.applyLastAppend(ctx)
	if r.leads() {
		r.resign(ctx)
	}
	if r.guard.IsChecked() {
		r.flushArchive(ctx)
	}
}

// flushArchive puts a stopping leader's last entries into two objects. That proves nothing to a
// recovery, since they would stay in this store if the cluster went on with a copy.
func (r *replica) flushArchive(ctx context.Context) {
	err := r.guard.CatchUpArchive(ctx)
	if err == nil {
		err = r.guard.CatchUpArchive(ctx)
	}
	if err != nil && !errors.Is(err, follower.ErrNotLeader) {
		slog.Warn("can't copy the end of the log to the object store; the newest writes are only in etcd", "error", err)
	}
}

// applyLastAppend allows for an append that the stop cut short, and that landed. Nobody was answered for it, so a failure loses nothing.
func (r *replica) applyLastAppend(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, lastCallTimeout)
	defer cancel()
	at := r.state.Position()
	missed, _ := r.Log.Read(ctx, at.Epoch+1)
	if len(missed) > 0 && missed[0].Parent == at.Hash {
		_ = r.apply(missed[0])
	}
}
