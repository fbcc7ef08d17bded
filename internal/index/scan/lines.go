package scan

import (
	"bytes"
	"slices"

	"github.com/spur-search/spur/internal/index/segment"
	"github.com/spur-search/spur/internal/search/match"
	"github.com/spur-search/spur/internal/search/query"
	"github.com/spur-search/spur/internal/search/rank"
	"github.com/spur-search/spur/internal/search/symbols"
	"github.com/spur-search/spur/internal/wire"
)

// addLines gives a file as many of its lines as there is room for. Its definitions and uses are those of a location's language.
func (d *describer) addLines(out *wire.File, want *wire.Want, detail *wire.Detail, language symbols.Grammar) {
	grammar := language
	if !d.wantsDefinitions || !d.readBy(segment.GrammarsOf(grammar)) {
		grammar = symbols.None
	}
	d.probe()
	used := d.usedNames(language)
	if d.err != nil {
		return
	}
	whole := d.chooseBlocks(grammar) || used != nil
	if len(d.blocks) == 0 && used == nil {
		return
	}
	options := match.Options{
		MaxLines: detail.GetMaxLines() - want.GetLinesGiven(), AfterLine: want.GetAfterLine(), MaxBytes: max(1, d.room), Yield: d.uncharged.inText,
	}
	seg, byName := d.cursors.segment, !detail.GetUnranked() && len(d.classes) > 1
	wantsBest := !detail.GetUnranked()
	if whole {
		options.Place, options.NamesFirst = want.GetMatches(), wantsBest
		d.collector.Start(d.everyMatcher(), options)
		d.read(wholeText)
		if d.err == nil {
			chunk := d.chunk(1, grammar, byName)
			if used != nil {
				d.addUses(&chunk, used, language, options)
			}
			d.collect(chunk, len(options.Place) > 0)
		}
	} else {
		d.collector.Start(d.matchers, options)
		from := 0
		if options.AfterLine > 0 {
			from, _ = slices.BinarySearch(d.blocks, d.blockAt(options.AfterLine+1))
		}
		for _, block := range d.blocks[from:] {
			d.read(block)
			if d.collect(d.chunk(seg.FirstLine(block), grammar, byName), false) {
				break
			}
		}
	}
	if d.err == nil && wantsBest && !whole {
		d.keepBestLines(int(detail.GetMaxLines()), want.GetLinesGiven() > 0, grammar)
	}
	if d.err == nil {
		d.packLines(out, want, detail, d.collector.Finish(), whole)
	}
}

// addPendingLines gives a file the lines that an earlier piece found. Their context takes only the blocks around them.
func (d *describer) addPendingLines(out *wire.File, want *wire.Want, detail *wire.Detail) {
	lines, err := wire.UnpackFound(want.Pending.Lines)
	if err != nil {
		d.fail(err)
		return
	}
	d.packLines(out, want, detail, match.Result{Lines: lines, More: want.Pending.More, Place: want.Matches}, true)
}

// packLines adds context to a result's lines, and says where the file goes on if they don't all fit.
func (d *describer) packLines(out *wire.File, want *wire.Want, detail *wire.Detail, result match.Result, whole bool) {
	lines, err := match.AddContext(result.Lines, detail.GetContext(), max(1, d.room), d.chunkAt)
	d.stop(err)
	for i := range lines {
		d.room -= lines[i].Weight()
	}
	out.Lines = wire.PackLines(lines)
	if d.err != nil || len(lines) == len(result.Lines) && result.Place == nil {
		out.MoreLines = result.More
		return
	}
	out.MoreLines = result.PassedOver
	out.Rest = &wire.Want{
		Shard: d.Shard, Blob: out.Blob, Part: want.GetPart(), SkipLocations: true, AfterLocation: want.GetAfterLocation(),
		AfterLine: lines[len(lines)-1].Number, LinesGiven: want.GetLinesGiven() + uint32(len(lines)),
	}
	if !whole {
		return
	}
	out.Rest.Matches = result.Place
	if pending := result.Lines[len(lines):]; len(pending) > 0 {
		out.Rest.Pending = &wire.Pending{Lines: wire.PackLines(pending), More: result.More}
		d.room -= len(out.Rest.Pending.Lines)
	}
}

// everyMatcher includes those that this replica's index ruled out, so that a place means the same on another.
func (d *describer) everyMatcher() []*match.Matcher {
	d.matchers = d.matchers[:0]
	for _, term := range d.shownTerms {
		if !d.dependsOnGrammar(term) {
			d.matchers = append(d.matchers, d.patterns[term].matcher())
		}
	}
	return d.matchers
}

// chooseBlocks sets the matchers that may find lines, and the blocks where they or symbol: terms may.
// It reports whether they need the whole text instead.
func (d *describer) chooseBlocks(grammar symbols.Grammar) (whole bool) {
	d.matchers, d.blocks = d.matchers[:0], d.blocks[:0]
	for _, term := range d.shownTerms {
		isSymbol := d.Terms[term].Kind == query.Symbol
		if d.truth[term] == query.No || isSymbol && grammar == symbols.None || d.Terms[term].Kind == query.Uses {
			continue
		}
		if !isSymbol {
			whole = whole || d.Terms[term].Pattern.Multiline
			d.matchers = append(d.matchers, d.patterns[term].matcher())
		}
		d.blocks, d.shared = appendUnion(d.shared[:0], d.blocks, d.termBlocks(term)), d.blocks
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
func (d *describer) chunk(firstLine uint32, grammar symbols.Grammar, byName bool) match.Chunk {
	d.names = d.names[:0]
	if grammar != symbols.None {
		for i, class := range d.classifyDefinitions(d.shownTerms, grammar, byName) {
			if class != unwanted {
				// No one term matches all of the joined name.
				d.names = append(d.names, match.Name{Start: d.definitions[i].Start, End: d.definitions[i].End, OnlyMarks: class < rank.Phrase})
			}
		}
	}
	return match.Chunk{Text: d.text, FirstLine: firstLine, Names: d.names}
}

// collect gives a chunk to the collector, and reports whether that is the end.
// A text that is resumed was charged for with its first piece.
func (d *describer) collect(chunk match.Chunk, resumed bool) (done bool) {
	before := len(d.collector.Finish().Lines)
	full, err := d.collector.Add(chunk)
	d.stop(err)
	switch {
	case resumed:
	case len(d.collector.Finish().Lines) > before:
		d.chargeShown(d.text)
	default:
		d.spend(len(d.text))
	}
	return d.err != nil || full
}

// blockAt returns the block that holds a line, or the last.
func (d *describer) blockAt(line uint32) uint32 { return blockOfLine(d.cursors.segment, d.doc, line) }

// chunkAt returns the block that holds a line.
func (d *describer) chunkAt(line uint32) (match.Chunk, error) {
	seg, block := d.cursors.segment, d.blockAt(line)
	_, end := seg.Blocks(d.doc)
	d.read(block)
	d.chargeShown(d.text)
	chunk := match.Chunk{Text: d.text, FirstLine: seg.FirstLine(block)}
	if block+1 == end && line-chunk.FirstLine > linesIn(d.text[:len(d.text)-1]) {
		return match.Chunk{}, d.err
	}
	return chunk, d.err
}

// linesIn counts the lines that end in a text.
func linesIn(text []byte) uint32 { return uint32(bytes.Count(text, []byte("\n"))) }
