package segment

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"

	"github.com/spur-search/spur/internal/index/segment/codec"
	"github.com/spur-search/spur/internal/index/segment/grams"
)

const (
	// blockSize is what a block aims for. journal/index-layout.md has the sizes tried.
	blockSize = 2048
	// A block over longBlock is a single line, and has a filter.
	longBlock = 2 * blockSize
	// prefetchText is the stored size from which a whole text is worth a system call to read ahead.
	prefetchText = 32 << 10
)

// cutBlock returns the length of text's first block. It spreads the text evenly,
// since a short last block costs nearly as much to index and read as a full one.
func cutBlock(text []byte) int {
	target := len(text) / max(1, (len(text)+blockSize/2)/blockSize)
	end := len(text)
	if i := bytes.IndexByte(text[target-1:], '\n'); i >= 0 {
		end = target + i
	}
	if end > longBlock {
		if i := bytes.LastIndexByte(text[:target-1], '\n'); i >= 0 {
			return i + 1
		}
	}
	return end
}

func (s *Segment) blockEntry(block uint32) blockEntry {
	if block >= s.blocks {
		s.fail("no block %d", block)
	}
	return blockEntry(le.Uint64(s.read(s.blocksAt+uint64(block)*8, 8)))
}

// extent returns where the stored form of blocks first to end starts and ends.
func (s *Segment) extent(first, end uint32) (from, to uint64) {
	from, to = s.blockEntry(first).offset(), s.recordBytes
	if end < s.blocks {
		to = s.blockEntry(end).offset()
	}
	if from > to || to > s.recordBytes {
		s.fail("block %d is out of range", first)
	}
	return from, to
}

// filterSize returns the length of a block's filter, which starts 4 bytes after its offset.
func (s *Segment) filterSize(entry blockEntry) uint64 {
	size := le.Uint32(s.read(entry.offset(), 4))
	if size == 0 {
		s.fail("the filter at %d is empty", entry.offset())
	}
	return uint64(size)
}

func (s *Segment) filter(entry blockEntry) grams.Filter {
	return s.read(entry.offset()+4, s.filterSize(entry))
}

// record is a block's stored text.
type record struct {
	firstLine uint32
	size      int
	body      []byte
}

// record checks a block's own checksum at every read, and not its page's. So
// text is right even if it was damaged after its first use, and a cold block costs one disk read.
func (s *Segment) record(block uint32) record {
	from, to := s.extent(block, block+1)
	if entry := s.blockEntry(block); entry&hasFilter != 0 {
		from += 4 + s.filterSize(entry)
	}
	if from+4 > to {
		s.fail("block %d is too short", block)
	}
	if to-from >= prefetchText {
		s.prefetch(from, to-from)
	}
	rest := s.data[from+4 : to]
	if checksum(rest) != le.Uint32(s.data[from:]) {
		s.fail("bad checksum for block %d", block)
	}
	firstLine, rest := s.uvarint(rest)
	size, body := s.uvarint(rest)
	if firstLine > math.MaxUint32 || size > uint64(len(body))*codec.MaxRatio {
		s.fail("block %d has a bad header", block)
	}
	return record{uint32(firstLine), int(size), body}
}

func (s *Segment) uvarint(data []byte) (uint64, []byte) {
	v, n := binary.Uvarint(data)
	if n <= 0 {
		s.fail("bad number")
	}
	return v, data[n:]
}

// FirstLine returns the number of a block's first line in its doc, counting from 1.
func (s *Segment) FirstLine(block uint32) uint32 { return s.record(block).firstLine }

// AppendBlock appends a block's lines, each with its newline if it has one.
// It may write anywhere in dst's spare capacity.
func (s *Segment) AppendBlock(dst []byte, block uint32) []byte {
	r := s.record(block)
	if s.small() {
		return append(dst, r.body...)
	}
	dst, ok := codec.Decode(dst, r.body, r.size)
	if !ok {
		s.fail("block %d doesn't decompress", block)
	}
	return dst
}

// AppendText appends a doc's whole text. It may write anywhere in dst's spare capacity.
func (s *Segment) AppendText(dst []byte, doc uint32) []byte {
	first, end := s.Blocks(doc)
	if first == end {
		return dst
	}
	if from, to := s.extent(first, end); to-from >= prefetchText {
		s.prefetch(from, to-from)
	}
	dst = slices.Grow(dst, int(end-first)*blockSize)
	for block := first; block < end; block++ {
		dst = s.AppendBlock(dst, block)
	}
	return dst
}

// Prefetch starts to read a block from disk, and doesn't wait for it.
func (s *Segment) Prefetch(block uint32) {
	start, end := s.extent(block, block+1)
	s.prefetch(start, end-start)
}
