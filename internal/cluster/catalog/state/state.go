// Package state folds the log into the catalog's rows: names, access, commits,
// placement, and which objects are still needed.
//
// Apply is deterministic, so every replica judges each command alike, and the
// database is only a cache of the log. Rows that searches read keep their old
// values back to the snapshot horizon.
package state

import (
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/spur-search/spur/internal/index/access"
	"github.com/spur-search/spur/internal/store/log"
	"github.com/spur-search/spur/internal/wire"
)

// Format is the version of wire.Batch and of the rows.
const Format = 1

var (
	// ErrDamaged means that the database can't be trusted and must be restored.
	ErrDamaged = errors.New("the catalog's database is damaged")
	errClosed  = errors.New("the catalog's database is closed")
)

// State is the catalog at one position of the log. It is safe for concurrent use.
type State struct {
	fs      vfs.FS
	db      *pebble.DB
	damaged atomic.Bool
	lists   *listCache
	// meta is replaced, never changed, so it can be read without the lock.
	meta atomic.Pointer[wire.Meta]

	// mu makes an entry atomic across the database and the fields below.
	mu     sync.RWMutex
	closed bool
	table  *access.Table
	pushes pushes
	layout *wire.Map
	// floors holds the epoch of each shard's older checkpoint.
	floors map[uint32]uint64
}

// Open opens or creates the database in dir.
func Open(fs vfs.FS, dir string) (*State, error) {
	s := &State{fs: fs, table: access.NewTable(), lists: newListCache(), pushes: newPushes(), floors: map[uint32]uint64{}}
	var err error
	if s.db, err = pebble.Open(dir, s.options()); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrDamaged, err)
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
		CacheSize:                  512 << 20,
		MemTableSize:               32 << 20,
		Logger:                     quiet{},
		EventListener:              s.listener(),
		CompactionConcurrencyRange: func() (int, int) { return 1, 4 },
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
	r := &rows{from: s.db}
	meta := &wire.Meta{}
	r.get(metaKey, meta)
	s.meta.Store(meta)
	s.loadAccess(r, meta)
	s.loadLayout(r, meta)
	s.loadFloors(r)
	s.loadPushes(r)
	return r.err
}

// Close waits for readers, and closes the database.
func (s *State) Close() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.closed {
		return nil
	}
	s.closed = true
	return s.db.Close()
}

// Meta returns the position and counters. The caller must not change them.
func (s *State) Meta() *wire.Meta { return s.meta.Load() }

// Position returns the last entry applied.
func (s *State) Position() log.Position { return PositionOf(s.Meta()) }

// PositionOf returns the position that meta was taken at.
func PositionOf(meta *wire.Meta) log.Position {
	p := log.Position{Epoch: meta.Epoch}
	copy(p.Hash[:], meta.Hash)
	return p
}

// View is the state, held still. Its methods return zero values once the database
// has failed, and Read then returns the failure.
type View struct {
	*State
	rows
	meta *wire.Meta
}

// Read runs f between two entries. It holds up the log, so f must be brief.
func (s *State) Read(f func(*View) error) error {
	s.mu.RLock()
	defer s.mu.RUnlock()
	if s.closed {
		return errClosed
	}
	v := &View{State: s, rows: rows{from: s.db}, meta: s.Meta()}
	err := f(v)
	if v.err != nil {
		s.damaged.Store(true)
	}
	if s.damaged.Load() {
		return errors.Join(ErrDamaged, v.err)
	}
	return err
}

// Snapshot writes a checked copy of the database to dir, which must not exist.
// It returns the copy's epoch and files.
func (s *State) Snapshot(dir string) (epoch uint64, files []string, err error) {
	// Pebble's copy is consistent by itself, so the log needn't wait for its syncs.
	if err := s.db.Checkpoint(dir, pebble.WithFlushedWAL()); err != nil {
		return 0, nil, err
	}
	// Damage that no read has met yet must not get into the store, where it would outlive this disk.
	copied, err := pebble.Open(dir, &pebble.Options{FS: s.fs, ReadOnly: true, Logger: quiet{}, EventListener: s.listener()})
	if err != nil {
		return 0, nil, fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	r, meta := &rows{from: copied}, &wire.Meta{}
	r.get(metaKey, meta)
	for range r.between(nil, nil) { //nolint:revive // Reading checks each block's checksum.
	}
	if err := errors.Join(r.err, copied.Close()); err != nil {
		return 0, nil, err
	}
	files, err = s.fs.List(dir)
	return meta.Epoch, slices.DeleteFunc(files, func(name string) bool { return name == "LOCK" }), err
}

func (s *State) listener() *pebble.EventListener {
	return &pebble.EventListener{DataCorruption: func(info pebble.DataCorruptionInfo) {
		slog.Error("catalog database damaged", "file", info.Path, "error", info.Details)
		s.damaged.Store(true)
	}}
}

// AccessPages copies the access table.
func (s *State) AccessPages() []*wire.AccessPage { return s.table.Pages() }

// Apply folds in the next entry, and returns the results of its commands. date
// turns the entry's stamp into a time on this process's clock, by which lag is measured.
// After an error the State must be closed.
func (s *State) Apply(entry log.Entry, date func(stamp time.Time) time.Time) (map[string]*wire.Result, error) {
	batch := &wire.Batch{}
	if err := batch.UnmarshalVT(entry.Payload); err != nil {
		return nil, fmt.Errorf("log entry %d: %w", entry.Epoch, err)
	}
	if batch.Format != Format {
		return nil, fmt.Errorf("log entry %d has format %d: upgrade this catalog", entry.Epoch, batch.Format)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.closed {
		return nil, errClosed
	}
	if p := s.Position(); entry.Epoch != p.Epoch+1 || entry.Parent != p.Hash {
		return nil, fmt.Errorf("entry %d after %d: %w", entry.Epoch, p.Epoch, log.ErrForked)
	}
	t := s.begin(entry, batch, date(time.UnixMilli(batch.TimeMs)))
	defer t.writes.Close()
	results := t.run()
	if t.err != nil || s.damaged.Load() {
		s.damaged.Store(true)
		return nil, errors.Join(ErrDamaged, t.err)
	}
	// No sync: a lost tail is replayed from the log.
	if err := t.writes.Commit(pebble.NoSync); err != nil {
		s.damaged.Store(true)
		return nil, errors.Join(ErrDamaged, err)
	}
	s.table.Apply(t.update)
	s.meta.Store(t.meta)
	return results, nil
}
