package checkpoint

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/spur-search/spur/internal/store/durable"
	"github.com/spur-search/spur/internal/store/objstore"
	"github.com/spur-search/spur/internal/wire"
)

// Replace makes dir a copy of the first of these checkpoints that can be had whole.
// Good files of the folders spares, which may be dir or absent, are used in place of the
// store's. dir is left as it is unless Replace succeeds.
//
// bad holds the ID of each file that was found damaged or was unread, also on success. The
// error is ErrDamaged only if every checkpoint is.
func Replace(ctx context.Context, store objstore.Store, newestFirst []*wire.Checkpoint, spares []string, dir string) (bad []string, err error) {
	return ReplaceAfter(ctx, store, newestFirst, spares, dir, prepareNothing)
}

func prepareNothing(string) error { return nil }

// ReplaceAfter is Replace that first calls prepare with the folder that is about to take dir's place.
func ReplaceAfter(ctx context.Context, store objstore.Store, newestFirst []*wire.Checkpoint, spares []string, dir string, prepare func(whole string) error) (bad []string, err error) {
	dir = filepath.Clean(dir)
	var damage, other error
	for _, c := range newestFirst {
		found, err := assemble(ctx, store, c, spares, dir, prepare)
		bad = append(bad, found...)
		switch {
		case err == nil:
			return bad, nil
		case errors.Is(err, ErrDamaged):
			damage = errors.Join(damage, err)
		default:
			other = errors.Join(other, err)
		}
	}
	if other != nil {
		return bad, other
	}
	return bad, damage
}

// Salvage puts into the folder target, which it empties first, the files of a
// checkpoint that the store or one of the folders spares has whole.
func Salvage(ctx context.Context, store objstore.Store, c *wire.Checkpoint, spares []string, target string) error {
	_, err := fetchAll(ctx, store, c.GetFiles(), spares, target)
	if errors.Is(err, ErrDamaged) {
		return nil
	}
	return err
}

// Mend fetches again each file that dir needs and that is absent or differs from what a
// checkpoint lists under that name, and returns how many it replaced. It is for
// folders in which a name always means the same bytes.
func Mend(ctx context.Context, store objstore.Store, kept []*wire.Checkpoint, dir string, needs func(name string) bool) (mended int, err error) {
	good := map[string]bool{}
	for _, c := range kept {
		for _, file := range c.Files {
			if good[file.Name] || !needs(file.Name) || holds(filepath.Join(dir, file.Name), file) {
				good[file.Name] = true
				continue
			}
			had, err := Fetch(ctx, store, file, dir)
			if err != nil {
				return mended, err
			}
			if had {
				good[file.Name] = true
				mended++
			}
		}
	}
	return mended, nil
}

// Fetch makes sure that dir has a checkpoint's file, durably. It reports false, and changes nothing, if neither dir nor the store has it whole.
func Fetch(ctx context.Context, store objstore.Store, file *wire.CheckpointFile, dir string) (had bool, err error) {
	scratch := PartialOf(dir)
	defer os.RemoveAll(scratch)
	_, err = fetchAll(ctx, store, []*wire.CheckpointFile{file}, []string{dir}, scratch)
	if errors.Is(err, ErrDamaged) || errors.Is(err, objstore.ErrUnread) {
		return false, nil
	}
	if err != nil {
		return false, err
	}
	if err := os.Rename(filepath.Join(scratch, file.Name), filepath.Join(dir, file.Name)); err != nil {
		return false, err
	}
	return true, durable.Sync(dir)
}

func assemble(ctx context.Context, store objstore.Store, c *wire.Checkpoint, spares []string, dir string, prepare func(whole string) error) (bad []string, err error) {
	files, bad, err := filesOf(ctx, store, c)
	if err != nil {
		return bad, err
	}
	err = ReplaceWith(dir, func(partial string) (err error) {
		if bad, err = fetchAll(ctx, store, files, spares, partial); err != nil {
			return err
		}
		return prepare(partial)
	})
	return bad, err
}

// PartialOf returns the folder in which dir's replacement is made.
func PartialOf(dir string) string { return filepath.Clean(dir) + partialSuffix }

// ReplaceWith has fill make a durable folder beside dir, which then takes dir's place. So dir is replaced whole and durably, or not at all.
func ReplaceWith(dir string, fill func(partial string) error) error {
	partial := PartialOf(dir)
	defer os.RemoveAll(partial)
	if err := fill(partial); err != nil {
		return err
	}
	replaced := dir + replacedSuffix
	if err := os.RemoveAll(replaced); err != nil {
		return err
	}
	if err := os.Rename(dir, replaced); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := os.Rename(partial, dir); err != nil {
		return err
	}
	if err := durable.Sync(filepath.Dir(dir)); err != nil {
		return fmt.Errorf("restore %s: %w", dir, err)
	}
	return os.RemoveAll(replaced)
}

// RemoveLeftovers removes what a crash in Replace or Mend has left beside dir. If that had moved dir away and put nothing in its place, it is put back.
func RemoveLeftovers(dir string) error {
	dir = filepath.Clean(dir)
	replaced := dir + replacedSuffix
	_, err := os.Stat(dir)
	if errors.Is(err, fs.ErrNotExist) {
		err = os.Rename(replaced, dir)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return errors.Join(os.RemoveAll(replaced), os.RemoveAll(PartialOf(dir)))
}
