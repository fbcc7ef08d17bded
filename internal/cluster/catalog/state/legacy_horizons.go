package state

import (
	"math"

	"github.com/spur-search/spur/internal/cluster/catalog/state/identity"
	"github.com/spur-search/spur/internal/cluster/catalog/state/rows"
)

// These are the limits on an entry of format 2. Format 1 had none.
const (
	stepOfFormat2       = 8192
	maxExpiredInFormat2 = 1000
)

// StoreChores first turns the chores of today's rules into those of the entry's format.
func (l legacy) storeChores() {
	atMembershipHorizon := l.rows.TakeChores(rows.TableAtMembershipHorizon)
	for _, chore := range l.rows.TakeChores(rows.TableAtHorizon) {
		kind, target := chore[0], rows.Key(chore[1:])
		row := rowOfChore(kind, target)
		switch {
		case row == nil:
			l.rows.Later(rows.TableAtHorizon, kind, target)
		case !l.since(2) && kind == rows.ChoreBury && row[0] == rows.TableAudience:
		case !l.since(2) && kind == rows.ChoreDelete && !l.rows.WasStored(row):
			l.rows.Delete(target) // Format 1 didn't record that a row had been absent.
		case row[0] == rows.TableUserTeams:
			atMembershipHorizon = append(atMembershipHorizon, chore)
		default:
			l.rows.Later(rows.TableAtHorizon, kind, target)
		}
	}
	for _, chore := range atMembershipHorizon {
		if l.since(3) {
			l.rows.Later(rows.TableAtMembershipHorizon, chore[0], chore[1:])
		} else {
			l.rows.Later(rows.TableAtHorizon, chore[0], chore[1:])
		}
	}
	if !l.since(2) {
		l.txn.checkpoints.ReleaseBundlesAtFloor()
	}
	l.txn.rows.StoreChores()
}

// rowOfChore returns the key of the versioned row whose past a chore forgets, or nil for any other chore.
func rowOfChore(kind byte, target rows.Key) rows.Key {
	switch {
	case kind == rows.ChoreBury:
		return target
	case kind == rows.ChoreDelete && target[0] == rows.TableHistory:
		return target[1 : len(target)-rows.StampLen]
	}
	return nil
}

// moveHorizons is for formats 1 to 3.
func (l legacy) moveHorizons() {
	l.txn.moveObjectHorizon()
	if l.entry.Batch.SnapshotHorizon == 0 {
		return
	}
	expired := identity.MaxExpired
	switch l.entry.Batch.Format {
	case 1:
		expired, l.entry.MaxStep = math.MaxInt, func(byte) int { return math.MaxInt }
	case 2:
		expired, l.entry.MaxStep = maxExpiredInFormat2, func(byte) int { return stepOfFormat2 }
	}
	moved := l.txn.moveSnapshotHorizon(l.doChore)
	if moved {
		l.txn.identity.ExpireTokens(l.entry.Batch.TimeMs, expired)
	}
	if l.since(3) {
		l.txn.moveMembershipHorizon()
	}
	l.txn.moveLogFloor()
	if !l.since(2) {
		return
	}
	l.txn.rows.StoreChores()
	l.txn.checkpoints.MoveBundleHorizon()
	for _, release := range l.rows.TakeChores(rows.TableAtHorizon) { // Bundles were released at once.
		l.txn.objects.EndHold(release[1:])
	}
}

// doChore frees no owner's id, and drops an unused list at once. Format 1 kept owners for ever, and freed no list's id.
func (l legacy) doChore(kind byte, target rows.Key, horizon uint64) {
	if kind == rows.ChoreBury && !l.since(2) {
		if l.rows.IsExpiredDeletion(target, horizon) {
			l.rows.Delete(target)
		}
		return
	}
	dropNewChores := l.rows.MarkChores()
	l.txn.doChore(kind, target, horizon)
	if kind == rows.ChoreUnlist {
		l.txn.lists.DropUnusedAtOnce(target)
	}
	if kind == rows.ChoreBury || !l.since(2) {
		dropNewChores() // Any new chore would free an id.
	}
}
