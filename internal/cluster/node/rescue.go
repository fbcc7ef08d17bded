package node

import (
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"time"

	"github.com/spur-search/spur/internal/base/wait"
	"github.com/spur-search/spur/internal/index/shard"
	"github.com/spur-search/spur/internal/store/aside"
	"github.com/spur-search/spur/internal/wire"
)

// A folder may have the last copy of some content: of a push that it has staged or applied and whose bundle is lost, or of a
// damaged repository. So what a restore or a move would drop of that is rescued for a refill, until it is known to be needless.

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

// keepDroppingRescued removes what was rescued of each shard, also of those that have moved, once that is safe. It runs until ctx ends.
func (f *feed) keepDroppingRescued(ctx context.Context) {
	next := time.Now().Add(jitter(min(saveEvery, f.CheckpointEvery)))
	for wait.Sleep(ctx, jitter(min(roomPause, f.CheckpointEvery))) {
		if time.Now().Before(next) && !f.disk.Load().isCrowded {
			continue
		}
		next = time.Now().Add(jitter(min(saveEvery, f.CheckpointEvery)))
		for _, number := range shardsIn(filepath.Join(f.Dir, aside.Folder)).ToArray() {
			if err := f.dropRescued(ctx, number); err != nil && ctx.Err() == nil {
				upkeepFailures.WithLabelValues("repair").Inc()
				slog.Warn("keeping all that was rescued, with any deleted content in it", "shard", number, "error", err)
			}
		}
	}
}

func (f *feed) dropRescued(ctx context.Context, number uint32) error {
	folder := aside.Rescued(f.shardDir(number))
	files, err := os.ReadDir(folder) // Before the log is asked, which then knows of whatever these were rescued for.
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err != nil {
		return err
	}
	if whole, err := f.isWhole(ctx, number); !whole {
		return err
	}
	for _, file := range files {
		err = errors.Join(err, os.RemoveAll(filepath.Join(folder, file.Name())))
	}
	_ = os.Remove(folder) // It fails if more has been rescued meanwhile.
	return err
}

// isWhole reports whether no repository of a shard is damaged, or may be about to be called so. That takes good
// checkpoints past the last loss, and a replica here, or else one elsewhere, that is waiting for nothing.
func (f *feed) isWhole(ctx context.Context, number uint32) (bool, error) {
	// A replica that lacks room may be waiting for just the room that this would free.
	if h := (*f.hosted.Load())[number]; h != nil && !h.shortage.hasLasted(0) {
		if r := h.provedReplica(); r == nil || r.hold.isHeld() || !r.settled() {
			return false, nil
		}
	} else if err := f.awaitHandover(ctx, number); err != nil {
		return false, err
	}
	log, err := f.askCatalog(ctx, &wire.GetCheckpointsRequest{Shard: number})
	if err != nil {
		return false, err
	}
	return needsNothingRescued(log), nil
}

func needsNothingRescued(log *wire.GetCheckpointsResponse) bool {
	return !log.Healing && log.Renewal == nil && log.LogFloor >= log.LastLoss
}
