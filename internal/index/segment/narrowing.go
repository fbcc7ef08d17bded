package segment

import (
	"github.com/spur-search/spur/internal/index/disk"
	"github.com/spur-search/spur/internal/index/segment/grams"
)

// narrowing is an intersection whose cached parts have left some blocks, and whose other parts are lists that were on disk.
//
// It goes on a read at a time: of its next list, or of its blocks' text if that takes fewer reads than the lists that are left.
// The alternatives of a union take their steps together, so they wait for the disk about as often as one of them alone.
type narrowing struct {
	blocks []uint32
	rest   []blockSet
	// byText says how the first of rest is to be asked.
	byText bool
}

// mostNarrowings fill the disk's queue.
const mostNarrowings = 16

// advance goes on for as long as that needs no read, and reports whether one is then needed.
func (n *narrowing) advance() (waits bool) {
	for ; len(n.rest) > 0 && len(n.blocks) > 0; n.rest = n.rest[1:] {
		if !needsDiskFor(n.rest[0], n.blocks) {
			n.blocks = n.rest[0].keep(n.blocks)
			continue
		}
		list := n.rest[0].(*listSet)
		if !list.hasTextOf(n.blocks) {
			return true
		}
		n.blocks = list.finder.keepByText(list.slot, n.blocks)
	}
	n.rest = nil
	return false
}

// chooseRead decides how to go on once advance has stopped, and appends what that will read.
func (n *narrowing) chooseRead(spans []disk.Span) []disk.Span {
	next := n.rest[0].(*listSet)
	fd := next.finder
	unread, ok := fd.unread(n.blocks)
	// A long scan comes back with new blocks for each stretch, so in the end the lists are cheaper.
	n.byText = ok && grams.InText(next.slot) && next.found().textsRead+unread <= n.listsForText()
	switch {
	case n.byText:
		next.found().textsRead += unread
		return fd.stored.appendMissingText(spans, n.blocks)
	case fd.reader.meter != nil && fd.reader.meter.Slow >= manyWaits:
		spans = appendLeading(spans, n.rest[1:])
	}
	return append(spans, fd.spanOf(&next.found().openList))
}

// listsForText counts the reads that the blocks' text would spare.
func (n *narrowing) listsForText() (count int) {
	for _, part := range n.rest {
		if list, ok := part.(*listSet); ok && grams.InText(list.slot) && needsDiskFor(list, n.blocks) {
			count++
		}
	}
	return count
}

// read takes the step that chooseRead has chosen.
func (n *narrowing) read() {
	if next := n.rest[0].(*listSet); n.byText {
		n.blocks = next.finder.keepByText(next.slot, n.blocks)
	} else {
		n.blocks = next.keep(n.blocks)
	}
	n.rest = n.rest[1:]
}

// finish takes some narrowings to their ends.
func (fd *finder) finish(all []narrowing) {
	var space [usualSpans]disk.Span
	for {
		spans, waiting := space[:0], 0
		for i := range all {
			if all[i].advance() {
				spans = all[i].chooseRead(spans)
				waiting++
			}
		}
		if waiting == 0 {
			return
		}
		if len(spans) > 1 && fd.reader.readsListsAhead() {
			fd.stored.file.Prefetch(spans...)
		}
		for i := range all {
			if len(all[i].rest) > 0 {
				all[i].read()
			}
		}
	}
}

// keepRest is keep for the parts that an intersection has put off.
func (fd *finder) keepRest(blocks []uint32, rest []blockSet) []uint32 {
	if len(blocks) == 0 || len(rest) == 0 {
		return blocks
	}
	one := [...]narrowing{{blocks: blocks, rest: rest}}
	fd.finish(one[:])
	return one[0].blocks
}

// uniting collects the blocks of a union's parts at the end of a buffer. Those that wait for the disk are kept apart until flush.
type uniting struct {
	finder *finder
	// blocks[start:] are those found so far, in order.
	blocks  []uint32
	start   int
	waiting []narrowing
}

// followedBy returns the buffer with some blocks appended.
func (u *uniting) followedBy(blocks []uint32) []uint32 { return append(u.blocks, blocks...) }

// add takes the buffer with a part's blocks appended, and the lists that have yet to narrow those.
func (u *uniting) add(longer []uint32, rest []blockSet) {
	sc, middle := u.finder.scratch, len(u.blocks)
	own := narrowing{blocks: longer[middle:], rest: rest}
	if !own.advance() {
		u.merge(longer[:middle+len(own.blocks)])
		return
	}
	own.blocks = append(sc.takeBlocks(), own.blocks...)
	u.blocks, u.waiting = longer[:middle], append(u.waiting, own)
	if len(u.waiting) == mostNarrowings {
		u.flush()
	}
}

func (u *uniting) merge(longer []uint32) {
	u.blocks = longer[:u.start+u.finder.scratch.unite(longer[u.start:], len(u.blocks)-u.start)]
}

func (u *uniting) flush() {
	u.finder.finish(u.waiting)
	for _, own := range u.waiting {
		u.merge(u.followedBy(own.blocks))
		u.finder.scratch.giveBlocks(own.blocks)
	}
	u.waiting = u.waiting[:0]
}
