package recovery

import (
	"context"
	"fmt"
	"slices"

	"github.com/spur-search/spur/internal/store/archive"
	"github.com/spur-search/spur/internal/wire"
)

// Each mark of a backup ends a state that is whole. A base names a checkpoint of the catalog, and an increment holds the entries since the mark before.

func namesState(o archive.Object) bool {
	return o.Kind == archive.Backup && o.Writer == backupWriter && o.Last > 0
}

func basesOf(marks archive.Listing) archive.Listing {
	return marks.Where(func(o archive.Object) bool { return !o.IsIncrement() })
}

// marksOfState returns the marks from which the state of an epoch is folded, or none if no mark ends there.
func marksOfState(marks archive.Listing, epoch uint64) archive.Listing {
	marks = marks.Where(func(o archive.Object) bool { return o.Last <= epoch })
	if marks.Newest().Last != epoch {
		return nil
	}
	base := basesOf(marks).Newest().Last
	return marks.Where(func(o archive.Object) bool { return o.Last > base || o.Last == base && !o.IsIncrement() })
}

// lastStates returns, in order, the epochs of the states that no increment continues, or only one that has a loss.
func lastStates(marks archive.Listing, losses []uint64) (epochs []uint64) {
	for _, mark := range marks.Where(namesState) {
		continuesWell := func(o archive.Object) bool {
			hasLoss := slices.ContainsFunc(losses, func(loss uint64) bool { return mark.Last < loss && loss <= o.Last })
			return o.After <= mark.Last && mark.Last < o.Last && !hasLoss
		}
		if !slices.ContainsFunc(marks, continuesWell) {
			epochs = append(epochs, mark.Last)
		}
	}
	return slices.Compact(epochs)
}

func spanOf(after, last uint64) string { return fmt.Sprint(after, "-", last) }

// isOwnMark reports whether this follower has stored a mark. It goes by the epochs, since an attempt that was given up may land under another name.
func (c *copier) isOwnMark(o archive.Object) bool {
	return c.follower != "" && c.ownMarks.has(spanOf(o.After, o.Last))
}

func (c *copier) storeMark(ctx context.Context, mark *wire.LogTail) error {
	c.ownMarks.add(spanOf(mark.After, mark.After+uint64(len(mark.Payloads))))
	return archive.WriteTwice(ctx, c.To, archive.Backup, c.writer(), mark)
}

// isOvertaken reports whether another run has stored a later state than h.
func (c *copier) isOvertaken(marks archive.Listing, h *history) bool {
	return slices.ContainsFunc(marks, func(o archive.Object) bool { return o.Last > h.epoch() && !c.isOwnMark(o) })
}
