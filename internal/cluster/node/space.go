package node

import (
	"cmp"
	"context"
	"io/fs"
	"iter"
	"maps"
	"math/rand/v2"
	"net/netip"
	"path/filepath"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/spur-search/spur/internal/base/wait"
	"github.com/spur-search/spur/internal/index/room"
	"github.com/spur-search/spur/internal/store/aside"
	"github.com/spur-search/spur/internal/store/checkpoint"
	"github.com/spur-search/spur/internal/wire"
)

const (
	// A disk is audited every spaceEvery. Finding its owners takes at most one part in ownersRest of the time.
	spaceEvery, ownersRest = time.Second, 50
	// largestOwners of each replica are reported.
	largestOwners = 16
	// A disk is crowded only while under one part in leastFreePart is spare.
	leastFreePart = 3
	// twinWaits is how long a replica drops what is dead for the sake of a twin that lacks room.
	twinWaits = time.Minute
)

// space is what a replica last found of a crowded disk. On any other, it does no work.
type space struct {
	// books is nil unless the disk is crowded.
	books    atomic.Pointer[room.Replica]
	holdings atomic.Pointer[wire.Holdings]
	// twinLackedRoom is when a twin last said that it has no room. The smaller this replica is, the sooner that one can copy it.
	twinLackedRoom atomic.Pointer[time.Time]
}

// diskState is what the last audit of the process's disk found. It is immutable.
type diskState struct {
	isCrowded bool
	free      uint64
	// open has the shards whose replicas it has counted.
	open map[uint32]bool
	// These are as in wire.NodeReport.
	building       map[uint32]uint64
	setAside       uint64
	loopbackDevice *uint64
}

// diskSpace returns the free and the whole space of a folder's disk.
func diskSpace(dir string) (free, total uint64, err error) {
	var disk syscall.Statfs_t
	err = syscall.Statfs(dir, &disk)
	return disk.Bavail * uint64(disk.Bsize), disk.Blocks * uint64(disk.Bsize), err
}

func newAccount(dir string) *room.Account {
	return room.NewAccount(func() (int64, bool) {
		free, _, err := diskSpace(dir)
		return int64(free), err == nil
	})
}

// crowding says whether a quota may soon bind on a disk. That isn't so where other data has taken most of the disk, and left plenty.
type crowding struct {
	isCrowded bool
	// margin moves the point of the next change by chance. A pusher could otherwise find that point, and see whether a file moves the disk past it.
	margin float64
}

func (c *crowding) follow(spare int64, total, held uint64) {
	const mostFreePerHeld, widestMargin = 16, 0.25
	if c.margin == 0 {
		c.margin = widestMargin * (1 - rand.Float64())
	}
	limit := float64(min(total/leastFreePart, mostFreePerHeld*held))
	if c.isCrowded {
		limit *= 1 + widestMargin
	}
	if isCrowded := float64(spare) < limit*(1+c.margin); isCrowded != c.isCrowded {
		*c = crowding{isCrowded: isCrowded}
	}
}

// keepAuditing keeps the account's books until ctx ends.
func (f *feed) keepAuditing(ctx context.Context) {
	defer f.disk.Store(&diskState{})
	var crowded crowding
	for wait.Sleep(ctx, spaceEvery) {
		f.account.Audit(func() *room.Books { return f.audit(&crowded) })
	}
}

// audit measures the folders of a crowded disk, and has its replicas drop what is dead. On any other disk it goes by their sizes.
func (f *feed) audit(crowded *crowding) *room.Books {
	free, total, err := diskSpace(f.Dir)
	if err != nil {
		f.disk.Store(&diskState{})
		return nil
	}
	roughly, held := room.Books{Free: int64(free)}, uint64(0)
	for r := range f.openReplicas() {
		stats := r.engine.Stats()
		roughly.Add(stats.Room(0))
		held += stats.IndexBytes
	}
	crowded.follow(roughly.Spare(), total, held)

	books, building, open := &room.Books{}, map[uint32]uint64{}, map[uint32]bool{}
	for number, h := range *f.hosted.Load() {
		r := h.open.Load()
		if r != nil {
			books.Add(r.audit(crowded.isCrowded))
			open[number] = true
		}
		if r == nil || !r.reports() {
			partial := unsharedBytes(checkpoint.PartialOf(h.dir))
			books.Passing += int64(partial) // Its claim counts it whole.
			building[number] = partial + folderBytes(h.dir)
		}
	}
	if again, _, err := diskSpace(f.Dir); err == nil {
		free = min(free, again) // A file that went meanwhile may have been counted as passing.
	}
	books.Free = int64(free)
	found := &diskState{isCrowded: crowded.isCrowded, free: free, open: open, building: building, loopbackDevice: f.loopbackDevice()}
	if crowded.isCrowded || books.Free < int64(total)/leastFreePart { // It may hold no replica, for want of that room.
		found.setAside = f.setAsideBytes()
	}
	f.disk.Store(found)
	return books
}

