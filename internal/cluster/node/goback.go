package node

import (
	"fmt"
	"slices"
	"time"

	"github.com/spur-search/spur/internal/base/release"
	"github.com/spur-search/spur/internal/base/wait"
	"github.com/spur-search/spur/internal/wire"
)

// Until an upgrade is finished, a process may go back to this release from a later one. That one's replicas have written files
// which this one can't read. It has uploaded no routine checkpoints of them, so a replica goes back by restoring an older one.
// It may have uploaded repairs. Those, like the folder, may have what nothing else does, so a replica that meets
// either never says that its shard can't be restored. At worst it stays out of service until it is upgraded again.

func isTooNew(c *wire.Checkpoint) bool { return c.Format > release.ShardFormat }

// goBack replaces the folder with a checkpoint that this release can read. The folder's segments are kept as rescued.
func (r *restorer) goBack(kept *wire.GetCheckpointsResponse) error {
	own, seeds := newerThan(0, kept)
	own, seeds = slices.DeleteFunc(own, isTooNew), slices.DeleteFunc(seeds, isTooNew)
	began := time.Now()
	why := "it has no checkpoint that this release can use"
	switch {
	case len(own)+len(seeds) > 0:
		err := r.restoreFrom(own, seeds, func(string) error { return r.discard() })
		if err == nil {
			return nil
		}
		why = err.Error() // It must not pass for damage.
	case kept.LogFloor == 0 && kept.Renewal == nil:
		return r.discard() // The whole log is still there.
	}
	wait.Sleep(r.ctx, restorePause(time.Since(began)))
	return fmt.Errorf("the replica needs the release that it had before (%s): %w", why, release.ErrTooNew)
}
