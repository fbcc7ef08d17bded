package shard

import (
	"fmt"
	"path/filepath"
	"slices"
	"sync/atomic"

	"github.com/spur-search/spur/internal/index/disk"
)

// storedFiles are files that stay while anyone holds them: the shard or a staged push, the last
// manifest, each Saved, a scrub. Searches need no hold, as an open file outlives its name.
type storedFiles struct {
	files   []disk.Stored
	written atomic.Bool
	holds   atomic.Int32
}

func (f *storedFiles) hold() { f.holds.Add(1) }

func (f *storedFiles) drop() {
	if f.holds.Add(-1) == 0 && f.written.Load() {
		f.remove()
	}
}

// remove may fail. Open removes what is left behind.
func (f *storedFiles) remove() {
	for _, file := range f.files {
		file.Path.Remove()
	}
}

// writeOnce calls write unless the files exist. The caller has a hold, and Folder.saving.
func (f *storedFiles) writeOnce(write func() error) error {
	if f.written.Load() {
		return nil
	}
	if err := write(); err != nil {
		f.remove()
		return err
	}
	f.written.Store(true)
	return nil
}

func (f *storedFiles) digests() []string {
	digests := make([]string, len(f.files))
	for i, file := range f.files {
		digests[i] = file.Checksums.Digest()
	}
	return digests
}

// fileSet is the files of several parts. It holds no data, so that a part that was merged away leaves memory.
type fileSet []*storedFiles

func filesOf(v *version) (set fileSet) {
	for p := range v.parts() {
		set = append(set, p.storedFiles)
	}
	return set
}

func (set fileSet) hold() {
	for _, f := range set {
		f.hold()
	}
}

// drop goes backward, so that a manifest is gone before anything that it names.
func (set fileSet) drop() {
	for _, f := range slices.Backward(set) {
		f.drop()
	}
}

// written returns the files that are on disk.
func (set fileSet) written() (files []disk.Stored) {
	for _, f := range set {
		if f.written.Load() {
			files = append(files, f.files...)
		}
	}
	return files
}

// bytes returns what the files take on a disk, in whole pages.
func (set fileSet) bytes() (total int64) {
	for _, f := range set {
		for _, file := range f.files {
			total += disk.PagesIn(file.Checksums.Size()) * disk.PageSize
		}
	}
	return total
}

func (set fileSet) names() (names []string) {
	for _, file := range set.written() {
		names = append(names, filepath.Base(file.Path.Name))
	}
	return names
}

// Saved is a durable state of a shard.
type Saved struct {
	Position
	// Files are names in the shard's folder. They don't change, and stay until Release.
	// A folder with just these opens as this state.
	Files []string
	// Release lets the files go. It may be called more than once.
	Release func()
	// Pushed counts the bytes of new text and locations that the shard has taken since it was opened.
	Pushed int64

	stored []disk.Stored // in the order of Files
}

// Size returns the size of Files[i].
func (s *Saved) Size(i int) int64 { return s.stored[i].Checksums.Size() }

// Open reads one of Files. Each read gives the bytes that the shard wrote or opened, or an
// ErrDamaged, so a copy made through it needs no other check.
func (s *Saved) Open(name string) (*disk.Reader, error) {
	i := slices.Index(s.Files, name)
	if i < 0 {
		return nil, fmt.Errorf("%s is not a file of the saved shard", name)
	}
	return s.stored[i].OpenReader()
}