// loopbackDevice lets the leader count the processes of `spur up` as one disk, though each names a machine of its own.
func (n *Node) loopbackDevice() *uint64 {
	var folder syscall.Stat_t
	address, err := netip.ParseAddrPort(n.Self.GetAddress())
	if err != nil || !address.Addr().IsLoopback() || syscall.Stat(n.Dir, &folder) != nil {
		return nil
	}
	return new(uint64(folder.Dev)) //nolint:unconvert // It has another type on macOS.
}

// setAsideBytes returns what removing the folders that were set aside would free.
func (n *Node) setAsideBytes() (size uint64) {
	for number := range roaring.Values(shardsIn(filepath.Join(n.Dir, aside.Folder))) {
		for _, folder := range aside.Places(n.shardDir(number)) {
			size += unsharedBytes(folder)
		}
	}
	return size
}

func (r *replica) audit(isCrowded bool) room.Replica {
	asked := r.space.twinLackedRoom.Load()
	r.engine.SetCrowded(isCrowded || asked != nil && time.Since(*asked) < twinWaits)
	if !isCrowded {
		r.space.books.Store(nil)
		return r.books()
	}
	deadRows, err := r.engine.DeadRows()
	r.life.retire(err) // After any other failure, all rows count as live.
	books := r.engine.Stats().Room(deadRows)
	books.Passing = int64(r.passingBytes())
	r.space.books.Store(&books)
	return books
}

// books returns the replica's part of the disk's.
func (r *replica) books() room.Replica {
	if audited := r.space.books.Load(); audited != nil {
		return *audited
	}
	return r.engine.Stats().Room(0)
}

// passingBytes returns the bytes in its folder that are no part of it: what merges are writing or have replaced, and slices.
func (r *replica) passingBytes() uint64 {
	stats, inFolder := r.engine.Stats(), folderBytes(r.host.dir)
	return inFolder - min(inFolder, stats.WrittenBytes())
}

// dropReplaced follows a merge. Its inputs stay until the next save, and on a crowded disk the next merge needs their room.
func (r *replica) dropReplaced() {
	const worthASave = 16
	if r.feed.disk.Load().isCrowded && r.passingBytes() > r.engine.Stats().IndexBytes/worthASave {
		r.life.attempt("save", func() error { return r.keeper.save(r.life.ctx) })
	}
}

// keepFindingOwners keeps the holdings of a crowded disk's replicas, until ctx ends.
func (f *feed) keepFindingOwners(ctx context.Context) {
	for pause := spaceEvery; wait.Sleep(ctx, pause); {
		began := time.Now()
		for r := range f.openReplicas() {
			if !f.disk.Load().isCrowded {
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

// describeDisk completes a report. The free space of a crowded disk is from the moment that
// its folders were measured, since a merge moves bytes from the one figure to the other.
func (n *Node) describeDisk(report *wire.NodeReport) {
	audited := n.disk.Load()
	if audited.isCrowded {
		report.FreeBytes = new(audited.free - min(audited.free, n.builtSince(audited)))
	} else if free, _, err := diskSpace(n.Dir); err == nil {
		report.FreeBytes = &free
	}
	report.BuildingBytes, report.SetAsideBytes, report.LoopbackDevice = audited.building, audited.setAside, audited.loopbackDevice
	for _, waiting := range n.account.Waits(time.Now()) {
		report.RoomWaits = append(report.RoomWaits, &wire.RoomWait{Work: string(waiting.Work), Bytes: uint64(waiting.Bytes)})
	}
}

// builtSince returns what the replicas that have opened since an audit have written since. The leader no longer expects that of them.
func (n *Node) builtSince(audited *diskState) (bytes uint64) {
	for r := range n.openReplicas() {
		if !audited.open[r.number] {
			written := r.engine.Stats().WrittenBytes()
			bytes += written - min(written, audited.building[r.number])
		}
	}
	return bytes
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

func folderBytes(dir string) uint64 { return bytesOfFiles(dir, func(fs.FileInfo) bool { return true }) }

// unsharedBytes leaves out the files that have another name too.
func unsharedBytes(dir string) uint64 {
	return bytesOfFiles(dir, func(file fs.FileInfo) bool {
		stat, ok := file.Sys().(*syscall.Stat_t)
		return !ok || stat.Nlink == 1
	})
}

// bytesOfFiles passes over files that go while it looks.
func bytesOfFiles(dir string, counts func(fs.FileInfo) bool) (size uint64) {
	_ = filepath.Walk(dir, func(_ string, file fs.FileInfo, err error) error {
		if err == nil && file.Mode().IsRegular() && counts(file) {
			size += uint64(file.Size())
		}
		return nil
	})
	return size
}
