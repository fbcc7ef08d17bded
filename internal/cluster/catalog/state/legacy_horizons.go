package state

import (
	"math"
	"slices"

	"github.com/spur-search/spur/internal/wire"
)

// These are the limits on an entry of format 2. Format 1 had none.
const (
	stepOfFormat2       = 8192
	maxExpiredInFormat2 = 1000
)

// takeChores removes the chores that are queued for a table, and returns them.
func (l legacy) takeChores(table byte) [][]byte {
	chores := slices.Collect(l.choresIn(key{choreList}.raw(l.queued[table])))
	delete(l.queued, table)
	l.chores -= uint32(len(chores))
	return chores
}

// storeChores first turns the chores of today's rules into those of the entry's format.
func (l legacy) storeChores() {
	atMembershipHorizon := l.takeChores(tableAtMembershipHorizon)
	for _, chore := range l.takeChores(tableAtHorizon) {
		kind, target := chore[0], key(chore[1:])
		row := rowOfChore(kind, target)
		switch {
		case row == nil:
			l.later(tableAtHorizon, kind, target)
		case !l.since(2) && kind == choreBury && row[0] == tableAudience:
		case !l.since(2) && kind == choreDelete && !l.wasStored(row):
			l.delete(target) // Format 1 didn't record that a row had been absent.
		case row[0] == tableUserTeams:
			atMembershipHorizon = append(atMembershipHorizon, chore)
		default:
			l.later(tableAtHorizon, kind, target)
		}
	}
	for _, chore := range atMembershipHorizon {
		if l.since(3) {
			l.later(tableAtMembershipHorizon, chore[0], chore[1:])
		} else {
			l.later(tableAtHorizon, chore[0], chore[1:])
		}
	}
	if !l.since(2) {
		l.releaseBundlesAtFloor()
	}
	l.txn.storeChores()
}

// rowOfChore returns the key of the versioned row whose past a chore forgets, or nil for any other chore.
func rowOfChore(kind byte, target key) key {
	switch {
	case kind == choreBury:
		return target
	case kind == choreDelete && target[0] == tableHistory:
		return target[1 : len(target)-stampLen]
	}
	return nil
}

// wasStored reports whether a row existed before the entry.
func (l legacy) wasStored(k key) bool {
	before := rows{from: l.stored}
	_, exists := before.read(k)
	l.check(before.err)
	return exists
}

// releaseBundlesAtFloor replaces the rows of settled pushes, which format 1 lacked, with chores.
func (l legacy) releaseBundlesAtFloor() {
	for k, value := range l.written(tableSettled) {
		push := &wire.Push{}
		l.decode(value, push)
		for _, bundle := range push.Bundles {
			l.later(tableAtFloor, choreRelease, bundleHold(bundle))
		}
		l.delete(k)
	}
}

// moveHorizons is for formats 1 to 3.
func (l legacy) moveHorizons() {
	l.moveObjectHorizon()
	if l.batch.SnapshotHorizon == 0 {
		return
	}
	expired := maxExpired
	switch l.batch.Format {
	case 1:
		expired, l.maxStep = math.MaxInt, func(byte) int { return math.MaxInt }
	case 2:
		expired, l.maxStep = maxExpiredInFormat2, func(byte) int { return stepOfFormat2 }
	}
	moved := l.moveSnapshotHorizon(l.doChore)
	if moved {
		l.expireTokens(l.batch.TimeMs, expired)
	}
	if l.since(3) {
		l.moveMembershipHorizon()
	}
	l.moveLogFloor()
	if !l.since(2) {
		return
	}
	l.txn.storeChores()
	l.moveBundleHorizon()
	for _, release := range l.takeChores(tableAtHorizon) { // Bundles were released at once.
		l.release(release[1:])
	}
}

// doChore frees no owner's id, and drops an unused list at once. Format 1 kept owners for ever, and freed no list's id.
func (l legacy) doChore(kind byte, target key, horizon uint64) {
	if kind == choreBury && !l.since(2) {
		if l.isBuriable(target, horizon) {
			l.delete(target)
		}
		return
	}
	queued, count := l.queued[tableAtHorizon], l.chores
	l.txn.doChore(kind, target, horizon)
	if kind == choreUnlist {
		id, list := readID(target[1:]), &wire.ReaderList{}
		if unused := in(tableUnusedList).id(id); l.get(unused, list) {
			l.delete(unused)
			l.dropList(id, list)
		}
	}
	if kind == choreBury || !l.since(2) {
		l.queued[tableAtHorizon], l.chores = queued, count // Any new chore would free an id.
	}
}
