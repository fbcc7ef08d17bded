package node

import (
	"cmp"
	"context"
	"io/fs"
	"iter"
	"maps"
	"path/filepath"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/spur-search/spur/internal/base/wait"
	"github.com/spur-search/spur/internal/wire"
)

const (
	// A crowded disk is measured every spaceEvery. Finding its owners takes at most one part in ownersRest of the time.
	spaceEvery, ownersRest = time.Second, 50
	// largestOwners of each replica are reported.
	largestOwners = 16
)

// space is what a replica last found of a crowded disk. On any other, it does no work.
type space struct {
	// passing is the bytes in its folder that are no part of it: what merges are writing or have replaced, and slices.
	passing  atomic.Uint64
	holdings atomic.Pointer[wire.Holdings]
}

// diskSpace returns the free and the whole space of a folder's disk.
func diskSpace(dir string) (free, total uint64, err error) {
	var disk syscall.Statfs_t
	err = syscall.Statfs(dir, &disk)
	return disk.Bavail * uint64(disk.Bsize), disk.Blocks * uint64(disk.Bsize), err
}

// crowding reports whether a quota may soon bind on the process's disk. That isn't so where other data has taken most of the disk, and left plenty.
func (f *feed) crowding() (free uint64, isCrowded bool) {
	const leastFreePart, mostFreePerHeld = 3, 16
	free, total, err := diskSpace(f.Dir)
	var held, merge uint64
	for r := range f.openReplicas() {
		stats := r.engine.Stats()
		held, merge = held+stats.IndexBytes, max(merge, stats.MergeBytes())
	}
	return free, err == nil && free < merge+min(total/leastFreePart, mostFreePerHeld*held)
}

// keepWatchingSpace has the replicas of a crowded disk drop what is dead, and measures their folders, until ctx ends.
func (f *feed) keepWatchingSpace(ctx context.Context) {
	defer f.crowdedFree.Store(nil)
	for wait.Sleep(ctx, spaceEvery) {
		free, isCrowded := f.crowding()
		for r := range f.openReplicas() {
			r.engine.SetCrowded(isCrowded)
			var passing uint64
			if isCrowded {
				passing = r.passingBytes()
			}
			r.space.passing.Store(passing)
		}
		if isCrowded {
			f.crowdedFree.Store(&free)
		} else {
			f.crowdedFree.Store(nil)
		}
	}
}

func (r *replica) passingBytes() uint64 {
	stats, inFolder := r.engine.Stats(), folderBytes(r.host.dir)
	return inFolder - min(inFolder, stats.IndexBytes-stats.UnwrittenBytes)
}

// dropReplaced follows a merge. Its inputs stay until the next save, and on a crowded disk the next merge needs their room.
func (r *replica) dropReplaced() {
	const worthASave = 16
	if r.feed.crowdedFree.Load() != nil && r.passingBytes() > r.engine.Stats().IndexBytes/worthASave {
		r.life.attempt("save", func() error { return r.keeper.save(r.life.ctx) })
	}
}

// keepFindingOwners keeps the holdings of a crowded disk's replicas, until ctx ends.
func (f *feed) keepFindingOwners(ctx context.Context) {
	for pause := spaceEvery; wait.Sleep(ctx, pause); {
		began := time.Now()
		for r := range f.openReplicas() {
			if f.crowdedFree.Load() == nil {
				r.space.holdings.Store(nil)
			} else {
				r.life.attempt("check", r.findOwners)
			}
		}
		pause = max(spaceEvery, ownersRest*time.Since(began))
	}
}

func (r *replica) findOwners() error {
	byOwner, err := r.engine.Holdings(r.position.applied.Load())
	if err != nil {
		return err
	}
	owners := slices.SortedFunc(maps.Keys(byOwner), func(a, b uint32) int { return cmp.Compare(byOwner[b], byOwner[a]) })
	largest := &wire.Holdings{ByOwner: map[uint32]uint64{}}
	for _, owner := range owners[:min(len(owners), largestOwners)] {
		largest.ByOwner[owner] = byOwner[owner]
	}
	r.space.holdings.Store(largest)
	return nil
}

// freeBytes returns the free space of the process's disk, or nil if it can't be read. That of a crowded disk is
// from the moment that its folders were measured, since a merge moves bytes from the one figure to the other.
func (n *Node) freeBytes() *uint64 {
	if measured := n.crowdedFree.Load(); measured != nil {
		return measured
	}
	if free, _, err := diskSpace(n.Dir); err == nil {
		return &free
	}
	return nil
}

func (n *Node) openReplicas() iter.Seq[*replica] {
	return func(yield func(*replica) bool) {
		for _, h := range *n.hosted.Load() {
			if r := h.open.Load(); r != nil && !yield(r) {
				return
			}
		}
	}
}

// folderBytes passes over files that go while it looks.
func folderBytes(dir string) (size uint64) {
	_ = filepath.Walk(dir, func(_ string, file fs.FileInfo, err error) error {
		if err == nil && file.Mode().IsRegular() {
			size += uint64(file.Size())
		}
		return nil
	})
	return size
}
