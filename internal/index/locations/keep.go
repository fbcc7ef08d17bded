package locations

import (
	"context"

	"github.com/spur-search/spur/internal/base/blob"
	"github.com/spur-search/spur/internal/index/disk"
)

// Keep copies a run with all the events of some blobs, and no others. base is as for Merge.
func Keep(ctx context.Context, base disk.Path, r *Run, wanted func(blob.ID) bool) (*Run, error) {
	if err := r.Files.checkMemory(); err != nil { // Or a bit that flipped in memory would get a good checksum.
		return nil, err
	}
	return build(ctx, base, func(b *builder) error {
		for e := range r.Events() {
			b.pacer.Did(perRow)
			if err := ctx.Err(); err != nil {
				return err
			}
			if !wanted(e.Blob) {
				continue
			}
			if err := b.add(&e); err != nil {
				return err
			}
		}
		b.inheritWithdrawals(r)
		return nil
	})
}
