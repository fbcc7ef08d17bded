package shard

import (
	"context"
	"slices"
	"sync"

	"github.com/spur-search/spur/internal/base/sched"
	"github.com/spur-search/spur/internal/index/disk"
)

// scrubPiece is how much a scrub reads between pauses.
const scrubPiece = 1 << 20

// scrubBuffers are shared, since a scrub spends nearly all of its day in pauses.
var scrubBuffers = sync.Pool{New: func() any { return new([scrubPiece]byte) }}

// Scrub reads every stored byte from disk and checks it. That finds what no search would, such as
// a file that is gone or has changed since it was read into memory, before a restart needs it.
//
// After each piece it calls pause, which may be nil, with the piece's size. It holds no file
// meanwhile, so a slow scrub doesn't keep what a merge has replaced.
func (d *Folder) Scrub(ctx context.Context, pause func(ctx context.Context, bytes int) error) error {
	return d.state.call(ctx, func(ctx context.Context) error {
		for _, part := range d.filesOnDisk() {
			for _, file := range part.files {
				for at := int64(0); at < file.Checksums.Size() && part.holdIfKept(); at += scrubPiece {
					piece := int(min(scrubPiece, file.Checksums.Size()-at))
					err := sched.Process.Whole(ctx, sched.Scrubbing, func() error { return readAfresh(file, piece, at) })
					part.drop()
					if err == nil && pause != nil {
						err = pause(ctx, piece)
					}
					if err != nil {
						return err
					}
				}
			}
		}
		return ctx.Err()
	})
}

// DiskBytes returns how much a scrub has to read.
func (d *Folder) DiskBytes() (size uint64) {
	for _, file := range d.filesOnDisk().written() {
		size += uint64(file.Checksums.Size())
	}
	return size
}

// filesOnDisk lists the files of the current version and of the last save. It doesn't hold them.
func (d *Folder) filesOnDisk() fileSet {
	d.saving.Lock()
	defer d.saving.Unlock()
	d.state.write.Lock()
	defer d.state.write.Unlock()
	if d.state.current == nil {
		return nil
	}
	unsaved := slices.DeleteFunc(filesOf(d.state.current), func(f *storedFiles) bool {
		return !f.written.Load() || slices.Contains(d.lastSave.files, f)
	})
	return slices.Concat(unsaved, d.lastSave.files)
}

// holdIfKept takes a hold, unless the last one has been dropped.
func (f *storedFiles) holdIfKept() bool {
	for holds := f.holds.Load(); holds > 0; holds = f.holds.Load() {
		if f.holds.CompareAndSwap(holds, holds+1) {
			return true
		}
	}
	return false
}

func readAfresh(file disk.Stored, size int, at int64) error {
	reader, err := file.OpenReader()
	if err != nil {
		return err
	}
	defer reader.Close()
	buffer := scrubBuffers.Get().(*[scrubPiece]byte)
	defer scrubBuffers.Put(buffer)
	_, err = reader.ReadAt(buffer[:size], at)
	return err
}
