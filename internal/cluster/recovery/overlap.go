package recovery

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/spur-search/spur/internal/store/archive"
	"github.com/spur-search/spur/internal/store/objstore"
)

// Two runs that overlap write the same names, and on Garage a write that is cut off can erase what the name held.
// No lock can prevent that, since a write may be held up for any time. So each side looks for the other:
//
//   - Before a run writes objects, it names them in a note, and then lists the marks. If a run has finished since it
//     listed the target, it writes nothing until it has listed that again. The note goes once the writes are answered.
//   - A run that stores its mark then reads the notes. For each object in them it stores a stand-in: a copy under a name
//     that is written only once. A restore reads that if the object is gone.
//
// Whichever of the note and the mark comes second, its writer sees the other.
//
// A stand-in outlasts its note, until its object has been read once more.

const (
	// namesInANote bounds the stand-ins that a killed run causes, and spreads a note's three requests over many objects.
	namesInANote = 256
	// noteLifetime is how long a run may be suspended in the middle of a write. An older note is a dead run's.
	noteLifetime = 7 * 24 * time.Hour

	standInPrefix = "for-"
)

var errListingOutdated = errors.New("another run has finished since the destination was listed")

// guardsWrites is false for a folder, which replaces a file whole, and for a restore, which has its target to itself.
func (c BackupConfig) guardsWrites() bool { return !c.Restore && !objstore.IsFolder(c.To) }

// announcing calls write, which may write these objects to the target.
func (c *copier) announcing(ctx context.Context, names []string, write func() error) error {
	if len(names) == 0 || !c.guardsWrites() {
		return write()
	}
	note, err := archive.Writing.Write(ctx, c.To, c.cluster, names)
	if err != nil {
		return err
	}
	err = c.checkListingCurrent(ctx)
	if err == nil {
		err = write()
	}
	if ctx.Err() != nil || slices.ContainsFunc(names, c.unanswered.has) {
		return err
	}
	if err := c.To.Delete(ctx, note); err != nil {
		return err
	}
	return err
}

func (c *copier) checkListingCurrent(ctx context.Context) error {
	marks, err := c.listMarks(ctx, c.cluster)
	if err != nil {
		return err
	}
	return c.checkNoNewMark(marks)
}

func (c *copier) checkNoNewMark(marks archive.Listing) error {
	for _, mark := range marks.Where(namesState) {
		if !slices.Contains(c.marksAtListing, mark) && !c.isOwnMark(mark) {
			return errListingOutdated
		}
	}
	return nil
}
