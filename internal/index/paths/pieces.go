package paths

import (
	"context"
	"strconv"

	"github.com/spur-search/spur/internal/index/disk"
	"github.com/spur-search/spur/internal/index/segment"
)

// pieceBytes of paths take about 100 MB to index, if no two have anything in common.
const pieceBytes = 16 << 20

// piecewise builds an index in memory that doesn't grow with it. A writer holds all its postings
// until it ends, so a large index is written in pieces, beside its file, and those are merged.
type piecewise struct {
	file       disk.Path
	pieceBytes int

	// waiting holds the docs of the next piece, and bytes counts their text.
	waiting []segment.Doc
	bytes   int
	pieces  []*segment.Segment
	// order lists the docs of all pieces.
	order []segment.Source
}

func (p *piecewise) add(ctx context.Context, doc segment.Doc) error {
	if p.bytes >= p.pieceBytes {
		if err := p.endPiece(ctx); err != nil {
			return err
		}
	}
	p.waiting, p.bytes = append(p.waiting, doc), p.bytes+len(doc.Text)
	return nil
}

func (p *piecewise) pieceFile(n int) disk.Path { return p.file.WithExt("." + strconv.Itoa(n)) }

func (p *piecewise) endPiece(ctx context.Context) error {
	piece, err := p.write(ctx, p.pieceFile(len(p.pieces)))
	if err != nil {
		return err
	}
	for doc := range piece.Len() {
		p.order = append(p.order, segment.Source{Segment: len(p.pieces), Doc: doc})
	}
	p.pieces = append(p.pieces, piece)
	return nil
}

// write makes a segment of the docs that wait.
func (p *piecewise) write(ctx context.Context, file disk.Path) (*segment.Segment, error) {
	docs := p.waiting
	p.waiting, p.bytes = nil, 0
	w, err := segment.Create(ctx, file)
	if err != nil {
		return nil, err
	}
	defer w.Abort()
	for _, doc := range docs {
		if err := w.Add(doc); err != nil {
			return nil, err
		}
	}
	return w.Finish()
}

func (p *piecewise) finish(ctx context.Context) (*segment.Segment, error) {
	if len(p.pieces) == 0 {
		return p.write(ctx, p.file)
	}
	if err := p.endPiece(ctx); err != nil {
		return nil, err
	}
	return segment.Merge(ctx, p.file, p.pieces, p.order)
}

// close removes the pieces.
func (p *piecewise) close() {
	for n, piece := range p.pieces {
		piece.Release()
		p.pieceFile(n).Remove()
	}
}
