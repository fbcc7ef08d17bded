package shard

import (
	"bytes"
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/spur-search/spur/internal/base/blob"
	"github.com/spur-search/spur/internal/index/segment"
	"github.com/spur-search/spur/internal/wire"
)

const (
	// LentBytes of text make a response to Lend full. Each call opens the donors' segments anew, so it is large.
	LentBytes = 32 << 20
	// lentAtOnce blobs make a request of about 400 KB.
	lentAtOnce = 16 << 10
)

var errLentEnough = errors.New("the response is full")

// Lend returns for a twin's BorrowFrom the content that the shard or a donor has of some blobs, with or without a location.
func (r *Repairer) Lend(ctx context.Context, donors []string, ids []blob.ID) (*wire.LendResponse, error) {
	snap, err := r.state.snapshot()
	if err != nil {
		return nil, err
	}
	defer snap.Release()
	return lend(ctx, snap.segments(), donors, ids)
}

// LendFromDonors is Lend for a process that has no replica.
func LendFromDonors(ctx context.Context, donors []string, ids []blob.ID) (*wire.LendResponse, error) {
	return lend(ctx, nil, donors, ids)
}

func lend(ctx context.Context, own segments, donors []string, ids []blob.ID) (_ *wire.LendResponse, err error) {
	resp, wanted, size := &wire.LendResponse{}, readersOf(ids), 0
	add := func(file *classifier) error {
		doc := file.doc
		resp.Blobs = append(resp.Blobs, &wire.LentBlob{Id: doc.ID[:], Text: bytes.Clone(doc.Text), Flags: uint32(doc.Flags), RawSize: doc.RawSize})
		size += len(doc.Text)
		if size >= LentBytes {
			return errLentEnough
		}
		return nil
	}
	for _, seg := range own {
		if err == nil {
			err = readSegment(ctx, seg, wanted, add)
		}
	}
	if err == nil {
		err = readDonors(ctx, donors, wanted, add)
	}
	if errors.Is(err, errLentEnough) {
		resp.More, err = true, nil
	}
	return resp, err
}

// Lender calls another process's Lend. It returns nil if that doesn't answer.
type Lender func(ctx context.Context, ids [][]byte) *wire.LendResponse

// BorrowFrom is BorrowFor with another replica in place of donors.
func (r *Repairer) BorrowFrom(ctx context.Context, seq uint64, lender Lender) error {
	return r.borrow(ctx, seq, lender.read)
}

// read is a source.
func (ask Lender) read(ctx context.Context, wanted map[blob.ID]*classifier, use func(*classifier) error) error {
	for some := range slices.Chunk(slices.Collect(maps.Keys(wanted)), lentAtOnce) {
		for more := true; more; {
			var ids [][]byte
			for _, id := range some {
				if wanted[id] != nil {
					ids = append(ids, id[:])
				}
			}
			resp := ask(ctx, ids)
			if resp == nil {
				return ctx.Err()
			}
			for _, lent := range resp.Blobs {
				if err := takeLent(lent, wanted, use); err != nil {
					return err
				}
			}
			more = resp.More
		}
	}
	return nil
}

func takeLent(lent *wire.LentBlob, wanted map[blob.ID]*classifier, use func(*classifier) error) error {
	if len(lent.Id) != len(blob.ID{}) || wanted[blob.ID(lent.Id)] == nil {
		return nil
	}
	file := wanted[blob.ID(lent.Id)]
	delete(wanted, file.id)
	file.charge(len(lent.Text))
	defer file.free()
	file.doc = segment.Doc{Text: lent.Text}
	file.doc.ID, file.doc.Flags, file.doc.RawSize = file.id, segment.Flags(lent.Flags), lent.RawSize
	return use(file)
}
