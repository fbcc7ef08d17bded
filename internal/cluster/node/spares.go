package node

import (
	"context"
	"log/slog"
	"path/filepath"

	"github.com/spur-search/spur/internal/base/blob"
	"github.com/spur-search/spur/internal/index/shard"
	"github.com/spur-search/spur/internal/store/aside"
	"github.com/spur-search/spur/internal/wire"
)

// donors returns the folders beside the replica's, and those of its ancestors and halves, that may have content which it lacks.
func (h *host) donors() []string {
	return append(donorsOf(h.dir), h.relativesFolders(filepath.Dir(h.dir))...)
}

func donorsOf(dir string) []string { return append(aside.Places(dir), aside.Rescued(dir)) }

// withDonors returns every folder that may have a shard's content, given its own.
func withDonors(dir string) []string { return append([]string{dir}, donorsOf(dir)...) }

// findSetAside returns the wanted blobs that this shard's folders which were set aside have.
func (h *host) findSetAside(ctx context.Context, wants []*wire.Want) (found []*wire.Found) {
	var wanted [][]byte
	for _, want := range wants {
		wanted = append(wanted, want.Blob)
	}
	ids, err := shard.FindInDonors(ctx, h.donors(), blobIDs(wanted))
	if err != nil {
		slog.Warn("can't read all that was set aside", "shard", h.number, "error", err)
	}
	for _, id := range ids {
		found = append(found, &wire.Found{Blob: id[:]})
	}
	return found
}

// blobIDs leaves out what is no id.
func blobIDs(raw [][]byte) (ids []blob.ID) {
	for _, id := range raw {
		if len(id) == len(blob.ID{}) {
			ids = append(ids, blob.ID(id))
		}
	}
	return ids
}

// borrow looks for the content that a push still lacks once its slices are staged. That is part of staging,
// so that the push waits for it and searches don't. It reports false if the push or the replica ends first.
func (r *replica) borrow(s *staging) bool {
	tried := r.life.retry(s.ctx, "borrow", func() error {
		err := r.borrowOnce(s)
		s.failing.Store(err != nil)
		return err
	})
	s.lacks.Store(r.engine.Staging.LacksContent(s.push.Seq))
	return tried
}

// borrowOnce takes what was rescued, or what twins have, only for a refill. Any other push is most likely waiting for an earlier one's content.
func (r *replica) borrowOnce(s *staging) error {
	if !s.push.Refill {
		return r.engine.Repair.BorrowFor(s.ctx, s.push.Seq, aside.Places(r.host.dir))
	}
	if err := r.engine.Repair.BorrowFor(s.ctx, s.push.Seq, r.host.donors()); err != nil || !r.engine.Staging.LacksContent(s.push.Seq) {
		return err
	}
	return r.borrowFromTwins(s)
}
