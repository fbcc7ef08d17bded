package shard

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/spur-search/spur/internal/base/sched"
	"github.com/spur-search/spur/internal/index/access"
	"github.com/spur-search/spur/internal/index/locations"
	"github.com/spur-search/spur/internal/index/visibility"
	"github.com/spur-search/spur/internal/wire"
)

// state is a shard's current version and its place in the log, with the locks that order all changes to the shard.
type state struct {
	table *access.Table

	// Locks are taken in this order, and after Folder.saving.
	//
	// write orders all changes, so it also guards most fields of the shard's other parts.
	// It is never held across indexing, a Save or a large merge.
	write sync.Mutex
	// mu is held only to read or replace the fields under it. Replacing them needs write too.
	mu       sync.Mutex
	current  *version // nil once closed
	former   former
	progress progress
	pending  map[uint64]*wire.Push

	pushed atomic.Int64 // see Saved.Pushed

	closing context.Context
	cancel  context.CancelFunc
	calls   sync.WaitGroup // that may write to the folder
}

// progress is what Apply moves on, besides the version.
type progress struct {
	Position
	// Horizon is the log's: no push depends on what died at or before it.
	Horizon uint64
	// Floor is the oldest epoch for which the runs hold exact Words. It passes Horizon when
	// a replica catches up from behind the access table's horizon, or is salvaged.
	Floor uint64
	// LastPush is the newest push accepted. One up to it that isn't pending is over.
	LastPush uint64
}

// hasGap reports whether the runs are in doubt for some epochs that the log still keeps. A salvage drops
// their locations, and a push may yet name content that was live then.
func (p *progress) hasGap() bool { return p.Horizon < p.Floor }

func (st *state) pendingPushes() []*wire.Push {
	st.mu.Lock()
	defer st.mu.Unlock()
	return slices.SortedFunc(maps.Values(st.pending), func(a, b *wire.Push) int { return cmp.Compare(a.Seq, b.Seq) })
}

// snapshot is a version with the progress that it had. Its holder must release it.
type snapshot struct {
	*version
	progress
	table *access.Table
}

// Answers implements scan.Holder.
func (s snapshot) Answers(content, access uint64) bool {
	return max(content, access) <= s.Epoch && content >= max(s.Horizon, s.Floor, s.table.Horizon())
}

func (st *state) snapshot() (snapshot, error) { return st.snapshotAt(latest) }

// snapshotAt is snapshot for a search at a content epoch. It has the current progress in any case.
func (st *state) snapshotAt(epoch uint64) (snapshot, error) {
	st.mu.Lock()
	defer st.mu.Unlock()
	v := st.current
	if v == nil {
		return snapshot{}, ErrClosed
	}
	if 0 < epoch && epoch < st.former.step {
		v = st.former.version
	}
	v.refs.Add(1)
	return snapshot{v, st.progress, st.table}, nil
}

// read runs f on a snapshot that can answer for an epoch.
func (st *state) read(epoch uint64, f func(snapshot) error) error {
	snap, err := st.snapshot()
	if err != nil {
		return err
	}
	defer snap.Release()
	if !snap.Answers(epoch, epoch) {
		return ErrEpoch
	}
	return snap.stack.Diagnose(locations.Guard(func() error { return f(snap) }))
}

// call runs f with a context that Close cancels, and makes Close wait for it.
func (st *state) call(ctx context.Context, f func(context.Context) error) error {
	st.mu.Lock()
	if st.closing.Err() != nil {
		st.mu.Unlock()
		return ErrClosed
	}
	st.calls.Add(1)
	st.mu.Unlock()
	defer st.calls.Done()

	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(st.closing, cancel)()
	err := locations.Guard(func() error { return f(ctx) })
	if err == nil {
		return nil
	}
	snap, _ := st.snapshot() // Close waits for this call.
	defer snap.Release()
	return snap.stack.Diagnose(err)
}

// install makes a new current version, and runs also, if set, at the same instant.
// Large new parts should come with masks that were prepared for them. The caller holds write.
func (st *state) install(contents []content, runs []run, also func(), prepared ...*visibility.Masks) {
	st.installWith(st.nextMasks(contents, runs, prepared...), contents, runs, also)
}

// nextMasks is the part of install that may read from disk, and so must be inside a Guard. It changes nothing.
func (st *state) nextMasks(contents []content, runs []run, prepared ...*visibility.Masks) *visibility.Masks {
	if st.current.masks != nil {
		prepared = append(prepared, st.current.masks)
	}
	if len(prepared) == 0 {
		return nil
	}
	return visibility.NewMasks(searchable(contents), stackOf(runs), st.progress.Horizon, sched.NewPacer(context.Background()), prepared...)
}

// installWith is the rest of install.
func (st *state) installWith(masks *visibility.Masks, contents []content, runs []run, also func()) {
	old, next := st.current, newVersion(contents, runs)
	next.masks = masks
	if masks != nil {
		next.placed, next.placedMasks = masks.Placed(next.searchable)
	}
	for p := range next.parts() {
		p.hold()
	}
	st.mu.Lock()
	st.current = next
	if also != nil {
		also()
	}
	st.mu.Unlock()
	for p := range old.parts() {
		p.drop()
	}
	old.Release()
}

// masksFor returns those that the shard would have with other parts. It spares install that work, so the caller mustn't hold write.
func (st *state) masksFor(ctx context.Context, change func(*version) ([]content, []run)) (*visibility.Masks, error) {
	snap, err := st.snapshot()
	if err != nil {
		return nil, err
	}
	defer snap.Release()
	contents, runs := change(snap.version)
	return visibility.NewMasks(searchable(contents), stackOf(runs), snap.Horizon, sched.NewPacer(ctx), snap.masks), ctx.Err()
}
