// Package disktest is a file system in memory that crashes, fails and lies, for tests of what is built on package disk.
package disktest

import (
	"io/fs"
	"math/rand/v2"
	"path/filepath"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/spur-search/spur/internal/index/disk"
)

// FS implements disk.FS. Set its hooks while nothing else uses it.
type FS struct {
	// BeforeChange is called before each step that changes the disk. Its error fails the step.
	BeforeChange func() error
	// AfterRead is given the bytes of each read, and may change them. Its error fails the read.
	AfterRead func(data []byte) error
	// OnPrefetch is told of each range that is asked for ahead.
	OnPrefetch func(disk.Span)

	mem *vfs.MemFS
}

// New returns an empty file system.
func New() *FS { return &FS{mem: vfs.NewCrashableMem()} }

// Disk returns f with a new cache of so many pages.
func (f *FS) Disk(cachePages int64) *disk.Disk {
	return &disk.Disk{FS: f, Cache: disk.NewCache(cachePages * disk.PageSize)}
}

// Paging is Disk, but all stored tables are read through the cache, and nearly all that are built spill.
func (f *FS) Paging(cachePages int64) *disk.Disk {
	d := f.Disk(cachePages)
	d.TableLimit = 1
	return d
}

// Crash returns what a power cut could leave now: all that was synced, and about keptPercent of
// the names and blocks that weren't. f goes on unchanged.
//
// Which are kept depends on a map's order too, and so does the number of draws. The caller's source
// gives only one, so that the rest of its test is the same each time.
func (f *FS) Crash(random *rand.Rand, keptPercent int) *FS {
	own := rand.New(rand.NewPCG(random.Uint64(), 0))
	return &FS{mem: f.mem.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: keptPercent, RNG: own})}
}

func (f *FS) change(step func() error) error {
	if f.BeforeChange != nil {
		if err := f.BeforeChange(); err != nil {
			return err
		}
	}
	return step()
}

// Create implements disk.FS.
func (f *FS) Create(name string) (disk.WriteFile, error) {
	file := &writeFile{fs: f}
	err := f.change(func() (err error) {
		if _, err := f.mem.Stat(name); err == nil {
			return fs.ErrExist
		}
		file.File, err = f.mem.Create(name, vfs.WriteCategoryUnspecified)
		return err
	})
	return file, err
}

// Open implements disk.FS.
func (f *FS) Open(name string) (disk.ReadFile, error) {
	file, err := f.mem.Open(name)
	if err != nil {
		return nil, err
	}
	return &readFile{disk.FromVFS(file), f}, nil
}

// Remove implements disk.FS.
func (f *FS) Remove(name string) error {
	return f.change(func() error { return f.mem.Remove(name) })
}

// Rename implements disk.FS.
func (f *FS) Rename(from, to string) error {
	return f.change(func() error { return f.mem.Rename(from, to) })
}

// List implements disk.FS.
func (f *FS) List(dir string) ([]string, error) { return f.mem.List(dir) }

// MkdirAll implements disk.FS, for a folder whose parent exists.
func (f *FS) MkdirAll(dir string) error {
	if err := f.change(func() error { return f.mem.MkdirAll(dir, 0o700) }); err != nil {
		return err
	}
	return f.SyncDir(filepath.Dir(dir))
}

// SyncDir implements disk.FS.
func (f *FS) SyncDir(dir string) error {
	return f.change(func() error {
		file, err := f.mem.OpenDir(dir)
		if err != nil {
			return err
		}
		defer file.Close()
		return file.Sync()
	})
}

type writeFile struct {
	vfs.File
	fs *FS
}

// Write passes on a copy, since Pebble's files may scribble on what they are given.
func (w *writeFile) Write(data []byte) (n int, err error) {
	err = w.fs.change(func() (err error) {
		n, err = w.File.Write(slices.Clone(data))
		return err
	})
	return n, err
}

func (w *writeFile) Sync() error { return w.fs.change(w.File.Sync) }

type readFile struct {
	disk.ReadFile
	fs *FS
}

func (r *readFile) ReadAt(dst []byte, at int64) (int, error) {
	n, err := r.ReadFile.ReadAt(dst, at)
	if r.fs.AfterRead != nil && n > 0 {
		if err := r.fs.AfterRead(dst[:n]); err != nil {
			return 0, err
		}
	}
	return n, err
}

func (r *readFile) Prefetch(at, size int64) error {
	if r.fs.OnPrefetch != nil {
		r.fs.OnPrefetch(disk.Span{From: at, To: at + size})
	}
	return nil
}
