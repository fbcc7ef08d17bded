package catalog

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/spur-search/spur/internal/base/wait"
	"github.com/spur-search/spur/internal/cluster/catalog/state"
	"github.com/spur-search/spur/internal/store/archive"
	"github.com/spur-search/spur/internal/store/log"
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
	// flushTimeout is well within the time that a supervisor allows for stopping. lastReadTimeout is
	// the part of it that etcd gets, whose other members may have stopped already.
	flushTimeout    = 5 * time.Second
	lastReadTimeout = time.Second / 2
	// maxNewBytes bounds the entries that one object adds. It is 15 seconds at peak.
	maxNewBytes = 8 << 20
	// The archiver keeps the newest maxRecent entries in memory, up to maxNewBytes in all. That saves
	// reading them from etcd, and lets it archive them even after etcd is lost.
	maxRecent = 256
)

// archiver copies the log to the object store while this replica leads. Each object
// holds the entries that are new, and again those that were new in the one before.
type archiver struct {
	// secured is the last epoch that two objects hold.
	secured atomic.Uint64
	recent  recentEntries
	// marked is the last marker that this replica stored.
	marked atomic.Pointer[termMarker]
	// unlogged is the name of its newest object, until an entry takes it.
	unlogged atomic.Pointer[string]
	// current is the last term in which its store was found not to be left behind.
	current atomic.Uint64
	seen    newestSeen

	// The fields below are used by one goroutine at a time. They belong to one term as leader, and
	// term is its first epoch.
	term uint64
	// next is the first epoch that is in no object yet. once holds the entries that are in only one,
	// which the next object repeats.
	next uint64
	once []log.Entry
	// anchorCopies counts the objects that list the checkpoint anchorID.
	anchorID     string
	anchorCopies int
}

// recentEntries holds the newest entries that were applied.
type recentEntries struct {
	mu      sync.Mutex
	entries []log.Entry
	bytes   int
}

func (r *recentEntries) add(entry log.Entry) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.entries = append(r.entries, entry)
	r.bytes += len(entry.Payload)
	for len(r.entries) > maxRecent || r.bytes > maxNewBytes {
		r.bytes -= len(r.entries[0].Payload)
		r.entries = r.entries[1:]
	}
}

// from returns the entries from an epoch on, or nil if that one isn't held.
func (r *recentEntries) from(epoch uint64) []log.Entry {
	r.mu.Lock()
	defer r.mu.Unlock()
	i := slices.IndexFunc(r.entries, func(e log.Entry) bool { return e.Epoch == epoch })
	if i < 0 {
		return nil
	}
	return slices.Clone(r.entries[i:])
}

// keepArchive stores an object each second, and at once while writes wait for one.
func (r *replica) keepArchive() {
	var lastTry, lastComplaint time.Time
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
			r.ailment.noteArchived(time.Now())
			continue
		}
		if r.ctx.Err() != nil || errors.Is(err, errNotLeader) {
			continue
		}
		r.ailment.noteArchiveFailed(lastTry)
		upkeepFailures.WithLabelValues("archive").Inc()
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
	return r.state.Meta().Closed && r.archiver.secured.Load() < r.termStart.Load()
}

