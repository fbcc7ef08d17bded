package storeguard

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"

	"github.com/spur-search/spur/internal/cluster/catalog/state"
	"github.com/spur-search/spur/internal/store/archive"
	"github.com/spur-search/spur/internal/store/objstore"
	"github.com/spur-search/spur/internal/wire"
)

// A leader that has found the log's marker in its store puts a new one there, and logs that. So
// a copy of the store has the marker only until the catalogs have been restarted. Until then, its stamps tell it apart.

// termMarker is a marker, and the first epoch of the term in which it was stored.
type termMarker struct {
	*wire.StoreMarker
	term uint64
}

// OwnMarker returns the marker that this replica has stored since it last began to lead, or nil.
func (g *Guard) OwnMarker() *wire.StoreMarker {
	marked := g.marked.Load()
	if marked == nil || marked.term != g.TermStart() {
		return nil
	}
	return marked.StoreMarker
}

// ProveStore returns nil if the store still has the marker that this leader put there.
func (g *Guard) ProveStore(ctx context.Context) error {
	return g.checkNotSwapped(ctx, g.OwnMarker())
}

// checkNotSwapped is for a marker that was stored in this leader's store.
func (g *Guard) checkNotSwapped(ctx context.Context, marker *wire.StoreMarker) error {
	return g.failIfSwapped(g.checkIdentity(ctx, g.Store, marker))
}

// checkIdentity returns nil if the store, or one endpoint of it, has a marker with its stamps, and the newest objects that the leader has seen.
func (g *Guard) checkIdentity(ctx context.Context, store objstore.Store, marker *wire.StoreMarker) error {
	hasNewest := make(chan error, 1)
	go func() { hasNewest <- g.seen.check(ctx, store) }()
	err := g.checkOriginal(ctx, store, marker)
	return cmp.Or(err, <-hasNewest)
}

// failIfSwapped returns err. If that says that a copy or a snapshot may have taken the store's place, the replica starts again, which ends its term.
func (g *Guard) failIfSwapped(err error) error {
	if errors.Is(err, archive.ErrCopy) || errors.Is(err, errLacksNewest) {
		g.Follower.Fail(err)
	}
	return err
}

// checkOriginal is archive.CheckOriginal, but it goes by the marker alone in a store that keeps no times.
func (g *Guard) checkOriginal(ctx context.Context, store objstore.Store, marker *wire.StoreMarker) error {
	keepsTimes := g.keepsTimes.Load()
	if keepsTimes != nil && !*keepsTimes {
		return archive.CheckMarker(ctx, store, marker)
	}
	verdict := archive.CheckOriginal(ctx, store, marker)
	if keepsTimes != nil || !errors.Is(verdict, archive.ErrCopy) {
		return verdict
	}
	keeps, err := archive.KeepsTimes(ctx, store, marker)
	if err != nil {
		return err
	}
	isFirst := g.keepsTimes.CompareAndSwap(nil, &keeps)
	if keeps {
		return verdict
	}
	if isFirst {
		slog.Warn("the object store gives a later time for an object at each look, so a fresh copy of it can't be told from it")
	}
	return nil
}

// markStore is for a leader whose store has passed checkMarker in this term. The new marker
// counts only if check passes after it was stored, since the store may be swapped at any moment.
func (g *Guard) markStore(ctx context.Context, term uint64, check func() error) error {
	meta := g.Follower.Meta()
	marker, err := archive.WriteMarker(ctx, g.Store, meta.Cluster.Id, meta.Epoch)
	if err != nil {
		return err
	}
	// The new stamps would hide the copy from a catalog that starts later.
	marker.OnUnconfirmedCopy = !g.LogIsConfirmed() && g.IsOnUnconfirmedCopy(ctx)
	if err := check(); err != nil {
		return err
	}
	g.marked.Store(&termMarker{marker, term})
	return nil
}

// checkMarker returns what the store has of the cluster's markers, and archive.ErrOtherStore unless it is the cluster's. listing is its whole archive.
func (g *Guard) checkMarker(ctx context.Context, listing archive.Listing) (found archive.Markers, _ error) {
	var meta *wire.Meta
	var kept []*wire.Checkpoint
	if err := g.Follower.Read(func(v *state.View) error {
		meta, kept = v.Meta(), v.Checkpoints.Of(nil)
		return nil
	}); err != nil || meta.Epoch == 0 {
		return found, err
	}
	own := listing.Of(meta.Cluster.Id)
	if own.Newest().Kind == archive.Backup {
		return found, fmt.Errorf("%w (this one is a backup)", archive.ErrOtherStore)
	}
	found, err := archive.ListMarkers(ctx, g.Store, meta.Cluster.Id, meta.StoreMarker)
	if err != nil {
		return found, err
	}
	if err := g.checkObjections(ctx, found.Objections); err != nil {
		return found, err
	}
	g.unchecked.Store(&found.Unchecked)
	if found.HasGathered && !g.IsChecked() {
		g.withdrawNotes(ctx, own)
	}
	if len(found.Current) > 0 || found.Adopted {
		return found, nil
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
		isOwn, err = archive.HasObjectOf(ctx, g.Store, meta.Cluster.Id)
	}
	switch {
	case err != nil || isOwn:
		return found, err
	case meta.StoreMarker != nil && archive.CheckMarker(ctx, g.Store, meta.StoreMarker) == nil: // A listing is one endpoint's, and a read asks them all.
		return found, errors.New("the object store gives the cluster's marker and doesn't list it; do its endpoints all serve the same bucket?")
	}
	return found, archive.ErrOtherStore
}

// lostOnlyMarker reports whether an archive shows that its store once had a marker, and hasn't been emptied since: it runs
// without a gap from the catalog's checkpoints to past the marker. No checkpoint is committed while the marker is missing.
func lostOnlyMarker(own archive.Listing, marker *wire.StoreMarker, kept []*wire.Checkpoint) bool {
	return own.Reach(kept) > marker.Begun
}

// IsOnUnconfirmedCopy reports whether the log's marker, or its stamps, show that the store has been copied.
// Searches need no store, so one that doesn't answer shows nothing.
func (g *Guard) IsOnUnconfirmedCopy(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, StoreSilence)
	defer cancel()
	marker := g.Follower.Meta().StoreMarker
	return marker.GetOnUnconfirmedCopy() || errors.Is(g.checkOriginal(ctx, g.Store, marker), archive.ErrCopy)
}

// TendMarker replaces a marker that has lost a copy, or that still says that the store is an unconfirmed copy. It returns
// the markers that no process can still be looking for, which the caller should delete.
func (g *Guard) TendMarker(ctx context.Context) ([]string, error) {
	term, own, meta := g.TermStart(), g.OwnMarker(), g.Follower.Meta()
	if own == nil || own.Id != meta.StoreMarker.GetId() {
		return nil, nil
	}
	listing, err := archive.List(ctx, g.Store)
	if err != nil {
		return nil, err
	}
	found, err := g.checkMarker(ctx, listing)
	if err != nil {
		return nil, err
	}
	isOutdated := own.OnUnconfirmedCopy && g.LogIsConfirmed()
	if isOutdated || !archive.HasEveryCopy(ctx, g.Store, own) {
		return nil, g.markStore(ctx, term, func() error { return g.ProveStore(ctx) })
	}
	// A note of adoption goes at once, or every copy that is made from now on would count as adopted too.
	needless := slices.Concat(found.Adoptions, found.Objections)
	if own.Begun < meta.ObjectHorizon {
		needless = append(needless, found.Outdated(meta.ObjectHorizon)...)
	}
	return needless, nil
}
