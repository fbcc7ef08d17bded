package catalog

import (
	"cmp"
	"context"
	"errors"

	"golang.org/x/sync/errgroup"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/cluster/catalog/state"
	"github.com/spur-search/spur/internal/rpc"
	"github.com/spur-search/spur/internal/store/archive"
	"github.com/spur-search/spur/internal/store/objstore"
	"github.com/spur-search/spur/internal/wire"
)

// A fresh copy of the store has the marker, so a marker can't show that an upload reached the cluster's store.
// So the leader looks for each object in its own store before the log names it, and makes sure that this store is still the cluster's.

// findsAtOnce lets the largest push or checkpoint pass in a second or two.
const findsAtOnce = 32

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
	return r.findNewObjects(ctx, cmd)
}

func (r *replica) findNewObjects(ctx context.Context, cmd *wire.Command) error {
	var objects []string
	if err := r.read(func(v *state.View) error {
		objects = v.NewObjects(cmd)
		return nil
	}); err != nil || len(objects) == 0 {
		return err
	}
	return r.find(ctx, objects)
}

// find first waits until the leader's own store has been checked in this term.
func (r *replica) find(ctx context.Context, objects []string) error {
	if err := r.until(ctx, func() bool { return !r.leads() || r.archiver.current.Load() == r.termStart.Load() }); err != nil {
		return err
	}
	if !r.leads() {
		return errNotLeader
	}
	err := r.findInOwnStore(ctx, objects)
	switch {
	case err == nil:
		return nil
	case errors.Is(err, objstore.ErrNotFound):
		return api.Errorf(wire.CodeNotStored, "Give every process the same --store.", "the store of the catalogs' leader lacks what was just stored: %v", err)
	}
	return rpc.Unavailable("the catalogs' leader can't read the object store: %v", err)
}

// findInOwnStore checks the marker before and after, since another store may take the place of the leader's, or give it back, at any moment.
func (r *replica) findInOwnStore(ctx context.Context, objects []string) error {
	marker := cmp.Or(r.ownMarker(), r.state.Meta().StoreMarker)
	if err := r.checkNotSwapped(ctx, marker); err != nil {
		return err
	}
	lookup := r.findAll(ctx, objects)
	// A leader on the wrong store blames no uploader. The command waits for the next leader.
	return cmp.Or(r.checkNotSwapped(ctx, marker), lookup)
}

// findAll makes one request for the pushes that share an object, and arrive together.
func (r *replica) findAll(ctx context.Context, objects []string) error {
	finds, ctx := errgroup.WithContext(ctx)
	finds.SetLimit(findsAtOnce)
	for _, object := range objects {
		finds.Go(func() error {
			return r.askStore(ctx, object, func() error { return archive.Find(r.ctx, r.Store, object) })
		})
	}
	return finds.Wait()
}

// askStore runs ask, or joins the same question if that is under way. It returns when ctx ends, even if a mount hangs.
func (r *replica) askStore(ctx context.Context, question string, ask func() error) error {
	select {
	case answer := <-r.questions.DoChan(question, func() (any, error) { return nil, ask() }):
		return answer.Err
	case <-ctx.Done():
		return ctx.Err()
	}
}
