package ingest

import (
	"bufio"
	"bytes"
	"cmp"
	"errors"
	"io"
	"sync"
	"time"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/cluster/admit"
)

const (
	// chunkBytes of lines are parsed as one piece of work. A body that fits in one chunk is a small push.
	chunkBytes = 1 << 20
	// chunkLines keeps a chunk of short lines from taking much more memory, once parsed, than one of long lines.
	chunkLines = 4096
	// longLine is the length past which a line waits on disk until all of it has come.
	longLine = chunkBytes
	// headerBytes is several times the longest valid header.
	headerBytes = 16 << 10
	// spareBlankLines, beyond one for each file, are skipped. More would let a compressed body run on forever.
	spareBlankLines = 1024
)

var (
	readers = sync.Pool{New: func() any { return bufio.NewReaderSize(nil, 64<<10) }}
	chunks  = sync.Pool{New: func() any { return &chunk{pooled: true} }}
)

var errTooSlow = errors.New("the body is still arriving")

// timedBody fails once its deadline has passed. The gateway ends a read that gets nothing.
type timedBody struct {
	body     io.Reader
	deadline time.Time
}

func (b timedBody) Read(p []byte) (int, error) {
	if time.Now().After(b.deadline) {
		return 0, errTooSlow
	}
	return b.body.Read(p)
}

// lineReader cuts a body into its header and chunks of lines, and holds it to the header's count of files.
type lineReader struct {
	budgets *Ingester
	from    account
	// first holds the memory of the first chunk, if that is over freeChunk, and of its files.
	first            *admit.Ticket
	firstMemory      int64
	pastFirst, aside bool

	body    *aheadBody
	window  *window
	in      *bufio.Reader
	recycle func()
	// line is the number of the last line read, and files how many the header promised.
	line, files, seen int
	done              bool
}

// chunk is consecutive lines of a body.
type chunk struct {
	text  bytes.Buffer
	lines []span
	// long, if set, is a further line, which is the last.
	long *spooledLine
	// pooled is false for a first chunk, which must take no more memory than its own lines need.
	pooled bool
}

// span is where a line lies in its chunk.
type span struct{ number, start, end int }

func (in *Ingester) openBody(from account, sent io.Reader, encoding string) (*lineReader, error) {
	body := &aheadBody{Reader: sent, from: from, disk: &in.ahead}
	window := &window{budget: in.windows, from: from, waitFor: body.reserve}
	plain, release, err := in.decompress(window, body, encoding)
	if err != nil {
		return nil, err
	}
	r := &lineReader{budgets: in, from: from, body: body, window: window, in: readers.Get().(*bufio.Reader), recycle: release}
	r.in.Reset(plain)
	return r, nil
}

// close may be called again.
func (r *lineReader) close() {
	if r.in != nil {
		r.recycle()
		r.body.close()
		r.in.Reset(nil)
		readers.Put(r.in)
		r.in = nil
	}
}

// header reads the first line, and waits for nothing after it.
func (r *lineReader) header() (*api.PushHeader, error) {
	line, err := r.in.ReadSlice('\n')
	if len(line) > headerBytes {
		return nil, badLine(1, headerHint, "it is too long to be the header")
	}
	r.done = errors.Is(err, io.EOF)
	if err != nil && !r.done {
		return nil, unreadable(err)
	}
	header, err := parseHeader(line)
	if err != nil {
		return nil, err
	}
	r.line, r.files = 1, header.Files
	return header, nil
}

// next returns the next chunk, which the caller must release. Once done is set there are no more.
func (r *lineReader) next() (*chunk, error) {
	c := new(chunk)
	if r.pastFirst {
		c = chunks.Get().(*chunk)
	}
	var err error
	for err == nil && !r.done && c.long == nil && c.text.Len() < chunkBytes && len(c.lines) < chunkLines {
		err = r.readLine(c)
	}
	if err == nil && (r.seen > r.files || r.done && r.seen < r.files) {
		err = r.miscounted()
	}
	if err != nil {
		c.release()
		return nil, err
	}
	if !r.pastFirst && r.first != nil {
		unused := max(0, r.firstMemory-int64(c.text.Cap()+c.text.Len()))
		r.first.Release(unused)
		r.firstMemory -= unused
	}
	r.pastFirst = true
	if r.done {
		r.close() // A decompressor holds megabytes, and the push has yet to wait for the store and the log.
	}
	return c, nil
}

// standAside moves the first chunk and the window of a large push to their own budget, so that no small push waits for a large one.
func (r *lineReader) standAside() (err error) {
	if r.aside {
		return nil
	}
	r.aside = true
	if r.first != nil {
		r.first, err = r.from.move(r.first, r.budgets.largeBodies, r.firstMemory)
	}
	return cmp.Or(err, r.window.moveTo(r.budgets.largeBodies))
}

// releaseFirst may be called again.
func (r *lineReader) releaseFirst() {
	if r.first != nil {
		r.first.Leave()
		r.first = nil
	}
}

func (r *lineReader) miscounted() error {
	const hint = `Set "files" to the number of lines after the header, and send the whole push again.`
	if !r.done {
		return api.Errorf(api.CodeInvalidRequest, hint, "the header says %d files, but more lines follow", r.files)
	}
	return api.Errorf(api.CodeInvalidRequest, hint, "the header says %d files, but the body has %d", r.files, r.seen)
}

func (r *lineReader) readLine(c *chunk) error {
	start := c.text.Len()
	r.line++
	for more := true; more; {
		part, err := r.in.ReadSlice('\n')
		more, r.done = errors.Is(err, bufio.ErrBufferFull), errors.Is(err, io.EOF)
		if err != nil && !more && !r.done {
			return unreadable(err)
		}
		if err := r.extend(c, start, part); err != nil {
			return err
		}
	}
	switch {
	case c.long != nil:
		r.seen++
	case len(bytes.TrimSpace(c.text.Bytes()[start:])) > 0:
		c.lines = append(c.lines, span{r.line, start, c.text.Len()})
		r.seen++
	case r.line > 2*r.files+spareBlankLines:
		return badLine(r.line, "Leave blank lines out.", "there are too many blank lines")
	}
	return nil
}

// extend adds part to the chunk's last line, which starts at an offset of its text.
func (r *lineReader) extend(c *chunk, start int, part []byte) (err error) {
	if c.long != nil {
		return c.long.write(part)
	}
	if !r.pastFirst && r.first == nil && c.text.Len()+len(part) > freeChunk {
		if r.first, err = r.body.reserve(r.budgets.firstChunks, firstChunkMemory, "pushes"); err != nil {
			return unreadable(err)
		}
		r.firstMemory = firstChunkMemory
	}
	c.text.Write(part)
	if c.text.Len() <= chunkBytes {
		return nil
	}
	if err := r.standAside(); err != nil {
		return err
	}
	if c.text.Len()-start <= longLine {
		return nil
	}
	if c.long, err = r.budgets.newSpooledLine(r.from, r.line); err != nil {
		return err
	}
	err = c.long.write(c.text.Bytes()[start:])
	c.text.Truncate(start)
	return err
}

func (c *chunk) release() {
	if c.long != nil {
		c.long.close()
	}
	if !c.pooled {
		*c = chunk{}
		return
	}
	c.text.Reset()
	c.lines, c.long = c.lines[:0], nil
	chunks.Put(c)
}
