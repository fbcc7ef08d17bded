package state

import (
	"errors"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/proto"

	"github.com/spur-search/spur/internal/base/sharding"
	"github.com/spur-search/spur/internal/cluster/catalog/state/checkpoints"
	"github.com/spur-search/spur/internal/cluster/catalog/state/damage"
	"github.com/spur-search/spur/internal/cluster/catalog/state/embargo"
	"github.com/spur-search/spur/internal/cluster/catalog/state/identity"
	"github.com/spur-search/spur/internal/cluster/catalog/state/lineage"
	"github.com/spur-search/spur/internal/cluster/catalog/state/objects"
	"github.com/spur-search/spur/internal/cluster/catalog/state/origins"
	"github.com/spur-search/spur/internal/cluster/catalog/state/placement"
	"github.com/spur-search/spur/internal/cluster/catalog/state/pushqueue"
	"github.com/spur-search/spur/internal/cluster/catalog/state/readerlists"
	"github.com/spur-search/spur/internal/cluster/catalog/state/refiling"
	"github.com/spur-search/spur/internal/cluster/catalog/state/repos"
	"github.com/spur-search/spur/internal/cluster/catalog/state/rows"
	"github.com/spur-search/spur/internal/cluster/catalog/state/scope"
	"github.com/spur-search/spur/internal/cluster/catalog/state/watches"
	"github.com/spur-search/spur/internal/index/access"
	"github.com/spur-search/spur/internal/wire"
)

// moment is all that is kept in memory about one epoch. It never changes, so
// readers and Apply don't wait for each other.
type moment struct {
	meta      *wire.Meta
	layout    *wire.Map
	backlog   pushqueue.Backlog
	pushRates pushqueue.Rates
	// embargoes and refilings run from the snapshot horizon on.
	embargoes  embargo.Index
	refilings  refiling.Index
	damage     damage.Index
	changes    repos.ChangeLog
	spread     sharding.Spread
	catchingUp bool
	// issued is when readers were first given it.
	issued time.Time
}

// edition is a moment with the rows as they were then.
type edition struct {
	moment
	rows *pebble.Snapshot
	memo scope.Memo
	held objects.Memo
	// users counts its readers, and one more while it is the newest.
	users atomic.Int32
}

func (e *edition) release() {
	if e.users.Add(-1) == 0 {
		_ = e.rows.Close() // It can't fail.
	}
}

// issue publishes the database as it now stands to readers.
func (s *State) issue(m moment) {
	m.backlog, m.pushRates = s.pushes.Snapshot(m.meta)
	m.issued = time.Now()
	m.changes.Trim()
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

// View is the state at one epoch, with a field for each package that others read. Its methods, and those of its fields,
// return zero values once the database has failed. Read then returns the failure.
type View struct {
	Checkpoints checkpoints.View
	Damage      damage.View
	Identity    identity.View
	Lineage     lineage.View
	Objects     objects.View
	Origins     origins.View
	Placement   placement.View
	Refilings   refiling.View
	Repos       repos.View
	Search      scope.View
	Watches     watches.View

	lists     readerlists.View
	embargoes embargo.View

	state   *State
	edition *edition
	rows    rows.Reader
	meta    *wire.Meta
	backlog *pushqueue.Backlog
	// table may be ahead of the View.
	table *access.Table
}

// bind makes the views of all packages, at a position of v's edition.
func (v *View) bind(meta *wire.Meta) {
	s, e, r := v.state, v.edition, &v.rows
	v.meta, v.backlog, v.table = meta, &e.backlog, s.table
	v.Lineage = lineage.NewView(r, meta, s.table)
	v.Identity = identity.NewView(r, meta, e.issued, s.teamCache)
	v.Watches = watches.NewView(r, &v.Identity)
	v.lists = readerlists.NewView(r, meta, s.lists)
	v.Repos = repos.NewView(r, meta, e.changes)
	v.Origins = origins.NewView(meta, &v.Repos)
	v.Objects = objects.NewView(r, meta, &v.Repos, &e.held)
	v.Checkpoints = checkpoints.NewView(r, meta, v.backlog, &v.Objects)
	v.Damage = damage.NewView(r, meta, e.damage, &v.Repos, &v.Objects)
	v.Placement = placement.NewView(r, meta, e.layout, &v.Checkpoints, &v.Damage)
	v.Refilings = refiling.NewView(meta, e.refilings, s.table, &v.Repos, &v.lists)
	v.embargoes = embargo.NewView(e.embargoes)
	v.Search = scope.NewView(scope.Sources{
		Rows: r, Meta: meta, Issued: e.issued, Backlog: v.backlog, PushRates: e.pushRates, Memo: &e.memo, Table: s.table, Census: s.census, Mirrors: s.mirrors, Awaited: s.awaited,
		Lineage: &v.Lineage, Identity: &v.Identity, Lists: &v.lists, Repos: &v.Repos,
		Damage: &v.Damage, Refilings: &v.Refilings, Embargoes: &v.embargoes, Spread: e.spreadAt(meta),
	})
}

// Meta returns the position and counters. The caller must not change them.
func (v *View) Meta() *wire.Meta { return v.meta }

// Showing advances v's visible epoch, for when a later entry that v doesn't include has made that
// epoch visible. v must include the epoch itself.
func (v *View) Showing(visible uint64) *View {
	if visible > v.meta.Visible {
		meta := proto.CloneOf(v.meta)
		meta.Visible = visible
		v.bind(meta)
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
	v := &View{state: s, edition: e, rows: rows.NewReader(e.rows)}
	v.bind(e.meta)
	err := f(v)
	if v.rows.Err() != nil {
		s.damaged.Store(true)
	}
	if s.damaged.Load() {
		return errors.Join(ErrDamaged, v.rows.Err())
	}
	if s.table.Horizon() > v.meta.Visible {
		return errOvertaken
	}
	return err
}
