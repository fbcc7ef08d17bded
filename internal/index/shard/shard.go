// Package shard is one replica of one shard: its content and its locations. Package scan searches it.
//
// All that a search reads is immutable and hangs off a version, which Stage, Apply and merges
// replace whole. So a search takes no lock while it works, and sees a step entirely or not at
// all. Its answer depends only on the log, the epochs and the request: never on how content
// was staged, merged or restored.
//
// The folder is a cache. After a crash, Open gives the last Save. No byte of it is used before
// package disk has checked it, and damage is an ErrDamaged.
package shard

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/spur-search/spur/internal/base/blob"
	"github.com/spur-search/spur/internal/index/access"
	"github.com/spur-search/spur/internal/index/disk"
	"github.com/spur-search/spur/internal/index/locations"
	"github.com/spur-search/spur/internal/index/scan"
	"github.com/spur-search/spur/internal/search/edition"
	"github.com/spur-search/spur/internal/wire"
)

var (
	// ErrDamaged marks a replica that must be restored from a checkpoint.
	ErrDamaged = disk.ErrDamaged
	// ErrClosed is the error of any call after Close.
	ErrClosed = errors.New("the shard is closed")
	// ErrEpoch means that the replica hasn't reached an epoch, or may have collected what was live then.
	ErrEpoch = errors.New("the shard can't answer for that epoch")
)

// Position is the last log entry that a replica has applied.
type Position struct {
	Cluster     string
	Shard       uint32
	Epoch, Hash uint64
}

// Stats describes what a replica stores, which includes dead content until it is collected.
type Stats struct {
	Blobs, ContentBytes, IndexBytes uint64
	Segments, Runs                  int
	// TableBytes stands for the memory that grows with its files, and that no cache can give back: see locations.Run.Price. It leaves out staged pushes.
	TableBytes uint64
	// OutdatedBytes is the content that has yet to be indexed again since an upgrade. Unsearchable says
	// that some is older than the release before, so the replica answers no search.
	OutdatedBytes uint64
	Unsearchable  bool
	// Merging means that a merge is running, or is due once the shard has been quiet for a while.
	Merging bool
}

// progress is what Apply moves on, besides the version.
type progress struct {
	Position
	// Horizon is the log's: no push depends on what died at or before it.
	Horizon uint64
	// Floor is the oldest epoch for which the runs hold exact Words. It passes Horizon when
	// a replica catches up from behind the access table's horizon, or is salvaged.
	Floor uint64
	// LastPush is the newest push accepted. One up to it that isn't pending is over.
	LastPush uint64
}

// hasGap reports whether the runs are in doubt for some epochs that the log still keeps. A salvage drops
// their locations, and a push may yet name content that was live then.
func (p *progress) hasGap() bool { return p.Horizon < p.Floor }

// Shard is one replica. Its methods are safe for concurrent use, but Apply has one caller.
type Shard struct {
	dir    disk.Path
	table  *access.Table
	budget *mergeBudget
	now    func() time.Time // only schedules merges

	// Locks are taken in this order.
	saving sync.Mutex
	// write orders all changes. It is never held across indexing, a Save or a large merge.
	write sync.Mutex
	// mu is held only to read or replace the fields under it. Replacing them needs write too.
	mu       sync.Mutex
	current  *version // nil once closed
	former   former
	progress progress
	pending  map[uint64]*wire.Push
	// unprepared sums up preparations.
	unprepared Unprepared

	// Under write.
	pins         map[blob.ID]int // counts the staged pushes' pins
	staged       map[uint64]*stagedPush
	awaiting     map[uint64]*stagedPush // those of staged that have lacked content
	preparations []*preparation
	changed      time.Time // when content or locations last came
	copied       time.Time // when a merge of segments last began
	lastSearch   time.Time // as of the last look at searched
	auditDue     bool      // blobs may have lost their last location
	// chained has the filing that a repository's files keep, if its refiling follows another at once or is postponed. Its pushes go before that refiling.
	chained map[uint32]locations.Filing
	// demotionsDue says that many docs may rank worse than their segments know. refiled counts towards that.
	demotionsDue bool
	refiled      int
	hugePushes   int // counts those among staged
	holds        int // see HoldContent
	blobHolds    []*blobHold

	// keepsOnly is set while Cut has the shard. Merges then drop all other blobs.
	keepsOnly func(blob.ID) bool

	lastSave *manifestFile // under saving
	pushed   atomic.Int64  // see Saved.Pushed
	searched atomic.Bool
	// largeStages counts the calls of Stage that are at work on a large push of one bundle.
	largeStages atomic.Int32
	// mergingBuffered says that a small push is in mergeBuffered.
	mergingBuffered atomic.Bool
	reindexed       atomic.Uint64 // the bytes done of the outdated segment that is being merged
	unsettled       atomic.Bool   // Stats.Merging, as of the last change or call of Maintain

	closing context.Context
	cancel  context.CancelFunc
	calls   sync.WaitGroup // that may write to the folder
}

