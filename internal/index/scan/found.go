package scan

import (
	"slices"

	"github.com/spur-search/spur/internal/base/blob"
	"github.com/spur-search/spur/internal/index/segment"
	"github.com/spur-search/spur/internal/search/query"
	"github.com/spur-search/spur/internal/search/rank"
)

// found is where a blob's content is, and what posting lists have said of it. Lists are only read
// forwards, so a blob that waits in the queue takes this along.
type found struct {
	cursors *cursors // nil until the blob is located
	doc     uint32
	answers []answer
}

// answer is one list's candidate blocks in a doc.
type answer struct {
	list   *cursor
	blocks []uint32
}

// turnTo turns to a blob, without finding its locations. If it comes from a scan of a segment, from is the scan's cursors.
func (f *file) turnTo(id blob.ID, from *cursors, doc uint32) {
	f.id = id
	f.useCopy(from, doc)
	f.forgetContent()
}

// forgetContent forgets all that reading the blob has shown.
func (f *file) forgetContent() {
	f.probed, f.ruledOut, f.buffered = false, false, noText
	clear(f.misses)
	clear(f.symbols)
	clear(f.definitionOf[:])
	for _, term := range f.contentTerms {
		f.truth[term] = query.Maybe
	}
}

// useCopy forgets all that depends on which segment's copy of the blob is read.
func (f *file) useCopy(from *cursors, doc uint32) {
	f.found = found{from, doc, f.answers[:0]}
	f.buffered = noText
	clear(f.misses)
}

// keepFound returns what has been found so far, with the blocks of each term at which a pass has stopped.
func (f *file) keepFound() *found {
	if f.cursors == nil {
		return nil
	}
	for _, term := range f.contentTerms {
		if list := &f.cursors.terms[term]; list.isAt(f.doc) {
			f.blocksIn(list)
		}
	}
	kept := f.keptFound.New()
	*kept = found{f.cursors, f.doc, f.keptAnswers.Clone(f.answers)}
	for i, a := range kept.answers {
		kept.answers[i].blocks = f.keptBlocks.Clone(a.blocks)
	}
	return kept
}

// resume is start with what keepFound returned.
func (f *file) resume(id blob.ID, kept *found) {
	if kept == nil {
		f.start(id, nil, 0)
		return
	}
	f.start(id, kept.cursors, kept.doc)
	f.answers = append(f.answers, kept.answers...)
}

// blocksIn returns the doc's blocks that one of its cursors admits.
func (f *file) blocksIn(list *cursor) []uint32 {
	for _, a := range f.answers {
		if a.list == list {
			return a.blocks
		}
	}
	var blocks []uint32
	if list.Has(f.doc) {
		blocks = list.blocks()
	}
	f.answers = append(f.answers, answer{list, blocks})
	return blocks
}

// termBlocks returns the blocks where a term may match, less those where it is known not to.
func (f *file) termBlocks(term int) []uint32 {
	return f.blocksIn(f.cursors.term(term))[f.misses[term]:]
}

// nameBlocks returns those of termBlocks that the lists of a class admit. They last until the next call.
func (f *file) nameBlocks(term int, class rank.Class) []uint32 {
	f.shared = f.shared[:0]
	blocks := f.termBlocks(term)
	if len(blocks) == 0 {
		return nil
	}
	for _, block := range f.blocksIn(f.cursors.named(term, class)) {
		if _, ok := slices.BinarySearch(blocks, block); ok {
			f.shared = append(f.shared, block)
		}
	}
	return f.shared
}

// locate finds the blob's content, and reports whether it did.
func (f *file) locate() bool {
	if f.cursors != nil {
		return true
	}
	index, doc, ok := f.reading.Find(f.id)
	if !ok {
		f.err = NoContent(f.id)
		return false
	}
	f.useDoc(index, doc)
	return true
}

// useDoc turns to a copy that didn't come from a scan of its segment.
func (f *file) useDoc(index int, doc uint32) {
	s := f.reading
	at := probeKey{index, s.Contents[index].Key(doc).Tier}
	if s.probes[at] == nil {
		if s.probes == nil {
			s.probes = map[probeKey]*cursors{}
		}
		s.probes[at] = f.newCursors(s.Contents[index].Segment)
	}
	f.useCopy(s.probes[at], doc)
}

// readBy turns to a copy that was read by a grammar. If there is none, that grammar finds no definitions in the blob.
func (f *file) readBy(grammar segment.Grammars) bool {
	if grammar == 0 || !f.locate() {
		return false
	}
	if f.cursors.segment.Info(f.doc).Grammars.Covers(grammar) {
		return true
	}
	for i, c := range f.reading.Contents {
		if doc, ok := c.Find(f.id); ok && c.Info(doc).Grammars.Covers(grammar) {
			f.useDoc(i, doc)
			return true
		}
	}
	return false
}