// flushArchive puts a stopping leader's last entries into two objects, once the replica's loops have ended.
// It leaves no sign of the stop, which would stay in this store if the cluster went on with a copy.
func (r *replica) flushArchive() {
	if !r.leads() || !r.storeChecked.Load() {
		return
	}
	ctx, cancel := context.WithTimeout(context.Background(), flushTimeout)
	defer cancel()
	r.applyLastAppend(ctx)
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
	ctx, cancel := context.WithTimeout(ctx, lastReadTimeout)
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
		meta, anchor = v.Meta(), v.Checkpoints(nil)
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
		if r.archiver.next > meta.Epoch {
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
	a := &r.archiver
	fresh, err := r.entriesBetween(ctx, a.next, meta.Epoch)
	if err != nil {
		return err
	}
	if len(fresh) > 0 && fresh[0].Epoch != a.next {
		a.once = nil // What lay between was trimmed, so a checkpoint holds it.
	}
	entries := slices.Concat(a.once, fresh)
	if len(entries) == 0 {
		return nil
	}
	last := entries[len(entries)-1]
	tail := archive.NewTail(meta.Cluster, entries)
	tail.TimeMs = stampOf(last)
	kind := archive.Open
	if last.Epoch < meta.Epoch {
		kind = archive.Partial
	} else if len(anchor) > 0 && (anchor[0].Id != a.anchorID || a.anchorCopies < 2) {
		tail.Anchor = anchor
	}
	pushed := a.seen.pushed.Load()
	name, err := archive.Write(ctx, r.Store, kind, archive.WriterOf(r.name), tail)
	if err != nil {
		return err
	}
	stamped := make(chan *stampedObject, 1)
	go func() { stamped <- stampObject(ctx, r.Store, name) }()
	if err := r.checkNotSwapped(ctx, a.marked.Load().StoreMarker); err != nil {
		// Nothing more goes to this store until it has been judged and marked again. But a check that
		// the process's stop cut short has found nothing, and flushArchive makes its own.
		if r.ctx.Err() == nil {
			a.term = 0
		}
		return err
	}
	a.seen.archived.Store(&[]string{name})
	a.seen.pushed.CompareAndSwap(pushed, nil)
	a.unlogged.Store(&name)
	a.noteStored(tail, fresh)
	a.seen.stamped.Store(<-stamped)
	return nil
}

func (a *archiver) noteStored(tail *wire.LogTail, fresh []log.Entry) {
	if len(a.once) > 0 {
		a.secured.Store(a.once[len(a.once)-1].Epoch)
	}
	a.once, a.next = fresh, tail.After+uint64(len(tail.Payloads))+1
	if len(tail.Anchor) == 0 {
		return
	}
	if tail.Anchor[0].Id != a.anchorID {
		a.anchorID, a.anchorCopies = tail.Anchor[0].Id, 0
	}
	a.anchorCopies++
}

func stampOf(entry log.Entry) int64 {
	batch := &wire.Batch{}
	_ = batch.UnmarshalVT(entry.Payload) // It was applied, so it parses.
	return batch.TimeMs
}

// resumeArchive begins each term: it compares the log with the store, which may have changed since this replica
// started, and marks the store. The archive goes on from the start of its newest object, whose last entries may be in no other.
func (r *replica) resumeArchive(untimed context.Context) error {
	a, term := &r.archiver, r.termStart.Load()
	if a.term == term {
		return nil
	}
	ctx, cancel := context.WithTimeout(untimed, resumeTimeout)
	defer cancel()
	// Pushes then needn't wait for the listings, which may take seconds.
	if meta := r.state.Meta(); meta.Archived != "" && r.checkCurrent(ctx, meta) == nil {
		a.seen.archived.Store(&[]string{meta.Archived})
		a.current.Store(term)
		r.applied.Fire()
	}
	own, err := r.compareWithStore(ctx)
	if err != nil && !onlyStopsDeletes(err) {
		return err
	}
	if err := r.markStore(ctx, term, func() error {
		err := r.checkNotLeftBehind(untimed, own, term)
		if err == nil {
			a.seen.forget() // What it lacks of those is lost, and the new marker is newer than all that it has.
		}
		return err
	}); err != nil {
		return err
	}
	a.current.Store(term)
	a.term, a.next, a.once, a.anchorID = term, own.Newest().After+1, nil, ""
	return nil
}

// entriesBetween returns consecutive entries in [from, through], of about maxNewBytes
// at most. They begin after from if the log was trimmed.
func (r *replica) entriesBetween(ctx context.Context, from, through uint64) (entries []log.Entry, err error) {
	size := 0
	for from <= through {
		page := r.archiver.recent.from(from)
		if page == nil {
			if page, err = r.Log.Read(ctx, from); err != nil {
				return nil, err
			}
		}
		if len(page) == 0 || page[0].Epoch > through {
			return nil, fmt.Errorf("entry %d: %w", through, log.ErrTrimmed)
		}
		if page[0].Epoch != from {
			entries, size = nil, 0
		}
		for _, entry := range page {
			if entry.Epoch > through || size >= maxNewBytes {
				return entries, nil
			}
			entries = append(entries, entry)
			size, from = size+len(entry.Payload), entry.Epoch+1
		}
	}
	return entries, nil
}
