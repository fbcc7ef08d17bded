package segment

import (
	"math/bits"
	"slices"
	"sync"
	"time"

	"github.com/spur-search/spur/internal/base/sched"
	"github.com/spur-search/spur/internal/index/segment/grams"
)

// signer gathers the signatures of a small segment's blocks, a column of eight blocks at a time.
type signer struct {
	// rows is how many of each column are used.
	rows    int
	columns []*grams.Signatures
}

// spareColumns are all zeros.
var spareColumns = sync.Pool{New: func() any { return new(grams.Signatures) }}

// column returns the signatures that include a block's. Blocks must come in order.
func (s *signer) column(block uint32) *grams.Signatures {
	if int(block/8) == len(s.columns) {
		s.columns = append(s.columns, spareColumns.Get().(*grams.Signatures))
	}
	return s.columns[block/8]
}

func (s *signer) release() {
	for _, column := range s.columns {
		clear(column[:s.rows])
		spareColumns.Put(column)
	}
	s.columns = nil
}

// add signs a block with its slots.
func (s *signer) add(block uint32, slots []uint32) { s.column(block).Add(block%8, slots, s.rows) }

// copy gives the blocks from one on the signatures of another segment's, from first up to end.
// It moves all at once that share a column on both sides.
func (s *signer) copy(block uint32, from *columnReader, first, end uint32, pacer *sched.Pacer) {
	const lowBits, perColumn = 0x0101010101010101, time.Microsecond
	for first < end {
		count := min(end-first, 8-first%8, 8-block%8)
		source, target := from.column(first), s.column(block)
		mask, turn := uint64(lowBits)*(1<<count-1)<<(block%8), int(block%8)-int(first%8)
		for row := 0; row <= grams.Rows-8; row += 8 {
			moved := bits.RotateLeft64(le.Uint64(source[row:row+8]), turn) & mask
			le.PutUint64(target[row:row+8], le.Uint64(target[row:row+8])|moved)
		}
		block, first = block+count, first+count
		pacer.Did(perColumn)
	}
}

// rowBand rows are transposed at a time, so that both sides stay in the processor's cache.
const rowBand = 64

// appendRows shrinks the signatures to so many rows, a power of two.
func (s *signer) appendRows(dst []byte, count int, pacer *sched.Pacer) []byte {
	for _, column := range s.columns {
		shrink(column[:s.rows], count)
	}
	width := len(s.columns)
	if width == 1 {
		return append(dst, s.columns[0][:count]...)
	}
	start, size := len(dst), width*count
	dst = slices.Grow(dst, size+tileSide)
	rows := dst[start : start+size+tileSide]
	for band := 0; band < count; band += rowBand {
		// The last tile of a row may spill into the next row, so it is written first.
		for first := (width - 1) &^ (tileSide - 1); first >= 0; first -= tileSide {
			columns := s.columns[first:min(first+tileSide, width)]
			for row := band; row < band+rowBand; row += tileSide {
				var t tile
				for i, column := range columns {
					t[i] = le.Uint64(column[row:])
				}
				t.transpose()
				for i, word := range &t {
					le.PutUint64(rows[(row+i)*width+first:], word)
				}
			}
		}
		pacer.Did(time.Duration(rowBand*width) * time.Nanosecond / 2)
	}
	return dst[:start+size]
}

// shrink ORs the upper half of a column into the lower, until so many rows are left.
func shrink(column []byte, count int) {
	for half := len(column) / 2; half >= count; half /= 2 {
		for row := 0; row < half; row += 8 {
			le.PutUint64(column[row:], le.Uint64(column[row:])|le.Uint64(column[half+row:]))
		}
	}
}

const tileSide = 8

// tile is a square of bytes, with a word for each line.
type tile [tileSide]uint64

func (t *tile) transpose() {
	// swap trades the upper parts of a for the lower parts of b.
	swap := func(a, b uint64, shift uint, lower uint64) (uint64, uint64) {
		differ := (a>>shift ^ b) & lower
		return a ^ differ<<shift, b ^ differ
	}
	const halves, quarters, eighths = 0x00000000ffffffff, 0x0000ffff0000ffff, 0x00ff00ff00ff00ff
	a, e := swap(t[0], t[4], 32, halves)
	b, f := swap(t[1], t[5], 32, halves)
	c, g := swap(t[2], t[6], 32, halves)
	d, h := swap(t[3], t[7], 32, halves)
	a, c = swap(a, c, 16, quarters)
	b, d = swap(b, d, 16, quarters)
	e, g = swap(e, g, 16, quarters)
	f, h = swap(f, h, 16, quarters)
	t[0], t[1] = swap(a, b, 8, eighths)
	t[2], t[3] = swap(c, d, 8, eighths)
	t[4], t[5] = swap(e, f, 8, eighths)
	t[6], t[7] = swap(g, h, 8, eighths)
}

// columnReader turns a small segment's rows back into columns. It keeps the last few, since a merge takes blocks mostly in order.
type columnReader struct {
	rows  []byte
	width int
	// read has the columns from first on, or is nil.
	read  *[tileSide]grams.Signatures
	first int
}

var readColumns = sync.Pool{New: func() any { return new([tileSide]grams.Signatures) }}

// newColumnReader returns nil unless the segment has whole signatures, as this release makes them.
func newColumnReader(s *Segment) *columnReader {
	width := (int(s.stored.blocks) + 7) / 8
	if !s.stored.small() || s.stored.version != version || s.stored.listBytes != uint64(width*grams.Rows) {
		return nil
	}
	return &columnReader{rows: s.stored.rows[:len(s.stored.rows)+tileSide], width: width}
}

// release may be called on nil.
func (r *columnReader) release() {
	if r != nil && r.read != nil {
		readColumns.Put(r.read)
	}
}

func (r *columnReader) column(block uint32) *grams.Signatures {
	if r.width == 1 {
		return (*grams.Signatures)(r.rows)
	}
	number := int(block / 8)
	if first := number &^ (tileSide - 1); r.read == nil || r.first != first {
		r.readFrom(first)
	}
	return &r.read[number-r.first]
}

func (r *columnReader) readFrom(first int) {
	if r.read == nil {
		r.read = readColumns.Get().(*[tileSide]grams.Signatures)
	}
	r.first = first
	rows, width, columns := r.rows[first:], r.width, r.read
	for row := 0; row <= grams.Rows-tileSide; row += tileSide {
		var t tile
		for i := range t {
			t[i] = le.Uint64(rows[(row+i)*width:])
		}
		t.transpose()
		for i, word := range &t {
			le.PutUint64(columns[i][row:row+tileSide], word)
		}
	}
}
