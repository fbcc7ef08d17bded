package tree

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"sort"

	"github.com/spur-search/spur/internal/base/blob"
	"github.com/spur-search/spur/internal/base/date"
	"github.com/spur-search/spur/internal/search/linguist"
	"github.com/spur-search/spur/internal/store/frame"
)

// magic opens a run's index. Its last byte is the format's version.
// Version 2 differs only in that no entry has a date, and version 1 has no attributes either.
const magic = "SPURRUN\x03"

// undatedMagic is for a run in which no entry has a date, as in any cluster of format 6.
const undatedMagic = "SPURRUN\x02"

const (
	// A point lookup decodes one block, so blocks are small: about 12 KB. At
	// this size the index of 2 M files still takes under 200 KB.
	blockEntries   = 512
	blockPathBytes = 64 << 10
	// maxIndexBytes is far above any real index. It only keeps damage from causing a huge allocation.
	maxIndexBytes = 256 << 20
)

// The flags of a stored entry.
const (
	flagOversized = 1 << iota
	flagDeleted
	flagAttributes
	flagDate
)

// Encoded is a run that hasn't been stored yet.
type Encoded struct {
	data        []byte
	indexLength int
	entries     int
	blocks      []block
	salt        frame.Salt
}

// Size is the run's length in bytes.
func (e *Encoded) Size() int { return len(e.data) }

// Bytes returns the run as it is stored. The caller must not change them.
func (e *Encoded) Bytes() []byte { return e.data }

// block is a row of a run's index. Offsets count from the run's start.
type block struct {
	last       []byte
	start, end int
}

// blockRowBytes is the memory of a block, without its path.
const blockRowBytes = 40

// encoder writes one run from entries that come in path order.
type encoder struct {
	run Encoded
	// The open block. Ids lie apart from paths, because they don't compress.
	ids, paths       []byte
	previous         []byte
	count, pathBytes int
	magic            string
}

func newEncoder() *encoder { return &encoder{run: Encoded{salt: frame.NewSalt()}, magic: undatedMagic} }

func (e *encoder) add(entry Entry) {
	e.paths = appendPath(e.paths, e.previous, entry.Path)
	flags := flagsOf(entry)
	e.paths = append(e.paths, flags)
	if flags&flagAttributes != 0 {
		e.paths = binary.AppendUvarint(e.paths, uint64(entry.Attributes))
	}
	if flags&flagDate != 0 {
		e.paths, e.magic = binary.LittleEndian.AppendUint32(e.paths, uint32(entry.Date)), magic
	}
	if !entry.Deleted {
		e.ids = append(e.ids, entry.Blob[:]...)
	}
	e.previous = entry.Path
	e.run.entries++
	e.count++
	e.pathBytes += len(entry.Path)
	if e.count == blockEntries || e.pathBytes >= blockPathBytes {
		e.closeBlock()
	}
}

func flagsOf(entry Entry) (flags byte) {
	if entry.Deleted {
		return flagDeleted
	}
	if entry.Oversized {
		flags |= flagOversized
	}
	if entry.Attributes != 0 {
		flags |= flagAttributes
	}
	if entry.Date != date.Unknown {
		flags |= flagDate
	}
	return flags
}

func (e *encoder) closeBlock() {
	if e.count == 0 {
		return
	}
	data, start := e.run.data, len(e.run.data)
	data = binary.AppendUvarint(data, uint64(e.count))
	data = binary.AppendUvarint(data, uint64(e.pathBytes))
	data = binary.AppendUvarint(data, uint64(len(e.ids)))
	e.run.data = e.run.salt.Seal(frame.Compress(append(data, e.ids...), e.paths), start)
	e.run.blocks = append(e.run.blocks, block{bytes.Clone(e.previous), start, len(e.run.data)})
	e.ids, e.paths, e.previous, e.count, e.pathBytes = e.ids[:0], e.paths[:0], nil, 0, 0
}

