package state

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/proto"

	"github.com/spur-search/spur/internal/index/access"
	"github.com/spur-search/spur/internal/wire"
)

// keptChanges is about four seconds of peak traffic. A gateway that is idle for longer forgets the names that it knew.
const keptChanges = 4096

// moment is all that is kept in memory about one epoch. It never changes, so
// readers and Apply don't wait for each other.
type moment struct {
	meta      *wire.Meta
	layout    *wire.Map
	backlog   backlog
	pushRates pushRates
	// embargoes and refilings run from the snapshot horizon on.
	embargoes embargoes
	refilings refilings
	damage    damage
	// changes lists each repository row written after the epoch changesAfter, in order.
	changes      []change
	changesAfter uint64
	catchingUp   bool
	// issued is when readers were first given it.
	issued time.Time
}

type change struct {
	epoch uint64
	repo  uint32
}

// edition is a moment with the rows as they were then.
type edition struct {
	moment
	rows *pebble.Snapshot
	memo lagMemo
	// users counts its readers, and one more while it is the newest.
	users atomic.Int32
}

func (e *edition) release() {
	if e.users.Add(-1) == 0 {
		_ = e.rows.Close() // It can't fail.
	}
}

// issue makes the database as it now stands the one that readers get.
func (s *State) issue(m moment) {
	m.backlog, m.issued = s.pushes.backlog, time.Now()
	m.backlog.byRepo = maps.Clone(m.backlog.byRepo)
	m.pushRates = s.pushes.flow.rates(s.pushes.bySeq, m.meta.Cluster.Serving().Len(), m.meta.AgeUs)
	if extra := len(m.changes) - keptChanges; extra > 0 {
		m.changes, m.changesAfter = m.changes[extra:], m.changes[extra-1].epoch
	}
	e := &edition{moment: m, rows: s.db.NewSnapshot()}
	e.users.Store(1)
	if old := s.newest.Swap(e); old != nil {
		old.release()
	}
}

func (s *State) acquire() *edition {
	for {
		e := s.newest.Load()
		if n := e.users.Load(); n > 0 && e.users.CompareAndSwap(n, n+1) {
			return e
		}
	}
}

// View is the state at one epoch. Its methods return zero values once the database
// has failed, and Read then returns the failure.
type View struct {
	moment
	rows
	// These three may be ahead of it. In a txn they are those of the epoch before.
	table   *access.Table
	lists   *listCache
	mirrors *mirrors
	// memo is shared by the readers of an edition. A txn has none.
	memo *lagMemo
	// teamCache is nil in a txn, which reads its own writes.
	teamCache *teamCache
}

// Meta returns the position and counters. The caller must not change them.
func (v *View) Meta() *wire.Meta { return v.meta }

// Showing advances v's visible epoch, for when a later entry that v doesn't include has made that
// epoch visible. v must include the epoch itself.
func (v *View) Showing(visible uint64) *View {
	if visible > v.meta.Visible {
		v.meta = proto.CloneOf(v.meta)
		v.meta.Visible = visible
	}
	return v
}

// Read runs f on the newest epoch that is applied.
func (s *State) Read(f func(*View) error) error {
	s.open.RLock()
	defer s.open.RUnlock()
	if s.closed {
		return errClosed
	}
	e := s.acquire()
	defer e.release()
	v := &View{moment: e.moment, rows: rows{from: e.rows}, table: s.table, lists: s.lists, mirrors: s.mirrors, memo: &e.memo, teamCache: s.teamCache}
	err := f(v)
	if v.err != nil {
		s.damaged.Store(true)
	}
	if s.damaged.Load() {
		return errors.Join(ErrDamaged, v.err)
	}
	if s.table.Horizon() > v.meta.Visible {
		return errOvertaken
	}
	return err
}

// changedAfter lists the repositories whose rows were written after an epoch, if it can.
func (v *View) changedAfter(epoch uint64) (repos []uint32, ok bool) {
	if epoch < v.changesAfter || epoch > v.meta.Epoch {
		return nil, false
	}
	from, _ := slices.BinarySearchFunc(v.changes, epoch+1, func(c change, e uint64) int { return cmp.Compare(c.epoch, e) })
	for _, c := range v.changes[from:] {
		repos = append(repos, c.repo)
	}
	return repos, true
}
