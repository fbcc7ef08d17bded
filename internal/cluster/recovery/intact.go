package recovery

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/spur-search/spur/internal/cluster/catalog/state"
	"github.com/spur-search/spur/internal/store/archive"
	"github.com/spur-search/spur/internal/store/objstore"
)

// A follower copies only what has changed, so it would never notice that the target had lost the rest: to a clean-up, to a rule that
// expires old objects, or in an outage. So no round leaves a receipt until it has found the follower's marks and a few of its objects,
// and no base is stored until a listing has shown them all. After any loss the follower makes a whole backup.

// probesInARound find within one round a loss that has taken most objects.
const probesInARound = 4

var errTargetLost = fmt.Errorf("%w: the destination has lost some of the backup", errLostTrack)

// checkIntact looks at the target's marks, and at some of its objects.
func (f *follower) checkIntact(ctx context.Context) error {
	marks, err := f.listMarks(ctx, f.cluster)
	if err != nil {
		return err
	}
	if err := f.checkNoNewMark(marks); err != nil {
		return err
	}
	// A listing may miss both the base that is being stored, and the marks that it prunes.
	isChanging := f.bases.ended != nil
	if marks.Newest().Last < f.marked || !isChanging && reachOf(marks) < f.marked {
		return fmt.Errorf("%w (its marks don't reach epoch %d)", errTargetLost, f.marked)
	}
	probes, err := f.nextProbes()
	if err != nil {
		return err
	}
	if base, err := archive.ReadNewest(ctx, f.To, basesOf(marks)); err == nil && !isChanging && len(base.Anchor) > 0 {
		if parts := slices.Collect(base.Anchor[0].Parts()); len(parts) > 0 {
			probes = append(probes, parts[rand.N(len(parts))])
		}
	}
	var looks errgroup.Group
	for _, name := range probes {
		looks.Go(func() error {
			if errors.Is(archive.Find(ctx, f.To, name), objstore.ErrNotFound) {
				return fmt.Errorf("%w (such as %s)", errTargetLost, name)
			}
			return nil // Any other failure proves no loss, and the mark that follows shows whether the target works.
		})
	}
	return looks.Wait()
}

// reachOf returns the last epoch that a restore could fold from these marks.
func reachOf(marks archive.Listing) uint64 {
	reached := basesOf(marks).Newest().Last
	for _, mark := range marks {
		if mark.After <= reached {
			reached = max(reached, mark.Last)
		}
	}
	return reached
}

// nextProbes goes round the objects that the state holds and the target should have.
func (f *follower) nextProbes() (names []string, _ error) {
	err := f.h.Read(func(v *state.View) error {
		names = v.Objects.HeldObjects(f.probed, probesInARound)
		return nil
	})
	f.probed = ""
	if len(names) == probesInARound {
		f.probed = names[len(names)-1]
	}
	return slices.DeleteFunc(names, func(name string) bool { return !f.held.has(name) }), err
}

// checkAllListed lists the target, and fails if that lacks an object that h holds and the follower counts as copied.
func (c *copier) checkAllListed(ctx context.Context, h *history, isCopied func(name string) bool) (err error) {
	c.held.listed, err = objstore.TakeInventory(ctx, c.To)
	if err != nil {
		return err
	}
	return h.Read(func(v *state.View) error {
		for name := range heldObjects(ctx, v) {
			// A round may have copied it since the listing.
			if isCopied(name) && !c.held.has(name) && errors.Is(archive.Find(ctx, c.To, name), objstore.ErrNotFound) {
				return fmt.Errorf("%w (such as %s)", errTargetLost, name)
			}
		}
		return ctx.Err()
	})
}
