package locations

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/spur-search/spur/internal/index/disk"
	"github.com/spur-search/spur/internal/index/segment"
)

// A run that is built on disk has its long paths in a file of their own, and reads them through the cache.
// Its table of paths has only where each lies. So the memory of a location is bounded, however long its path.

const (
	// longestInMemory is about where Windows ends paths, so searches of real repositories seldom read the file.
	longestInMemory = 256
	// A long path's place is its offset and its length, in 8 bytes.
	lengthBits = 24
	// longReadBytes are read for a miss, since merges and scans go through the file in order.
	longReadBytes = 8 * disk.PageSize
	// longWriteBytes are whole pages, and more than any path. So each write begins a page.
	longWriteBytes = 64 * disk.PageSize
)

// longPaths is a run's open file of them.
type longPaths struct {
	file      *disk.File
	checksums *disk.Checksums
}

func openLongPaths(path disk.Path, pageSums []byte) (*longPaths, error) {
	raw, err := path.OpenRaw()
	if err != nil {
		return nil, err
	}
	if disk.PagesIn(raw.Size)*checksumLen != int64(len(pageSums)) {
		return nil, errors.Join(path.Damaged("it has another size than its run says"), raw.Close())
	}
	checksums := disk.NewChecksums(raw.Size, bytes.Clone(pageSums), nil)
	return &longPaths{raw.Checked(checksums), checksums}, nil
}

// read returns a path, in buffer's memory if it fits. It must be called inside Guard.
func (l *longPaths) read(place, buffer []byte) []byte {
	packed := binary.LittleEndian.Uint64(place)
	at, length := int64(packed>>lengthBits), int(packed%(1<<lengthBits))
	path := slices.Grow(buffer[:0], length)[:length]
	segment.Must(l.file.Read(path, at, disk.Span{From: at, To: at + longReadBytes}, nil))
	return path
}

// compareWithLong spares a binary search an allocation for each step, which would be most of its time.
// It is apart from compareWith, so that ordinary paths don't pay for clearing its buffer.
//
//go:noinline
func (r *Run) compareWithLong(key groupKey, group uint32) int {
	var buffer [disk.PageSize]byte
	return key.compare(groupKey{r.long.read(r.storedPath(group), buffer[:]), r.attributes[r.groups[group].attributes]})
}

// size is zero for nil.
func (l *longPaths) size() int64 {
	if l == nil {
		return 0
	}
	return l.checksums.Size()
}

// close does nothing for nil.
func (l *longPaths) close() {
	if l != nil {
		l.file.Close()
	}
}

// longPathWriter makes its file at the first path. Its first error comes from finish.
type longPathWriter struct {
	path     disk.Path
	file     disk.WriteFile // nil once it is closed
	buffer   *bufio.Writer  // nil until the first path
	size     uint64
	pageSums []byte
}

// add appends a path to the file, and its place to dst.
func (w *longPathWriter) add(dst, path []byte) []byte {
	if w.buffer == nil {
		w.buffer = bufio.NewWriterSize(w, longWriteBytes)
	}
	_, _ = w.buffer.Write(path) // Flush returns the error.
	place := w.size<<lengthBits | uint64(len(path))
	w.size += uint64(len(path))
	return binary.LittleEndian.AppendUint64(dst, place)
}

// Write is for the buffer.
func (w *longPathWriter) Write(pages []byte) (int, error) {
	if w.file == nil {
		file, err := w.path.Disk.Create(w.path.Name)
		if err != nil {
			return 0, err
		}
		w.file = file
	}
	w.pageSums = disk.AppendPageSums(w.pageSums, pages)
	return w.file.Write(pages)
}

// finish makes the file durable, and opens it. It returns nil if there were no paths.
func (w *longPathWriter) finish() (*longPaths, error) {
	if w.buffer == nil {
		return nil, nil
	}
	if err := w.buffer.Flush(); err != nil {
		return nil, err
	}
	err := errors.Join(w.file.Sync(), w.file.Close())
	w.file = nil
	if err != nil {
		return nil, err
	}
	return openLongPaths(w.path, w.pageSums)
}

// discard removes whatever has been written.
func (w *longPathWriter) discard() {
	if w.file != nil {
		_ = w.file.Close() // Its content no longer matters.
	}
	if w.buffer != nil {
		w.path.Remove()
	}
}
