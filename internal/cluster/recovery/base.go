package recovery

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"

	"github.com/spur-search/spur/internal/cluster/catalog/state"
	"github.com/spur-search/spur/internal/store/archive"
	"github.com/spur-search/spur/internal/store/checkpoint"
	"github.com/spur-search/spur/internal/wire"
)

// A restore of a followed backup replays the increments since the newest base. So a follower stores a base whenever the cluster has
// taken a checkpoint of its catalog, unless the last is still under way. Only a base prunes, and by its own state, so every later state stays whole.
//
// A base lists the whole target, which takes minutes. So it works beside the rounds, on a frozen copy of the catalog.

// bases is what a follower knows of its bases.
type bases struct {
	// after is the id of the cluster's checkpoint that the last one was begun for.
	after string
	// ended gets the result of the one that is under way. It is nil if none is.
	ended chan error
	// uploaders remember the checksums of the catalog's files, for the first checkpoint and for the spare.
	uploaders [2]checkpoint.Uploader
}

func (b *bases) wait() {
	if b.ended != nil {
		b.ended <- <-b.ended
	}
}

// beginBaseIfDue is for a follower whose state is the target's newest.
func (f *follower) beginBaseIfDue(ctx context.Context) error {
	var newest string
	err := f.h.Read(func(v *state.View) error {
		if kept := v.Checkpoints.Of(nil); len(kept) > 0 && kept[0].Epoch > f.basedAt {
			newest = kept[0].Id
		}
		return nil
	})
	if err != nil || newest == "" || newest == f.bases.after || f.bases.ended != nil {
		return err
	}
	f.bases.after = newest
	if err := f.trimNotes(ctx, f.h); err != nil {
		return err
	}
	return f.beginBase(ctx)
}

func (f *follower) beginBase(ctx context.Context) error {
	frozen, err := f.h.freeze(f.Work)
	if err != nil {
		return fmt.Errorf("%w: %w", errLostTrack, err)
	}
	c := newCopier(f.BackupConfig, f.cluster)
	c.marksAtListing, c.ownMarks, c.reliesOnAll = f.marksAtListing, f.ownMarks, true
	c.onRemoved = func(name string) {
		f.held.added.remove(name)
		f.held.checked.remove(name)
	}
	ended := make(chan error, 1)
	f.bases.ended, f.basedAt = ended, f.h.epoch()
	go func() {
		err := frozen.open()
		if err == nil {
			err = c.checkAllListed(ctx, frozen, f.held.has)
		}
		if err == nil {
			err = c.storeBase(ctx, frozen, &f.bases.uploaders)
		}
		frozen.close()
		ended <- err
	}()
	return nil
}

// takeResult returns that of a base that has ended, and otherwise nil.
func (b *bases) takeResult() error {
	select {
	case err := <-b.ended:
		b.ended = nil
		return err
	default:
		return nil
	}
}

// endBase returns only the failures that the rounds can't go on with. After any other the target just stays larger until the next base.
func (f *follower) endBase(ctx context.Context) error {
	err := f.bases.takeResult()
	for _, grave := range []error{errTargetLost, errListingOutdated, ErrOvertaken, errTaken, errRecovering} {
		if errors.Is(err, grave) {
			return err
		}
	}
	if err != nil && ctx.Err() == nil {
		slog.Warn("can't store the catalog in the backup, or prune that; it is whole and current all the same", "error", err)
	}
	return nil
}

// storeBaseNow is for a state that no increment can reach.
func (f *follower) storeBaseNow(ctx context.Context) error {
	f.bases.wait()
	if err := f.endBase(ctx); err != nil {
		return err
	}
	if err := f.beginBase(ctx); err != nil {
		return err
	}
	f.bases.wait()
	return f.bases.takeResult()
}

// storeBase is finish for a state whose objects the target is known to have. It shares those files of the last base that the target still lists.
func (c *copier) storeBase(ctx context.Context, h *history, uploaders *[2]checkpoint.Uploader) error {
	marks, err := c.listMarks(ctx, c.cluster)
	if err != nil {
		return err
	}
	var parent, parentSpare *wire.Checkpoint
	if last, err := archive.ReadNewest(ctx, c.To, basesOf(marks)); err == nil && len(last.Anchor) == 2 {
		parent, parentSpare = c.held.listedFilesOf(last.Anchor[0]), c.held.listedFilesOf(onlyInverted(last.Anchor[1]))
	}
	mark, err := c.storeCatalog(ctx, h, uploaders, parent, parentSpare)
	if err != nil {
		return err
	}
	if err := c.storeMark(ctx, mark); err != nil {
		return err
	}
	// Another run prunes only after its mark, and may take the shared files. If there is no such mark yet, that run will see this one.
	err = c.checkListingCurrent(ctx)
	if errors.Is(err, errListingOutdated) {
		return errors.Join(err, c.withdrawBase(ctx, h))
	}
	if err != nil {
		return err
	}
	keep, err := c.standInsOfNotes(ctx)
	if err != nil {
		return err
	}
	for _, saved := range mark.Anchor {
		keep = slices.AppendSeq(keep, saved.Parts())
	}
	return c.releaseAndPrune(ctx, h, nil, keep)
}

func (c *copier) withdrawBase(ctx context.Context, h *history) error {
	marks, err := c.listMarks(ctx, c.cluster)
	if err != nil {
		return err
	}
	// Without an increment that reaches this state, the base is all that the target has of it.
	if !slices.ContainsFunc(marks, func(o archive.Object) bool { return o.IsIncrement() && o.Last == h.epoch() }) {
		return nil
	}
	for _, own := range basesOf(marks).Where(c.isOwnMark) {
		if own.Last == h.epoch() {
			err = errors.Join(err, c.To.Delete(ctx, own.Name))
		}
	}
	return err
}
