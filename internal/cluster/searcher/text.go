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
	// textTimeout is how long each piece of a text may wait in the gateway's queue, and then for its shard.
	textTimeout = 15 * time.Second
	// firstPieceOfRange holds the 500 lines that an agent usually reads.
	firstPieceOfRange = 64 << 10
)

// ErrShardMissing says that no replica gave a piece of a text.
var ErrShardMissing = errors.New("the shard is missing")

// Text names a part of a blob's text at an epoch.
type Text struct {
	Cluster *wire.Cluster
	Epoch   uint64
	Blob    blob.ID
	api.FileRange
}

// ReadText passes each the text a piece at a time, and at least once. The last piece has More unset.
// The caller has checked that who may read it.
func (s *Searcher) ReadText(ctx context.Context, who *wire.Credentials, text Text, each func(*wire.Found) error) error {
	queueCtx, cancel := context.WithTimeout(ctx, textTimeout)
	defer cancel()
	caller := s.Queue.Caller(who)
	ticket, err := s.Queue.Enter(queueCtx, caller, admit.Need{Work: cost.Request, Memory: pageMemory})
	if err != nil {
		return err
	}
	defer ticket.Leave()

	cutter := &textCutter{FileRange: text.FileRange, line: max(1, text.StartLine)}
	size := uint32(pieceBytes)
	if text.FileRange != (api.FileRange{}) {
		size = firstPieceOfRange
	}
	for background := false; ; size, background = pieceBytes, true {
		want := &wire.Want{
			Shard: text.Blob.Shard(text.Cluster.Shards), Blob: text.Blob[:],
			AfterLine: uint32(cutter.line - 1), Offset: uint32(cutter.offset), LastLine: uint32(min(text.EndLine, math.MaxInt32)),
		}
		piece, work, err := s.readPiece(ctx, &wire.LookupRequest{
			History: text.Cluster.History(), Epoch: text.Epoch,
			Wants: []*wire.Want{want}, Text: true, MaxBytes: size, User: caller.ID(), Background: background,
		})
		if err != nil {
			return err
		}
		ticket.Settle(cost.Call + cost.Charged(work) + time.Duration(len(piece.Text))*sentByteWork)
		cutter.cut(piece)
		if err := each(piece); err != nil || !piece.More {
			return err
		}
		if err := reserve(ctx, ticket, pieceBytes*(cost.TextByte+sentByteWork), textTimeout); err != nil {
			return err
		}
	}
}

// sentByteWork is for sending a byte of text over two hops.
const sentByteWork = 2 * cost.TextByte

// reserve waits for the turn of some background work.
func reserve(ctx context.Context, ticket *admit.Ticket, work, timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return ticket.Reserve(ctx, admit.Need{Work: work, Background: true})
}

func (s *Searcher) readPiece(ctx context.Context, req *wire.LookupRequest) (*wire.Found, *wire.Work, error) {
	ctx, cancel := context.WithTimeout(ctx, textTimeout)
	defer cancel()
	resp, _ := s.Shards.Lookup(ctx, req) // A failure is a shard that didn't answer.
	if len(resp.GetFound()) == 0 {
		return nil, nil, ErrShardMissing
	}
	return resp.Found[0], resp.Work, nil
}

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
