package segment

import (
	"slices"

	"github.com/spur-search/spur/internal/index/segment/grams"
)

// inspector answers for lists that are on disk, from the text of the blocks that they are asked about.
//
// An intersection is soon down to a block or two, and then has most of its lists left. Those seldom rule such a block out,
// but a charge goes by all of a query's grams, so each must be asked. One read of the block's text settles them all,
// for every alternative and class of the query, and a block that passes is about to be read anyway.
//
// The answer is exactly the list's. Only visible blocks are asked about, so this does no work for hidden ones.
type inspector struct {
	// keys[i] says which block texts[i] has. next is the one to be replaced.
	keys  [mostInspected]blockKey
	texts [mostInspected]inspectedText
	next  int
}

type blockKey struct {
	segment *stored
	block   uint32
}

type inspectedText struct {
	grams.Block
	buffer []byte
}

const (
	// Up to fewToInspect blocks are asked in place of a list. More took more reads than they spared.
	fewToInspect = 8
	// mostInspected texts are kept, for a query's other lists.
	mostInspected = 4 * fewToInspect
	// What it takes, in nanoseconds, to decode and fold a block that has been read, and to look for a slot in it.
	costOfInspecting, costOfFinding = 5000, 1000
)

func (in *inspector) forget() { clear(in.keys[:]) }

func (in *inspector) find(segment *stored, block uint32) *inspectedText {
	if i := slices.Index(in.keys[:], blockKey{segment, block}); i >= 0 {
		return &in.texts[i]
	}
	return nil
}

// unread counts those of some blocks whose text would have to come from disk. It is not ok unless all can be inspected.
func (fd *finder) unread(blocks []uint32) (count int, ok bool) {
	st := fd.stored
	if len(blocks) > fewToInspect || st.ofLines || st.isOutdated() {
		return 0, false
	}
	for _, block := range blocks {
		if st.blockEntry(block)&hasFilter != 0 {
			return 0, false
		}
		if !st.file.Has(span(st.extent(block, block+1))) {
			count++
		}
	}
	return count, true
}

// keepByText is a list's keep, for a slot that is grams.InText and blocks that can be inspected.
func (fd *finder) keepByText(slot uint32, blocks []uint32) []uint32 {
	fd.scratch.work += costOfFinding * len(blocks)
	return slices.DeleteFunc(blocks, func(block uint32) bool { return !fd.inspect(block).Has(slot) })
}

func (fd *finder) inspect(block uint32) *inspectedText {
	in := &fd.scratch.inspector
	if known := in.find(fd.stored, block); known != nil {
		return known
	}
	fd.scratch.work += costOfInspecting
	text, key := &in.texts[in.next], &in.keys[in.next]
	*key, in.next = blockKey{}, (in.next+1)%mostInspected // The read may fail.
	text.buffer = fd.reader.appendBlock(text.buffer[:0], block, nil, nil)
	text.Reset(text.buffer)
	*key = blockKey{fd.stored, block}
	return text
}
