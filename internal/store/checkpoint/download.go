package checkpoint

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/spur-search/spur/internal/store/durable"
	"github.com/spur-search/spur/internal/store/frame"
	"github.com/spur-search/spur/internal/store/objstore"
	"github.com/spur-search/spur/internal/store/scrub"
	"github.com/spur-search/spur/internal/wire"
)

// ErrDamaged means that the store lacks a checkpoint's objects, or that their bytes aren't those that it lists.
var ErrDamaged = fmt.Errorf("the checkpoint has %w", frame.ErrDamaged)

// The folders beside a folder that is being restored: the new one, and then the old.
const (
	partialSuffix  = ".partial"
	replacedSuffix = ".replaced"
)

// Download restores a checkpoint as dir, which must be absent or empty.
func Download(ctx context.Context, store objstore.Store, checkpoint *wire.Checkpoint, dir string) error {
	if err := os.Remove(dir); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	_, err := assemble(ctx, store, checkpoint, nil, filepath.Clean(dir), prepareNothing)
	return err
}

// fetcher shares one bound on memory between the files of a download.
type fetcher struct {
	store objstore.Store
	parts *semaphore.Weighted
	// spares are folders that may have some of the files already.
	spares []string
}

// fetchAll makes dir a folder of these files. It goes on past those that are damaged,
// leaves them out, and returns their ids with ErrDamaged. It stops at one that is unread, and returns its id too.
func fetchAll(ctx context.Context, store objstore.Store, files []*wire.CheckpointFile, spares []string, dir string) (bad []string, err error) {
	if err := os.RemoveAll(dir); err != nil {
		return nil, err
	}
	if err := durable.MkdirAll(dir); err != nil {
		return nil, err
	}
	f := fetcher{store, semaphore.NewWeighted(parallelParts), spares}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(parallelParts)
	damage, unread := make([]error, len(files)), make([]bool, len(files))
	for i, file := range files {
		group.Go(func() error {
			err := f.file(ctx, file, dir)
			if err == nil {
				return nil
			}
			err = fmt.Errorf("download %q: %w", file.Name, err)
			unread[i] = errors.Is(err, objstore.ErrUnread)
			if !errors.Is(err, ErrDamaged) {
				return err
			}
			damage[i] = err
			return nil
		})
	}
	err = group.Wait()
	for i, file := range files {
		if damage[i] != nil {
			scrub.Found(scrub.Checkpoint, file.ID(), damage[i])
		}
		if damage[i] != nil || unread[i] {
			bad = append(bad, file.ID())
		}
	}
	return bad, cmp.Or(err, errors.Join(damage...))
}

func (f fetcher) file(ctx context.Context, file *wire.CheckpointFile, dir string) error {
	if !filepath.IsLocal(file.Name) || uint64(len(file.Parts)) != (file.Size+partSize-1)/partSize {
		return ErrDamaged
	}
	path := filepath.Join(dir, file.Name)
	if err := durable.MkdirAll(filepath.Dir(path)); err != nil {
		return err
	}
	if !f.linkSpare(file, path) {
		if err := f.download(ctx, file, path); err != nil {
			return errors.Join(err, os.RemoveAll(path))
		}
	}
	return errors.Join(durable.Sync(path), durable.Sync(filepath.Dir(path)))
}

// linkSpare reports whether a spare folder had the file whole, and path now has it too.
func (f fetcher) linkSpare(file *wire.CheckpointFile, path string) bool {
	for _, folder := range f.spares {
		spare := filepath.Join(folder, file.Name)
		if holds(spare, file) && os.Link(spare, path) == nil {
			return true
		}
	}
	return false
}

// holds reports whether path can be read, and has the bytes that a checkpoint lists.
func holds(path string, file *wire.CheckpointFile) bool {
	local, err := os.Open(path)
	if err != nil {
		return false
	}
	defer local.Close()
	sum, err := checksum(local, int64(file.Size)+1) // One more byte shows a file that has grown.
	return err == nil && bytes.Equal(sum, file.Checksum)
}

func (f fetcher) download(ctx context.Context, file *wire.CheckpointFile, path string) error {
	target, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	defer target.Close()
	if err := f.fill(ctx, file, target); err != nil {
		return err
	}
	sum, err := checksum(target, int64(file.Size))
	if err == nil && !bytes.Equal(sum, file.Checksum) {
		return ErrDamaged
	}
	return err
}

func (f fetcher) fill(ctx context.Context, file *wire.CheckpointFile, target *os.File) error {
	group, ctx := errgroup.WithContext(ctx)
	for i := range file.Parts {
		if err := f.parts.Acquire(ctx, 1); err != nil {
			return errors.Join(group.Wait(), err)
		}
		group.Go(func() error {
			defer f.parts.Release(1)
			part, err := readPart(ctx, f.store, file, i)
			if err == nil {
				_, err = target.WriteAt(part, int64(i)*partSize)
			}
			return err
		})
	}
	return group.Wait()
}

// PartLength returns the length of the object that holds part i of a file.
func PartLength(file *wire.CheckpointFile, i int) uint64 {
	return min(partSize, file.Size-uint64(i)*partSize)
}

func readPart(ctx context.Context, store objstore.Store, file *wire.CheckpointFile, i int) ([]byte, error) {
	part, err := objstore.Read(ctx, store, file.Parts[i], 0, -1)
	if objstore.IsDamage(err) {
		return nil, fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	if err == nil && uint64(len(part)) != PartLength(file, i) {
		return nil, fmt.Errorf("%w: %s has the wrong size", ErrDamaged, file.Parts[i])
	}
	if IsInverted(file) {
		part = inverse(part)
	}
	return part, err
}
