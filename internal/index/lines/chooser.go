package lines

import (
	"bytes"
	"slices"

	"github.com/spur-search/spur/internal/index/meter"
	"github.com/spur-search/spur/internal/search/match"
	"github.com/spur-search/spur/internal/search/query"
	"github.com/spur-search/spur/internal/search/symbols"
	"github.com/spur-search/spur/internal/wire"
)

// Chooser chooses the lines of one file after another. It belongs to one goroutine, and is used again for one request after another.
type Chooser struct {
	query  *Query
	meter  *meter.Meter
	target target
	scorer scorer
	// matchers may find lines in blocks.
	matchers            []*match.Matcher
	blocks, spareBlocks []uint32
	names               []match.Name
	collector           match.Collector
	// changes has one for each line that has been collected of a patch.
	changes []change
}

// Start begins a request. The text that lines show is charged to its meter, and all other work is spent there.
func (c *Chooser) Start(q *Query, m *meter.Meter) {
	c.query, c.meter = q, m
	c.scorer.query, c.scorer.meter, c.scorer.target = q, m, &c.target
	if c.scorer.yield == nil {
		c.scorer.yield = c.scorer.yieldInText
	}
}

// Reset ends a request, and reports whether the chooser's buffers are small enough to keep.
func (c *Chooser) Reset() (isSmall bool) {
	const maxKeptNames = 1 << 16
	c.Start(nil, nil)
	c.target, c.scorer.bounds.query = target{}, nil
	clear(c.matchers)
	return max(cap(c.names), cap(c.scorer.names)) <= maxKeptNames
}

// Add gives a piece as many of its file's lines as there is room for, and returns the room that they take.
// If the meter has an error afterwards, the piece isn't whole.
func (c *Chooser) Add(piece Piece, file File, shown Shown) (used int) {
	c.turnTo(file, shown)
	whole := c.chooseBlocks() || shown.UsedNames != nil
	if len(c.blocks) == 0 && shown.UsedNames == nil {
		return 0
	}
	want, detail := piece.Want, piece.Detail
	options := match.Options{
		MaxLines: detail.GetMaxLines() - want.GetLinesGiven(), AfterLine: want.GetAfterLine(), MaxBytes: max(1, piece.Room), Yield: c.scorer.yield,
	}
	if c.query.History {
		return c.addPatch(piece, options)
	}
	wantsBest := !detail.GetUnranked()
	if whole {
		options.Place, options.NamesFirst = want.GetMatches(), wantsBest
		c.collectWhole(options, shown)
	} else {
		c.collectFirst(options, shown.ByName)
		if c.meter.Err() == nil && wantsBest {
			c.collectBest(int(detail.GetMaxLines()), want.GetLinesGiven() > 0)
		}
	}
	if c.meter.Err() != nil {
		return 0
	}
	return c.pack(piece, c.collector.Finish(), whole)
}

// AddPending is Add for the lines that an earlier piece found. Their context takes only the blocks around them.
func (c *Chooser) AddPending(piece Piece, file File) (used int) {
	c.turnTo(file, Shown{})
	pending := piece.Want.Pending
	lines, err := wire.UnpackFound(pending.Lines)
	if err != nil {
		c.meter.Fail(err)
		return 0
	}
	return c.pack(piece, match.Result{Lines: lines, More: pending.More, Place: piece.Want.Matches}, true)
}

func (c *Chooser) turnTo(file File, shown Shown) {
	seg, doc := file.Doc()
	c.target = target{file: file, segment: seg, doc: doc, terms: shown.Terms, grammar: shown.Definitions}
}

// collectWhole searches the whole text at once.
func (c *Chooser) collectWhole(options match.Options, shown Shown) {
	c.collector.Start(c.everyMatcher(), options)
	text := c.target.file.Read(WholeText)
	if c.meter.Err() != nil {
		return
	}
	chunk := c.chunk(text, 1, shown.ByName)
	if shown.UsedNames != nil {
		addUses(&chunk, c.target.file.Uses(shown.UsedNames, shown.Language), options)
	}
	c.collect(chunk, len(options.Place) > 0)
}

// collectFirst reads blocks in order, until the collector is full.
func (c *Chooser) collectFirst(options match.Options, byName bool) {
	c.collector.Start(c.matchers, options)
	from := 0
	if options.AfterLine > 0 {
		from, _ = slices.BinarySearch(c.blocks, c.target.blockAt(options.AfterLine+1))
	}
	for _, block := range c.blocks[from:] {
		if c.collectBlock(block, byName) {
			return
		}
	}
}

// collectBest replaces the lines that have been collected with the best of the file, if it has over maxLines.
func (c *Chooser) collectBest(maxLines int, resumed bool) {
	best, ok := c.scorer.chooseBest(c.collector.Finish(), c.blocks, maxLines, resumed)
	if !ok {
		return
	}
	last := WholeText // No block has this number.
	for _, line := range c.collector.Narrow(best) {
		block := c.target.blockAt(line)
		if block != last && c.collectBlock(block, true) {
			return
		}
		last = block
	}
}

