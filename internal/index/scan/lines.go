package scan

import (
	"bytes"
	"slices"
	"sort"

	"github.com/spur-search/spur/internal/index/segment"
	"github.com/spur-search/spur/internal/search/match"
	"github.com/spur-search/spur/internal/search/query"
	"github.com/spur-search/spur/internal/search/symbols"
	"github.com/spur-search/spur/internal/wire"
)

// addLines gives a file its lines. Its definitions are those that a grammar finds.
func (f *file) addLines(out *wire.File, afterLine uint32, detail *wire.Detail, grammar symbols.Grammar) {
	if !f.wantsDefinitions || !f.readBy(segment.GrammarsOf(grammar)) {
		grammar = symbols.None
	}
	f.probe()
	if f.err != nil {
		return
	}
	whole := f.chooseBlocks(grammar)
	if len(f.blocks) == 0 {
		return
	}
	f.collector.Start(f.matchers, match.Options{MaxLines: detail.GetMaxLines(), AfterLine: afterLine, Yield: f.inText})
	seg, byName := f.cursors.segment, !detail.GetUnranked() && len(f.classes) > 1
	if whole {
		f.read(wholeText)
		f.collect(f.chunk(1, grammar, byName))
	} else {
		_, end := seg.Blocks(f.doc)
		for _, block := range f.blocks {
			if afterLine > 0 && block+1 < end && seg.FirstLine(block+1)-1 <= afterLine {
				continue
			}
			f.read(block)
			if f.collect(f.chunk(seg.FirstLine(block), grammar, byName)) {
				break
			}
		}
	}
	if !detail.GetUnranked() && grammar != symbols.None {
		f.showDefinition(grammar, whole)
	}
	result := f.collector.Finish()
	if f.err == nil && detail.GetContext() > 0 {
		f.err = match.AddContext(result.Lines, detail.GetContext(), f.chunkAt)
	}
	out.Lines, out.MoreLines = wire.PackLines(result.Lines), result.More
}

// showDefinition puts the best definition in place of the last line, if it was left out.
func (f *file) showDefinition(grammar symbols.Grammar, whole bool) {
	result := f.collector.Finish()
	if !result.More || len(result.Lines) == 0 {
		return
	}
	line := f.definitionToShow(grammar)
	if f.err != nil || line <= result.Lines[len(result.Lines)-1].Number {
		return
	}
	block, firstLine := uint32(wholeText), uint32(1)
	if !whole {
		block = f.blockAt(line)
		firstLine = f.cursors.segment.FirstLine(block)
	}
	f.read(block)
	f.chargeShown()
	err := f.collector.Displace(f.chunk(firstLine, grammar, true), line)
	if f.err == nil {
		f.err = err
	}
}

// chooseBlocks sets the matchers that may find lines, and the blocks where they or symbol: terms may.
// It reports whether they need the whole text instead.
func (f *file) chooseBlocks(grammar symbols.Grammar) (whole bool) {
	f.matchers, f.blocks = f.matchers[:0], f.blocks[:0]
	for _, term := range f.lineTerms {
		isSymbol := f.Terms[term].Kind == query.Symbol
		if f.truth[term] == query.No || isSymbol && grammar == symbols.None {
			continue
		}
		if !isSymbol {
			whole = whole || f.Terms[term].Pattern.Multiline
			f.matchers = append(f.matchers, f.patterns[term].matcher())
		}
		f.blocks = append(f.blocks, f.termBlocks(term)...)
	}
	if len(f.lineTerms) > 1 {
		slices.Sort(f.blocks)
		f.blocks = slices.Compact(f.blocks)
	}
	return whole
}

// chunk returns the text buffer, with the names of its wanted definitions.
func (f *file) chunk(firstLine uint32, grammar symbols.Grammar, byName bool) match.Chunk {
	f.names = f.names[:0]
	if grammar != symbols.None {
		for i, class := range f.classifyDefinitions(grammar, byName) {
			if class != unwanted {
				f.names = append(f.names, match.Name{Start: f.definitions[i].Start, End: f.definitions[i].End})
			}
		}
	}
	return match.Chunk{Text: f.text, FirstLine: firstLine, Defined: f.names}
}

// collect gives a chunk to the collector, and reports whether that is the end.
func (f *file) collect(chunk match.Chunk) (done bool) {
	full, err := f.collector.Add(chunk)
	if f.err == nil {
		f.err = err
	}
	return !f.chargeShown() || full
}

// blockAt returns the block that holds a line, or the last.
func (f *file) blockAt(line uint32) uint32 {
	seg := f.cursors.segment
	first, end := seg.Blocks(f.doc)
	return first + uint32(sort.Search(int(end-first-1), func(i int) bool { return seg.FirstLine(first+uint32(i)+1) > line }))
}

// chunkAt returns the block that holds a line.
func (f *file) chunkAt(line uint32) (match.Chunk, error) {
	seg, block := f.cursors.segment, f.blockAt(line)
	_, end := seg.Blocks(f.doc)
	f.read(block)
	f.chargeShown()
	chunk := match.Chunk{Text: f.text, FirstLine: seg.FirstLine(block)}
	if block+1 == end && line-chunk.FirstLine > linesIn(f.text[:len(f.text)-1]) {
		return match.Chunk{}, f.err
	}
	return chunk, f.err
}

// linesIn counts the lines that end in a text.
func linesIn(text []byte) uint32 { return uint32(bytes.Count(text, []byte("\n"))) }
