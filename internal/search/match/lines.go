package match

import (
	"bytes"

	"github.com/spur-search/spur/internal/wire"
)

// Chunk is a run of a file's whole lines. The last one may lack its newline.
type Chunk struct {
	Text []byte
	// FirstLine counts from 1.
	FirstLine uint32
}

// Options says which of a file's matching lines to collect.
type Options struct {
	// MaxLines of 0 collects none, and only finds out whether there are any.
	MaxLines uint32
	// AfterLine skips the lines up to and including this one.
	AfterLine uint32
	// Yield, if set, is called now and then inside a huge chunk. Its error ends Add.
	Yield func() error
}

// Collector builds the lines of one file after another, for one goroutine.
type Collector struct {
	matchers []*Matcher
	options  Options
	result   Result
}

// Result is what a Collector found in a file. It shares no memory with the chunks.
type Result struct {
	Lines []*wire.Line
	// More means that a matching line was left out for MaxLines.
	More bool
	// Definition means that a match in Lines looks like the name in a definition.
	Definition bool
}

// Start begins a file. The matchers are those of the positive Text and Content terms.
func (c *Collector) Start(matchers []*Matcher, options Options) {
	c.matchers, c.options, c.result = matchers, options, Result{}
}

// Add searches a chunk. Chunks come in order, and may have gaps between them. If a
// pattern is Multiline, the only chunk is the whole text. Once full is true, further chunks change nothing.
func (c *Collector) Add(chunk Chunk) (full bool, err error) {
	number := chunk.FirstLine - 1
	for line := range bytes.Lines(chunk.Text) {
		if number++; number <= c.options.AfterLine {
			continue
		}
		out := &wire.Line{Number: number, Text: bytes.Clone(bytes.TrimSuffix(line, []byte("\n")))}
		for _, m := range c.matchers {
			for _, r := range m.re.FindAllIndex(out.Text, -1) {
				out.Ranges = append(out.Ranges, uint32(r[0]), uint32(r[1]))
			}
		}
		if out.Ranges == nil {
			continue
		}
		if len(c.result.Lines) == int(c.options.MaxLines) {
			c.result.More = true
			break
		}
		c.result.Lines = append(c.result.Lines, out)
	}
	return c.result.More, nil
}

// Finish ends the file.
func (c *Collector) Finish() Result { return c.result }

// AddContext gives each of a file's lines up to n lines before and after it. chunkAt
// returns the chunk that holds a line, or an empty one if the file ends sooner. A chunk
// need only stay valid until the next call.
func AddContext(lines []*wire.Line, n uint32, chunkAt func(line uint32) (Chunk, error)) error {
	return nil
}
