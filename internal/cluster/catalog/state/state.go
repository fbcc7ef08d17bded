// Package state folds the log into the catalog's rows.
//
// Apply is deterministic, so every replica judges each command alike, and the database is only a cache of the log. Rows
// that searches read keep their old values back to the snapshot horizon.
//
// Each table belongs to one of the packages below this one. Such a package has a View, which reads one epoch, and a Txn,
// which makes one entry's changes. A package uses only the packages above it in this list:
//
//	rows, fold            the database, and the entry that is being applied
//	audienceset           sets of repositories in memory, by who may read them
//	lineage               which history this is
//	identity              tokens, sessions and teams
//	watches               users' saved queries
//	readerlists           lists of readers
//	repos, origins        repositories, refs and names, and the rules on their sources
//	pushqueue             pending pushes
//	objects, checkpoints  how long objects in the store must live
//	damage                repositories that have lost data
//	placement             shard processes, replicas and splits
//	refiling, embargo     when a change of access reaches new readers
//	audiences             access words, and the indexes by who may read
//	syncs                 the reports of syncs
//	awaited               the histories that are withheld or trail, in memory
//	scope                 what one caller may see of one snapshot
//
// This package sets the order of an entry's steps, and has the commands that change several packages' tables at once:
// pushes, changes of settings and deletions.
package state

import (
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/spur-search/spur/internal/cluster/catalog/state/audiences"
	"github.com/spur-search/spur/internal/cluster/catalog/state/awaited"
	"github.com/spur-search/spur/internal/cluster/catalog/state/checkpoints"
	"github.com/spur-search/spur/internal/cluster/catalog/state/damage"
	"github.com/spur-search/spur/internal/cluster/catalog/state/embargo"
	"github.com/spur-search/spur/internal/cluster/catalog/state/fold"
	"github.com/spur-search/spur/internal/cluster/catalog/state/identity"
	"github.com/spur-search/spur/internal/cluster/catalog/state/placement"
	"github.com/spur-search/spur/internal/cluster/catalog/state/pushqueue"
	"github.com/spur-search/spur/internal/cluster/catalog/state/readerlists"
	"github.com/spur-search/spur/internal/cluster/catalog/state/refiling"
	"github.com/spur-search/spur/internal/cluster/catalog/state/repos"
	"github.com/spur-search/spur/internal/cluster/catalog/state/rows"
	"github.com/spur-search/spur/internal/cluster/catalog/state/syncs"
	"github.com/spur-search/spur/internal/index/access"
	"github.com/spur-search/spur/internal/store/log"
	"github.com/spur-search/spur/internal/wire"
)

var (
	// ErrDamaged means that the database can't be trusted and must be restored.
	ErrDamaged = rows.ErrDamaged
	errClosed  = errors.New("the catalog's database is closed")
	// errOvertaken means that a read stalled for as long as snapshots are kept.
	errOvertaken = errors.New("the snapshot horizon has passed this read")
)

var metaKey = rows.In(rows.TableMeta)

// State is the catalog at one position of the log. It is safe for concurrent use,
// but Apply has one caller at a time.
type State struct {
	fs        vfs.FS
	guard     *rows.FullDiskGuard
	db        *pebble.DB
	damaged   atomic.Bool
	table     *access.Table
	census    *audiences.Census
	lists     *readerlists.Cache
	teamCache *identity.TeamCache
	mirrors   *syncs.Index
	awaited   *awaited.Index
	newest    atomic.Pointer[edition]

	// open is held for reading by all who use the database.
	open   sync.RWMutex
	closed bool

	// Only Apply uses these. floors holds the epoch of each shard's older checkpoint.
	pushes *pushqueue.Queue
	floors map[uint32]uint64
	// rowsRead sums the work of all entries.
	rowsRead int
}

// Open opens or creates the database in dir. Unless it can show that the database
// is whole, it fails: with ErrDamaged if the fault is in the files themselves.
func Open(fs vfs.FS, dir string) (*State, error) {
	s := &State{fs: fs, guard: rows.NewFullDiskGuard(fs, dir), lists: readerlists.NewCache()}
	var err error
	if s.db, err = rows.OpenPebble(s.guard, s.options()); err != nil {
		return nil, err
	}
	if err := s.load(); err != nil {
		return nil, errors.Join(err, s.db.Close())
	}
	return s, nil
}

func (s *State) options() *pebble.Options {
	options := &pebble.Options{
		FS:                 s.fs,
		FormatMajorVersion: pebble.FormatValueSeparation,
		// Room for the index and filter blocks of 40 M repositories. It fills only as needed.
		CacheSize:    512 << 20,
		MemTableSize: 32 << 20,
		// An import fills one every two seconds. At the default of two, entries and searches stop whenever a flush takes longer.
		MemTableStopWritesThreshold: 6,
		Logger:                      quiet{},
		EventListener:               s.listener(),
		CompactionConcurrencyRange:  func() (int, int) { return 1, 4 },
	}
	options.Levels[0].FilterPolicy = bloom.FilterPolicy(10)
	options.TargetFileSizes[0] = 8 << 20 // Few files keep a checkpoint's listing small.
	return options
}