func (c *Chooser) collectBlock(block uint32, byName bool) (done bool) {
	text := c.target.file.Read(block)
	return c.collect(c.chunk(text, c.target.segment.FirstLine(block), byName), false)
}

// chunk returns the text that was read last, with the names of its wanted definitions.
func (c *Chooser) chunk(text []byte, firstLine uint32, byName bool) match.Chunk {
	c.names = c.target.appendDefinitions(c.names[:0], byName)
	return match.Chunk{Text: text, FirstLine: firstLine, Names: c.names}
}

// pack adds context to a result's lines, and says where the file goes on if they don't all fit.
func (c *Chooser) pack(piece Piece, result match.Result, whole bool) (used int) {
	out, want := piece.Out, piece.Want
	lines, err := match.AddContext(result.Lines, piece.Detail.GetContext(), max(1, piece.Room), c.chunkAt)
	c.meter.Stop(err)
	for i := range lines {
		used += lines[i].Weight()
	}
	if c.query.History {
		out.Lines = wire.PackLines(c.inFiles(lines))
	} else {
		out.Lines = wire.PackLines(lines)
	}
	if c.meter.Err() != nil || len(lines) == len(result.Lines) && result.Place == nil {
		out.MoreLines = result.More
		return used
	}
	out.MoreLines = result.PassedOver
	out.Rest = &wire.Want{
		Shard: piece.Shard, Blob: out.Blob, Part: want.GetPart(), SkipLocations: true, AfterLocation: want.GetAfterLocation(),
		AfterLine: lines[len(lines)-1].Number, LinesGiven: want.GetLinesGiven() + uint32(len(lines)),
	}
	if c.query.History {
		out.Rest.Matches = c.changes[len(lines)-1].resumption()
	}
	if !whole {
		return used
	}
	out.Rest.Matches = result.Place
	if pending := result.Lines[len(lines):]; len(pending) > 0 {
		out.Rest.Pending = &wire.Pending{Lines: wire.PackLines(pending), More: result.More}
		used += len(out.Rest.Pending.Lines)
	}
	return used
}

// everyMatcher includes those that this replica's index ruled out, so that a place means the same on another.
func (c *Chooser) everyMatcher() []*match.Matcher {
	c.matchers = c.matchers[:0]
	for _, term := range c.target.terms {
		if !dependsOnGrammar(c.query.Terms[term]) {
			c.matchers = append(c.matchers, c.query.Patterns.Matcher(term))
		}
	}
	return c.matchers
}

// chooseBlocks sets the matchers that may find lines, and the blocks where they or symbol: terms may.
// It reports whether they need the whole text instead.
func (c *Chooser) chooseBlocks() (whole bool) {
	c.matchers, c.blocks = c.matchers[:0], c.blocks[:0]
	for _, term := range c.target.terms {
		isSymbol := c.query.Terms[term].Kind == query.Symbol
		if !c.target.file.MayMatch(term) || isSymbol && c.target.grammar == symbols.None || c.query.Terms[term].Kind == query.Uses {
			continue
		}
		if !isSymbol {
			whole = whole || c.query.Terms[term].Pattern.Multiline
			c.matchers = append(c.matchers, c.query.Patterns.Matcher(term))
		}
		c.blocks, c.spareBlocks = appendUnion(c.spareBlocks[:0], c.blocks, c.target.file.TermBlocks(term)), c.blocks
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

// collect gives a chunk to the collector, and reports whether that is the end.
// A text that is resumed was charged for with its first piece.
func (c *Chooser) collect(chunk match.Chunk, resumed bool) (done bool) {
	before := len(c.collector.Finish().Lines)
	full, err := c.collector.Add(chunk)
	c.meter.Stop(err)
	switch {
	case resumed:
	case len(c.collector.Finish().Lines) > before:
		c.meter.ChargeShown(chunk.Text)
	default:
		c.meter.Spend(len(chunk.Text))
	}
	return c.meter.Err() != nil || full
}

// chunkAt returns the block that holds a line.
func (c *Chooser) chunkAt(line uint32) (match.Chunk, error) {
	seg, block := c.target.segment, c.target.blockAt(line)
	_, end := seg.Blocks(c.target.doc)
	text := c.target.file.Read(block)
	c.meter.ChargeShown(text)
	chunk := match.Chunk{Text: text, FirstLine: seg.FirstLine(block)}
	if block+1 == end && line-chunk.FirstLine > CountIn(text[:len(text)-1]) {
		return match.Chunk{}, c.meter.Err()
	}
	return chunk, c.meter.Err()
}

// CountIn counts the lines that end in a text.
func CountIn(text []byte) uint32 { return uint32(bytes.Count(text, []byte("\n"))) }
