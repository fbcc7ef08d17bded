package catalog

import (
	"context"

	"github.com/RoaringBitmap/roaring/v2"
	"golang.org/x/sync/errgroup"

	"github.com/spur-search/spur/internal/cluster/catalog/janitor"
	"github.com/spur-search/spur/internal/cluster/catalog/state"
	"github.com/spur-search/spur/internal/rpc"
	"github.com/spur-search/spur/internal/store/archive"
	"github.com/spur-search/spur/internal/store/objstore"
)

// An adopted store may lack anything, while the log names all of it as stored. The scrub would take a day to find that out. So the
// leader lists the store, and asks at once for the repair of all that is absent. Until it has, the status counts that as a repair.

func (r *replica) refillAdoptedStore() {
	r.every(renewalCheck, "scrub", func(ctx context.Context) error {
		notes := r.guard.Unchecked()
		if len(notes) == 0 || r.guard.OwnMarker() == nil {
			return nil
		}
		if err := r.repairAllAbsent(ctx); err != nil {
			return err
		}
		return r.guard.EndUnchecked(ctx, notes)
	})
}

// repairAllAbsent returns once the trees are written again, and the log has the wishes for new checkpoints.
func (r *replica) repairAllAbsent(ctx context.Context) error {
	inventory, err := objstore.TakeInventory(ctx, r.Store)
	if err != nil {
		return err
	}
	listing, err := archive.List(ctx, r.Store)
	if err != nil {
		return err
	}
	var repairs state.Repairs
	if err := r.follower.Read(func(v *state.View) error {
		repairs = v.RepairsOf(inventory, listing.Of(v.Meta().Cluster.Id).Where(v.Lineage.Owns))
		return nil
	}); err != nil {
		return err
	}
	for _, why := range repairs.Renewals {
		if err := r.submitToLeader(ctx, janitor.RenewCommand(why)); err != nil {
			return err
		}
	}
	// A rebuild reads its tree first, so one that was stored after the listing costs no more than that.
	rebuilding, ctx := errgroup.WithContext(ctx)
	rebuilding.SetLimit(rebuildsAtOnce)
	for repo := range roaring.Values(repairs.Trees) {
		if ctx.Err() != nil {
			break
		}
		rebuilding.Go(func() error {
			job, err := r.beginRebuild(repo)
			if err != nil {
				return err
			}
			<-job.done
			if rpc.IsFinal(job.err) {
				return nil // The tree is good, or its repository is gone or marked as damaged.
			}
			return job.err
		})
	}
	return rebuilding.Wait()
}
