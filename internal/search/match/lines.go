package match

import (
	"bytes"
	"cmp"
	"math"
	"slices"
	"unicode/utf8"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/wire"
)

const (
	// MaxLine is the most bytes of a line that a result shows.
	MaxLine = api.MaxLineBytes
	// windowLead is how much of a longer line is shown before its first match.
	windowLead = 256
)

var newline = []byte{'\n'}

// Chunk is a run of a file's whole lines. The last one may lack its newline.
type Chunk struct {
	Text []byte
	// FirstLine counts from 1.
	FirstLine uint32
	// Names are definitions and uses, in order. They count as matches, and a definition marks its line.
	Names []Name
}

// Name is a range of a chunk's text, within one line.
type Name struct {
	Start, End int
	// OnlyMarks leaves it out of the ranges. It must then begin with a match.
	OnlyMarks bool
	IsUse     bool
}

// Options says which of a file's matching lines to collect.
type Options struct {
	// MaxLines of 0 collects none, and only finds out whether there are any.
	MaxLines uint32
	// AfterLine skips the lines up to and including this one.
	AfterLine uint32
	// MaxBytes, if set, ends the result once its lines have this Weight.
	MaxBytes int
	// Place is an earlier Result's, for the same matchers and the same chunk. It spares searching what lies before.
	Place []uint32
	// NamesFirst keeps room within MaxLines for the lines with Names. The only chunk must be the whole text.
	NamesFirst bool
	// Yield, if set, is called as in MatchYield. Its error ends Add.
	Yield func() error
}

// Result is what a Collector found in a file. It shares no memory with the chunks, and is valid until the next Start.
type Result struct {
	Lines []wire.Line
	// More means that a matching line was left out for MaxLines.
	More bool
	// Place is set if MaxBytes, and not MaxLines, ended the result. More is then set too.
	Place []uint32
	// PassedOver means that a line gave way to those with Names. A result that goes on from Place won't know of it.
	PassedOver bool
}

// Collector builds the lines of one file after another, for one goroutine. Its zero value
// is ready. Once its buffers have grown, a file costs no allocation.
type Collector struct {
	matchers []*Matcher
	options  Options
	work     meter
	result   Result
	weight   int
	// isNarrowed says that of the lines to come, only those in only are wanted.
	isNarrowed bool
	only       []uint32
	// reserved counts the lines with Names that are still to come, and passedOver says that another gave way to them.
	reserved   int
	passedOver bool

	// scans are those that have a match still to report in the current chunk.
	scans []scan
	// names are those still to report in it.
	names []Name
	// inLine are those of one wanted line.
	inLine []Name
	spans  []span
	// The text and the ranges of the lines so far lie end to end.
	text   []byte
	ranges []uint32
}

type span struct{ start, end int }

// Start begins a file. The matchers are those of the positive Text and Content terms.
func (c *Collector) Start(matchers []*Matcher, options Options) {
	c.matchers, c.options, c.result = matchers, options, Result{Lines: c.result.Lines[:0]}
	c.work, c.weight = meter{yield: options.Yield}, 0
	c.isNarrowed, c.only, c.reserved, c.passedOver = false, nil, 0, false
	c.text, c.ranges = c.text[:0], c.ranges[:0]
}

// Add searches a chunk. Chunks come in order, and may have gaps between them. If a pattern
// is Multiline, the only chunk is the whole text. Once full is true, further chunks change nothing.
func (c *Collector) Add(chunk Chunk) (full bool, err error) {
	if c.result.More {
		return true, nil
	}
	if c.isNarrowed {
		c.addOnlyLines(chunk)
	} else {
		c.addLines(chunk)
	}
	return c.result.More, c.work.err
}

// linesWith counts the lines of a text that have some of these names.
func linesWith(text []byte, names []Name) (count int) {
	for i, name := range names {
		if i == 0 || bytes.Contains(text[names[i-1].Start:name.Start], newline) {
			count++
		}
	}
	return count
}

