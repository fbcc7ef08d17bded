package node

import (
	"time"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/base/blob"
	"github.com/spur-search/spur/internal/base/wait"
	"github.com/spur-search/spur/internal/wire"
)

// popularEvery is far shorter than any blob takes to crowd a shard. A look that finds none reads a few hundred rows.
const popularEvery = 10 * time.Second

// spreadPopular tells the catalog of each blob that has become popular on the replica. Twins both do, and the catalog ignores repeats.
func (k *keeper) spreadPopular() {
	told := map[blob.ID]bool{}
	var lookedAt uint64
	for wait.Sleep(k.life.ctx, jitter(min(popularEvery, k.host.feed.CheckpointEvery))) {
		epoch := k.position.applied.Load()
		if epoch == lookedAt {
			continue
		}
		k.life.attempt("check", func() error {
			popular, err := k.engine.PopularBlobs(epoch, func(id blob.ID) bool { return told[id] })
			if err != nil {
				return err
			}
			for _, id := range popular {
				_, err := k.host.submit(k.life.ctx, &wire.Command{Kind: &wire.Command_SpreadBlob{SpreadBlob: &wire.SpreadBlob{Blob: id[:]}}})
				if api.HasCode(err, api.CodeInvalidRequest) {
					break // An upgrade isn't finished. The entry that finishes it brings another look.
				}
				if err != nil {
					return err
				}
				told[id] = true
			}
			lookedAt = epoch
			return nil
		})
	}
}
