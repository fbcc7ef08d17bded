package catalog

import (
	"cmp"
	"context"
	"errors"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/base/wait"
	"github.com/spur-search/spur/internal/cluster/catalog/state"
	"github.com/spur-search/spur/internal/rpc"
	"github.com/spur-search/spur/internal/store/archive"
	"github.com/spur-search/spur/internal/store/objstore"
	"github.com/spur-search/spur/internal/wire"
)

// A fresh copy of the store has the marker, so a marker can't show that an upload reached the cluster's store.
// So the leader looks for each object in its own store before the log names it, and makes sure that this store is still the cluster's.

const (
	// findsAtOnce lets the largest push or checkpoint pass in a second or two.
	findsAtOnce = 32
	// storeSilence is how long the leader waits for any one answer of its store. It outlasts an attempt on S3, and the relief of a leader that is cut off.
	storeSilence = 14 * time.Second
	// swapCheckPace holds the checks of the marker to 100 a second, however many pushes there are. A lone push makes its two at once.
	swapCheckPace  = 10 * time.Millisecond
	swapCheckBurst = 2
)

var errSlowStore = api.Errorf(wire.CodeSlowStore, "Try again later.", "the object store is too slow: the catalogs' leader has waited %v for it", storeSilence)

// errReadingCopy has the code of the error that it replaces, which tells the caller whether to go on.
func errReadingCopy(code string) error {
	return api.Errorf(code, "Try again later.", "the object store has been moved, and the catalogs' leader takes no pushes until it has read all of the copy")
}

// FindObject implements wire.CatalogServer.
func (s *Server) FindObject(ctx context.Context, req *wire.ObjectName) (*wire.Empty, error) {
	r, err := s.replica()
	if err != nil {
		return nil, err
	}
	return &wire.Empty{}, r.find(ctx, []string{req.Name})
}

// checkStored fails unless the store has the objects that another process has uploaded for a command.
func (r *replica) checkStored(ctx context.Context, cmd *wire.Command) error {
	if cmd.Store == nil {
		return nil
	}
	err := r.findNewObjects(ctx, cmd, func(ctx context.Context, objects []string) error {
		// The pushes of a group name the same objects, and so share one check.
		return r.checks.await(ctx, r.ctx, strings.Join(objects, " "), func(ctx context.Context) error { return r.keepFinding(ctx, objects) })
	})
	// A leader that can't write the log would renew its caller's time for ever, with one check after another.
	if errors.Is(err, errStillChecking) && r.stale() {
		return errNotLeader
	}
	if errors.Is(err, errStillChecking) && r.own.readsCopy.Load() {
		return errReadingCopy(wire.CodeStillChecking)
	}
	return err
}

func (r *replica) findNewObjects(ctx context.Context, cmd *wire.Command, find func(context.Context, []string) error) error {
	var objects []string
	if err := r.read(func(v *state.View) error {
		objects = v.Objects.NewObjects(cmd)
		return nil
	}); err != nil || len(objects) == 0 {
		return err
	}
	if err := find(ctx, objects); err != nil {
		return err
	}
	if last := lastObjects(cmd.GetAccept(), objects); len(last) > 0 {
		r.own.seen.pushed.Store(&last)
	}
	return nil
}

// keepFinding gives a store that fails as long as one that is silent. The caller would try for ever, since each slow attempt renews its time.
func (r *replica) keepFinding(ctx context.Context, objects []string) error {
	retrying, cancel := context.WithTimeout(ctx, storeSilence)
	defer cancel()
	err := r.find(ctx, objects)
	for !rpc.IsFinal(err) && r.leads() && ctx.Err() == nil {
		if retrying.Err() != nil {
			return api.Errorf(wire.CodeSlowStore, "Try again later.", "%v", err)
		}
		if !wait.Sleep(retrying, tick) {
			continue
		}
		// An attempt that was cut short says less than the one before.
		if again := r.find(retrying, objects); again == nil || retrying.Err() == nil {
			err = again
		}
	}
	return err
}

