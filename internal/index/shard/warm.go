package shard

import (
	"context"
	"slices"
	"time"

	"github.com/spur-search/spur/internal/base/sched"
	"github.com/spur-search/spur/internal/index/disk"
)

const (
	// cachedNote is the file that says which pages were cached. It is no part of a save.
	cachedNote = "cached"
	// longestWarming is the time in which a replica's share of an SSD can fill its cache.
	longestWarming = 30 * time.Second
)

// cachedFiles returns the version's files that are read through the cache.
func (v *version) cachedFiles() (files []*disk.File) {
	for _, c := range v.contents {
		files = append(files, c.File())
	}
	for _, r := range v.runs {
		tables, paths := r.Files.Cached()
		files = append(files, tables, paths)
	}
	return slices.DeleteFunc(files, func(f *disk.File) bool { return f == nil })
}

// NoteCached writes down what searches have been reading, for Warm. It does nothing if the process's files fit in its cache.
func (d *Folder) NoteCached(ctx context.Context) error {
	if !d.dir.Disk.Cache.Outgrown() {
		return nil
	}
	return d.withCachedFiles(ctx, func(ctx context.Context, files []*disk.File) error {
		return sched.Process.Sliced(ctx, sched.Scrubbing, func(ctx context.Context) error {
			return disk.NoteCached(d.dir.Join(cachedNote), files, func() error { return sched.Pause(ctx) })
		})
	})
}

// Warm reads what was cached at the folder's last NoteCached. Call it before the shard takes searches.
func (d *Folder) Warm(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, longestWarming)
	defer cancel()
	return d.withCachedFiles(ctx, func(ctx context.Context, files []*disk.File) error {
		return disk.Warm(ctx, d.dir.Join(cachedNote), files)
	})
}

// FillCache reads the shard's small files into the cache, if that has room for all of the process's files.
func (d *Folder) FillCache(ctx context.Context) error {
	return d.withCachedFiles(ctx, func(ctx context.Context, files []*disk.File) error {
		for _, file := range files {
			if !file.IsWorthFilling() {
				continue
			}
			err := sched.Process.Sliced(ctx, sched.Merging, func(ctx context.Context) error {
				return file.Fill(func() error { return sched.Pause(ctx) })
			})
			if err != nil {
				return err
			}
		}
		return nil
	})
}

func (d *Folder) withCachedFiles(ctx context.Context, use func(context.Context, []*disk.File) error) error {
	return d.state.call(ctx, func(ctx context.Context) error {
		snap, err := d.state.snapshot()
		if err != nil {
			return err
		}
		defer snap.Release()
		return use(ctx, snap.cachedFiles())
	})
}