func (e *encoder) finish() *Encoded {
	e.closeBlock()
	var index, previous []byte
	for _, b := range e.run.blocks {
		index = binary.AppendUvarint(appendPath(index, previous, b.last), uint64(b.end-b.start))
		previous = b.last
	}
	run := e.run
	start := len(run.data)
	run.data = run.salt.Seal(frame.Compress(append(run.data, e.magic...), index), start)
	run.indexLength = len(run.data) - start
	return &run
}

// appendPath writes path as how much it shares with previous, and the rest.
func appendPath(dst, previous, path []byte) []byte {
	shared := 0
	for shared < min(len(previous), len(path)) && previous[shared] == path[shared] {
		shared++
	}
	dst = binary.AppendUvarint(dst, uint64(shared))
	dst = binary.AppendUvarint(dst, uint64(len(path)-shared))
	return append(dst, path[shared:]...)
}

// readPath undoes appendPath, and appends the path to arena.
func readPath(r *frame.Reader, arena, previous []byte) (grown, path []byte) {
	shared := r.Uvarint(len(previous))
	grown = append(append(arena, previous[:shared]...), r.Bytes(r.Uvarint(MaxPath-shared))...)
	return grown, slices.Clip(grown[len(arena):])
}

// decodeIndex parses the index of a run whose blocks take size bytes.
func decodeIndex(data []byte, size int, salt frame.Salt) ([]block, error) {
	body, err := salt.Unseal(data)
	if err != nil {
		return nil, err
	}
	if body, err = frame.CutMagic(body, magic); err != nil {
		return nil, err
	}
	if body, err = frame.Expand(body, maxIndexBytes); err != nil {
		return nil, err
	}
	var blocks []block
	var b block
	r := frame.Reader{Rest: body}
	for len(r.Rest) > 0 {
		_, b.last = readPath(&r, nil, b.last)
		b.start = b.end
		b.end += r.Uvarint(min(size-b.start, math.MaxInt32))
		blocks = append(blocks, b)
	}
	if b.end != size {
		return nil, fmt.Errorf("%w: its index doesn't cover it", frame.ErrDamaged)
	}
	return blocks, r.Err()
}

// decodeBlock returns at least one entry. The entries don't share data's memory.
func decodeBlock(data []byte, salt frame.Salt) ([]Entry, error) {
	const maxPathBytes = blockPathBytes + MaxPath
	body, err := salt.Unseal(data)
	if err != nil {
		return nil, err
	}
	head := frame.Reader{Rest: body}
	entries := make([]Entry, head.Uvarint(blockEntries))
	arena := make([]byte, 0, head.Uvarint(maxPathBytes))
	ids := frame.Reader{Rest: head.Bytes(head.Uvarint(len(body)))}
	if body, err = frame.Expand(head.Rest, 2*maxPathBytes); err != nil {
		return nil, err
	}
	paths := frame.Reader{Rest: body}
	var previous []byte
	for i := range entries {
		entry := &entries[i]
		arena, entry.Path = readPath(&paths, arena, previous)
		flags := paths.Uvarint(flagOversized | flagAttributes | flagDate)
		entry.Oversized, entry.Deleted = flags&flagOversized != 0, flags&flagDeleted != 0
		if flags&flagAttributes != 0 {
			entry.Attributes = linguist.Attributes(paths.Uvarint(math.MaxInt))
		}
		if flags&flagDate != 0 {
			var stored [4]byte
			copy(stored[:], paths.Bytes(len(stored)))
			entry.Date = date.Date(binary.LittleEndian.Uint32(stored[:]))
		}
		if !entry.Deleted {
			copy(entry.Blob[:], ids.Bytes(len(blob.ID{})))
		}
		previous = entry.Path
	}
	if len(entries) == 0 || paths.Err() != nil || ids.Err() != nil {
		return nil, fmt.Errorf("%w: a block doesn't parse", frame.ErrDamaged)
	}
	return entries, nil
}

// blockOf returns the first block that may hold path or a later one.
func blockOf(blocks []block, path []byte) int {
	return sort.Search(len(blocks), func(i int) bool { return bytes.Compare(blocks[i].last, path) >= 0 })
}