// addOnlyLines searches each wanted line alone, and so passes over the matches between them.
func (c *Collector) addOnlyLines(chunk Chunk) {
	start, startLine, names := 0, chunk.FirstLine, chunk.Names
	for _, number := range c.only {
		start += LineOffset(Chunk{Text: chunk.Text[start:], FirstLine: startLine}, number)
		startLine = number
		if start == len(chunk.Text) || c.result.More || c.work.err != nil {
			return
		}
		end := start + LineOffset(Chunk{Text: chunk.Text[start:]}, 1)
		c.inLine = c.inLine[:0]
		for ; len(names) > 0 && names[0].Start < end; names = names[1:] {
			if name := names[0]; name.Start >= start {
				name.Start, name.End = name.Start-start, name.End-start
				c.inLine = append(c.inLine, name)
			}
		}
		c.addLines(Chunk{Text: chunk.Text[start:end], FirstLine: number, Names: c.inLine})
	}
}

func (c *Collector) addLines(chunk Chunk) {
	// Line number starts at offset counted.
	number, counted := chunk.FirstLine, 0
	if len(c.options.Place) >= placeHead {
		counted, number = c.resumeScans(chunk)
	} else {
		c.beginScans(chunk)
	}
	if c.options.NamesFirst {
		c.reserved = linesWith(chunk.Text, c.names)
	}
	for len(c.scans)+len(c.names) > 0 && c.work.err == nil {
		first := c.firstMatch()
		var line span
		line.start, line.end = lineAround(chunk.Text, counted, first.start)
		number += uint32(bytes.Count(chunk.Text[counted:line.start], newline))
		counted = line.start
		wanted := number > c.options.AfterLine
		if c.isNarrowed && len(c.only) == 0 {
			break
		}
		if c.isNarrowed {
			wanted = number == c.only[0]
		}
		if wanted && len(c.result.Lines) == int(c.options.MaxLines) {
			c.result.More = true
			break
		}
		hasName := len(c.names) > 0 && c.names[0].Start < line.end
		if wanted && !hasName && len(c.result.Lines)+c.reserved >= int(c.options.MaxLines) {
			wanted, c.passedOver = false, true
		}
		if wanted && c.options.MaxBytes > 0 && c.weight >= c.options.MaxBytes {
			c.result.More, c.result.Place = true, c.place(line.start, number)
			break
		}
		window := windowAround(chunk.Text, line, first)
		c.takeSpans(line, window)
		defines := c.takeNames(line, window)
		if hasName && c.reserved > 0 {
			c.reserved--
		}
		if wanted {
			c.addLine(chunk.Text[window.start:window.end], number, window.start-line.start, defines)
			c.result.Lines[len(c.result.Lines)-1].Truncated = window.end < line.end
		}
		if wanted && c.isNarrowed {
			c.only = c.only[1:]
		}
	}
	for len(c.scans) > 0 {
		c.dropScan(0)
	}
}

// Narrow keeps only some of the file's matching lines, which are in order and not all of them.
// It returns those that have yet to be collected, by further calls of Add. No pattern may be Multiline.
func (c *Collector) Narrow(lines []uint32) (rest []uint32) {
	if held := c.result.Lines; len(held) > 0 {
		c.options.AfterLine = held[len(held)-1].Number
	}
	c.result = Result{Lines: slices.DeleteFunc(c.result.Lines, func(line wire.Line) bool {
		_, isKept := slices.BinarySearch(lines, line.Number)
		if !isKept {
			c.weight -= line.Weight()
		}
		return !isKept
	})}
	c.options.Place = nil
	first, _ := slices.BinarySearch(lines, c.options.AfterLine+1)
	c.isNarrowed, c.only = true, lines[first:]
	return c.only
}

func (c *Collector) beginScans(chunk Chunk) {
	c.names = chunk.Names
	skipped := 0
	if c.isNarrowed && len(c.only) > 0 {
		c.options.AfterLine = c.only[0] - 1
	}
	if c.options.AfterLine >= chunk.FirstLine {
		skipped = LineOffset(chunk, c.options.AfterLine+1)
	}
	for _, m := range c.matchers {
		c.scans = append(c.scans, scan{})
		s := &c.scans[len(c.scans)-1]
		s.begin(m, chunk.Text, &c.work)
		if !m.pattern.Multiline {
			s.from = min(skipped, len(s.text))
			if skipped == len(chunk.Text) {
				s.last, s.from = -1, len(s.text)
			}
		}
		if !s.next(&c.work) {
			c.dropScan(len(c.scans) - 1)
		}
	}
}

