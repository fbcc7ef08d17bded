package storeguard

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"

	"github.com/spur-search/spur/internal/cluster/catalog/archiver"
	"github.com/spur-search/spur/internal/cluster/catalog/follower"
	"github.com/spur-search/spur/internal/cluster/catalog/state"
	"github.com/spur-search/spur/internal/cluster/recovery"
	"github.com/spur-search/spur/internal/store/archive"
	"github.com/spur-search/spur/internal/store/log"
	"github.com/spur-search/spur/internal/store/objstore"
	"github.com/spur-search/spur/internal/wire"
)

// ErrLeftBehind means that the store lacks what the cluster's own store has.
var ErrLeftBehind = fmt.Errorf("%w (this one is an earlier state of the cluster's store, or a copy that isn't whole)", archive.ErrOtherStore)

// CheckFitToLead returns an error if another catalog may be better placed: this one's store is a copy,
// or lacks one of the newest objects, or doesn't answer. One without the marker is for checkMarker to judge.
func (g *Guard) CheckFitToLead(ctx context.Context) error {
	return g.askStore(ctx, "fit to lead", func() error {
		meta := g.Follower.Meta()
		if meta.StoreMarker == nil {
			return nil
		}
		err := g.CheckCurrent(g.Follower.Context(), meta)
		if errors.Is(err, archive.ErrOtherStore) {
			return nil
		}
		return err
	})
}

// CheckCurrent returns nil if the store is the original, and has the object of the archive that the log last named, and the last pushes since.
func (g *Guard) CheckCurrent(ctx context.Context, meta *wire.Meta) error {
	if err := g.checkOriginal(ctx, g.Store, meta.StoreMarker); err != nil || meta.Archived == "" {
		return err
	}
	if err := archive.Find(ctx, g.Store, meta.Archived); err != nil {
		return err
	}
	// While the archive is stalled, entries pile up behind it.
	archived, _ := archive.Parse(meta.Archived)
	return g.checkHasLastPushes(ctx, max(archived.Last, meta.Epoch-min(meta.Epoch, archiver.MaxRecent)), meta.Epoch)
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
func (g *Guard) checkNotLeftBehind(untimed context.Context, own archive.Listing, term uint64) error {
	meta := g.Follower.Meta()
	if meta.LastPush == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(untimed, ResumeTimeout)
	defer cancel()
	original, err := g.isOriginal(ctx, meta)
	if err != nil {
		return err
	}
	if original {
		old, err := g.isOldSnapshot(ctx, own, meta)
		if err != nil || !old {
			return err
		}
	}
	found, err := archive.ListMarkers(ctx, g.Store, meta.Cluster.Id, meta.StoreMarker)
	if err != nil || found.Adopted {
		return err
	}
	verdict := ErrLeftBehind
	if !original {
		verdict = g.checkWhole(untimed, own) // It takes as long as the store is large.
	}
	if g.TermStart() != term {
		return follower.ErrNotLeader
	}
	if errors.Is(verdict, ErrLeftBehind) {
		g.Follower.Fail(verdict)
	}
	return verdict
}

// isOriginal reports whether stamps show that the store is the one that was last marked. The logs of early releases name no marker.
func (g *Guard) isOriginal(ctx context.Context, meta *wire.Meta) (bool, error) {
	if meta.StoreMarker == nil {
		return false, nil
	}
	verdict := g.checkOriginal(ctx, g.Store, meta.StoreMarker)
	if verdict != nil && !errors.Is(verdict, archive.ErrCopy) {
		// A marker is lost only if the store fails to give it before and after it has shown that it works.
		if err := objstore.Probe(ctx, g.Store, meta.Cluster.Id); err != nil {
			return false, err
		}
		verdict = g.checkOriginal(ctx, g.Store, meta.StoreMarker)
	}
	if verdict == nil || errors.Is(verdict, archive.ErrCopy) {
		return verdict == nil, nil
	}
	return g.hasArchivedStamp(ctx, meta)
}

// hasArchivedStamp stands in for a marker that is lost. It reports whether any of the last objects that were archived since still has the stamp that the log gives it.
func (g *Guard) hasArchivedStamp(ctx context.Context, meta *wire.Meta) (bool, error) {
	after := max(meta.StoreMarker.Begun, meta.Epoch-min(meta.Epoch, archiver.MaxRecent))
	entries, err := g.Archiver.Entries(ctx, after+1, meta.Epoch)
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
		stamp, err := g.Store.Stamp(ctx, batch.Archived)
		if err == nil && stamp == batch.ArchivedStamp {
			return true, nil
		}
	}
	return false, ctx.Err()
}

// checkWhole lists and then reads the store, and returns ErrLeftBehind if it lacks a good copy of anything that the cluster holds.
func (g *Guard) checkWhole(ctx context.Context, own archive.Listing) error {
	slog.Info("the object store may be a copy, so pushes wait until all of it has been read")
	g.readsCopy.Store(true)
	defer g.readsCopy.Store(false)
	inventory, err := objstore.TakeInventory(ctx, g.Store)
	if err != nil {
		return err
	}
	return g.Follower.Read(func(v *state.View) error {
		lack := v.LackOf(inventory, own)
		// The logs of early releases name no marker, so this is how their own store is judged too. A bad byte there must get its repair.
		if lack.Count == 0 && v.Meta().StoreMarker != nil {
			lack, err = recovery.ReadCopy(ctx, v, g.Store, own)
		}
		if lack.Count > 0 {
			return fmt.Errorf("%w. It lacks %v", ErrLeftBehind, lack)
		}
		return err
	})
}

// isOldSnapshot judges a store that passes for the original. It is no older than its marker, wherever its archive ends:
// that of a store which was just adopted, or upgraded from the first release, may be yet to begin.
func (g *Guard) isOldSnapshot(ctx context.Context, own archive.Listing, meta *wire.Meta) (bool, error) {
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
	err := g.checkHasLastPushes(ctx, reached, meta.Epoch)
	if errors.Is(err, errLacksNewest) {
		return true, nil
	}
	return false, err
}

// eachCommand visits those of the entries in (after, through], in order, with the state as it is now.
func (g *Guard) eachCommand(ctx context.Context, after, through uint64, visit func(*state.View, *wire.Command)) error {
	for after < through {
		entries, err := g.Archiver.Entries(ctx, after+1, through)
		if err != nil {
			return err
		}
		for _, entry := range entries {
			if err := g.visitCommands(entry, visit); err != nil {
				return err
			}
			after = entry.Epoch
		}
	}
	return nil
}

func (g *Guard) visitCommands(entry log.Entry, visit func(*state.View, *wire.Command)) error {
	batch := &wire.Batch{}
	if err := batch.UnmarshalVT(entry.Payload); err != nil {
		return err
	}
	return g.Follower.Read(func(v *state.View) error {
		for _, cmd := range batch.Commands {
			visit(v, cmd)
		}
		return nil
	})
}
