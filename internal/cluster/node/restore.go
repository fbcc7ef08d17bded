package node

import (
	"cmp"
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/spur-search/spur/internal/base/release"
	"github.com/spur-search/spur/internal/base/wait"
	"github.com/spur-search/spur/internal/cluster/pacing"
	"github.com/spur-search/spur/internal/index/room"
	"github.com/spur-search/spur/internal/index/shard"
	"github.com/spur-search/spur/internal/store/aside"
	"github.com/spur-search/spur/internal/store/checkpoint"
	"github.com/spur-search/spur/internal/store/objstore"
	"github.com/spur-search/spur/internal/wire"
)

var errMended = errors.New("its checkpoint was mended, and is yet to be restored")

// restorer makes a host's folder fit to open. The folder may have the last good copy of some file. So it goes only
// once its replacement is whole, or on a disk with no room for both, once a twin is known to have it all.
type restorer struct {
	*host
	// unfit is why the folder's last replica was retired, until the folder is mended or replaced.
	unfit error
	// isNew says that the last call of prepare has downloaded the folder.
	isNew bool
	// isCopy says that the folder was last replaced with another replica's files.
	isCopy bool
	// failures counts the times that the folder was found damaged.
	failures int
	// strandedSince is when every checkpoint was first found damaged, or zero.
	strandedSince time.Time
	// beyondMending is the id of the last checkpoint that the folders set aside couldn't make whole.
	beyondMending string
}

// note takes the reason for which a replica ended.
func (r *restorer) note(reason error) {
	switch {
	case r.ctx.Err() != nil:
		return
	case errors.Is(reason, shard.ErrDamaged):
		r.failures++
	case errors.Is(reason, release.ErrTooNew):
	case isExpired(reason):
		reason = errTooOld
	case !errors.Is(reason, errForeign) && !errors.Is(reason, errTooOld) && !errors.Is(reason, errOvertaken) && !errors.Is(reason, errOutrun):
		return
	}
	discarded.Inc()
	r.unfit = reason
}

// prepare returns nil once the folder may be opened.
func (r *restorer) prepare() (*wire.GetCheckpointsResponse, error) {
	r.isNew = false
	kept, err := r.checkpoints(r.ctx)
	if err != nil {
		return nil, err
	}
	if _, err := os.Stat(r.dir); r.unfit == nil && !errors.Is(err, fs.ErrNotExist) {
		return kept, err
	}
	began := time.Now()
	err = r.repair(kept)
	if errors.Is(err, checkpoint.ErrDamaged) {
		return nil, errors.Join(err, r.awaitRepair(kept, time.Since(began)))
	}
	r.strandedSince = time.Time{}
	r.unrestorable.Store(false)
	if err == nil {
		r.unfit = nil
		r.checkpointStore.forgetAll()
	}
	if err == nil && r.isCopy {
		return r.checkpoints(r.ctx) // The twin may have been past the head, and past a loss, of the first answer.
	}
	return kept, err
}

func (r *restorer) repair(kept *wire.GetCheckpointsResponse) error {
	if errors.Is(r.unfit, release.ErrTooNew) || slices.ContainsFunc(slices.Concat(kept.List, kept.Seeds), isTooNew) {
		return r.goBack(kept)
	}
	contents, _ := shard.Inspect(r.dir) // It is nil if the folder or its manifest is lost.
	list := kept.List
	mayHaveWhatIsLost := contents != nil && (r.feed.predatesRecovery(contents.Position) || kept.LastLoss > contents.Epoch)
	switch {
	case errors.Is(r.unfit, errForeign), errors.Is(r.unfit, errTooOld) && mayHaveWhatIsLost:
		if err := setAside(r.dir, r.dir); err != nil {
			return err
		}
	case errors.Is(r.unfit, errOvertaken) && contents != nil:
		own, seeds := newerThan(contents.Epoch, kept)
		if err := r.restoreFrom(own, seeds, r.rescue); err != nil {
			slog.Warn("can't restore the newer checkpoint", "shard", r.number, "error", err)
		}
		return nil
	case errors.Is(r.unfit, errOutrun) && contents != nil:
		r.shortcutFailed.Store(!r.copyReplica(kept, contents.Epoch+1))
		return nil
	case errors.Is(r.unfit, shard.ErrDamaged) && contents != nil:
		mended, err := checkpoint.Mend(r.ctx, r.feed.Store, list, r.dir, contents.Needs)
		if mended > 0 {
			slog.Info("fetched a replica's bad files again", "shard", r.number, "files", mended)
			r.failures--
		}
		if mended > 0 || err != nil {
			return err
		}
	}
	if r.copyReplica(kept, 0) {
		return nil
	}
	if len(list)+len(kept.Seeds) == 0 {
		return r.discard() // The whole log is still there.
	}
	// If a restored replica goes bad too, the fault may be in the newest checkpoint.
	if r.failures > 0 && r.failures%2 == 0 {
		list = slices.Clone(list)
		slices.Reverse(list)
	}
	err := r.restoreFrom(list, kept.Seeds, r.rescue)
	switch {
	case errors.Is(err, objstore.ErrUnread) && kept.LogFloor == 0 && contents == nil:
		return r.discard()
	case !errors.Is(err, checkpoint.ErrDamaged):
		return err
	case kept.LogFloor == 0:
		return r.discard()
	case len(kept.Seeds) > 0:
		return err // Its parent is repaired or salvaged, and gives a new seed.
	case r.beyondMending != kept.List[0].Id && aside.Has(r.dir):
		unmended := r.mendFromSpares(kept)
		if !errors.Is(unmended, shard.ErrDamaged) {
			return cmp.Or(unmended, errMended)
		}
		r.beyondMending = kept.List[0].Id
	case kept.Renewal.GetLost() && r.unrestorable.Load():
		return errors.Join(err, r.salvage(kept)) // The next round restores what was salvaged.
	}
	return err
}

