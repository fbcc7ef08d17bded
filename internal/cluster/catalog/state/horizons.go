package state

import (
	"encoding/binary"
	"slices"
)

// moveHorizons takes the leader's horizons as far as is safe, and does what falls due.
func (t *txn) moveHorizons() {
	m := t.meta
	m.ObjectHorizon = max(m.ObjectHorizon, min(t.batch.ObjectHorizon, m.Epoch))
	if t.batch.SnapshotHorizon == 0 {
		return
	}
	// The leader couldn't know of pushes accepted in this very entry, so the limit is applied here.
	wanted := t.pushes.oldestReuseEpoch(min(t.batch.SnapshotHorizon, m.Visible))
	if horizon := t.reach(tableAtHorizon, m.SnapshotHorizon, wanted); horizon > m.SnapshotHorizon {
		from := m.SnapshotHorizon
		m.SnapshotHorizon = horizon
		t.doChores(tableAtHorizon, from, horizon)
		t.pushes.forget(horizon)
		t.embargoes.ended = t.embargoes.endedAfter(horizon)
		t.damage.healed = t.damage.healedAfter(horizon)
		t.expireTokens()
	}
	if t.since(3) {
		t.moveMembershipHorizon()
	}
	if t.since(4) {
		t.sweepRosters()
		t.sweepLists()
	}
	floor := m.SnapshotHorizon
	for shard := range m.Cluster.Live().All() {
		floor = min(floor, t.floors[shard])
	}
	if limit := t.batch.FloorLimit; limit != nil {
		floor = min(floor, *limit)
	}
	floor = t.reach(tableUpdate, m.LogFloor, t.reach(tableAtFloor, m.LogFloor, floor))
	if floor > m.LogFloor {
		t.doChores(tableAtFloor, m.LogFloor, floor)
		for k := range t.between(in(tableUpdate).epoch(m.LogFloor+1), in(tableUpdate).epoch(floor+1)) {
			t.delete(k)
		}
		m.LogFloor = floor
	}
	if t.since(2) {
		t.moveBundleHorizon()
	}
}

// moveMembershipHorizon forgets who was in which team, as far as no snapshot and no embargo can ask.
func (t *txn) moveMembershipHorizon() {
	wanted := t.meta.SnapshotHorizon
	for e := range t.embargoes.unendedAt(wanted) {
		wanted = min(wanted, e.Began-1)
	}
	from := t.meta.MembershipHorizon
	horizon := t.reach(tableAtMembershipHorizon, from, wanted)
	if horizon > from {
		t.meta.MembershipHorizon = horizon
		t.doChores(tableAtMembershipHorizon, from, horizon)
	}
}

// Searches wait for the entry being applied, so the horizons move a little in every entry. Each
// passes as much as the entry itself has added, which keeps up with any traffic, and these
// many more, which clears a backlog at about twice the rate of the peak.
const (
	extraChores = 256
	extraPushes = 64
	// stepOfFormat2 is the limit for every table in an entry of format 2.
	stepOfFormat2 = 8192
)

// maxStep returns about how many chores, pushes or updates of a table this entry may pass.
func (t *txn) maxStep(table byte) int {
	switch {
	case !t.since(3):
		return stepOfFormat2
	case slices.Contains(choreTables, table):
		return int(t.chores) + extraChores
	}
	return len(t.update.Published) + extraPushes
}

// reach returns how far a horizon may move towards an epoch, given a table whose keys begin with epochs.
// It passes whole entries, and at least one.
func (t *txn) reach(table byte, from, wanted uint64) uint64 {
	if !t.since(2) || wanted <= from {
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
