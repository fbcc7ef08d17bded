package checkpoint

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/spur-search/spur/internal/store/durable"
	"github.com/spur-search/spur/internal/store/objstore"
	"github.com/spur-search/spur/internal/wire"
)

// ErrDamaged means that the store's bytes aren't those that the checkpoint lists.
var ErrDamaged = errors.New("the checkpoint is damaged")

// Download restores a checkpoint as dir, which must be absent or empty. It works
// in dir+".partial", so dir appears whole and durable, or not at all.
func Download(ctx context.Context, store objstore.Store, checkpoint *wire.Checkpoint, dir string) error {
	dir = filepath.Clean(dir)
	if err := os.Remove(dir); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	partial := dir + ".partial"
	if err := os.RemoveAll(partial); err != nil {
		return err
	}
	defer os.RemoveAll(partial)
	if err := durable.MkdirAll(partial); err != nil {
		return err
	}
	if err := fetchAll(ctx, store, checkpoint.GetFiles(), partial); err != nil {
		return err
	}
	if err := os.Rename(partial, dir); err != nil {
		return err
	}
	return durable.Sync(filepath.Dir(dir))
}

// fetcher shares one bound on memory between the files of a download.
type fetcher struct {
	store objstore.Store
	parts *semaphore.Weighted
}

func fetchAll(ctx context.Context, store objstore.Store, files []*wire.CheckpointFile, dir string) error {
	f := fetcher{store, semaphore.NewWeighted(parallelParts)}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(parallelParts)
	for _, file := range files {
		group.Go(func() error {
			if err := f.file(ctx, file, dir); err != nil {
				return fmt.Errorf("download %q: %w", file.Name, err)
			}
			return nil
		})
	}
	return group.Wait()
}

func (f fetcher) file(ctx context.Context, file *wire.CheckpointFile, dir string) error {
	if !filepath.IsLocal(file.Name) || uint64(len(file.Parts)) != (file.Size+partSize-1)/partSize {
		return ErrDamaged
	}
	path := filepath.Join(dir, file.Name)
	if err := durable.MkdirAll(filepath.Dir(path)); err != nil {
		return err
	}
	target, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	defer target.Close()
	if err := f.fill(ctx, file, target); err != nil {
		return err
	}
	if sum, err := checksum(target, int64(file.Size)); err != nil {
		return err
	} else if !bytes.Equal(sum, file.Checksum) {
		return ErrDamaged
	}
	return errors.Join(target.Sync(), durable.Sync(filepath.Dir(path)))
}

func (f fetcher) fill(ctx context.Context, file *wire.CheckpointFile, target *os.File) error {
	group, ctx := errgroup.WithContext(ctx)
	for i, object := range file.Parts {
		if err := f.parts.Acquire(ctx, 1); err != nil {
			return errors.Join(group.Wait(), err)
		}
		group.Go(func() error {
			defer f.parts.Release(1)
			offset := uint64(i) * partSize
			part, err := f.store.Get(ctx, object, 0, -1)
			if err != nil {
				return err
			}
			if uint64(len(part)) != min(partSize, file.Size-offset) {
				return ErrDamaged
			}
			_, err = target.WriteAt(part, int64(offset))
			return err
		})
	}
	return group.Wait()
}
