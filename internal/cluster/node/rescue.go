package node

import (
	"errors"
	"io/fs"
	"log/slog"
	"os"

	"github.com/spur-search/spur/internal/index/shard"
	"github.com/spur-search/spur/internal/store/aside"
)

// A folder may have the last copy of some content: of a push that it has staged or applied and whose bundle is lost, or of a
// damaged repository. So what a restore or a merge would drop of that is rescued for a refill, until it is known to be needless.

// rescue is called before a restored checkpoint takes the folder's place.
func (h *host) rescue(replacement string) error {
	return h.noteRescued(shard.Rescue(h.ctx, h.dir, replacement, aside.Rescued(h.dir)))
}

// discard removes a folder that no checkpoint replaces, since the replica will replay the whole log.
func (h *host) discard() error { return discard(h.dir, h.dir) }

// discard removes a folder of the shard whose place is home, and rescues all its content.
func discard(dir, home string) error {
	if err := shard.RescueAll(dir, aside.Rescued(home)); err != nil {
		return err
	}
	return os.RemoveAll(dir)
}

// setAside keeps a folder of the shard whose place is home. It rescues the content of the copy that has to make room.
func setAside(dir, home string) error {
	if displaced := aside.Displaced(dir); displaced != "" {
		if err := shard.RescueAll(displaced, aside.Rescued(home)); err != nil {
			return err
		}
	}
	return aside.Move(dir)
}

func (h *host) noteRescued(blobs int, err error) error {
	if blobs > 0 {
		slog.Info("keeping content that may have no other copy, until no repository can need it", "shard", h.number, "blobs", blobs)
	}
	return err
}

// holdContentUntilCaughtUp keeps what was staged before the replica was opened, until it shows whether those pushes can be read again.
func (r *replica) holdContentUntilCaughtUp() {
	release := r.engine.HoldContent()
	r.tasks.Go(func() {
		defer release()
		// Each wait also ends with the replica.
		_ = r.moved.Until(r.ctx, func() bool { return r.hasCaughtUp() && !r.hasOlderPushPending() })
		published := r.received.Load()
		_ = r.moved.Until(r.ctx, func() bool { return r.applied.Load() >= published })
	})
}

func (r *replica) hasOlderPushPending() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, s := range r.pending {
		if s.mayBeOnDisk {
			return true
		}
	}
	return false
}

func (r *replica) hasCaughtUp() bool { return r.applied.Load() >= r.firstHead }

// rescueUnplaced is called when such a push is given up. Searches don't wait for it.
func (r *replica) rescueUnplaced() {
	release := r.engine.HoldContent()
	r.tasks.Go(func() {
		defer release()
		r.attempt("repair", func() error { return r.noteRescued(r.engine.RescueUnplaced(r.ctx, aside.Rescued(r.dir))) })
	})
}

// dropRescued removes what was rescued, if that is safe.
func (r *replica) dropRescued() error {
	folder := aside.Rescued(r.dir)
	_, err := os.Lstat(folder)
	// The log is asked last: a replica goes on without a push only after that has called its repository damaged.
	if errors.Is(err, fs.ErrNotExist) || !r.hasCaughtUp() || !r.settled() {
		return nil
	}
	kept, err := r.checkpoints(r.ctx)
	if err != nil || kept.AnyDamaged || kept.Renewal != nil {
		return err
	}
	return os.RemoveAll(folder)
}
