package node

import (
	"context"
	"errors"
	"log/slog"

	"github.com/spur-search/spur/internal/base/blob"
	"github.com/spur-search/spur/internal/index/shard"
	"github.com/spur-search/spur/internal/store/aside"
	"github.com/spur-search/spur/internal/wire"
)

// findSetAside returns the wanted blobs that this shard's folders which were set aside have.
func (h *host) findSetAside(ctx context.Context, wants []*wire.Want) (found []*wire.Found) {
	var ids []blob.ID
	for _, want := range wants {
		if len(want.Blob) == len(blob.ID{}) {
			ids = append(ids, blob.ID(want.Blob))
		}
	}
	ids, err := shard.FindInDonors(ctx, aside.Places(h.dir), ids)
	if err != nil {
		slog.Warn("can't read all that was set aside", "shard", h.number, "error", err)
	}
	for _, id := range ids {
		found = append(found, &wire.Found{Blob: id[:]})
	}
	return found
}

// applyOrBorrow applies a step, with the content of the folders that were set aside if it needs that.
func (r *replica) applyOrBorrow(s step, tried map[uint64]bool) error {
	for {
		err := r.engine.Apply(s.Step)
		gap, lacks := errors.AsType[*shard.NoContentError](err)
		if !lacks || tried[gap.Seq] || !aside.Has(r.dir) {
			return err
		}
		if err := r.engine.BorrowFor(r.ctx, gap.Seq, aside.Places(r.dir)); err != nil {
			return err
		}
		tried[gap.Seq] = true
	}
}
