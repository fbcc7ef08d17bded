package scan

import (
	"bytes"
	"context"
	"time"

	"github.com/spur-search/spur/internal/base/cost"
	"github.com/spur-search/spur/internal/base/wait"
	"github.com/spur-search/spur/internal/index/lines"
	"github.com/spur-search/spur/internal/index/segment"
	"github.com/spur-search/spur/internal/wire"
)

// TextReader reads pieces of texts for one request, and counts the work.
type TextReader struct {
	// Yield, if set, is as in Run.
	Yield func(worked time.Duration) error
	Work  wire.Work
}

// pause lets other work go first, if it is its turn.
func (r *TextReader) pause() error {
	if r.Yield == nil {
		return nil
	}
	return r.Yield(cost.Total(&r.Work))
}

// Piece returns up to size bytes of a doc's text, from the place that a want names, and whether more follows.
func (r *TextReader) Piece(ctx context.Context, seg *segment.Segment, doc uint32, want *wire.Want, size int) (piece []byte, more bool, err error) {
	first, end := seg.Blocks(doc)
	if first == end {
		return nil, false, nil
	}
	piece = make([]byte, 0, min(size, int(seg.Info(doc).RawSize)))
	block := lines.BlockAt(seg, doc, want.AfterLine+1)
	skipped, offset := want.AfterLine+1-seg.FirstLine(block), int(want.Offset)
	take := func(text []byte) {
		for ; skipped > 0 && len(text) > 0; skipped-- {
			_, text, _ = bytes.Cut(text, []byte("\n"))
		}
		text, offset = text[min(offset, len(text)):], 0
		more = len(piece)+len(text) > size
		piece = append(piece, text[:min(len(text), size-len(piece))]...)
	}
	var buffer []byte
	for ; block < end && !more && err == nil; block++ {
		if want.LastLine > 0 && seg.FirstLine(block) > want.LastLine {
			break
		}
		if key, length := largeRead(seg, doc, block); length > 0 {
			err = r.withLargeLine(ctx, key, length, func(t *largeText) { t.fill(seg, doc, block) }, take)
		} else {
			buffer = seg.AppendBlock(buffer[:0], block)
			take(buffer)
			r.Work.ShownBytes += uint64(len(buffer))
			err = r.pause()
		}
	}
	return piece, more, err
}

// withLargeLine lends use a shared text.
func (r *TextReader) withLargeLine(ctx context.Context, key textKey, size int, fill func(*largeText), use func([]byte)) error {
	t, isNew := largeTexts.take(key, size)
	for ; t == nil; t, isNew = largeTexts.take(key, size) {
		if !wait.Sleep(ctx, largePoll) {
			return ctx.Err()
		}
		// Waiting counts as work, so that the scheduler gives the cores to those who hold the texts.
		r.Work.IndexNs += uint64(largePoll)
		if err := r.pause(); err != nil {
			return err
		}
	}
	defer largeTexts.release(t)
	if isNew {
		r.Work.ShownBytes += uint64(size)
		if err := r.pause(); err != nil {
			return err
		}
		fill(t)
	}
	use(t.text)
	return nil
}
