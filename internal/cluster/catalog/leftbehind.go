package catalog

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/spur-search/spur/internal/cluster/catalog/state"
	"github.com/spur-search/spur/internal/store/archive"
	"github.com/spur-search/spur/internal/store/log"
	"github.com/spur-search/spur/internal/store/objstore"
	"github.com/spur-search/spur/internal/wire"
)

// A copy of the store that was made under the last leader has the marker, and may lack acknowledged pushes. So a
// copy becomes the cluster's store only at the start of a term, if no catalog on the original has taken the lead,
// and if it has the archive's newest object, all that the log has named since, and every pending push. That is how a store is moved.
// The original may have lost those same objects, so only the absence of minutes of its archive stops a catalog.

var errLeftBehind = fmt.Errorf("%w (this one has an earlier state of the cluster's store)", archive.ErrOtherStore)

// checkFitToLead returns an error if another catalog may be better placed: this one's store is a copy,
// or lacks the archive's newest object, or doesn't answer. One without the marker is for checkMarker to judge.
func (r *replica) checkFitToLead(ctx context.Context) error {
	return r.askStore(ctx, "fit to lead", func() error {
		meta := r.state.Meta()
		if meta.StoreMarker == nil {
			return nil
		}
		err := r.checkCurrent(r.ctx, meta)
		if errors.Is(err, archive.ErrOtherStore) {
			return nil
		}
		return err
	})
}

// checkCurrent returns nil if the store is the original, and has the object of the archive that the log last named.
func (r *replica) checkCurrent(ctx context.Context, meta *wire.Meta) error {
	if err := r.checkOriginal(ctx, meta.StoreMarker); err != nil || meta.Archived == "" {
		return err
	}
	return archive.Find(ctx, r.Store, meta.Archived)
}

// checkNotLeftBehind stops a leader whose store is an earlier state of the cluster's, unless the operator has adopted it.
// own was listed in this term.
func (r *replica) checkNotLeftBehind(ctx context.Context, own archive.Listing, term uint64) error {
	behind, err := r.isLeftBehind(ctx, own)
	if err != nil || !behind {
		return err
	}
	meta := r.state.Meta()
	found, err := archive.ListMarkers(ctx, r.Store, meta.Cluster.Id, nil)
	if err != nil || len(found.Adoptions) > 0 {
		return err
	}
	if r.termStart.Load() != term {
		return errNotLeader
	}
	r.fail(errLeftBehind)
	return errLeftBehind
}

func (r *replica) isLeftBehind(ctx context.Context, own archive.Listing) (bool, error) {
	meta := r.state.Meta()
	if meta.StoreMarker == nil || meta.LastPush == 0 {
		return false, nil
	}
	verdict := r.checkOriginal(ctx, meta.StoreMarker)
	if verdict != nil && !errors.Is(verdict, archive.ErrCopy) {
		// A marker is lost only if the store fails to give it before and after it has shown that it works.
		if err := objstore.Probe(ctx, r.Store, meta.Cluster.Id); err != nil {
			return false, err
		}
		verdict = r.checkOriginal(ctx, meta.StoreMarker)
	}
	if !errors.Is(verdict, archive.ErrCopy) {
		// The snapshot horizon waits for the archive.
		return own.Newest().Last < meta.SnapshotHorizon, ctx.Err()
	}
	newest, err := r.newestObjects(ctx, meta)
	if err != nil {
		return false, err
	}
	unindexed, err := r.unindexedBundles()
	if err != nil {
		return false, err
	}
	err = r.findAll(ctx, append(newest, unindexed...))
	if errors.Is(err, objstore.ErrNotFound) {
		return true, nil
	}
	return false, err
}

// unindexedBundles returns those of the pushes that are yet to be published, which no shard could store again.
func (r *replica) unindexedBundles() ([]string, error) {
	bundles := map[string]bool{}
	err := r.read(func(v *state.View) error {
		for _, queue := range v.Pending() {
			for _, pending := range queue {
				for _, ref := range pending.Push.Bundles {
					bundles[ref.Object] = true
				}
			}
		}
		return nil
	})
	return slices.Collect(maps.Keys(bundles)), err
}

// newestObjects returns the archive's newest object, and those that the entries from its start on have named.
func (r *replica) newestObjects(ctx context.Context, meta *wire.Meta) (objects []string, _ error) {
	after := meta.StoreMarker.Begun
	if newest, ok := archive.Parse(meta.Archived); ok {
		objects, after = []string{newest.Name}, newest.After
	}
	for after < meta.Epoch {
		entries, err := r.entriesBetween(ctx, after+1, meta.Epoch)
		if err != nil {
			return nil, err
		}
		for _, entry := range entries {
			named, err := r.heldObjectsOf(entry)
			if err != nil {
				return nil, err
			}
			objects, after = append(objects, named...), entry.Epoch
		}
	}
	return objects, nil
}

func (r *replica) heldObjectsOf(entry log.Entry) (objects []string, _ error) {
	batch := &wire.Batch{}
	if err := batch.UnmarshalVT(entry.Payload); err != nil {
		return nil, err
	}
	err := r.read(func(v *state.View) error {
		for _, cmd := range batch.Commands {
			objects = append(objects, v.HeldObjectsOf(cmd)...)
		}
		return nil
	})
	return objects, err
}