func (r *replica) find(ctx context.Context, objects []string) error {
	if err := r.awaitOwnStore(ctx); err != nil {
		return err
	}
	err := r.findInOwnStore(ctx, objects)
	switch {
	case err == nil, errors.Is(err, errSlowStore):
		return err
	case errors.Is(err, objstore.ErrNotFound):
		return api.Errorf(wire.CodeNotStored, "Give every process the same --store.", "the store of the catalogs' leader lacks what was just stored: %v", err)
	}
	return rpc.Unavailable("the catalogs' leader can't read the object store: %v", err)
}

// awaitOwnStore waits until the leader has checked its own store in this term, and no longer holds commands back for the archive.
func (r *replica) awaitOwnStore(ctx context.Context) error {
	ctx, cancel := context.WithTimeoutCause(ctx, storeSilence, errSlowStore)
	defer cancel()
	err := r.until(ctx, func() bool {
		return !r.leads() || r.own.current.Load() == r.termStart.Load() && !r.awaitsArchive()
	})
	if err != nil && r.own.readsCopy.Load() {
		return errReadingCopy(wire.CodeSlowStore)
	}
	if err != nil {
		return cmp.Or(context.Cause(ctx), err)
	}
	if !r.leads() {
		return errNotLeader
	}
	return nil
}

// findInOwnStore allows for another store taking the place of the leader's, or giving it back, at any moment. So it asks in two rounds, each
// for the marker and some objects side by side, and for any further objects in between. Wherever the swap falls, one whole round has gone to the same store.
func (r *replica) findInOwnStore(ctx context.Context, objects []string) error {
	some, further := objects[:min(len(objects), findsAtOnce)], objects[min(len(objects), findsAtOnce):]
	swapped, lookup := r.findWithMarker(ctx, "first", some)
	if swapped != nil {
		return swapped
	}
	if lookup == nil {
		lookup = r.findAll(ctx, "further", further)
	}
	if lookup != nil && !errors.Is(lookup, objstore.ErrNotFound) {
		return lookup
	}
	swapped, again := r.findWithMarker(ctx, "second", some)
	// A leader on the wrong store blames no uploader. The command waits for the next leader.
	return cmp.Or(swapped, lookup, again)
}

func (r *replica) findWithMarker(ctx context.Context, round string, objects []string) (swapped, lookup error) {
	checked := make(chan error, 1)
	go func() { checked <- r.awaitSwapCheck(ctx) }()
	lookup = r.findAll(ctx, round, objects)
	return <-checked, lookup
}

// awaitSwapCheck returns the result of a checkNotSwapped that began after the call. All who wait for the same turn share it.
func (r *replica) awaitSwapCheck(ctx context.Context) error {
	const question = "not swapped"
	return r.askStore(ctx, question, func() error {
		if err := r.swapChecks.Wait(r.ctx); err != nil {
			return err
		}
		r.questions.Forget(question) // Whoever asks from now on needs a later one.
		return r.checkNotSwapped(r.ctx, cmp.Or(r.ownMarker(), r.state.Meta().StoreMarker))
	})
}

// findAll makes one request for the pushes that share an object, and are in the same round.
func (r *replica) findAll(ctx context.Context, round string, objects []string) error {
	finds, ctx := errgroup.WithContext(ctx)
	finds.SetLimit(findsAtOnce)
	for _, object := range objects {
		finds.Go(func() error {
			return r.askStore(ctx, round+" "+object, func() error { return archive.Find(objstore.ForUploads(r.ctx), r.Store, object) })
		})
	}
	return finds.Wait()
}

// askStore runs ask, or joins the same question if that is under way. It returns in time even if a mount hangs.
func (r *replica) askStore(ctx context.Context, question string, ask func() error) error {
	select {
	case answer := <-r.questions.DoChan(question, func() (any, error) { return nil, ask() }):
		return answer.Err
	case <-time.After(storeSilence):
		return errSlowStore
	case <-ctx.Done():
		return ctx.Err()
	}
}
