package scan

import (
	"slices"

	"github.com/spur-search/spur/internal/base/blob"
	"github.com/spur-search/spur/internal/index/segment"
	"github.com/spur-search/spur/internal/search/query"
	"github.com/spur-search/spur/internal/search/rank"
)

// found is where a blob's content is.
type found struct {
	cursors *cursors // nil until the blob is located
	doc     uint32
}

// start turns to a blob. Where its content is may not be known yet.
func (f *file) start(shard *shardView, id blob.ID, at found) {
	f.shard, f.id, f.found = shard, id, at
	f.spans = f.shard.parts.Stack.Find(id, f.spans)
	f.forgetContent()
}

// forgetContent forgets all that reading the blob has shown.
func (f *file) forgetContent() {
	f.probed, f.ruledOut, f.buffered = false, false, noText
	clear(f.misses)
	f.phrase = query.Maybe
	clear(f.symbols)
	clear(f.definitionOf[:])
	for _, term := range f.query.contentTerms {
		f.truth[term] = query.Maybe
	}
}

// termBlocks returns the blocks where a term may match, less those where it is known not to.
func (f *file) termBlocks(term int) []uint32 {
	blocks := f.cursors.term(term).Blocks(f.doc)
	return blocks[min(f.misses[term], len(blocks)):] // A request that has been stopped finds none.
}

// nameBlocks returns those of termBlocks that the lists of a class admit. They last until the next call.
func (f *file) nameBlocks(term int, class rank.Class) []uint32 {
	f.buffers.shared = f.buffers.shared[:0]
	named := f.cursors.named(term, class).Blocks(f.doc)
	if len(named) == 0 || term == f.query.wholePassage() {
		return named
	}
	blocks := f.termBlocks(term)
	for _, block := range named {
		if _, ok := slices.BinarySearch(blocks, block); ok {
			f.buffers.shared = append(f.buffers.shared, block)
		}
	}
	return f.buffers.shared
}

// nameTexts returns what to read for a term's matches in its nameBlocks. A match that spans lines may span blocks.
func (f *file) nameTexts(term int, class rank.Class) []uint32 {
	blocks := f.nameBlocks(term, class)
	if len(blocks) > 0 && term != f.query.wholePassage() && f.query.Terms[term].Pattern.Multiline {
		return []uint32{wholeText}
	}
	return blocks
}

// locate finds the blob's content, and reports whether it did.
func (f *file) locate() bool {
	if f.cursors != nil {
		return true
	}
	index, doc, ok := f.shard.holder.Find(f.id)
	if !ok {
		f.meter.Fail(f.shard.blame(NoContent(f.id)))
		return false
	}
	f.useDoc(index, doc)
	return true
}

// useDoc turns to a copy that didn't come from a pass over its segment. It forgets all that depends on which copy is read.
func (f *file) useDoc(index int, doc uint32) {
	f.found, f.buffered = found{f.shard.probeCursors(index), doc}, noText
	clear(f.misses)
}

// readBy turns to a copy that was read by a grammar. If there is none, that grammar finds no definitions in the blob.
func (f *file) readBy(grammar segment.Grammars) bool {
	if grammar == 0 || !f.locate() {
		return false
	}
	if f.cursors.segment.Info(f.doc).Grammars.Covers(grammar) {
		return true
	}
	for i, c := range f.shard.parts.Contents {
		if doc, ok := c.Find(f.id); ok && c.Info(doc).Grammars.Covers(grammar) {
			f.useDoc(i, doc)
			return true
		}
	}
	return false
}
