package recovery

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/spur-search/spur/internal/cluster/catalog/state"
	"github.com/spur-search/spur/internal/store/archive"
	"github.com/spur-search/spur/internal/store/objstore"
)

// See overlap.go for what stand-ins are for.

// errErased means that some listed objects can't be read, and now count as absent.
var errErased = fmt.Errorf("%w, as if another run's write had erased it", errNotGivenBack)

// storeStandIns gives one to each object of h that a write may yet erase, or may have since an unfinished run read it.
// It returns the names of those that must stay, and removes the notes of runs that were dead when this one began.
func (c *copier) storeStandIns(ctx context.Context, h *history) (keep []string, _ error) {
	if !c.guardsWrites() {
		return nil, nil
	}
	notes, err := archive.Writing.ReadAll(ctx, c.To, c.cluster)
	if len(notes) == 0 || err != nil {
		return nil, err
	}
	if c.changes == nil { // A follower's round can't afford the listing.
		c.storedStandIns, err = listStandIns(ctx, c.To)
	}
	if err != nil {
		return nil, err
	}
	stored := c.storedStandIns
	endangered, err := c.endangered(ctx, h, notes, stored)
	if err != nil {
		return nil, err
	}
	keep = make([]string, len(endangered))
	err = inParallel(ctx, endangered, func(ctx context.Context, i int, name string) (err error) {
		keep[i], err = c.standInFor(ctx, name, h.epoch(), stored.of(name))
		return err
	})
	if err != nil {
		return nil, err
	}
	if slices.ContainsFunc(endangered, c.held.hollow.has) {
		return nil, errErased
	}
	for i, name := range endangered {
		stored[standInKind(name)] = keep[i : i+1]
	}
	return keep, c.dropDeadNotes(ctx, notes)
}

func (c *copier) dropDeadNotes(ctx context.Context, notes map[string]archive.RunNote) error {
	for name, note := range notes {
		if c.began.Sub(note.Written) < noteLifetime {
			continue
		}
		if err := c.To.Delete(ctx, name); err != nil {
			return err
		}
	}
	return nil
}

// standInsOfNotes returns the stand-ins that must stay because a note names their objects, or can't be read.
func (c *copier) standInsOfNotes(ctx context.Context) (keep []string, _ error) {
	notes, err := archive.Writing.ReadAll(ctx, c.To, c.cluster)
	if len(notes) == 0 || err != nil {
		return nil, err
	}
	stored, err := listStandIns(ctx, c.To)
	if err != nil {
		return nil, err
	}
	for _, note := range notes {
		if note.Illegible {
			return slices.Concat(slices.Collect(maps.Values(stored))...), nil
		}
		for _, name := range note.Names {
			keep = append(keep, stored.of(name)...)
		}
	}
	return keep, nil
}

func inParallel(ctx context.Context, names []string, do func(ctx context.Context, i int, name string) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(parallelCopies)
	for i, name := range names {
		group.Go(func() error { return do(ctx, i, name) })
	}
	return group.Wait()
}

// endangered returns the copies that these notes name. One that can't be read may name any, but for those that the last
// complete run left with no stand-in: either that run saw the note, or the note's writer saw that run's mark.
func (c *copier) endangered(ctx context.Context, h *history, notes map[string]archive.RunNote, stored standIns) ([]string, error) {
	var noted nameSet
	someIllegible := false
	for _, note := range notes {
		someIllegible = someIllegible || note.Illegible
		for _, name := range note.Names {
			noted.add(name)
		}
	}
	return c.copiesWhere(ctx, h, func(name string) bool {
		return noted.has(name) || someIllegible && (!c.held.vouched.has(name) || len(stored.of(name)) > 0)
	})
}

// copiesWhere picks from those that the last pass relied on.
func (c *copier) copiesWhere(ctx context.Context, h *history, pick func(name string) bool) (names []string, _ error) {
	err := h.Read(func(v *state.View) error {
		for name := range c.changes.objectsToCopy(ctx, v) {
			if (c.reliesOnAll || c.reliedOn.has(name)) && pick(name) {
				names = append(names, name)
			}
		}
		return ctx.Err()
	})
	return names, err
}

