package state

import (
	"encoding/binary"
	"slices"
)

// jumpFormat is the first in which the snapshot horizon may go ahead of its chores.
const jumpFormat = 6

// moveHorizons takes the leader's horizons as far as is safe, and does what falls due.
func (t *txn) moveHorizons() {
	t.moveObjectHorizon()
	if t.batch.SnapshotHorizon == 0 {
		return
	}
	moved := t.moveSnapshotHorizon(t.doChore)
	if moved {
		t.expireTokens(t.surelyPassed(), maxExpired)
	}
	t.moveMembershipHorizon()
	t.sweepRosters()
	t.sweepLists()
	t.moveLogFloor()
	t.moveBundleHorizon()
}

func (t *txn) moveObjectHorizon() {
	t.meta.ObjectHorizon = max(t.meta.ObjectHorizon, min(t.batch.ObjectHorizon, t.meta.Epoch))
}

// moveSnapshotHorizon has the chores done that it passes, and reports whether it or they have moved.
//
// It never stops within a refiling: the Word that files stay under must keep its reader list, and be in the access table of a
// replica that catches up. If a refiling spans more chores than an entry may do, the horizon jumps over it, and the chores follow.
func (t *txn) moveSnapshotHorizon(do choreDoer) bool {
	from, done := t.meta.SnapshotHorizon, t.choresDone()
	// The leader couldn't know of pushes accepted in this very entry, so the limit is applied here.
	wanted := t.pushes.oldestReuseEpoch(min(t.batch.SnapshotHorizon, t.meta.Visible))
	wanted = max(from, t.refilings.lastWithNone(wanted))
	reached := t.reach(tableAtHorizon, done, wanted)
	horizon := max(from, t.refilings.lastWithNone(reached))
	if horizon == from && reached > from && t.HasFormat(jumpFormat) {
		horizon = t.NextHorizon()
	}
	through := min(reached, horizon)
	if through == done {
		return false
	}
	t.meta.SnapshotHorizon, t.meta.ChoresBehind = horizon, horizon-through
	t.doChores(tableAtHorizon, done, through, do)
	t.pushes.forget(through)
	t.embargoes.ended = t.embargoes.endedAfter(through)
	t.refilings.ended = t.refilings.endedAfter(through)
	t.damage.healed = t.damage.healedAfter(through)
	return true
}

// choresDone returns the epoch through which the snapshot horizon's chores are done. The other horizons wait for that.
func (v *View) choresDone() uint64 { return v.meta.SnapshotHorizon - v.meta.ChoresBehind }

// NextHorizon returns the first epoch to which refilings let the snapshot horizon move, or 0 if it must wait for one to end.
func (v *View) NextHorizon() uint64 { return v.refilings.firstWithNone(v.meta.SnapshotHorizon + 1) }

// moveLogFloor drops the updates that every shard's checkpoints include.
func (t *txn) moveLogFloor() {
	m := t.meta
	floor := t.choresDone()
	for shard := range m.Cluster.Live().All() {
		floor = min(floor, t.floors[shard])
	}
	if limit := t.batch.FloorLimit; limit != nil {
		floor = min(floor, *limit)
	}
	floor = t.reach(tableUpdate, m.LogFloor, t.reach(tableAtFloor, m.LogFloor, floor))
	if floor > m.LogFloor {
		t.doChores(tableAtFloor, m.LogFloor, floor, t.doChore)
		for k := range t.between(in(tableUpdate).epoch(m.LogFloor+1), in(tableUpdate).epoch(floor+1)) {
			t.delete(k)
		}
		m.LogFloor = floor
	}
}

// moveMembershipHorizon forgets who was in which team, as far as no snapshot and no embargo can ask.
func (t *txn) moveMembershipHorizon() {
	wanted := t.choresDone()
	for e := range t.embargoes.unendedAt(wanted) {
		wanted = min(wanted, e.Began-1)
	}
	from := t.meta.MembershipHorizon
	horizon := t.reach(tableAtMembershipHorizon, from, wanted)
	if horizon > from {
		t.meta.MembershipHorizon = horizon
		t.doChores(tableAtMembershipHorizon, from, horizon, t.doChore)
	}
}

// Searches wait for the entry being applied, so the horizons move a little in every entry. Each
// passes as much as the entry itself has added, which keeps up with any traffic, and these
// many more, which clears a backlog at about twice the rate of the peak.
const (
	extraChores = 256
	extraPushes = 64
)

// stepByOwnWork is the usual maxStep.
func (t *txn) stepByOwnWork(table byte) int {
	if slices.Contains(choreTables, table) {
		return int(t.chores) + extraChores
	}
	return len(t.update.Published) + extraPushes
}

// reach returns how far a horizon may move towards an epoch, given a table whose keys begin with epochs.
// It passes whole entries, and at least one.
func (t *txn) reach(table byte, from, wanted uint64) uint64 {
	if wanted <= from {
		return wanted
	}
	left := t.maxStep(table)
	for k, row := range t.between(in(table).epoch(from+1), in(table).epoch(wanted+1)) {
		left -= t.workIn(table, row)
		if left <= 0 {
			t.catchingUp = true
			return binary.BigEndian.Uint64(k[1:])
		}
	}
	return wanted
}

// CatchingUp reports whether the last entry left a horizon short of where it could have gone.
func (v *View) CatchingUp() bool { return v.catchingUp }

// workIn returns how much of a step a row takes.
func (r *rows) workIn(table byte, row []byte) (work int) {
	if !slices.Contains(choreTables, table) {
		return 1
	}
	for range r.choresIn(row) {
		work++
	}
	return work
}
