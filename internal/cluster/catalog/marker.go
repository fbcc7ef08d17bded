package catalog

import (
	"context"
	"errors"
	"time"

	"github.com/spur-search/spur/internal/cluster/catalog/state"
	"github.com/spur-search/spur/internal/store/archive"
	"github.com/spur-search/spur/internal/wire"
)

// A leader that has found the log's marker in its store puts a new one there, and logs that. So
// a copy of the store passes for the cluster's only until the catalogs have been restarted.

// markerEvery is how soon a lost copy of the marker is replaced. Each look lists the whole archive.
const markerEvery = time.Minute

var errUnmarked = errors.New("this catalog has yet to prove that its object store is the cluster's")

// termMarker is a marker, and the first epoch of the term in which it was stored.
type termMarker struct {
	*wire.StoreMarker
	term uint64
}

// ownMarker returns the marker that this replica has stored since it last began to lead, or nil.
func (r *replica) ownMarker() *wire.StoreMarker {
	marked := r.archiver.marked.Load()
	if marked == nil || marked.term != r.termStart.Load() {
		return nil
	}
	return marked.StoreMarker
}

// markerToLog returns the leader's marker if the log has yet to name it.
func (r *replica) markerToLog(v *state.View) *wire.StoreMarker {
	if own := r.ownMarker(); own.GetId() != v.Meta().StoreMarker.GetId() {
		return own
	}
	return nil
}

// markStore is for a leader whose store has passed checkMarker in this term.
func (r *replica) markStore(ctx context.Context, term uint64) error {
	meta := r.state.Meta()
	marker, err := archive.WriteMarker(ctx, r.Store, meta.Cluster.Id, meta.Epoch)
	if err != nil {
		return err
	}
	r.archiver.marked.Store(&termMarker{marker, term})
	return nil
}

// checkMarker returns archive.ErrOtherStore unless the store is the cluster's. listing is its whole archive.
func (r *replica) checkMarker(ctx context.Context, listing archive.Listing) error {
	var meta *wire.Meta
	var needsObjects bool
	if err := r.read(func(v *state.View) error {
		meta = v.Meta()
		needsObjects = meta.LastPush > 0 || len(v.Checkpoints(nil)) > 0
		return nil
	}); err != nil || meta.Epoch == 0 {
		return err
	}
	own := listing.Of(meta.Cluster.Id)
	// A cluster that has stored nothing can lose nothing by a store that is unused.
	if !needsObjects && (len(listing) == 0 || len(own) > 0) {
		return nil
	}
	found, err := archive.ListMarkers(ctx, r.Store, meta.Cluster.Id, meta.StoreMarker)
	if err != nil || len(found.Current) > 0 || found.Adopted {
		return err
	}
	if meta.StoreMarker != nil {
		return archive.ErrOtherStore
	}
	// Earlier releases had no marker, so what they stored has to do.
	if len(own) > 0 {
		return nil
	}
	used, err := archive.HasObjectOf(ctx, r.Store, meta.Cluster.Id)
	if err != nil || used {
		return err
	}
	return archive.ErrOtherStore
}

// keepMarker replaces a marker that has lost a copy, and deletes those that no process can still be looking for.
func (r *replica) keepMarker() {
	r.every(min(markerEvery, r.CheckpointEvery), "archive", func(ctx context.Context) error {
		term, own, meta := r.termStart.Load(), r.ownMarker(), r.state.Meta()
		if own == nil || own.Id != meta.StoreMarker.GetId() {
			return nil
		}
		found, err := archive.ListMarkers(ctx, r.Store, meta.Cluster.Id, own)
		switch {
		case err != nil:
			return err
		case len(found.Current) == 0 && !found.Adopted:
			return archive.ErrOtherStore
		case !found.Whole():
			return r.markStore(ctx, term)
		case len(found.Others) == 0 || own.Begun >= meta.ObjectHorizon:
			return nil
		}
		_, err = r.deleteAll(ctx, found.Outdated(meta.ObjectHorizon))
		return err
	})
}
