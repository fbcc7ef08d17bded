package segment

import (
	"slices"
	"sync"
	"time"

	"github.com/spur-search/spur/internal/base/sched"
	"github.com/spur-search/spur/internal/index/segment/grams"
)

// signer gathers the signatures of a small segment's blocks, a column of eight blocks at a time.
type signer struct {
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
		clear(column[:])
		spareColumns.Put(column)
	}
	s.columns = nil
}

// add signs a block with its slots.
func (s *signer) add(block uint32, slots []uint32) { s.column(block).Add(block%8, slots) }

// copy gives a block the signature that it has in another segment. That takes a tenth of the time of reading its text again.
func (s *signer) copy(block uint32, from *columnReader, oldBlock uint32) {
	const lowBits = 0x0101010101010101
	source, target := from.column(oldBlock), s.column(block)
	for row := 0; row < grams.Rows; row += 8 {
		bits := le.Uint64(source[row:]) >> (oldBlock % 8) & lowBits
		le.PutUint64(target[row:], le.Uint64(target[row:])|bits<<(block%8))
	}
}

// rowBand rows are transposed at a time, so that both sides stay in the processor's cache.
const rowBand = 64

// appendRows shrinks the signatures to so many rows, a power of two. Each halving ORs one half of a signature into the other.
func (s *signer) appendRows(dst []byte, count int, pacer *sched.Pacer) []byte {
	width := len(s.columns)
	start, size := len(dst), width*count
	dst = slices.Grow(dst, size)[:start+size]
	rows := dst[start:]
	clear(rows)
	for first := 0; first < grams.Rows; first += rowBand {
		for column, signatures := range s.columns {
			for i, bits := range signatures[first : first+rowBand] {
				rows[(first&(count-1)+i)*width+column] |= bits
			}
		}
		pacer.Did(time.Duration(rowBand*width) * time.Nanosecond)
	}
	return dst
}

// columnReader turns a small segment's rows back into columns. It keeps the last, since a merge takes blocks mostly in order.
type columnReader struct {
	rows   []byte
	width  int
	last   *grams.Signatures
	number uint32 // of last
}

// newColumnReader returns nil unless the segment has whole signatures, as this release makes them.
func newColumnReader(s *Segment) *columnReader {
	width := (int(s.blocks) + 7) / 8
	if !s.small() || s.version != version || s.listBytes != uint64(width*grams.Rows) {
		return nil
	}
	return &columnReader{rows: s.rows, width: width}
}

func (r *columnReader) column(block uint32) *grams.Signatures {
	if r.last != nil && r.number == block/8 {
		return r.last
	}
	if r.last == nil {
		r.last = new(grams.Signatures)
	}
	r.number = block / 8
	rows, width, column := r.rows[r.number:], r.width, r.last
	for row := range column {
		column[row] = rows[row*width]
	}
	return column
}