// quiet keeps Pebble's errors, and drops its progress notes.
type quiet struct{}

func (quiet) Infof(string, ...any) {}
func (quiet) Errorf(format string, args ...any) {
	slog.Error("pebble: " + fmt.Sprintf(format, args...))
}

// Fatalf reports a failed write, such as on a full disk. Pebble must not go on after one.
func (quiet) Fatalf(format string, args ...any) { panic("pebble: " + fmt.Sprintf(format, args...)) }

// load rebuilds all that is kept in memory.
func (s *State) load() error {
	r := new(rows.NewReader(s.db))
	meta, err := proveWhole(r)
	if err != nil {
		return err
	}
	s.teamCache = identity.NewTeamCache(meta.Epoch)
	s.table = audiences.LoadTable(r, meta)
	s.census = audiences.LoadCensus(r, s.table)
	s.mirrors, s.floors, s.pushes = syncs.Load(r, meta, s.table), checkpoints.LoadFloors(r), pushqueue.Load(r)
	m := moment{meta: meta, layout: placement.Load(r, meta), embargoes: embargo.Load(r), refilings: refiling.Load(r), damage: damage.Load(r), changes: repos.NewChangeLog(meta.Epoch)}
	m.spread = loadSpread(r)
	s.awaited = awaited.Load(r, new(repos.NewView(r, meta, m.changes)), meta, s.table)
	if r.Err() == nil {
		s.issue(m)
	}
	return r.Err()
}

// Close waits for readers, and closes the database.
func (s *State) Close() error {
	s.guard.StopWaiting()
	s.open.Lock()
	defer s.open.Unlock()
	if s.closed {
		return nil
	}
	s.closed = true
	s.newest.Load().release()
	return s.db.Close()
}

// Meta returns the position and counters. The caller must not change them.
func (s *State) Meta() *wire.Meta { return s.newest.Load().meta }

// Position returns the last entry applied.
func (s *State) Position() log.Position { return fold.PositionOf(s.Meta()) }

func (s *State) listener() *pebble.EventListener {
	return &pebble.EventListener{
		DataCorruption: func(info pebble.DataCorruptionInfo) {
			slog.Error("catalog database damaged", "file", info.Path, "error", info.Details.Error())
			s.damaged.Store(true)
		},
		WriteStallBegin: func(info pebble.WriteStallBeginInfo) {
			slog.Warn("the catalog's entries are waiting for its disk", "reason", info.Reason)
		},
	}
}

// Access returns the access table, which the caller must not change.
func (s *State) Access() *access.Table { return s.table }

// Apply folds in the next entry, and returns the results of its commands. date
// turns the entry's stamp into a time on this process's clock, by which lag is measured.
// After an error the State must be closed.
func (s *State) Apply(entry log.Entry, date func(stamp time.Time) time.Time) (map[string]*wire.Result, error) {
	batch := &wire.Batch{}
	if err := batch.UnmarshalVT(entry.Payload); err != nil {
		return nil, fmt.Errorf("log entry %d: %w", entry.Epoch, err)
	}
	if err := checkFormat(entry.Epoch, batch, s.Meta()); err != nil {
		return nil, err
	}
	s.open.RLock()
	defer s.open.RUnlock()
	if s.closed {
		return nil, errClosed
	}
	if p := s.Position(); epochBefore(entry, batch) != p.Epoch || entry.Parent != p.Hash {
		return nil, fmt.Errorf("entry %d after %d: %w", entry.Epoch, p.Epoch, log.ErrForked)
	}
	t := s.begin(entry, batch, date(time.UnixMilli(batch.TimeMs)))
	defer t.rows.Close()
	results := t.fold()
	histories := s.awaited.EditsOf(t.entry, &t.repos.View)
	s.rowsRead += t.rows.Reads()
	if t.rows.Err() != nil || s.damaged.Load() {
		s.damaged.Store(true)
		return nil, errors.Join(ErrDamaged, t.rows.Err())
	}
	if err := t.rows.Commit(); err != nil {
		s.damaged.Store(true)
		return nil, errors.Join(ErrDamaged, err)
	}
	s.census.Apply(t.entry.Update)
	t.syncs.Publish(s.mirrors)
	s.awaited.Apply(t.entry, histories)
	t.lists.Publish()
	s.teamCache.Apply(entry.Epoch, t.rows.WrittenKeys())
	s.issue(t.moment())
	return results, nil
}

// epochBefore returns the epoch that an entry follows. Only a recovery's skips any.
func epochBefore(entry log.Entry, batch *wire.Batch) uint64 {
	if batch.Generation != nil {
		return batch.Generation.After
	}
	return entry.Epoch - 1
}

// Sync returns once all that was applied before the call would outlive this process, or a power cut.
func (s *State) Sync() error {
	s.open.RLock()
	defer s.open.RUnlock()
	if s.closed {
		return errClosed
	}
	if err := s.db.LogData(nil, pebble.Sync); err != nil {
		return errors.Join(ErrDamaged, err)
	}
	return nil
}
