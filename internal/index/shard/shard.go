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
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/spur-search/spur/internal/base/blob"
	"github.com/spur-search/spur/internal/index/access"
	"github.com/spur-search/spur/internal/index/disk"
	"github.com/spur-search/spur/internal/index/scan"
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
	// RunBytes and UnwrittenBytes are the parts of IndexBytes that hold locations, and that are content in memory.
	RunBytes, UnwrittenBytes uint64
	// UnwrittenContent is the part of ContentBytes that is in memory or has no index yet, and UnwrittenRuns that of RunBytes which is in memory.
	UnwrittenContent, UnwrittenRuns uint64
	Segments, Runs                  int
	// Events counts the rows of the runs.
	Events int
	// OutdatedBytes is the content that has yet to be indexed again since an upgrade. Unsearchable says
	// that some is older than the release before, so the replica answers no search.
	OutdatedBytes uint64
	Unsearchable  bool
	// Merging means that a merge is running, or is due once the shard has been quiet for a while.
	Merging bool
}

// Shard is one replica. Its methods, and those of its exported fields, are safe for concurrent use, but Apply has one caller.
//
// It applies the log's steps and gives out snapshots. All other work belongs to one of its fields,
// each of which owns its data, and can reach only fields that come before it.
type Shard struct {
	state state
	clock clock
	maker partMaker
	// Folder saves the shard, and checks its files.
	Folder Folder
	// Retention keeps content that has no location.
	Retention Retention
	// Upgrade shares with twins the work of indexing again what an earlier release stored.
	Upgrade  Upgrader
	policy   policy
	merger   merger
	preparer preparer
	// Staging indexes pushes before the log publishes them.
	Staging Stager
	// Repair takes content from other copies, and gives it to them.
	Repair Repairer

	holdings atomic.Pointer[holdingsSample]
	deadRows atomic.Pointer[deadRowsSample]
}

func newShard(dir disk.Path, table *access.Table) *Shard {
	s := &Shard{clock: clock{time.Now}}
	s.state = state{table: table, current: newVersion(nil, nil), pending: map[uint64]*wire.Push{}}
	s.state.closing, s.state.cancel = context.WithCancel(context.Background())
	s.maker = partMaker{dir: dir, clock: &s.clock, state: &s.state}
	s.Folder = Folder{state: &s.state, dir: dir, lastSave: &manifestFile{}}
	s.Retention = Retention{state: &s.state, pins: map[blob.ID]int{}}
	s.policy = policy{state: &s.state, clock: &s.clock, changed: time.Now(), largestMerge: largestMerge}
	s.Upgrade = Upgrader{state: &s.state, maker: &s.maker}
	s.merger = merger{state: &s.state, upgrader: &s.Upgrade, maker: &s.maker, retention: &s.Retention, policy: &s.policy, budget: processBudget}
	s.preparer = preparer{state: &s.state}
	s.Staging = Stager{
		state: &s.state, maker: &s.maker, retention: &s.Retention, policy: &s.policy, merger: &s.merger, preparer: &s.preparer,
		staged: map[uint64]*stagedPush{}, awaiting: map[uint64]*stagedPush{},
	}
	s.Repair = Repairer{state: &s.state, folder: &s.Folder, stager: &s.Staging}
	return s
}

// clock only schedules merges. Tests replace its function.
type clock struct{ now func() time.Time }

// Position returns the last step applied.
func (s *Shard) Position() Position {
	s.state.mu.Lock()
	defer s.state.mu.Unlock()
	return s.state.progress.Position
}

// Pending returns the pushes that are accepted and unpublished as of Position, oldest first.
// After Open, each must be staged again.
func (s *Shard) Pending() []*wire.Push { return s.state.pendingPushes() }

// Stats returns the replica's sizes.
func (s *Shard) Stats() (stats Stats) {
	s.state.mu.Lock()
	defer s.state.mu.Unlock()
	if s.state.current != nil {
		stats = s.state.current.stats
		stats.Merging = s.policy.unsettled.Load() || s.state.current.outdated
		if s.state.current.outdated {
			stats.OutdatedBytes = max(1, stats.OutdatedBytes-min(stats.OutdatedBytes, s.merger.reindexed.Load()))
		}
	}
	return stats
}

// Snapshot implements scan.Replica.
func (s *Shard) Snapshot(view *wire.View) (scan.Snapshot, error) {
	s.policy.searched.Store(true)
	snap, err := s.state.snapshotAt(view.GetContentEpoch())
	if err != nil {
		return scan.Snapshot{}, err
	}
	if snap.outdated {
		snap.Release()
		return scan.Snapshot{}, ErrEpoch
	}
	given := scan.Snapshot{Shard: snap.Shard}
	given.Stack, given.Table = snap.defaultStack, snap.table
	switch {
	case view.GetOfHistories():
		given.Holder = snap
		given.Contents, given.Stack, given.Masks = snap.masks.OfHistories(snap.searchable)
	case view.GetRefs() == nil:
		given.Contents, given.Masks, given.Holder = snap.placed, snap.placedMasks, searched{snap}
		given.Outlines = &snap.outlines
	default:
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

// Close stops background work and frees the replica, without saving. Searches that have
// begun still finish. The folder may be opened again or removed once it returns.
func (s *Shard) Close() error {
	s.state.mu.Lock()
	s.state.cancel()
	s.state.mu.Unlock()
	s.state.calls.Wait()

	s.state.write.Lock()
	defer s.state.write.Unlock()
	for seq := range s.Staging.staged {
		s.Staging.unstage(seq)
	}
	s.preparer.drop(func(*preparation) bool { return true })
	s.state.setFormer(former{})
	s.state.mu.Lock()
	v := s.state.current
	s.state.current = nil
	s.state.mu.Unlock()
	if v != nil {
		v.Release()
	}
	return nil
}
