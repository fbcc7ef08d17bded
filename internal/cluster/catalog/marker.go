package catalog

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/spur-search/spur/internal/cluster/catalog/state"
	"github.com/spur-search/spur/internal/store/archive"
	"github.com/spur-search/spur/internal/wire"
)

// A leader that has found the log's marker in its store puts a new one there, and logs that. So
// a copy of the store has the marker only until the catalogs have been restarted. Until then, its stamps tell it apart.

// markerEvery is how soon a lost copy of the marker is replaced. Each look lists the whole archive.
const markerEvery = time.Minute

// termMarker is a marker, and the first epoch of the term in which it was stored.
type termMarker struct {
	*wire.StoreMarker
	term uint64
}

// ownMarker returns the marker that this replica has stored since it last began to lead, or nil.
func (r *replica) ownMarker() *wire.StoreMarker {
	marked := r.own.marked.Load()
	if marked == nil || marked.term != r.termStart.Load() {
		return nil
	}
	return marked.StoreMarker
}

// proveStore returns nil if the store still has the marker that this leader put there.
func (r *replica) proveStore(ctx context.Context) error {
	return r.checkNotSwapped(ctx, r.ownMarker())
}

// checkNotSwapped is for a marker that was stored in this leader's store. If a copy or a snapshot
// may have taken the place of that, the replica starts again, which ends its term.
func (r *replica) checkNotSwapped(ctx context.Context, marker *wire.StoreMarker) error {
	hasNewest := make(chan error, 1)
	go func() { hasNewest <- r.own.seen.check(ctx, r.Store) }()
	err := r.checkOriginal(ctx, marker)
	err = cmp.Or(err, <-hasNewest)
	if errors.Is(err, archive.ErrCopy) || errors.Is(err, errLacksNewest) {
		r.fail(err)
	}
	return err
}

// checkOriginal is archive.CheckOriginal, but it goes by the marker alone in a store that keeps no times.
func (r *replica) checkOriginal(ctx context.Context, marker *wire.StoreMarker) error {
	keepsTimes := r.storeKeepsTimes.Load()
	if keepsTimes != nil && !*keepsTimes {
		return archive.CheckMarker(ctx, r.Store, marker)
	}
	verdict := archive.CheckOriginal(ctx, r.Store, marker)
	if keepsTimes != nil || !errors.Is(verdict, archive.ErrCopy) {
		return verdict
	}
	keeps, err := archive.KeepsTimes(ctx, r.Store, marker)
	if err != nil {
		return err
	}
	isFirst := r.storeKeepsTimes.CompareAndSwap(nil, &keeps)
	if keeps {
		return verdict
	}
	if isFirst {
		slog.Warn("the object store gives a later time for an object at each look, so a fresh copy of it can't be told from it")
	}
	return nil
}

// markerToLog returns the leader's marker if the log has yet to name it.
func (r *replica) markerToLog(v *state.View) *wire.StoreMarker {
	if own := r.ownMarker(); own.GetId() != v.Meta().StoreMarker.GetId() {
		return own
	}
	return nil
}

// markStore is for a leader whose store has passed checkMarker in this term. The new marker
// counts only if check passes after it was stored, since the store may be swapped at any moment.
func (r *replica) markStore(ctx context.Context, term uint64, check func() error) error {
	meta := r.state.Meta()
	marker, err := archive.WriteMarker(ctx, r.Store, meta.Cluster.Id, meta.Epoch)
	if err != nil {
		return err
	}
	// The new stamps would hide the copy from a catalog that starts later.
	marker.OnUnconfirmedCopy = !r.confirmed.Load() && r.isOnUnconfirmedCopy(ctx)
	if err := check(); err != nil {
		return err
	}
	r.own.marked.Store(&termMarker{marker, term})
	return nil
}

// checkMarker returns what the store has of the cluster's markers, and archive.ErrOtherStore unless it is the cluster's. listing is its whole archive.
func (r *replica) checkMarker(ctx context.Context, listing archive.Listing) (found archive.Markers, _ error) {
	var meta *wire.Meta
	var kept []*wire.Checkpoint
	if err := r.read(func(v *state.View) error {
		meta, kept = v.Meta(), v.Checkpoints.Of(nil)
		return nil
	}); err != nil || meta.Epoch == 0 {
		return found, err
	}
	own := listing.Of(meta.Cluster.Id)
	if own.Newest().Kind == archive.Backup {
		return found, fmt.Errorf("%w (this one is a backup)", archive.ErrOtherStore)
	}
	found, err := archive.ListMarkers(ctx, r.Store, meta.Cluster.Id, meta.StoreMarker)
	if err != nil || len(found.Current) > 0 || found.Adopted {
		return found, err
	}
	var isOwn bool
	switch {
	case meta.LastPush == 0 && len(kept) == 0: // It has nothing to lose by a store that is unused.
		isOwn = len(listing) == 0 || len(own) > 0
	case meta.StoreMarker != nil:
		isOwn = lostOnlyMarker(own, meta.StoreMarker, kept)
	case len(own) > 0: // Earlier releases had no marker, so what they stored has to do.
		isOwn = true
	default:
		isOwn, err = archive.HasObjectOf(ctx, r.Store, meta.Cluster.Id)
	}
	if err == nil && !isOwn {
		err = archive.ErrOtherStore
	}
	return found, err
}

// lostOnlyMarker reports whether an archive shows that its store once had a marker, and hasn't been emptied since: it runs
// without a gap from the catalog's checkpoints to past the marker. No checkpoint is committed while the marker is missing.
func lostOnlyMarker(own archive.Listing, marker *wire.StoreMarker, kept []*wire.Checkpoint) bool {
	return own.Reach(kept) > marker.Begun
}

// keepMarker replaces a marker that has lost one copy or whose doubt is over, and deletes those that no process can still be looking for.
func (r *replica) keepMarker() {
	r.every(min(markerEvery, r.CheckpointEvery), "archive", func(ctx context.Context) error {
		term, own, meta := r.termStart.Load(), r.ownMarker(), r.state.Meta()
		if own == nil || own.Id != meta.StoreMarker.GetId() {
			return nil
		}
		listing, err := archive.List(ctx, r.Store)
		if err != nil {
			return err
		}
		found, err := r.checkMarker(ctx, listing)
		if err != nil {
			return err
		}
		isOutdated := own.OnUnconfirmedCopy && r.confirmed.Load()
		if isOutdated || !archive.HasEveryCopy(ctx, r.Store, own) {
			return r.markStore(ctx, term, func() error { return r.proveStore(ctx) })
		}
		// A note of adoption goes at once, or every copy that is made from now on would count as adopted too.
		needless := found.Adoptions
		if own.Begun < meta.ObjectHorizon {
			needless = append(needless, found.Outdated(meta.ObjectHorizon)...)
		}
		if len(needless) > 0 {
			_, err = r.deleteAll(ctx, needless)
		}
		return err
	})
}
