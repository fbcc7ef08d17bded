// Package disk is the only way in which a shard reaches its files.
//
// A file never changes, and its Checksums are held in memory from the moment that it is written or
// opened. Every read from disk lands in the process's own memory, and is compared with them there
// before anyone sees it. So a check covers the very bytes that are used, however the file changes later.
//
// A read that fails, comes up short or has the wrong checksum is an ErrDamaged.
package disk

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"
	"sync"
	"syscall"
)

// ErrDamaged marks a file whose bytes are not those that were written.
var ErrDamaged = errors.New("damaged file")

// Disk is a file system, and the cache for what is read from it.
type Disk struct {
	FS
	Cache *Cache
	// TableLimit takes the place of the default in LargestTable, unless it is zero, and no larger table then gets a Residence. Tests lower it.
	TableLimit int64
}

// LargestTable returns the size up to which tables of locations are kept in memory. A search looks up each candidate in every
// run, and most runs are far smaller than this. A shard has only a few that come near it, since sizes grow by a factor from one to the next.
func (d *Disk) LargestTable() int64 { return cmp.Or(d.TableLimit, 4<<20) }

// Local returns the machine's file system, with the one cache that all shards of a process share.
var Local = sync.OnceValue(func() *Disk { return &Disk{FS: osFS{}, Cache: defaultCache()} })

// Path names a file on a Disk.
type Path struct {
	Disk *Disk
	Name string
}

// InMemory is the zero Path. A builder that is given it writes no file.
var InMemory Path

// Path names a file or a folder.
func (d *Disk) Path(name string) Path { return Path{d, name} }

// Join names a file in the folder p.
func (p Path) Join(name string) Path { return Path{p.Disk, filepath.Join(p.Name, name)} }

// WithExt adds an ending to the name. InMemory stays as it is.
func (p Path) WithExt(ext string) Path {
	if p == InMemory {
		return p
	}
	return Path{p.Disk, p.Name + ext}
}

// Damaged returns an ErrDamaged that names the file.
func (p Path) Damaged(format string, args ...any) error {
	name := p.Name
	if p == InMemory {
		name = "in memory"
	}
	return fmt.Errorf("%w: %s: %w", ErrDamaged, name, fmt.Errorf(format, args...))
}

// Remove removes the file if it can. What stays only takes space.
func (p Path) Remove() {
	if p != InMemory {
		_ = p.Disk.Remove(p.Name)
	}
}

// Write makes a file that must not exist yet, and syncs it but not its folder. If it fails, it leaves no file.
func (p Path) Write(pieces ...[]byte) error {
	return p.WriteWith(func(w io.Writer) error {
		for _, piece := range pieces {
			if _, err := w.Write(piece); err != nil {
				return err
			}
		}
		return nil
	})
}

// WriteWith is Write for content that a function gives.
func (p Path) WriteWith(fill func(io.Writer) error) error {
	file, err := p.Disk.Create(p.Name)
	if err != nil {
		return err
	}
	if err = fill(file); err == nil {
		err = file.Sync()
	}
	if err = errors.Join(err, file.Close()); err != nil {
		p.Remove()
	}
	return err
}

// Raw is an open file whose checksums aren't known yet. Its reader must check all that it reads.
type Raw struct {
	Path
	Size int64
	file ReadFile
}

// OpenRaw opens a file that should exist.
func (p Path) OpenRaw() (*Raw, error) {
	file, err := p.Disk.Open(p.Name)
	if err != nil {
		return nil, p.openError(err)
	}
	size, err := file.Size()
	if err != nil {
		return nil, errors.Join(p.openError(err), file.Close())
	}
	return &Raw{p, size, file}, nil
}

// openError tells a lost file from a process that is short of something, such as file descriptors.
func (p Path) openError(err error) error {
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.EIO) {
		return p.Damaged("%w", err)
	}
	return err
}

// ReadUnchecked fills dst from an offset.
func (r *Raw) ReadUnchecked(dst []byte, at int64) error {
	n, err := r.file.ReadAt(dst, at)
	if n == len(dst) && (err == nil || errors.Is(err, io.EOF)) {
		return nil
	}
	// The cause is only quoted, so that nobody takes a file that was cut short for one that has ended.
	return r.Damaged("can't read %d bytes at %d: %s", len(dst), at, fmt.Sprint(err))
}

// ReadAllUnchecked reads a whole file that has a checksum of its own, which the caller must check.
func (p Path) ReadAllUnchecked() (*Memory, error) {
	raw, err := p.OpenRaw()
	if err != nil {
		return nil, err
	}
	defer raw.Close()
	memory := Allocate(int(raw.Size))
	if err := raw.ReadUnchecked(memory.Bytes, 0); err != nil {
		memory.Free()
		return nil, err
	}
	return memory, nil
}

// Close closes the file.
func (r *Raw) Close() error { return r.file.Close() }
