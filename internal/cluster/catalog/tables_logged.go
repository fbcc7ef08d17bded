package catalog

import (
	"maps"
	"slices"
	"time"

	"github.com/spur-search/spur/internal/cluster/catalog/state"
	"github.com/spur-search/spur/internal/cluster/catalog/state/pushqueue"
	"github.com/spur-search/spur/internal/wire"
)

// A push needs no shard, so a leader must know the room of processes that it has never heard. The log keeps that for it.

const (
	// A process's room is logged again once it has changed by one part in loggedPrecision.
	loggedPrecision = 16
	// mostLoggedBytes of an entry go to that. The rest follows in the next ones.
	mostLoggedBytes = 8 << 10
)

// recallTables begins a term.
func (r *replica) recallTables(now time.Time) {
	_ = r.follower.Read(func(v *state.View) error { // It fails only once the replica has ended.
		r.tables.recall(now, v.Placement.Rooms(), v.Pending())
		r.tables.unknown.beginTerm(now, v.Placement.Map(), v.Placement.Rooms())
		return nil
	})
}

// recall puts what the log has in place of what an earlier term has left.
func (t *tableRoom) recall(now time.Time, logged map[string]*wire.ProcessRoom, pending map[uint32][]*pushqueue.Pending) {
	t.mu.Lock()
	defer t.mu.Unlock()
	maps.DeleteFunc(t.promises, func(_ string, p *promise) bool { return p.submits == 0 })
	t.promised, t.reserved, t.inherited = growth{}, nil, nil
	t.reviewInherited(now, pending)
	t.logged, t.processes = logged, map[string]*processRoom{}
	for name, row := range logged {
		p := &processRoom{
			limit: row.Limit, bytes: row.Bytes, passing: row.Passing, forOthers: map[uint32]uint64{}, shards: row.Shards,
			missed: row.Bytes - row.Left, reserved: map[string]uint64{}, assured: row.Left, admitted: t.admitted,
		}
		for _, owner := range row.ForOthers {
			p.forOthers[owner.Id] = owner.Bytes
		}
		for _, owner := range row.Reserved {
			p.reserved[owner.Name] = owner.Bytes
		}
		t.processes[name] = p
	}
	t.findLeast()
}

// follow takes the log's newest rows, so that what a failed entry had is logged again.
func (t *tableRoom) follow(now time.Time, layout *wire.Map, logged map[string]*wire.ProcessRoom) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.logged = logged
	t.forgetUnplaced(now, layout)
}

// unlogged returns the rows for the next entry. They allow for all pushes that have been admitted, and so for that entry's.
func (t *tableRoom) unlogged(now time.Time) (rows []*wire.ProcessRoom) {
	t.mu.Lock()
	defer t.mu.Unlock()
	size := 0
	for name, p := range t.processes {
		if left := t.unpromised(p); size < mostLoggedBytes && p.outdates(now, t.logged[name], left) {
			row := p.row(name, left)
			rows, size = append(rows, row), size+row.SizeVT()
			t.logged[name], p.lastLogged = row, now
		}
	}
	for name := range t.logged {
		if size < mostLoggedBytes && t.processes[name] == nil {
			row := &wire.ProcessRoom{Name: name}
			rows, size = append(rows, row), size+row.SizeVT()
			delete(t.logged, name)
		}
	}
	return rows
}

// outdates reports whether a row must be replaced. Only a loss of room is urgent, so the blur of reports adds few rows.
func (p *processRoom) outdates(now time.Time, row *wire.ProcessRoom, left uint64) bool {
	if row == nil {
		return true
	}
	slack := row.Left / loggedPrecision
	if now.Sub(p.lastLogged) < weighedAfter {
		return left < row.Left-slack
	}
	differ := func(a, b uint64) bool { return max(a, b)-min(a, b) > slack }
	return differ(left, row.Left) || differ(p.bytes, row.Bytes) || differ(p.passing, row.Passing) || !slices.Equal(p.shards, row.Shards) ||
		differ(largestOf(p.forOthers), largestIn(row.ForOthers)) || differ(largestOf(p.reserved), largestIn(row.Reserved))
}

func largestIn(owners []*wire.OwnerRoom) (largest uint64) {
	for _, owner := range owners {
		largest = max(largest, owner.Bytes)
	}
	return largest
}

func (p *processRoom) row(name string, left uint64) *wire.ProcessRoom {
	row := &wire.ProcessRoom{Name: name, Shards: p.shards, Limit: p.limit, Bytes: p.bytes, Passing: p.passing, Left: left}
	for id, bytes := range p.forOthers {
		row.ForOthers = append(row.ForOthers, &wire.OwnerRoom{Id: id, Bytes: bytes})
	}
	for owner, bytes := range p.reserved {
		row.Reserved = append(row.Reserved, &wire.OwnerRoom{Name: owner, Bytes: bytes})
	}
	return row
}
