package recovery

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/spur-search/spur/internal/cluster/catalog/state"
	"github.com/spur-search/spur/internal/store/archive"
	"github.com/spur-search/spur/internal/store/objstore"
)

// A backup's earlier state may have the last good copy of a repository that has been damaged since. So its marks
// and objects stay beside the newest state's, until every repository that is damaged was so before it.

// EarlierState is a state that a backup has kept beside its newest.
type EarlierState struct {
	Epoch uint64
	AsOf  time.Time
}

// marksToKeep returns those of a target's marks in whose states some repository may be whole that is damaged in h.
func (c BackupConfig) marksToKeep(h *history, marks archive.Listing) (kept archive.Listing, _ error) {
	if c.Restore {
		return nil, nil
	}
	err := h.Read(func(v *state.View) error {
		lastDamaged := slices.Max(append(v.Damage.MarkedEpochs(), 0))
		kept = marks.Where(func(o archive.Object) bool { return o.Last > 0 && o.Last < lastDamaged })
		return nil
	})
	return kept, err
}

// mayNeed reports whether the state of one of these marks may need an object. None was begun after a state that has it.
func mayNeed(marks archive.Listing, object string) bool {
	_, _, begun, _ := objstore.ParseName(object)
	return len(marks) > 0 && begun <= marks.Newest().Last
}

// EarlierStates returns those of a backup's that a listing shows to be whole, oldest first. A mark alone doesn't show that:
// it may have landed after another run had pruned its objects. work is a folder with room for a copy of the catalog.
// losses are the newest state's, if that is known.
func EarlierStates(ctx context.Context, backup objstore.Store, work string, losses ...uint64) (states []EarlierState, _ error) {
	listing, err := archive.List(ctx, backup)
	if err != nil {
		return nil, err
	}
	epochs := lastStates(listing, losses)
	for _, epoch := range epochs[:max(0, len(epochs)-1)] {
		s := &source{store: backup, work: work, listing: marksOfState(listing.Where(namesState), epoch)}
		whole, err := s.wholeState(ctx)
		if err != nil {
			return nil, err
		}
		if whole != nil {
			states = append(states, *whole)
		}
	}
	return states, nil
}

// wholeState returns the state that the listed marks name. If that isn't whole, it warns and returns nil.
func (s *source) wholeState(ctx context.Context) (*EarlierState, error) {
	h, err := s.fromStore(ctx)
	if h == nil {
		return nil, err
	}
	defer h.close()
	if h.epoch() < s.listing.Newest().Last {
		slog.Warn("the backup has only a part of one earlier state", "epoch", s.listing.Newest().Last, "lacks", "some of the log")
		return nil, nil
	}
	spare, err := listStandIns(ctx, s.store)
	if err != nil {
		return nil, err
	}
	lack, err := h.lackIn(ctx, s.store, spare)
	if err != nil {
		return nil, err
	}
	if lack.Count > 0 {
		slog.Warn("the backup has only a part of one earlier state", "epoch", h.epoch(), "lacks", lack.String())
		return nil, nil
	}
	return &EarlierState{Epoch: h.epoch(), AsOf: h.asOf}, nil
}

// AtEpoch returns a backup as it would be with only its state of that epoch.
func AtEpoch(backup objstore.Store, epoch uint64) objstore.Store { return oneState{backup, epoch} }

type oneState struct {
	objstore.Store
	epoch uint64
}

// ListArchive fails once the state is gone, so a restore never takes objects that were pruned under it for damage.
func (s oneState) ListArchive(ctx context.Context, each func(name string) error) error {
	listing, err := archive.List(ctx, s.Store)
	if err != nil {
		return err
	}
	marks := marksOfState(listing.Where(namesState), s.epoch)
	if len(marks) == 0 {
		return fmt.Errorf("the backup has no state of epoch %d; run this without --from-epoch and --accept-loss to see its earlier ones", s.epoch)
	}
	for _, mark := range marks {
		if err := each(mark.Name); err != nil {
			return err
		}
	}
	return nil
}