// LineOffset returns where a line starts in a chunk, or the chunk's length if it ends sooner.
func LineOffset(chunk Chunk, line uint32) int {
	const stride = 256 // Counting a few lines at once is quicker than finding each.
	rest, number := chunk.Text, chunk.FirstLine
	for len(rest) > stride && number+1 < line {
		further := number + uint32(bytes.Count(rest[:stride], newline))
		if further >= line {
			break
		}
		rest, number = rest[stride:], further
	}
	for ; number < line && len(rest) > 0; number++ {
		end := bytes.IndexByte(rest, '\n')
		if end < 0 {
			return len(chunk.Text)
		}
		rest = rest[end+1:]
	}
	return len(chunk.Text) - len(rest)
}

func (c *Collector) dropScan(i int) {
	last := len(c.scans) - 1
	c.scans[i], c.scans[last] = c.scans[last], c.scans[i]
	c.scans[last].release()
	c.scans = c.scans[:last]
}

func compareSpans(a, b span) int { return cmp.Or(a.start-b.start, a.end-b.end) }

func (c *Collector) firstMatch() span {
	first := span{math.MaxInt, math.MaxInt}
	if len(c.names) > 0 {
		first = span{c.names[0].Start, c.names[0].End}
	}
	for i := range c.scans {
		if match := (span{c.scans[i].start, c.scans[i].end}); compareSpans(match, first) < 0 {
			first = match
		}
	}
	return first
}

// windowAround cuts a long line, between characters. It holds all of the match if that fits.
func windowAround(text []byte, line, match span) span {
	if line.end-line.start <= MaxLine {
		return line
	}
	lead := min(windowLead, max(MaxLine-(match.end-match.start), 0))
	start := min(max(match.start-lead, line.start), line.end-MaxLine)
	for start < match.start && !utf8.RuneStart(text[start]) {
		start++
	}
	end := min(start+MaxLine, line.end)
	for end < line.end && end > match.start && !utf8.RuneStart(text[end]) {
		end--
	}
	return span{start, end}
}

// takeSpans moves every scan past a line, and leaves in c.spans what the window shows of their matches.
func (c *Collector) takeSpans(line, window span) {
	c.spans = c.spans[:0]
	for i := len(c.scans) - 1; i >= 0; i-- {
		s := &c.scans[i]
		for s.start <= line.end {
			shown := s.start < window.end || s.start == line.end && window.end == line.end
			if shown {
				c.spans = append(c.spans, span{s.start - window.start, min(s.end, window.end) - window.start})
			}
			if s.end > line.end+1 { // the match goes on, into the next line
				s.start = line.end + 1
				break
			}
			if !shown && !s.m.pattern.Multiline {
				s.from = line.end + 1
			}
			if !s.next(&c.work) {
				c.dropScan(i)
				break
			}
		}
	}
}

// takeNames is takeSpans for the names. It reports whether the line has a definition.
func (c *Collector) takeNames(line, window span) (defines bool) {
	for ; len(c.names) > 0 && c.names[0].Start < line.end; c.names = c.names[1:] {
		if name := c.names[0]; name.Start < window.end && !name.OnlyMarks {
			c.spans = append(c.spans, span{name.Start - window.start, min(name.End, window.end) - window.start})
		}
		defines = defines || !c.names[0].IsUse
	}
	return defines
}

// addLine records a line with c.spans, merged where they overlap. Spans that only touch stay apart.
func (c *Collector) addLine(text []byte, number uint32, offset int, defines bool) {
	if len(c.spans) > 1 {
		slices.SortFunc(c.spans, compareSpans)
	}
	first := len(c.ranges)
	current := c.spans[0]
	for _, next := range c.spans[1:] {
		if next.start < current.end || next == current {
			current.end = max(current.end, next.end)
			continue
		}
		c.ranges = append(c.ranges, uint32(current.start), uint32(current.end))
		current = next
	}
	c.ranges = append(c.ranges, uint32(current.start), uint32(current.end))
	c.text = append(c.text, text...)
	c.result.Lines = append(c.result.Lines, wire.Line{
		Number: number, Offset: uint32(offset), Text: c.text[len(c.text)-len(text):], Ranges: c.ranges[first:], Definition: defines,
	})
	c.weight += c.result.Lines[len(c.result.Lines)-1].Weight()
}

// Finish returns what has been found in the file.
func (c *Collector) Finish() Result {
	result := c.result
	result.PassedOver = c.passedOver
	result.More = result.More || c.isNarrowed || c.passedOver
	return result
}