// standInFor returns one of an object's stored stand-ins that can be read, or else a new one. If the object is hollow, it notes that.
func (c *copier) standInFor(ctx context.Context, name string, epoch uint64, stored []string) (string, error) {
	for _, standIn := range stored {
		if c.givesStandIn(ctx, standIn) {
			return standIn, nil
		}
	}
	data, err := objstore.Read(ctx, c.To, name, 0, -1)
	if errors.Is(err, context.Canceled) {
		return "", err
	}
	if err != nil {
		c.held.hollow.add(name)
		return "", ctx.Err()
	}
	standIn, err := readingBack{c.To}.Put(ctx, c.cluster, standInKind(name), epoch, data)
	if err == nil {
		c.held.checked.add(standIn)
	}
	return standIn, err
}

func (c *copier) givesStandIn(ctx context.Context, name string) bool {
	if c.held.checked.has(name) {
		return true
	}
	if _, err := c.To.Get(ctx, name, 0, -1); err != nil {
		return false
	}
	c.held.checked.add(name)
	return true
}

// releaseStandIns removes those that are due to go and whose objects the target gives. It returns those whose objects it doesn't.
func (c *copier) releaseStandIns(ctx context.Context, h *history, keep []string) (lastCopies []string, _ error) {
	if !c.guardsWrites() {
		return nil, nil
	}
	due, err := listStandIns(ctx, c.To)
	if len(due) == 0 || err != nil {
		return nil, err
	}
	kept := setOf(keep)
	err = h.Read(func(v *state.View) error {
		for kind, names := range due {
			due[kind] = slices.DeleteFunc(names, func(name string) bool { return kept.has(name) || !v.Objects.Collectable(name) })
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	objects, err := c.copiesWhere(ctx, h, func(name string) bool { return len(due.of(name)) > 0 })
	if err != nil {
		return nil, err
	}
	left := make([][]string, len(objects))
	err = inParallel(ctx, objects, func(ctx context.Context, i int, name string) error {
		if _, err := c.To.Get(ctx, name, 0, -1); err != nil {
			left[i] = due.of(name)
			return ctx.Err()
		}
		return c.To.Delete(ctx, due.of(name)[0]) // So a run that is cut short leaves the next less to read.
	})
	return slices.Concat(left...), err
}

// standInKind is the kind in the names of an object's stand-ins.
func standInKind(object string) string {
	sum := sha256.Sum256([]byte(object))
	return fmt.Sprintf("%s%x", standInPrefix, sum[:16])
}

// standIns holds their names by their kind.
type standIns map[string][]string

func (s standIns) of(object string) []string {
	if len(s) == 0 {
		return nil // This saves hashing every name.
	}
	return s[standInKind(object)]
}

func listStandIns(ctx context.Context, backup objstore.Store) (standIns, error) {
	listed := standIns{}
	err := backup.List(ctx, func(name string) error {
		if kind := kindOf(name); strings.HasPrefix(kind, standInPrefix) {
			listed[kind] = append(listed[kind], name)
		}
		return nil
	})
	return listed, err
}

// withStandIns returns a store that gives an object's stand-in if it can't give the object. Only a backup has any, which its archive tells.
func withStandIns(ctx context.Context, store objstore.Store, listing archive.Listing) (objstore.Store, error) {
	if !slices.ContainsFunc(listing, namesState) {
		return store, nil
	}
	listed, err := listStandIns(ctx, store)
	return standingIn{store, listed}, err
}

// putBack stores again each object of h that a backup gives only by its stand-in, since a cluster reads none.
func (s standIns) putBack(ctx context.Context, backup objstore.Store, h *history) error {
	if len(s) == 0 {
		return nil
	}
	var guarded []string
	err := h.Read(func(v *state.View) error {
		for name := range heldObjects(ctx, v) {
			if len(s.of(name)) > 0 {
				guarded = append(guarded, name)
			}
		}
		return ctx.Err()
	})
	if err != nil {
		return err
	}
	return inParallel(ctx, guarded, func(ctx context.Context, _ int, name string) error {
		if _, err := backup.Get(ctx, name, 0, -1); err == nil {
			return nil
		}
		data, err := standingIn{backup, s}.Get(ctx, name, 0, -1)
		if objstore.IsDamage(err) {
			return nil // The cluster repairs what it can.
		}
		if err != nil {
			return err
		}
		return readingBack{backup}.PutAs(ctx, name, data)
	})
}

type standingIn struct {
	objstore.Store
	standIns standIns
}

func (s standingIn) Get(ctx context.Context, name string, offset, length int64) ([]byte, error) {
	data, failure := s.Store.Get(ctx, name, offset, length)
	if failure == nil {
		return data, nil
	}
	for _, standIn := range s.standIns.of(name) {
		if data, err := s.Store.Get(ctx, standIn, offset, length); err == nil {
			return data, nil
		}
	}
	return nil, failure
}
