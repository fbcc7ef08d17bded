package scan

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/spur-search/spur/internal/index/segment"
	"github.com/spur-search/spur/internal/search/match"
	"github.com/spur-search/spur/internal/search/query"
	"github.com/spur-search/spur/internal/search/rank"
	"github.com/spur-search/spur/internal/search/symbols"
	"github.com/spur-search/spur/internal/wire"
)

// addLines gives a file as many of its lines as there is room for. Its definitions are those that a grammar finds.
func (f *file) addLines(out *wire.File, want *wire.Want, detail *wire.Detail, grammar symbols.Grammar) {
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
	options := match.Options{
		MaxLines: detail.GetMaxLines() - want.GetLinesGiven(), AfterLine: want.GetAfterLine(), MaxBytes: max(1, f.room), Yield: f.inText,
	}
	seg, byName := f.cursors.segment, !detail.GetUnranked() && len(f.classes) > 1
	wantsBest := !detail.GetUnranked()
	if whole {
		options.Place, options.DefinedFirst = want.GetMatches(), wantsBest
		f.collector.Start(f.everyMatcher(), options)
		f.read(wholeText)
		if f.err == nil {
			f.collect(f.chunk(1, grammar, byName), len(options.Place) > 0)
		}
	} else {
		f.collector.Start(f.matchers, options)
		from := 0
		if options.AfterLine > 0 {
			from, _ = slices.BinarySearch(f.blocks, f.blockAt(options.AfterLine+1))
		}
		for _, block := range f.blocks[from:] {
			f.read(block)
			if f.collect(f.chunk(seg.FirstLine(block), grammar, byName), false) {
				break
			}
		}
	}
	if f.err == nil && wantsBest && !whole {
		f.keepBestLines(int(detail.GetMaxLines()), want.GetLinesGiven() > 0, grammar)
	}
	if f.err == nil {
		f.packLines(out, want, detail, f.collector.Finish(), whole)
	}
}

// addPendingLines gives a file the lines that an earlier piece found. Their context takes only the blocks around them.
func (f *file) addPendingLines(out *wire.File, want *wire.Want, detail *wire.Detail) {
	lines, err := wire.UnpackFound(want.Pending.Lines)
	if err != nil {
		f.err = err
		return
	}
	f.packLines(out, want, detail, match.Result{Lines: lines, More: want.Pending.More, Place: want.Matches}, true)
}

// packLines adds context to a result's lines, and says where the file goes on if they don't all fit.
func (f *file) packLines(out *wire.File, want *wire.Want, detail *wire.Detail, result match.Result, whole bool) {
	lines, err := match.AddContext(result.Lines, detail.GetContext(), max(1, f.room), f.chunkAt)
	f.err = cmp.Or(f.err, err)
	for i := range lines {
		f.room -= lines[i].Weight()
	}
	out.Lines = wire.PackLines(lines)
	if f.err != nil || len(lines) == len(result.Lines) && result.Place == nil {
		out.MoreLines = result.More
		return
	}
	out.Rest = &wire.Want{
		Shard: f.reading.Shard, Blob: out.Blob, SkipLocations: true, AfterLocation: want.GetAfterLocation(),
		AfterLine: lines[len(lines)-1].Number, LinesGiven: want.GetLinesGiven() + uint32(len(lines)),
	}
	if !whole {
		return
	}
	out.Rest.Matches = result.Place
	if pending := result.Lines[len(lines):]; len(pending) > 0 {
		out.Rest.Pending = &wire.Pending{Lines: wire.PackLines(pending), More: result.More}
		f.room -= len(out.Rest.Pending.Lines)
	}
}

// everyMatcher includes those that this replica's index ruled out, so that a place means the same on another.
func (f *file) everyMatcher() []*match.Matcher {
	f.matchers = f.matchers[:0]
	for _, term := range f.lineTerms {
		if f.Terms[term].Kind != query.Symbol {
			f.matchers = append(f.matchers, f.patterns[term].matcher())
		}
	}
	return f.matchers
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
		f.blocks, f.shared = appendUnion(f.shared[:0], f.blocks, f.termBlocks(term)), f.blocks
	}
	return whole
}

// appendUnion merges two lists that rise.
func appendUnion(dst, a, b []uint32) []uint32 {
	for len(a) > 0 && len(b) > 0 {
		least := min(a[0], b[0])
		dst = append(dst, least)
		if a[0] == least {
			a = a[1:]
		}
		if b[0] == least {
			b = b[1:]
		}
	}
	return append(append(dst, a...), b...)
}

// chunk returns the text buffer, with the names of its wanted definitions.
func (f *file) chunk(firstLine uint32, grammar symbols.Grammar, byName bool) match.Chunk {
	f.names = f.names[:0]
	if grammar != symbols.None {
		for i, class := range f.classifyDefinitions(grammar, byName) {
			if class != unwanted {
				// No one term matches all of the joined name.
				f.names = append(f.names, match.Name{Start: f.definitions[i].Start, End: f.definitions[i].End, OnlyMarks: class < rank.Phrase})
			}
		}
	}
	return match.Chunk{Text: f.text, FirstLine: firstLine, Defined: f.names}
}

// collect gives a chunk to the collector, and reports whether that is the end.
// A text that is resumed was charged for with its first piece.
func (f *file) collect(chunk match.Chunk, resumed bool) (done bool) {
	before := len(f.collector.Finish().Lines)
	full, err := f.collector.Add(chunk)
	if f.err == nil {
		f.err = err
	}
	switch {
	case resumed:
	case len(f.collector.Finish().Lines) > before:
		f.chargeShown()
	default:
		f.spend(len(f.text))
	}
	return f.err != nil || full
}

// blockAt returns the block that holds a line, or the last.
func (f *file) blockAt(line uint32) uint32 { return blockOfLine(f.cursors.segment, f.doc, line) }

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
