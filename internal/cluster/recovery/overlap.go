package recovery

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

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

const (
	// namesInANote bounds the stand-ins that a killed run causes, and spreads a note's three requests over many objects.
	namesInANote = 256
	// noteLifetime is how long a run may be suspended in the middle of a write. An older note is a dead run's.
	noteLifetime = 7 * 24 * time.Hour

	standInPrefix = "for-"
)

var errListingOutdated = errors.New("another run has finished since the destination was listed")

// guardsWrites is false for a folder, which replaces a file whole, and for a restore, which has its target to itself.
func (c *copier) guardsWrites() bool { return !c.Restore && !c.listed.IsOfFolder() }

// announcing calls write, which may write these objects to the target.
func (c *copier) announcing(ctx context.Context, names []string, write func() error) error {
	if len(names) == 0 || !c.guardsWrites() {
		return write()
	}
	note, err := archive.Writing.Write(ctx, c.To, c.cluster, archive.RunNote{Names: names, TimeMs: time.Now().UnixMilli()})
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
	marks, err := archive.List(ctx, c.To)
	if err != nil {
		return err
	}
	for _, mark := range marks.Where(namesState) {
		if !slices.Contains(c.marksAtListing, mark) {
			return errListingOutdated
		}
	}
	return nil
}

// storeStandIns gives one to each object of h that a write may yet erase. It returns the names of those that must stay.
func (c *copier) storeStandIns(ctx context.Context, h *history) (keep []string, _ error) {
	endangered, err := c.endangered(ctx)
	if len(endangered) == 0 || err != nil {
		return nil, err
	}
	stored, err := listStandIns(ctx, c.To)
	if err != nil {
		return nil, err
	}
	keep = make([]string, len(endangered))
	copies, ctx := errgroup.WithContext(ctx)
	copies.SetLimit(parallelCopies)
	for i, name := range endangered {
		copies.Go(func() (err error) {
			keep[i], err = c.standInFor(ctx, name, h.epoch(), stored[standInKind(name)])
			return err
		})
	}
	return keep, copies.Wait()
}

// standInFor returns one of an object's stored stand-ins that can be read, or else a new one.
func (c *copier) standInFor(ctx context.Context, name string, epoch uint64, stored []string) (string, error) {
	for _, standIn := range stored {
		if c.givesStandIn(ctx, standIn) {
			return standIn, nil
		}
	}
	data, err := objstore.ReadUnchecked(ctx, c.To, name)
	if errors.Is(err, objstore.ErrNotFound) {
		return "", fmt.Errorf("%w: %s", errNotGivenBack, name)
	}
	if err != nil {
		return "", err
	}
	standIn, err := readingBack{c.To}.Put(ctx, c.cluster, standInKind(name), epoch, data)
	if err == nil {
		c.checked.add(standIn)
	}
	return standIn, err
}

func (c *copier) givesStandIn(ctx context.Context, name string) bool {
	if c.checked.has(name) {
		return true
	}
	if _, err := c.To.Get(ctx, name, 0, -1); err != nil {
		return false
	}
	c.checked.add(name)
	return true
}

// endangered returns the copies that the last pass relied on and that a note names. It removes the notes of dead runs.
func (c *copier) endangered(ctx context.Context) (names []string, _ error) {
	if !c.guardsWrites() {
		return nil, nil
	}
	notes, err := archive.Writing.ReadAll(ctx, c.To, c.cluster)
	if err != nil {
		return nil, err
	}
	for name, note := range notes {
		if time.Since(time.UnixMilli(note.TimeMs)) < noteLifetime {
			names = append(names, note.Names...)
		} else if err := c.To.Delete(ctx, name); err != nil {
			return nil, err
		}
	}
	names = slices.DeleteFunc(names, func(name string) bool { return !c.reliedOn.has(name) })
	slices.Sort(names)
	return slices.Compact(names), nil
}

// standInKind is the kind in the names of an object's stand-ins.
func standInKind(object string) string {
	sum := sha256.Sum256([]byte(object))
	return fmt.Sprintf("%s%x", standInPrefix, sum[:16])
}

// listStandIns returns their names by their kind.
func listStandIns(ctx context.Context, backup objstore.Store) (map[string][]string, error) {
	standIns := map[string][]string{}
	err := backup.List(ctx, func(name string) error {
		if kind := kindOf(name); strings.HasPrefix(kind, standInPrefix) {
			standIns[kind] = append(standIns[kind], name)
		}
		return nil
	})
	return standIns, err
}

// withStandIns returns a store that gives an object's stand-in if it can't give the object.
func withStandIns(ctx context.Context, store objstore.Store, cluster string) (objstore.Store, error) {
	notes, err := archive.Writing.ReadAll(ctx, store, cluster)
	if len(notes) == 0 && err == nil {
		return store, nil
	}
	standIns, err := listStandIns(ctx, store)
	return standingIn{store, standIns}, err
}

type standingIn struct {
	objstore.Store
	standIns map[string][]string
}

func (s standingIn) Get(ctx context.Context, name string, offset, length int64) ([]byte, error) {
	data, failure := s.Store.Get(ctx, name, offset, length)
	if failure == nil {
		return data, nil
	}
	for _, standIn := range s.standIns[standInKind(name)] {
		if data, err := s.Store.Get(ctx, standIn, offset, length); err == nil {
			return data, nil
		}
	}
	return nil, failure
}
