package searcher

import (
	"bytes"
	"context"
	"errors"
	"math"
	"time"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/base/blob"
	"github.com/spur-search/spur/internal/base/cost"
	"github.com/spur-search/spur/internal/cluster/admit"
	"github.com/spur-search/spur/internal/wire"
)

const (
	// textTimeout is the time for each piece of a text, in the gateway's queue and at its shard.
	textTimeout = 30 * time.Second
	// firstPieceOfRange holds the 500 lines that an agent usually reads.
	firstPieceOfRange = 64 << 10
)

// ErrShardMissing says that no replica gave a piece of a text.
var ErrShardMissing = errors.New("the shard is missing")

// Text names a part of a blob's text at an epoch.
type Text struct {
	wire.Point
	Blob blob.ID
	api.FileRange
}

// ReadText calls each with one piece of the text after another, and at least once. The last piece has More unset.
// The caller has checked that who may read it.
func (s *Searcher) ReadText(ctx context.Context, who *wire.Credentials, text Text, each func(*wire.Found) error) error {
	return s.readText(ctx, who, text, textTimeout, each)
}

// readText is ReadText with a time for each piece.
func (s *Searcher) readText(ctx context.Context, who *wire.Credentials, text Text, timeout time.Duration, each func(*wire.Found) error) error {
	d := s.newDriver(ctx, timeout)
	defer d.leave()
	if err := d.enter(who, admit.Need{Work: cost.Request, Memory: 2 * pieceBytes}); err != nil {
		return err
	}
	const mayBeChosen = true
	unpin := s.pinSnapshot(ctx, text.Epoch, pinAnswerAfter, mayBeChosen)
	defer unpin()

	cutter := &textCutter{FileRange: text.FileRange, line: max(1, text.StartLine)}
	size := uint32(pieceBytes)
	if text.FileRange != (api.FileRange{}) {
		size = firstPieceOfRange
	}
	background := false
	for {
		want := &wire.Want{
			Shard: text.Cluster.Serving().ShardOf(text.Blob), Blob: text.Blob[:],
			AfterLine: uint32(cutter.line - 1), Offset: uint32(cutter.offset), LastLine: uint32(min(text.EndLine, math.MaxInt32)),
		}
		req := &wire.LookupRequest{
			History: text.Cluster.History(), Epoch: text.Epoch, Hash: text.Hash,
			Wants: []*wire.Want{want}, Text: true, MaxBytes: size,
			User: admit.CallerOf(who).ID(), Background: background || d.ticket.IsLowPriority(),
		}
		resp, _, err := roundTrip(d, inLines, []uint32{want.Shard}, s.Shards.Lookup, req)
		if err != nil {
			return err
		}
		if len(resp.Found) == 0 {
			return ErrShardMissing
		}
		piece := resp.Found[0]
		d.charged += time.Duration(len(piece.Text)) * sentByteWork
		d.settle()
		cutter.cut(piece)
		if err := each(piece); err != nil || !piece.More {
			return err
		}
		size, background = pieceBytes, true
		d.renew(timeout)
		if err := d.reserve(admit.Need{Work: pieceBytes * (cost.TextByte + sentByteWork), Background: true}); err != nil {
			return err
		}
	}
}

// sentByteWork is for sending a byte of text over two hops.
const sentByteWork = 2 * cost.TextByte

// textCutter holds a text to a range, and knows where its next piece starts.
type textCutter struct {
	api.FileRange
	line, offset int
}

// cut moves past a piece, and leaves in it only what the range holds.
func (c *textCutter) cut(piece *wire.Found) {
	kept := 0
	for line := range bytes.Lines(piece.Text) {
		kept += len(line)
		if line[len(line)-1] != '\n' {
			c.offset += len(line)
			break
		}
		c.line, c.offset = c.line+1, 0
		if c.EndLine > 0 && c.line > c.EndLine {
			piece.More = false
			break
		}
	}
	piece.Text = piece.Text[:kept]
}