// removeLeftovers removes the folders of a restore or a salvage that a crash has ended. They may be as large as the shard, and have deleted content.
func (h *host) removeLeftovers() error {
	return errors.Join(checkpoint.RemoveLeftovers(h.dir), checkpoint.RemoveLeftovers(aside.Rescued(h.dir)), os.RemoveAll(h.salvageDir()))
}

// spares returns the folders that may have what the store's checkpoints have lost. A replica that had
// applied lost entries is of no use as it stands, but most of its files are older than those.
func (h *host) spares() []string {
	return append([]string{h.dir}, h.donors()...)
}

// download replaces the folder with the first of these checkpoints that is whole, and reports any that isn't. prepare is as for checkpoint.ReplaceAfter.
func (r *restorer) download(list []*wire.Checkpoint, lane *semaphore.Weighted, prepare func(whole string) error) error {
	if len(list) == 0 {
		return nil
	}
	if err := r.awaitTable(max(list[0].Epoch, list[len(list)-1].Epoch)); err != nil {
		return err
	}
	if err := lane.Acquire(r.ctx, 1); err != nil {
		return err
	}
	defer lane.Release(1)
	release, err := r.claimFor(list[0], lane == r.feed.cuts)
	if err != nil {
		return err
	}
	defer release()
	slog.Info("restoring a replica", "shard", r.number, "epoch", list[0].Epoch)
	store, err := r.storeToRestore(list[0])
	if err != nil {
		return err
	}
	bad, err := checkpoint.ReplaceAfter(r.ctx, store, list, r.spares(), r.dir, prepare)
	r.isNew = err == nil
	if len(bad) == 0 {
		return err
	}
	unreported := r.probeStore(r.ctx)
	if unreported == nil {
		unreported = r.askForCheckpoints(r.ctx, &wire.RenewCheckpoints{BadFiles: bad, ByAnyReplica: err != nil})
	}
	if err != nil && unreported != nil {
		return unreported // Nothing is known of the checkpoints while the store doesn't work.
	}
	return err
}

// claimFor claims the room to restore a checkpoint, or to cut a half out of it.
func (r *restorer) claimFor(c *wire.Checkpoint, isSeed bool) (release func(), err error) {
	var fetched, own uint64
	spares := r.spares()
	for _, file := range c.Files {
		holder := slices.IndexFunc(spares, func(folder string) bool {
			_, err := os.Lstat(filepath.Join(folder, file.Name))
			return err == nil
		})
		switch { // A spare's file is only linked.
		case holder < 0:
			fetched += file.Size
		case spares[holder] == r.dir:
			own += file.Size
		}
	}
	if _, size := sizeOf(c); isSeed {
		return r.claimFolder(room.Splits, folderSize{size / 2, fetched + size/2, own})
	}
	return r.claimFolder(room.Copies, folderSize{fetched + own, fetched, own})
}

func sizeOf(c *wire.Checkpoint) (parts, bytes uint64) {
	for _, file := range c.Files {
		parts += uint64(len(file.Parts))
		bytes += file.Size
	}
	return parts, bytes
}

// storeToRestore waits for a checkpoint's turn to be downloaded. A tiny one needs none.
func (r *restorer) storeToRestore(c *wire.Checkpoint) (objstore.Store, error) {
	parts, bytes := sizeOf(c)
	if bytes <= freeBytes {
		return r.checkpointStore, nil
	}
	return pacing.BeginRestore(r.ctx, r.checkpointStore, r.feed.Catalog.Pace, bytes/max(1, parts))
}

func (r *restorer) awaitTable(epoch uint64) error {
	return r.feed.advanced.Until(r.ctx, func() bool { return r.feed.table.Epoch() >= epoch })
}

// awaitRepair is called when every checkpoint is damaged. It returns when it is worth
// trying again: at once when another replica has uploaded one.
func (r *restorer) awaitRepair(tried *wire.GetCheckpointsResponse, took time.Duration) error {
	if r.strandedSince.IsZero() {
		r.strandedSince = time.Now()
	}
	r.unrestorable.Store(time.Since(r.strandedSince) >= sureAfter)
	again := time.Now().Add(restorePause(took))
	for time.Now().Before(again) && wait.Sleep(r.ctx, retryPause) {
		kept, err := r.checkpoints(r.ctx)
		if err != nil {
			return err
		}
		if newestSources(kept) != newestSources(tried) {
			r.strandedSince = time.Time{}
			r.unrestorable.Store(false)
			break
		}
		if kept.Renewal.GetLost() != tried.Renewal.GetLost() {
			break
		}
	}
	return nil
}

// restorePause follows an attempt that failed after so long. One may download a whole shard, so most of the time goes to waiting.
func restorePause(took time.Duration) time.Duration { return max(sureAfter/4, 4*took) }
