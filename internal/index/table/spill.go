package table

import (
	"iter"

	"github.com/spur-search/spur/internal/index/disk"
	"github.com/spur-search/spur/internal/index/segment"
)

// chunkBytes are written to a Spill at once, and are what a Stream keeps in memory.
const chunkBytes = 64 << 10

// Spill is a temporary file that several streams share. It belongs to one goroutine.
//
// The file is made only once the streams have outgrown a few megabytes, and never if the path is disk.InMemory.
// After a failed write the streams lack rows, so ask Err before relying on them.
type Spill struct {
	path   disk.Path
	writer disk.WriteFile
	reader *disk.Raw
	// kept counts the bytes of the chunks that stayed in memory, and written those in the file.
	kept, written int64
	err           error
	// isOptional says that chunks which can't be written stay in memory.
	isOptional bool
}

// InMemory is the Spill that keeps all rows in memory. Unlike others, any goroutine may use it.
var InMemory = new(Spill)

// NewSpill takes the name of a file that doesn't exist.
func NewSpill(path disk.Path) *Spill {
	if path == disk.InMemory {
		return InMemory
	}
	return &Spill{path: path}
}

// NewOptionalSpill is NewSpill for work that must go on when the disk is full. Its streams never lack rows.
func NewOptionalSpill(path disk.Path) *Spill {
	if path == disk.InMemory {
		return InMemory
	}
	return &Spill{path: path, isOptional: true}
}

// Err returns the first error of a write.
func (s *Spill) Err() error { return s.err }

// Close removes the file.
func (s *Spill) Close() {
	if s.reader != nil {
		_ = s.reader.Close() // Nothing was written through it.
	}
	if s.writer != nil {
		_ = s.writer.Close() // Its content no longer matters.
		s.path.Remove()
	}
}

// keeps reports whether a chunk may stay in memory, and then counts it.
func (s *Spill) keeps(size int) bool {
	if s == InMemory {
		return true
	}
	if s.kept+int64(size) > s.path.Disk.LargestTable() {
		return false
	}
	s.kept += int64(size)
	return true
}

// write returns where the data is.
func (s *Spill) write(data []byte) (at int64) {
	if s.writer == nil && s.err == nil {
		s.create()
	}
	if s.err == nil {
		_, s.err = s.writer.Write(data)
	}
	at = s.written
	s.written += int64(len(data))
	return at
}

func (s *Spill) create() {
	writer, err := s.path.Disk.Create(s.path.Name)
	if err != nil {
		s.err = err
		return
	}
	s.writer = writer
}

// read fills dst with what was written at an offset. It must be called inside segment.Guard.
func (s *Spill) read(dst []byte, at int64, sum uint32) {
	if !s.isOptional {
		segment.Must(s.err)
	}
	if s.reader == nil {
		reader, err := s.path.OpenRaw()
		segment.Must(err)
		s.reader = reader
	}
	segment.Must(s.reader.ReadUnchecked(dst, at))
	if disk.Checksum(dst) != sum {
		segment.Must(s.path.Damaged("bad checksum for the chunk at %d", at))
	}
}

// Stream is rows that are appended, and then read in order. The zero Stream is empty.
type Stream[T any] struct {
	chunks []chunk[T]
	last   []T // after the chunks
	len    int
}

// chunk has its rows, or says where in the Spill they are.
type chunk[T any] struct {
	rows []T
	at   int64
	len  int
	sum  uint32
}

// Len counts the rows.
func (s *Stream[T]) Len() int { return s.len }

// Reset empties the stream, and keeps some of its memory.
func (s *Stream[T]) Reset() { *s = Stream[T]{last: s.last[:0]} }

// Append adds some rows, which stay in one chunk. A stream must always be given the same Spill.
func (s *Stream[T]) Append(spill *Spill, rows ...T) {
	if (len(s.last)+len(rows))*Size[T]() > chunkBytes {
		s.endChunk(spill)
	}
	s.last = append(s.last, rows...)
	s.len += len(rows)
}

func (s *Stream[T]) endChunk(spill *Spill) {
	data := Bytes(s.last)
	if len(data) == 0 {
		return
	}
	if !spill.keeps(len(data)) {
		if at := spill.write(data); spill.err == nil || !spill.isOptional {
			s.chunks = append(s.chunks, chunk[T]{at: at, len: len(s.last), sum: disk.Checksum(data)})
			s.last = s.last[:0]
			return
		}
	}
	s.chunks = append(s.chunks, chunk[T]{rows: s.last})
	s.last = make([]T, 0, chunkBytes/Size[T]())
}

// Reader goes through a Stream to which nothing more is appended. Its reads must be inside segment.Guard.
type Reader[T any] struct {
	spill  *Spill
	chunks []chunk[T]
	last   []T
	// rest is what is unread of the current chunk, which may be in buffer.
	rest, buffer []T
}

// Read returns a Reader at the first row.
func (s *Stream[T]) Read(spill *Spill) Reader[T] {
	return Reader[T]{spill: spill, chunks: s.chunks, last: s.last}
}

// peek returns the unread rows of the current chunk, which are none only at the stream's end.
func (r *Reader[T]) peek() []T {
	switch {
	case len(r.rest) > 0:
	case len(r.chunks) == 0:
		r.rest, r.last = r.last, nil
	default:
		r.rest, r.chunks = r.load(r.chunks[0]), r.chunks[1:]
	}
	return r.rest
}

func (r *Reader[T]) load(c chunk[T]) []T {
	if c.rows != nil {
		return c.rows
	}
	if len(r.buffer) < c.len {
		r.buffer = make([]T, max(c.len, chunkBytes/Size[T]()))
	}
	r.spill.read(Bytes(r.buffer[:c.len]), c.at, c.sum)
	return r.buffer[:c.len]
}

// Next returns the rows of the next Append, given their number. They last until the next call.
func (r *Reader[T]) Next(count int) []T {
	rows := r.peek()[:count]
	r.rest = r.rest[count:]
	return rows
}

// Chunks yields all rows, some at a time. Each chunk lasts until the next. It must be called inside segment.Guard.
func (s *Stream[T]) Chunks(spill *Spill) iter.Seq[[]T] {
	return func(yield func([]T) bool) {
		reader := s.Read(spill)
		for len(reader.peek()) > 0 {
			if !yield(reader.Next(len(reader.rest))) {
				return
			}
		}
	}
}
