// Package storeproof keeps a process whose flags name the wrong object store from harming its cluster.
//
// A command that names objects, or that calls some lost, carries the id of the marker that its process
// has found in its own store. The catalog refuses it unless that is the marker which the log names now,
// and its leader finds the command's objects in its own store.
package storeproof

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/base/wait"
	"github.com/spur-search/spur/internal/store/archive"
	"github.com/spur-search/spur/internal/store/objstore"
	"github.com/spur-search/spur/internal/wire"
)

const (
	// proofLife bounds how long a process begins uploads after another store has taken the place of its own. The leader refuses those.
	proofLife = 10 * time.Second
	// retryPause spaces a command's attempts while a new leader has yet to log its marker.
	retryPause = 50 * time.Millisecond
	// markerWait outlasts an election and the new leader's first look at its store. markerPause spaces the looks meanwhile.
	markerWait  = 3 * time.Second
	markerPause = 200 * time.Millisecond
	// proofTime bounds a command's look for the marker, and its wait for a new leader to log one.
	proofTime = 15 * time.Second
)

// Prover remembers the marker that a process last found in its store. It is safe for concurrent use.
type Prover struct {
	store objstore.Store
	last  atomic.Pointer[proof]
}

type proof struct {
	// marker is nil if the log named none. The catalog refuses that too.
	marker *wire.StoreMarker
	at     time.Time
}

func (p *proof) fresh() bool { return p != nil && time.Since(p.at) < proofLife }

// New returns a Prover for a process's store.
func New(store objstore.Store) *Prover { return &Prover{store: store} }

// Prove fails unless the store has a marker that the catalog has just named. It comes before an
// upload, so that no code goes to the wrong store. It reads the store only once in a while.
//
// A store that was just adopted lacks the marker until the leader has logged a new one, which current returns.
func (p *Prover) Prove(ctx context.Context, marker *wire.StoreMarker, current CurrentMarker) error {
	for giveUp := time.Now().Add(markerWait); ; {
		err := p.look(ctx, marker)
		if !errors.Is(err, archive.ErrOtherStore) || time.Now().After(giveUp) || !wait.Sleep(ctx, markerPause) {
			return err
		}
		marker, err = current(ctx)
		if err != nil {
			return err
		}
	}
}

func (p *Prover) look(ctx context.Context, marker *wire.StoreMarker) error {
	if last := p.last.Load(); last.fresh() && last.marker.GetId() == marker.GetId() {
		return nil
	}
	began := time.Now()
	if marker != nil {
		if err := archive.CheckMarker(ctx, p.store, marker); err != nil {
			return err
		}
	}
	p.last.Store(&proof{marker: marker, at: began})
	return nil
}

// CurrentMarker returns the marker that the log names now.
type CurrentMarker func(context.Context) (*wire.StoreMarker, error)

// Catalog is how a Prover reaches the log.
type Catalog struct {
	Marker CurrentMarker
	// Submit gives the command a new id, and runs it.
	Submit func(context.Context, *wire.Command) (*wire.Result, error)
}

// Submit runs a command with the proof. If a new leader has changed the marker meanwhile, it looks for that one and goes round again.
func (p *Prover) Submit(ctx context.Context, catalog Catalog, cmd *wire.Command) (*wire.Result, error) {
	var firstRefusal time.Time
	for refused := false; ; refused = true {
		if refused || !p.last.Load().fresh() {
			if err := p.proveCurrent(ctx, catalog.Marker); err != nil {
				return nil, err
			}
		}
		// An attempt that was hedged may still be on its way, so each has a command of its own.
		attempt := proto.CloneOf(cmd)
		last := p.last.Load()
		attempt.Store = new(last.marker.GetId())
		result, err := catalog.Submit(ctx, attempt)
		if api.HasCode(err, wire.CodeNotStored) {
			// The proof ends, so no further upload begins to a store that has taken the place of this process's.
			p.last.CompareAndSwap(last, &proof{marker: last.marker})
			return nil, api.Errorf(api.CodeUnavailable, "Give every process the same --store, and no copy of it.", "this object store isn't the cluster's: %v", err)
		}
		if api.HasCode(err, wire.CodeSlowStore) {
			return nil, api.Errorf(api.CodeUnavailable, "Try again later.", "%v", err)
		}
		if !api.HasCode(err, wire.CodeOtherStore) {
			return result, err
		}
		switch {
		case !refused:
			firstRefusal = time.Now()
		case time.Since(firstRefusal) > proofTime:
			return nil, api.Errorf(api.CodeUnavailable, "Try again later.", "the catalogs' leader has yet to mark the object store")
		case !wait.Sleep(ctx, retryPause):
			return nil, ctx.Err()
		}
	}
}

func (p *Prover) proveCurrent(ctx context.Context, current CurrentMarker) error {
	marker, err := current(ctx)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, proofTime)
	defer cancel()
	return p.Prove(ctx, marker, current)
}
