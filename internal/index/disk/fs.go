package disk

import (
	"io"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/spur-search/spur/internal/store/durable"
)

// FS is what a shard needs of a file system. Package disktest has one that crashes and fails.
type FS interface {
	// Create makes a private file, which must not exist yet.
	Create(name string) (WriteFile, error)
	Open(name string) (ReadFile, error)
	Remove(name string) error
	Rename(from, to string) error
	// List returns the names in a folder, in any order.
	List(dir string) ([]string, error)
	// MkdirAll makes a folder and its parents, durably.
	MkdirAll(dir string) error
	// SyncDir makes the names in a folder durable.
	SyncDir(dir string) error
}

// WriteFile is a new file. What is written is durable once Sync returns.
type WriteFile interface {
	io.WriteCloser
	Sync() error
}

// ReadFile is an open file. It stays readable after its name is removed.
type ReadFile interface {
	io.ReaderAt
	io.Closer
	Size() (int64, error)
	// Prefetch starts to read a range, and doesn't wait for it.
	Prefetch(at, size int64) error
}

// FromVFS adapts a file of Pebble's.
func FromVFS(file vfs.File) ReadFile { return vfsFile{file} }

type vfsFile struct{ vfs.File }

func (f vfsFile) Size() (int64, error) {
	info, err := f.Stat()
	if err != nil {
		return 0, err
	}
	return info.Size(), nil
}

// osFS is the machine's file system.
type osFS struct{}

func (osFS) Create(name string) (WriteFile, error) {
	file, err := os.OpenFile(name, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return nil, err
	}
	return flushing(file), nil
}

// Open turns the kernel's read-ahead off: a search wants a page here and there, and
// their neighbours would only evict what is in use.
func (osFS) Open(name string) (ReadFile, error) {
	file, err := vfs.Default.Open(name, vfs.RandomReadsOption)
	if err != nil {
		return nil, err
	}
	return FromVFS(file), nil
}

func (osFS) Remove(name string) error          { return os.Remove(name) }
func (osFS) Rename(from, to string) error      { return os.Rename(from, to) }
func (osFS) List(dir string) ([]string, error) { return vfs.Default.List(dir) }
func (osFS) MkdirAll(dir string) error         { return durable.MkdirAll(dir) }
func (osFS) SyncDir(dir string) error          { return durable.Sync(dir) }
