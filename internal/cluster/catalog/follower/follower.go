// Package follower keeps track of whether a catalog's database is current enough to answer from.
//
// After CatchUp, the database holds every entry that any replica had shown or answered before the call. After Sync, it
// holds every entry that was written before the call. Neither relies on a clock, and callers share the reads of the log,
// so etcd's load doesn't grow with the number of searches.
//
// A Follower ends when it finds that the log was rewound, that the database is damaged, or that the cluster was recovered
// while this process was paused.
package follower

import (
	"context"
	"errors"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/singleflight"

	"github.com/spur-search/spur/internal/base/wait"
	"github.com/spur-search/spur/internal/cluster/catalog/state"
	"github.com/spur-search/spur/internal/rpc"
	"github.com/spur-search/spur/internal/store/log"
	"github.com/spur-search/spur/internal/store/objstore"
	"github.com/spur-search/spur/internal/wire"
)

var (
	// ErrNotLeader refuses a call that only the leader can answer.
	ErrNotLeader = rpc.Unavailable("this catalog is not the leader")
	// ErrBehindStore means that the cluster has gone on without this log.
	ErrBehindStore = errors.New("the object store holds later writes of this cluster than etcd does: either etcd's folder is an old copy, " +
		"or a copy of the cluster uses this store. To go on from the store, stop every copy and run `spur recover`")
)

// Follower is one open database, and what is known of how current it is. It is safe for concurrent use, but Apply has
// one caller at a time.
type Follower struct {
	state *state.State
	log   log.Log
	store objstore.Store
	ctx   context.Context
	fail  context.CancelCauseFunc

	// applied fires after each entry.
	applied wait.Signal
	barrier barrier
	waking  waking
	looks   singleflight.Group
	guesses guesses
}

// New returns the Follower of a database. It lives until running ends, or Fail is called.
func New(running context.Context, st *state.State, l log.Log, store objstore.Store) *Follower {
	f := &Follower{state: st, log: l, store: store}
	f.ctx, f.fail = context.WithCancelCause(running)
	f.guesses.reads, _ = lru.New[uint64, *HeadRead](keptReads) // It fails only for a size of zero.
	return f
}

// Context ends with the Follower. Its cause says why.
func (f *Follower) Context() context.Context { return f.ctx }

// Fail ends the Follower, and with it the replica.
func (f *Follower) Fail(cause error) { f.fail(cause) }

// Meta returns the database's position and counters. The caller must not change them.
func (f *Follower) Meta() *wire.Meta { return f.state.Meta() }

// Read runs read on the database as it is, without catching up. It ends the Follower if the read shows damage.
func (f *Follower) Read(read func(*state.View) error) error {
	err := f.state.Read(read)
	if errors.Is(err, state.ErrDamaged) {
		f.fail(err)
	}
	return err
}

// Apply folds in the next entry, and returns the results of its commands. The caller must then call Notify.
func (f *Follower) Apply(entry log.Entry) (map[string]*wire.Result, error) {
	return f.state.Apply(entry, f.barrier.date)
}

// Notify has every call of Until test its condition again.
func (f *Follower) Notify() { f.applied.Fire() }
