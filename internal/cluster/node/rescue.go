package node

import (
	"log/slog"
	"os"

	"github.com/spur-search/spur/internal/base/wait"
	"github.com/spur-search/spur/internal/index/shard"
	"github.com/spur-search/spur/internal/store/aside"
)

// A folder may have the last copy of some content: of a push that it has staged or applied and whose bundle is lost,
// or of a damaged repository. So what its replacement lacks is kept beside it, until that is known to be needless.

// rescue is called before a restored checkpoint takes the folder's place.
func (h *host) rescue(replacement string) error {
	blobs, err := shard.Rescue(h.ctx, h.dir, replacement, aside.Rescued(h.dir))
	if err == nil && blobs > 0 {
		slog.Info("keeping the content that a restored checkpoint lacks, until no repository can need it", "shard", h.number, "blobs", blobs)
	}
	return err
}

// dropRescued removes that content when it is safe to. The replica must have applied the log up to its restore.
func (r *replica) dropRescued() {
	folder := aside.Rescued(r.dir)
	for exists(folder) && wait.Sleep(r.ctx, r.upkeepPause()) {
		// This comes first: a replica goes on without a push only after the log has called its repository damaged.
		if !r.settled() {
			continue
		}
		r.attempt("repair", func() error {
			kept, err := r.checkpoints(r.ctx)
			if err != nil || kept.AnyDamaged || kept.Renewal != nil {
				return err
			}
			return os.RemoveAll(folder)
		})
	}
}

func exists(path string) bool {
	_, err := os.Lstat(path)
	return err == nil
}
