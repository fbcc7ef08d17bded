package catalog

import (
	"context"
	"errors"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/spur-search/spur/internal/base/wait"
	"github.com/spur-search/spur/internal/cluster/catalog/janitor"
	"github.com/spur-search/spur/internal/cluster/catalog/state"
	"github.com/spur-search/spur/internal/wire"
)

const (
	// archiveEvery is how often new entries are archived. A recovery may lose at most five seconds of
	// writes, so this leaves four for a slow store.
	archiveEvery = time.Second
	// archiveTimeout gives a large object time, and gives up on a store that hangs.
	archiveTimeout = 30 * time.Second
	// resumeTimeout is the same for the start of a term, which makes a dozen requests in a row.
	resumeTimeout = 12 * storeSilence
	// flushTimeout is well within the time that a supervisor allows for stopping. lastCallTimeout is
	// the part of it that a call to etcd gets, whose other members may have stopped already.
	flushTimeout    = 5 * time.Second
	lastCallTimeout = time.Second / 2
)

// ownStore is what a leader knows of its store.
type ownStore struct {
	// marked is the last marker that this replica stored.
	marked atomic.Pointer[termMarker]
	// unlogged is its newest object of the archive, until an entry takes it.
	unlogged atomic.Pointer[stampedObject]
	// current is the last term in which its store was found not to be left behind.
	current atomic.Uint64
	// readsCopy is set while it reads a store that may be a copy.
	readsCopy atomic.Bool
	seen      newestSeen
	// archiving is the term in which the archiver may write to it. Only the archiver's goroutine uses it.
	archiving uint64
}

// stampedObject is an object and the store's record of when it was put there, or zero if the store didn't give that.
type stampedObject struct {
	name  string
	stamp int64
}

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
		if !r.storeChecked.Load() || time.Since(lastTry) < archiveEvery && !r.awaitsArchive() {
			continue
		}
		lastTry = time.Now()
		err := r.catchUpArchive(r.ctx)
		if err == nil {
			archivedAt.Store(new(lastTry))
			r.leaderHealth.noteArchived(time.Now())
			r.lookAfterGap(lastSuccess)
			lastSuccess = time.Now()
			continue
		}
		if r.ctx.Err() != nil || errors.Is(err, errNotLeader) {
			continue
		}
		r.leaderHealth.noteArchiveFailed(lastTry)
		janitor.Failures.WithLabelValues("archive").Inc()
		if time.Since(lastComplaint) > archiveTimeout {
			lastComplaint = time.Now()
			slog.Warn("can't copy the log to the object store; the newest writes are only in etcd", "error", err)
		}
		wait.Sleep(r.ctx, heartbeat)
	}
}

// awaitsArchive reports whether commands must wait until two objects hold an entry of this term. They do
// after a recovery: while its seed ends the archive, an empty etcd is filled from that and nobody is asked.
func (r *replica) awaitsArchive() bool {
	return r.state.Meta().Closed && r.archiver.Secured() < r.termStart.Load()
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
	if r.storeChecked.Load() {
		r.flushArchive(ctx)
	}
}

// flushArchive puts a stopping leader's last entries into two objects. That proves nothing to a
// recovery, since they would stay in this store if the cluster went on with a copy.
func (r *replica) flushArchive(ctx context.Context) {
	err := r.catchUpArchive(ctx)
	if err == nil {
		err = r.catchUpArchive(ctx)
	}
	if err != nil && !errors.Is(err, errNotLeader) {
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

// catchUpArchive stores objects until one ends with the entry that is now the newest.
func (r *replica) catchUpArchive(ctx context.Context) error {
	var meta *wire.Meta
	var anchor []*wire.Checkpoint
	if err := r.read(func(v *state.View) error {
		meta, anchor = v.Meta(), v.Checkpoints.Of(nil)
		return nil
	}); err != nil {
		return err
	}
	// An object belongs to this history if its writer wrote one of this log's entries, at or after the
	// object's last.
	if meta.Leader != r.name {
		return errNotLeader
	}
	for {
		if err := r.extendArchive(ctx, meta, anchor); err != nil {
			return err
		}
		if r.archiver.Has(meta.Epoch) {
			return nil
		}
	}
}

// extendArchive stores one object, which goes no further than meta's epoch.
func (r *replica) extendArchive(ctx context.Context, meta *wire.Meta, anchor []*wire.Checkpoint) error {
	if err := r.resumeArchive(ctx); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, archiveTimeout)
	defer cancel()
	own := &r.own
	pushed := own.seen.pushed.Load()
	return r.archiver.Extend(ctx, meta, anchor, func(name string) error {
		stamped := make(chan *stampedObject, 1)
		go func() {
			stamp, _ := r.Store.Stamp(ctx, name) // The stamps of its neighbours will do.
			stamped <- &stampedObject{name, stamp}
		}()
		if err := r.checkNotSwapped(ctx, own.marked.Load().StoreMarker); err != nil {
			// Nothing more goes to this store until it has been judged and marked again. But a check that
			// the process's stop cut short has found nothing, and flushArchive makes its own.
			if r.ctx.Err() == nil {
				own.archiving = 0
			}
			return err
		}
		own.seen.archived.Store(&[]string{name})
		own.seen.pushed.CompareAndSwap(pushed, nil)
		own.unlogged.Store(<-stamped)
		return nil
	})
}

// resumeArchive begins each term: it compares the log with the store, which may have changed since this replica
// started, and marks the store.
func (r *replica) resumeArchive(untimed context.Context) error {
	term := r.termStart.Load()
	if r.own.archiving == term {
		return nil
	}
	ctx, cancel := context.WithTimeout(untimed, resumeTimeout)
	defer cancel()
	// Pushes then needn't wait for the listings, which may take seconds.
	if meta := r.state.Meta(); meta.Archived != "" && r.checkCurrent(ctx, meta) == nil {
		r.own.seen.archived.Store(&[]string{meta.Archived})
		r.own.current.Store(term)
		r.applied.Fire()
	}
	own, err := r.compareWithStore(untimed) // A listing may be long, and the store times each of its pages.
	if err != nil && !onlyStopsDeletes(err) {
		return err
	}
	ctx, cancel = context.WithTimeout(untimed, resumeTimeout)
	defer cancel()
	if err := r.markStore(ctx, term, func() error {
		err := r.checkNotLeftBehind(untimed, own, term)
		if err == nil {
			r.own.seen.forget() // What it lacks of those is lost, and the new marker is newer than all that it has.
		}
		return err
	}); err != nil {
		return err
	}
	r.own.current.Store(term)
	r.own.archiving = term
	r.archiver.Resume(own)
	return nil
}
