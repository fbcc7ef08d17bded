package catalog

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"

	"github.com/spur-search/spur/internal/cluster/catalog/archiver"
	"github.com/spur-search/spur/internal/cluster/catalog/state"
	"github.com/spur-search/spur/internal/cluster/recovery"
	"github.com/spur-search/spur/internal/store/archive"
	"github.com/spur-search/spur/internal/store/log"
	"github.com/spur-search/spur/internal/store/objstore"
	"github.com/spur-search/spur/internal/wire"
)

var errLeftBehind = fmt.Errorf("%w (this one is an earlier state of the cluster's store, or a copy that isn't whole)", archive.ErrOtherStore)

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
	return r.checkHasLastPushes(ctx, max(archived.Last, meta.Epoch-min(meta.Epoch, archiver.MaxRecent)), meta.Epoch)
}

// checkNotLeftBehind stops a leader whose store may lack what the cluster's own has, unless the operator has adopted it.
// own was listed in this term.
//
// Once the log names this term's marker, every other store is refused. So this is the last moment at which a better
// store can still be used, and what is asked of this one depends on whether a better one can exist:
//
//   - A store whose stamps don't show it to be the original may be a copy, and a copy may lack any object at all.
//     It passes only if it gives a good copy of everything that the cluster holds. That is how a store is moved.
//   - What the original lacks is lost, and the repair needs a cluster that runs. But a snapshot of its disk has its
//     stamps too. So it is refused only if its archive ends early, and it lacks a later push or minutes of the archive.
func (r *replica) checkNotLeftBehind(untimed context.Context, own archive.Listing, term uint64) error {
	meta := r.state.Meta()
	if meta.LastPush == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(untimed, resumeTimeout)
	defer cancel()
	original, err := r.isOriginal(ctx, meta)
	if err != nil {
		return err
	}
	if original {
		old, err := r.isOldSnapshot(ctx, own, meta)
		if err != nil || !old {
			return err
		}
	}
	found, err := archive.ListMarkers(ctx, r.Store, meta.Cluster.Id, meta.StoreMarker)
	if err != nil || found.Adopted {
		return err
	}
	verdict := errLeftBehind
	if !original {
		verdict = r.checkWhole(untimed, own) // It takes as long as the store is large.
	}
	if r.termStart.Load() != term {
		return errNotLeader
	}
	if errors.Is(verdict, errLeftBehind) {
		r.fail(verdict)
	}
	return verdict
}

// isOriginal reports whether stamps show that the store is the one that was last marked. The logs of early releases name no marker.
func (r *replica) isOriginal(ctx context.Context, meta *wire.Meta) (bool, error) {
	if meta.StoreMarker == nil {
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
	if verdict == nil || errors.Is(verdict, archive.ErrCopy) {
		return verdict == nil, nil
	}
	return r.hasArchivedStamp(ctx, meta)
}

// hasArchivedStamp stands in for a marker that is lost. It reports whether any of the last objects that were archived since still has the stamp that the log gives it.
func (r *replica) hasArchivedStamp(ctx context.Context, meta *wire.Meta) (bool, error) {
	after := max(meta.StoreMarker.Begun, meta.Epoch-min(meta.Epoch, archiver.MaxRecent))
	entries, err := r.archiver.Entries(ctx, after+1, meta.Epoch)
	if err != nil {
		return false, err
	}
	for _, entry := range slices.Backward(entries) {
		batch := &wire.Batch{}
		if err := batch.UnmarshalVT(entry.Payload); err != nil {
			return false, err
		}
		if batch.ArchivedStamp == 0 {
			continue
		}
		stamp, err := r.Store.Stamp(ctx, batch.Archived)
		if err == nil && stamp == batch.ArchivedStamp {
			return true, nil
		}
	}
	return false, ctx.Err()
}

// checkWhole lists and then reads the store, and returns errLeftBehind if it lacks a good copy of anything that the cluster holds.
func (r *replica) checkWhole(ctx context.Context, own archive.Listing) error {
	slog.Info("the object store may be a copy, so pushes wait until all of it has been read")
	r.own.readsCopy.Store(true)
	defer r.own.readsCopy.Store(false)
	inventory, err := objstore.TakeInventory(ctx, r.Store)
	if err != nil {
		return err
	}
	return r.read(func(v *state.View) error {
		lack := v.LackOf(inventory, own)
		// The logs of early releases name no marker, so this is how their own store is judged too. A bad byte there must get its repair.
		if lack.Count == 0 && v.Meta().StoreMarker != nil {
			lack, err = recovery.ReadCopy(ctx, v, r.Store, own)
		}
		if lack.Count > 0 {
			return fmt.Errorf("%w. It lacks %v", errLeftBehind, lack)
		}
		return err
	})
}

// isOldSnapshot judges a store that passes for the original. It is no older than its marker, wherever its archive ends:
// that of a store which was just adopted, or upgraded from the first release, may be yet to begin.
func (r *replica) isOldSnapshot(ctx context.Context, own archive.Listing, meta *wire.Meta) (bool, error) {
	marked := meta.StoreMarker.Begun
	// The snapshot horizon waits for the archive.
	if max(own.Newest().Last, marked) < meta.SnapshotHorizon {
		return true, ctx.Err()
	}
	archived, isNamed := archive.Parse(meta.Archived)
	// A leader that was given a snapshot has stored one more object there before it noticed. The log doesn't name that.
	reached := max(own.Where(func(o archive.Object) bool { return o.Last <= archived.Last }).Newest().Last, marked)
	// Each object repeats the one before, so the archive ends this early only if both of the newest are missing.
	if !isNamed || reached > archived.After {
		return false, ctx.Err()
	}
	if reached < meta.SnapshotHorizon {
		return true, ctx.Err()
	}
	err := r.checkHasLastPushes(ctx, reached, meta.Epoch)
	if errors.Is(err, errLacksNewest) {
		return true, nil
	}
	return false, err
}

// eachCommand visits those of the entries in (after, through], in order, with the state as it is now.
func (r *replica) eachCommand(ctx context.Context, after, through uint64, visit func(*state.View, *wire.Command)) error {
	for after < through {
		entries, err := r.archiver.Entries(ctx, after+1, through)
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