// Position returns the last step applied.
func (s *Shard) Position() Position {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.progress.Position
}

// Pending returns the pushes that are accepted and unpublished as of Position, oldest first.
// After Open, each must be staged again.
func (s *Shard) Pending() []*wire.Push {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.SortedFunc(maps.Values(s.pending), func(a, b *wire.Push) int { return cmp.Compare(a.Seq, b.Seq) })
}

// Stats returns the replica's sizes.
func (s *Shard) Stats() (stats Stats) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.current != nil {
		stats = s.current.stats
		stats.Merging = s.unsettled.Load() || s.current.outdated
		if s.current.outdated {
			stats.OutdatedBytes = max(1, stats.OutdatedBytes-min(stats.OutdatedBytes, s.reindexed.Load()))
		}
	}
	return stats
}

// touch notes that content or locations have come. The caller holds write.
func (s *Shard) touch() {
	s.changed = s.now()
	s.unsettled.Store(true)
}

// snapshot is a version with the progress that it had. Its holder must release it.
type snapshot struct {
	*version
	progress
	table *access.Table
}

func (s *Shard) snapshot() (snapshot, error) { return s.snapshotAt(latest) }

// Snapshot implements scan.Replica.
func (s *Shard) Snapshot(view *wire.View) (scan.Snapshot, error) {
	s.searched.Store(true)
	snap, err := s.snapshotAt(view.GetContentEpoch())
	if err != nil {
		return scan.Snapshot{}, err
	}
	// An outdated segment has only the definitions of the previous edition.
	if snap.stats.Unsearchable || snap.outdated && edition.Of(view.GetFormat()) == edition.Current {
		snap.Release()
		return scan.Snapshot{}, ErrEpoch
	}
	given := scan.Snapshot{Shard: snap.Shard, ContentBytes: snap.stats.ContentBytes}
	given.Stack, given.Table = snap.defaultStack, snap.table
	if view.GetRefs() == nil {
		given.Contents, given.Masks, given.Holder = snap.placed, snap.placedMasks, searched{snap}
		given.Outlines = &snap.outlines
	} else {
		given.Contents, given.Masks, given.Holder = snap.searchable, snap.masks, snap
	}
	return given, nil
}

// searched is a snapshot as a search of default branches has it, without the segments that are only staged or only on refs.
type searched struct{ snapshot }

// Find implements scan.Holder.
func (s searched) Find(id blob.ID) (index int, doc uint32, ok bool) {
	for i := range s.contents {
		if !s.masks.IsOnDefaults(i) {
			continue
		}
		if doc, ok := s.contents[i].Find(id); ok && !s.contents[i].isDropping(doc) {
			return index, doc, true
		}
		index++
	}
	return 0, 0, false
}

// Answers implements scan.Holder.
func (s snapshot) Answers(content, access uint64) bool {
	return max(content, access) <= s.Epoch && content >= max(s.Horizon, s.Floor, s.table.Horizon())
}

// call runs f with a context that Close cancels, and makes Close wait for it.
func (s *Shard) call(ctx context.Context, f func(context.Context) error) error {
	s.mu.Lock()
	if s.closing.Err() != nil {
		s.mu.Unlock()
		return ErrClosed
	}
	s.calls.Add(1)
	s.mu.Unlock()
	defer s.calls.Done()

	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(s.closing, cancel)()
	err := locations.Guard(func() error { return f(ctx) })
	if err == nil {
		return nil
	}
	snap, _ := s.snapshot() // Close waits for this call.
	defer snap.Release()
	return snap.stack.Diagnose(err)
}

// Close stops background work and frees the replica, without saving. Searches that have
// begun still finish. The folder may be opened again or removed once it returns.
func (s *Shard) Close() error {
	s.mu.Lock()
	s.cancel()
	s.mu.Unlock()
	s.calls.Wait()

	s.write.Lock()
	defer s.write.Unlock()
	for seq := range s.staged {
		s.unstage(seq)
	}
	s.dropPreparations(func(*preparation) bool { return true })
	s.setFormer(former{})
	s.mu.Lock()
	v := s.current
	s.current = nil
	s.mu.Unlock()
	if v != nil {
		v.Release()
	}
	return nil
}
