package locations

import (
	"context"
	"encoding/binary"

	"github.com/spur-search/spur/internal/base/sched"
	"github.com/spur-search/spur/internal/index/disk"
	"github.com/spur-search/spur/internal/index/segment"
	"github.com/spur-search/spur/internal/index/table"
)

// A run's files are a base name with these endings.
const (
	Ext      = ".loc"
	pathsExt = ".paths"
	longExt  = ".long"
	// spillExt is that of a file which exists only while the run is built.
	spillExt = ".loc.spill"
)

// Files holds the bytes of a run's tables. A small run has them in memory, and a large one reads them through the cache.
type Files struct {
	run *Run
	// Either data or paged is set.
	data      []byte
	memory    *disk.Memory // holds data
	paged     *disk.File
	checksums *disk.Checksums
	// path is that of the tables, or disk.InMemory if the run was built there.
	path disk.Path
	long *longPaths // nil for any run that this release writes
}

// Open reads the run whose files have this base name. It checks the whole of its tables.
func Open(base disk.Path) (*Run, error) {
	r, err := OpenTables(base)
	if err != nil || r.lines.Len() == 0 {
		return r, err
	}
	if r.Paths.index, err = segment.Open(base.WithExt(pathsExt)); err != nil {
		r.Release()
		return nil, err
	}
	return r, nil
}

// OpenTables is Open for a run that has lost its path index. The result is only fit to
// be merged, which makes a new index.
func OpenTables(base disk.Path) (*Run, error) {
	return openTables(base, sched.NewPacer(context.Background()))
}

func openTables(base disk.Path, pacer *sched.Pacer) (*Run, error) {
	files, err := openFiles(base.WithExt(Ext), pacer)
	if err != nil {
		return nil, err
	}
	return newRun(files, base)
}

func openFiles(path disk.Path, pacer *sched.Pacer) (Files, error) {
	raw, err := path.OpenRaw()
	if err != nil {
		return Files{}, err
	}
	if raw.Size > path.Disk.LargestTable() {
		paged, err := raw.CheckedByOwnSum(pacer)
		if err != nil {
			return Files{}, err
		}
		return Files{paged: paged, checksums: paged.Checksums()}, nil
	}
	defer raw.Close()
	memory := disk.Allocate(int(raw.Size))
	err = raw.ReadUnchecked(memory.Bytes, 0)
	if err == nil && !endsWithOwnSum(memory.Bytes) {
		err = path.Damaged("bad checksum")
	}
	if err != nil {
		memory.Free()
		return Files{}, err
	}
	return filesIn(memory), nil
}

// filesIn takes the bytes of a good file.
func filesIn(memory *disk.Memory) Files {
	return Files{data: memory.Bytes, memory: memory, checksums: disk.ChecksumsOf(memory.Bytes, disk.SumLen)}
}

// newRun takes over some files, and closes them if it fails.
func newRun(files Files, base disk.Path) (*Run, error) {
	r := &Run{Files: files}
	r.origin, r.Files.run, r.Files.path = r, r, base.WithExt(Ext)
	err := segment.Guard(func() (err error) {
		if err := r.parse(); err != nil {
			return err
		}
		if r.longSums.Len() > 0 {
			r.Files.long, err = openLongPaths(base.WithExt(longExt), whole(&r.longSums))
		}
		return err
	})
	if err != nil {
		r.Files.close()
		return nil, err
	}
	return r, nil
}

func tableIn[T any](f *Files, at, size int64) table.Table[T] {
	if f.paged != nil {
		return table.InFile[T](f.paged, at, int(size)/table.Size[T]())
	}
	return table.Of(table.Rows[T](f.data[at : at+size]))
}

func endsWithOwnSum(data []byte) bool {
	end := len(data) - disk.SumLen
	return end >= 0 && disk.Checksum(data[:end]) == binary.LittleEndian.Uint32(data[end:])
}

// checkMemory finds a bit that has flipped in tables that are in memory. Others are checked whenever they are read from disk.
func (f *Files) checkMemory() error {
	if f.paged == nil && !endsWithOwnSum(f.data) {
		return damaged("bad checksum")
	}
	return nil
}

func (f *Files) tableBytes() int64 { return f.checksums.Size() }

// Path returns that of the tables, or disk.InMemory if the run was built there.
func (f *Files) Path() disk.Path { return f.path }

// InMemory reports whether the run's tables are.
func (f *Files) InMemory() bool { return f.paged == nil }

// Write stores a run that was built in memory. The caller syncs the folder.
func (f *Files) Write(base disk.Path) error {
	if index := f.run.Paths.ownIndex(); index != nil {
		if err := index.WriteFile(base.WithExt(pathsExt)); err != nil {
			return err
		}
	}
	return base.WithExt(Ext).Write(f.data)
}

// Stored describes the run's files, or those that Write would make, given their base name.
func (f *Files) Stored(base disk.Path) []disk.Stored {
	files := []disk.Stored{{Path: base.WithExt(Ext), Checksums: f.checksums}}
	if index := f.run.Paths.ownIndex(); index != nil {
		files = append(files, disk.Stored{Path: base.WithExt(pathsExt), Checksums: index.Checksums()})
	}
	if f.long != nil {
		files = append(files, disk.Stored{Path: base.WithExt(longExt), Checksums: f.long.file.Checksums()})
	}
	return files
}

// Cached returns the files that are read through the cache. Either may be nil.
func (f *Files) Cached() (tables, paths *disk.File) {
	if index := f.run.Paths.ownIndex(); index != nil {
		paths = index.File()
	}
	return f.paged, paths
}

// pager is the part of a table that deals with the cache.
type pager interface {
	BytesAtHand() (atHand, size int64)
	Warm(ctx context.Context, share float64) error
}

// inheritWarmth caches as large a share of each table as some other runs have at hand of theirs. Blobs' ids
// are hashes, so searches want all parts of a table alike. Without this, each would wait for the disk many times after a merge.
func (f *Files) inheritWarmth(ctx context.Context, others Stack) error {
	if f.InMemory() {
		return nil
	}
	for i, own := range f.run.sections() {
		var atHand, size int64
		for _, other := range others {
			itsAtHand, itsSize := other.sections()[i].BytesAtHand()
			atHand, size = atHand+itsAtHand, size+itsSize
		}
		share := 1.0
		if size > 0 {
			share = float64(atHand) / float64(size)
		}
		if err := own.Warm(ctx, share); err != nil {
			return err
		}
	}
	return nil
}

func (f *Files) close() {
	if f.paged != nil {
		f.paged.Close()
	}
	f.long.close()
	f.memory.Free()
}

// Size is the bytes of the run's files.
func (r *Run) Size() int64 {
	size := r.Files.tableBytes() + r.Files.long.size()
	if index := r.Paths.ownIndex(); index != nil {
		size += index.Size()
	}
	return size
}

// Retain adds a reference. A new run has one.
func (r *Run) Retain() { r.refs.Add(1) }

// Release drops a reference. The last one frees the run's memory, and closes its files.
func (r *Run) Release() {
	if r.refs.Add(-1) != 0 {
		return
	}
	if r.Paths.index != nil {
		r.Paths.index.Release()
	}
	r.Files.close()
}
