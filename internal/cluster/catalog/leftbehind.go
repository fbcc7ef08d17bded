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
// A snapshot of the store's disk has the marker's stamps too, and looks like the original after the loss of its newest objects.
// It also leaves the lead to a catalog that has those. But one or two lost objects must not stop a cluster, so a catalog
// stops only if its archive ends early, and it lacks a later push or minutes of the archive.

var errLeftBehind = fmt.Errorf("%w (this one has an earlier state of the cluster's store)", archive.ErrOtherStore)

// checkFitToLead returns an error if another catalog may be better placed: this one's store is a copy,
// or lacks one of the newest objects, or doesn't answer. One without the marker is for checkMarker to judge.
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

// checkCurrent returns nil if the store is the original, and has the object of the archive that the log last named, and the last pushes since.
func (r *replica) checkCurrent(ctx context.Context, meta *wire.Meta) error {
	if err := r.checkOriginal(ctx, meta.StoreMarker); err != nil || meta.Archived == "" {
		return err
	}
	if err := archive.Find(ctx, r.Store, meta.Archived); err != nil {
		return err
	}
	// While the archive is stalled, entries pile up behind it.
	archived, _ := archive.Parse(meta.Archived)
	return r.checkHasLastPushes(ctx, max(archived.Last, meta.Epoch-min(meta.Epoch, maxRecent)), meta.Epoch)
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
	if meta.LastPush == 0 {
		return false, nil
	}
	// The log of an earlier release names neither a marker nor the archive's objects, and the first had no archive.
	if meta.StoreMarker == nil {
		if len(own) > 0 && own.Newest().Last < meta.SnapshotHorizon {
			return true, nil
		}
		return r.lacksPushSince(ctx, own.Newest().Last, meta)
	}
	verdict := r.checkOriginal(ctx, meta.StoreMarker)
	if verdict != nil && !errors.Is(verdict, archive.ErrCopy) {
		// A marker is lost only if the store fails to give it before and after it has shown that it works.
		if err := objstore.Probe(ctx, r.Store, meta.Cluster.Id); err != nil {
			return false, err
		}
		verdict = r.checkOriginal(ctx, meta.StoreMarker)
	}
	if errors.Is(verdict, archive.ErrCopy) {
		return r.isIncompleteCopy(ctx, meta)
	}
	return r.isOldSnapshot(ctx, own, meta)
}

func (r *replica) isIncompleteCopy(ctx context.Context, meta *wire.Meta) (bool, error) {
	needed, err := r.unindexedBundles()
	if err != nil {
		return false, err
	}
	after := meta.StoreMarker.Begun
	if archived, ok := archive.Parse(meta.Archived); ok {
		needed, after = append(needed, archived.Name), archived.After
	}
	if err := r.eachCommand(ctx, after, meta.Epoch, func(v *state.View, cmd *wire.Command) {
		needed = append(needed, v.HeldObjectsOf(cmd)...)
	}); err != nil {
		return false, err
	}
	err = r.findAll(ctx, needed)
	if errors.Is(err, objstore.ErrNotFound) {
		return true, nil
	}
	return false, err
}

// isOldSnapshot judges a store that passes for the original.
func (r *replica) isOldSnapshot(ctx context.Context, own archive.Listing, meta *wire.Meta) (bool, error) {
	// The snapshot horizon waits for the archive.
	if own.Newest().Last < meta.SnapshotHorizon {
		return true, ctx.Err()
	}
	archived, isNamed := archive.Parse(meta.Archived)
	// A leader that was given a snapshot has stored one more object there before it noticed. The log doesn't name that.
	reached := own.Where(func(o archive.Object) bool { return o.Last <= archived.Last }).Newest().Last
	// Each object repeats the one before, so the archive ends this early only if both of the newest are missing.
	if !isNamed || reached > archived.After {
		return false, ctx.Err()
	}
	if reached < meta.SnapshotHorizon {
		return true, ctx.Err()
	}
	return r.lacksPushSince(ctx, reached, meta)
}

func (r *replica) lacksPushSince(ctx context.Context, after uint64, meta *wire.Meta) (bool, error) {
	err := r.checkHasLastPushes(ctx, after, meta.Epoch)
	if errors.Is(err, errLacksNewest) {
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

// eachCommand visits those of the entries in (after, through], in order, with the state as it is now.
func (r *replica) eachCommand(ctx context.Context, after, through uint64, visit func(*state.View, *wire.Command)) error {
	for after < through {
		entries, err := r.entriesBetween(ctx, after+1, through)
		if err != nil {
			return err
		}
		for _, entry := range entries {
			if err := r.visitCommands(entry, visit); err != nil {
				return err
			}
			after = entry.Epoch
		}
	}
	return nil
}

func (r *replica) visitCommands(entry log.Entry, visit func(*state.View, *wire.Command)) error {
	batch := &wire.Batch{}
	if err := batch.UnmarshalVT(entry.Payload); err != nil {
		return err
	}
	return r.read(func(v *state.View) error {
		for _, cmd := range batch.Commands {
			visit(v, cmd)
		}
		return nil
	})
}
