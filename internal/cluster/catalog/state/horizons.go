package state

import (
	"encoding/binary"
	"slices"
)

// A chore is work on one key that waits for a horizon. Nothing is deleted in any other way.
const (
	choreDelete       = iota + 1
	choreBury         // drop a versioned row, if it is still deleted
	choreUnlist       // end one use of a reader list
	choreRelease      // end one hold on an object
	choreForgetDamage // drop a repository's damage, if it is still healed
	choreSet          // write an empty row
)

// later queues a chore for when the horizon of that table reaches this epoch.
func (t *txn) later(table, chore byte, k key) {
	t.chores++
	t.set(in(table).epoch(t.meta.Epoch).id(t.chores), key{chore}.raw(k))
}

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
	floor := m.SnapshotHorizon
	for shard := range m.Cluster.GetShards() {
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

// maxStep is how many rows a horizon passes in one entry: about half a second of peak traffic.
// Searches wait for the entry, so a horizon that was held back catches up in many short steps.
func (t *txn) maxStep() int {
	if t.since(3) {
		return 2048
	}
	return 8192
}

// reach returns how far a horizon may move towards an epoch, given a table whose keys begin with epochs.
// It passes whole entries, and at least one.
func (t *txn) reach(table byte, from, wanted uint64) uint64 {
	if !t.since(2) || wanted <= from {
		return wanted
	}
	rows := 0
	for k := range t.between(in(table).epoch(from+1), in(table).epoch(wanted+1)) {
		rows++
		if rows == t.maxStep() {
			return binary.BigEndian.Uint64(k[1:])
		}
	}
	return wanted
}

// doChores does the chores of the epochs in (after, through].
func (t *txn) doChores(table byte, after, through uint64) {
	for k, value := range t.between(in(table).epoch(after+1), in(table).epoch(through+1)) {
		t.delete(k)
		target := key(slices.Clone(value[1:]))
		switch value[0] {
		case choreDelete:
			t.delete(target)
		case choreBury:
			if row, _ := t.bytes(target); len(row) == stampLen && binary.BigEndian.Uint64(row) <= through {
				t.delete(target)
				t.forgetOwner(target)
			}
		case choreUnlist:
			t.unlist(target)
		case choreRelease:
			t.release(target)
		case choreSet:
			t.set(target, nil)
		case choreForgetDamage:
			t.forgetDamage(target, through)
		}
	}
}
