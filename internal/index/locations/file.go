package locations

import (
	"github.com/spur-search/spur/internal/index/disk"
	"github.com/spur-search/spur/internal/index/segment"
)

// A run's files are a base name with these endings.
const (
	Ext      = ".loc"
	pathsExt = ".paths"
	longExt  = ".long"
)

// Open reads the run whose files have this base name. Its tables are checked once, and stay in memory.
func Open(base disk.Path) (*Run, error) {
	r, err := OpenTables(base)
	if err != nil || len(r.lines) == 0 {
		return r, err
	}
	if r.pathIndex, err = segment.Open(base.WithExt(pathsExt)); err != nil {
		r.Release()
		return nil, err
	}
	return r, nil
}

// OpenTables is Open for a run that has lost its path index. The result is only fit to
// be merged, which makes a new index.
func OpenTables(base disk.Path) (*Run, error) {
	r, err := readTables(base.WithExt(Ext))
	if err != nil || len(r.longSums) == 0 {
		return r, err
	}
	if r.long, err = openLongPaths(base.WithExt(longExt), r.longSums); err != nil {
		r.Release()
		return nil, err
	}
	return r, nil
}

func readTables(path disk.Path) (*Run, error) {
	memory, err := path.ReadAllUnchecked()
	if err != nil {
		return nil, err
	}
	if checkSum(memory.Bytes) != nil {
		memory.Free()
		return nil, path.Damaged("bad checksum")
	}
	r, err := fromBytes(memory.Bytes)
	if err != nil {
		memory.Free()
		return nil, err
	}
	r.memory = memory
	return r, nil
}

// fromBytes takes the bytes of a good file.
func fromBytes(data []byte) (*Run, error) {
	r, err := parse(data)
	if err != nil {
		return nil, err
	}
	r.checksums = disk.ChecksumsOf(data, checksumLen)
	return r, nil
}

func fromPieces(pieces [][]byte) (*Run, error) {
	size := 0
	for _, piece := range pieces {
		size += len(piece)
	}
	memory := disk.Allocate(size)
	data := memory.Bytes[:0]
	for _, piece := range pieces {
		data = append(data, piece...)
	}
	r, err := fromBytes(data)
	if err != nil {
		memory.Free()
		return nil, err
	}
	r.memory = memory
	return r, nil
}

// store makes a run of the builder's tables, in a new file or in memory. It leaves no file if it fails.
func (b *builder) store(path disk.Path) (*Run, error) {
	pieces := b.pieces()
	if path == disk.InMemory {
		return fromPieces(pieces)
	}
	if err := path.Write(pieces...); err != nil {
		return nil, err
	}
	b.free() // Reading the file back, and not copying the tables, keeps one copy in memory at a time.
	r, err := readTables(path)
	if err == nil && !r.checksums.EndsWith(pieces[len(pieces)-1]) {
		r.Release()
		err = path.Damaged("it is not the file that was just written")
	}
	if err != nil {
		path.Remove()
		return nil, err
	}
	return r, nil
}

// WriteFiles stores a run that was built in memory. The caller syncs the folder.
func (r *Run) WriteFiles(base disk.Path) error {
	if r.hasOwnIndex() {
		if err := r.pathIndex.WriteFile(base.WithExt(pathsExt)); err != nil {
			return err
		}
	}
	return base.WithExt(Ext).Write(r.data)
}

// Files describes the run's files, or those that WriteFiles would make, given their base name.
func (r *Run) Files(base disk.Path) []disk.Stored {
	files := []disk.Stored{{Path: base.WithExt(Ext), Checksums: r.checksums}}
	if r.hasOwnIndex() {
		files = append(files, disk.Stored{Path: base.WithExt(pathsExt), Checksums: r.pathIndex.Checksums()})
	}
	if r.long != nil {
		files = append(files, disk.Stored{Path: base.WithExt(longExt), Checksums: r.long.checksums})
	}
	return files
}

// PathsFile returns the file that the index of paths is read from, or nil if there is none.
func (r *Run) PathsFile() *disk.File {
	if !r.hasOwnIndex() {
		return nil
	}
	return r.pathIndex.File()
}

// Retain adds a reference. A new run has one.
func (r *Run) Retain() { r.refs.Add(1) }

// Release drops a reference. The last one frees the run's memory, and closes its files.
func (r *Run) Release() {
	if r.refs.Add(-1) != 0 {
		return
	}
	if r.pathIndex != nil {
		r.pathIndex.Release()
	}
	r.long.close()
	r.memory.Free()
}
