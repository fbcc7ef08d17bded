package ingest

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"io"
	"slices"
	"sync"
	"time"

	"github.com/spur-search/spur/api"
)

const (
	// chunkBytes of lines are parsed as one piece of work. A body that fits in one chunk is a small push.
	chunkBytes = 1 << 20
	// chunkLines keeps a chunk of short lines from taking much more memory, once parsed, than one of long lines.
	chunkLines = 4096
	// longLine is the length past which a line waits on disk until all of it has come.
	longLine = chunkBytes
	// A small push's place covers a chunk of freeChunk bytes. A larger one takes chunkMemory, with its files.
	freeChunk, chunkMemory = 64 << 10, 3 * chunkBytes
	// headerBytes is several times the longest valid header.
	headerBytes = 16 << 10
	// spareBlankLines, beyond one for each file, are skipped. More would let a compressed body run on forever.
	spareBlankLines = 1024
)

var (
	readers = sync.Pool{New: func() any { return bufio.NewReaderSize(nil, 64<<10) }}
	// A small push's chunk must take no more memory than its place covers, until it has been charged for a larger one.
	smallChunks = sync.Pool{New: func() any { return new(chunk) }}
	// largerChunks has a pool for each of chunkSizes.
	largerChunks [len(chunkSizes)]sync.Pool
)

// chunkSizes are those of the buffers past freeChunk. There are several, since hundreds of pushes may wait for a core, each with its buffer.
var chunkSizes = [...]int{128 << 10, 256 << 10, 512 << 10, chunkBytes + 2*freeChunk}

// chunkFor returns an empty chunk of the least of chunkSizes that holds so many bytes, or else of the largest.
func chunkFor(size int) *chunk {
	class, _ := slices.BinarySearch(chunkSizes[:len(chunkSizes)-1], size)
	if c, ok := largerChunks[class].Get().(*chunk); ok {
		return c
	}
	return &chunk{text: *bytes.NewBuffer(make([]byte, 0, chunkSizes[class]))}
}

var (
	errTooSlow = errors.New("the body is still arriving")
	errLarge   = errors.New("the body is more than one chunk")
)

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
	// memory is the push's, and disk is for long lines. It waits for them until ctx ends.
	ctx    context.Context
	memory *claim
	disk   *pool
	// Unless large is set, it fails with errLarge at a second chunk. charged says that it has taken chunkMemory for the first.
	large, charged bool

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
	// charged, if set, has been charged for the text's buffer, and gets that back with it.
	charged *claim
}

// span is where a line lies in its chunk.
type span struct{ number, start, end int }

func (in *Ingester) openBody(ctx context.Context, memory *claim, body io.Reader, encoding string) (*lineReader, error) {
	plain, release, err := in.decompress(ctx, memory, body, encoding)
	if err != nil {
		return nil, err
	}
	r := &lineReader{ctx: ctx, memory: memory, disk: in.budget.disk, in: readers.Get().(*bufio.Reader), recycle: release}
	r.in.Reset(plain)
	return r, nil
}

// peekHeader reads a push's header, and keeps no decoder. A zstd window that has to wait for the client counts as a large push's.
func (in *Ingester) peekHeader(ctx context.Context, who party, body *arrival) (*api.PushHeader, error) {
	read := func(memory *pool, from io.Reader) (*api.PushHeader, error) {
		lines, err := in.openBody(ctx, memory.claim(who), from, body.encoding)
		if err != nil {
			return nil, err
		}
		defer lines.close()
		return lines.header()
	}
	if body.encoding == "zstd" {
		awaitFirstBlock(body.peek())
		needsMore := false
		header, err := read(in.budget.small, io.MultiReader(bytes.NewReader(body.head), readerFunc(func([]byte) (int, error) {
			needsMore = true
			return 0, io.ErrNoProgress
		})))
		if err == nil || !needsMore {
			return header, err
		}
	}
	return read(in.budget.large, body.peek())
}

// close may be called again.
func (r *lineReader) close() {
	if r.in != nil {
		r.recycle()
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
	var c *chunk
	if r.large {
		c = chunkFor(chunkBytes)
	} else {
		c = smallChunks.Get().(*chunk)
	}
	var err error
	for err == nil && !r.done && c.long == nil && c.text.Len() < chunkBytes && len(c.lines) < chunkLines {
		err = r.readLine(c)
	}
	if err == nil && (r.seen > r.files || r.done && r.seen < r.files) {
		err = r.miscounted()
	}
	if err == nil && !r.large && !r.done {
		err = errLarge
	}
	if err != nil {
		c.release()
		return nil, err
	}
	if r.charged {
		r.memory.give(int64(max(0, chunkMemory-c.text.Cap()-c.text.Len())))
		c.charged = r.memory
	}
	if r.done {
		r.close() // A decompressor holds megabytes, and the push has yet to wait for the store and the log.
	}
	return c, nil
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
		return c.long.write(r.ctx, part)
	}
	if !r.large && !r.charged && c.text.Len()+len(part) > freeChunk {
		if err := reserve(r.ctx, r.memory, chunkMemory, "pushes"); err != nil {
			return err
		}
		r.charged = true
	}
	if r.charged && len(part) > c.text.Available() {
		c.enlarge(c.text.Len() + len(part))
	}
	c.text.Write(part)
	if !r.large && c.text.Len() > chunkBytes {
		return errLarge
	}
	if c.text.Len()-start <= longLine {
		return nil
	}
	c.long, err = newSpooledLine(r.disk.claim(r.memory.party), r.line)
	if err != nil {
		return err
	}
	err = c.long.write(r.ctx, c.text.Bytes()[start:])
	c.text.Truncate(start)
	return err
}

// enlarge swaps the buffer of a small push's chunk for one that holds size bytes. Letting it grow made a third of a gateway's garbage in an import.
func (c *chunk) enlarge(size int) {
	other := chunkFor(size)
	other.text.Write(c.text.Bytes())
	c.text, other.text = other.text, c.text
	other.release()
}

func (c *chunk) release() {
	if c.charged != nil {
		c.charged.give(int64(min(chunkMemory, c.text.Cap())))
	}
	if c.long != nil {
		c.long.close()
	}
	c.text.Reset()
	c.lines, c.long, c.charged = c.lines[:0], nil, nil
	if c.text.Cap() <= freeChunk {
		smallChunks.Put(c)
	} else if class, exact := slices.BinarySearch(chunkSizes[:], c.text.Cap()); exact {
		largerChunks[class].Put(c)
	} else if class == len(chunkSizes) {
		largerChunks[class-1].Put(c) // A large push's last line has made it grow.
	}
}
