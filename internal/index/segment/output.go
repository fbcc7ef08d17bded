package segment

import (
	"github.com/spur-search/spur/internal/index/disk"
)

// flushSize is how much of a segment file is gathered for each write.
const flushSize = 64 * disk.PageSize

// output receives a segment's bytes, and ends them with the checksums and the footer.
// It remembers the first error, and drops what is written after it.
type output struct {
	path    disk.Path
	file    disk.WriteFile // nil for a segment in memory
	buffer  []byte         // whatever follows the flushed bytes; callers append to it
	flushed uint64
	trailer []byte // the checksums so far, and in the end the footer
	err     error
}

// newOutput starts a file, or a segment in memory.
func newOutput(path disk.Path, sizeHint int) (*output, error) {
	if path == disk.InMemory {
		return &output{buffer: make([]byte, 0, sizeHint)}, nil
	}
	file, err := path.Disk.Create(path.Name)
	if err != nil {
		return nil, err
	}
	return &output{path: path, file: file, buffer: make([]byte, 0, min(sizeHint, flushSize+flushSize/8))}, nil
}

func (o *output) size() uint64 { return o.flushed + uint64(len(o.buffer)) }

// spill writes the buffer's whole pages to the file, if there are enough of them.
func (o *output) spill() {
	if o.file == nil || len(o.buffer) < flushSize {
		return
	}
	n := len(o.buffer) - len(o.buffer)%disk.PageSize
	o.trailer = disk.AppendPageSums(o.trailer, o.buffer[:n])
	o.flush(n)
}

func (o *output) flush(n int) {
	if o.err == nil {
		_, o.err = o.file.Write(o.buffer[:n])
	}
	o.flushed += uint64(n)
	o.buffer = o.buffer[:copy(o.buffer, o.buffer[n:])]
}

// close completes the segment. A file is durable when it returns nil.
func (o *output) close(f *footer) error {
	o.trailer = f.append(disk.AppendPageSums(o.trailer, o.buffer))
	o.buffer = append(o.buffer, o.trailer...)
	if o.file == nil {
		return nil
	}
	o.flush(len(o.buffer))
	if o.err == nil {
		o.err = o.file.Sync()
	}
	if o.err == nil {
		o.err = o.file.Close()
	}
	if o.err == nil {
		o.file = nil
	}
	return o.err
}

// open opens what close has completed. If that fails, it removes the file.
func (o *output) open() (*Segment, error) {
	if o.path == disk.InMemory {
		return fromBytes(o.buffer)
	}
	s, err := Open(o.path)
	if err == nil && !s.stored.checksums.EndsWith(o.trailer) {
		s.Release()
		err = o.path.Damaged("it is not the file that was just written")
	}
	if err != nil {
		o.path.Remove()
		return nil, err
	}
	return s, nil
}

// discard removes the file, unless close has succeeded.
func (o *output) discard() {
	if o.file != nil {
		_ = o.file.Close() // Its content no longer matters.
		o.path.Remove()    // With no footer, what is left can't be taken for a segment.
		o.file = nil
	}
}
