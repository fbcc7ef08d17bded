package state

import (
	"github.com/spur-search/spur/internal/cluster/catalog/state/identity"
	"github.com/spur-search/spur/internal/cluster/catalog/state/rows"
)

// jumpFormat is the first in which the snapshot horizon may go ahead of its chores.
const jumpFormat = 6

// moveHorizons takes the leader's horizons as far as is safe, and does what falls due.
func (t *txn) moveHorizons() {
	t.moveObjectHorizon()
	if t.entry.Batch.SnapshotHorizon == 0 {
		return
	}
	moved := t.moveSnapshotHorizon(t.doChore)
	if moved {
		t.identity.ExpireTokens(t.entry.SurelyPassed(), identity.MaxExpired)
	}
	t.moveMembershipHorizon()
	t.identity.SweepRosters()
	t.lists.Sweep()
	t.moveLogFloor()
	t.checkpoints.MoveBundleHorizon()
}

func (t *txn) moveObjectHorizon() {
	t.meta.ObjectHorizon = max(t.meta.ObjectHorizon, min(t.entry.Batch.ObjectHorizon, t.meta.Epoch))
}

// moveSnapshotHorizon has the chores done that it passes, and reports whether it or they have moved.
//
// It never stops within a refiling: the Word that files stay under must keep its reader list, and be in the access table of a
// replica that catches up. If a refiling spans more chores than an entry may do, the horizon jumps over it, and the chores follow.
func (t *txn) moveSnapshotHorizon(do rows.ChoreDoer) bool {
	from, done := t.meta.SnapshotHorizon, t.meta.ChoresDone()
	// The leader couldn't know of pushes accepted in this very entry, so the limit is applied here.
	wanted := t.pushes.OldestReuseEpoch(min(t.entry.Batch.SnapshotHorizon, t.meta.Visible))
	wanted = max(from, t.refilings.LastWithNone(wanted))
	reached := t.entry.Reach(rows.TableAtHorizon, done, wanted)
	horizon := max(from, t.refilings.LastWithNone(reached))
	if horizon == from && reached > from && t.meta.HasFormat(jumpFormat) {
		horizon = t.refilings.NextHorizon()
	}
	through := min(reached, horizon)
	if through == done {
		return false
	}
	t.meta.SnapshotHorizon, t.meta.ChoresBehind = horizon, horizon-through
	t.rows.DoChores(rows.TableAtHorizon, done, through, do)
	t.pushes.Forget(through)
	t.embargoes.Forget(through)
	t.refilings.Forget(through)
	t.damage.ForgetHealed(through)
	return true
}

// moveLogFloor drops the updates that every shard's checkpoints include.
func (t *txn) moveLogFloor() {
	m := t.meta
	floor := t.checkpoints.LowestFloor(m.ChoresDone())
	if limit := t.entry.Batch.FloorLimit; limit != nil {
		floor = min(floor, *limit)
	}
	floor = t.entry.Reach(rows.TableUpdate, m.LogFloor, t.entry.Reach(rows.TableAtFloor, m.LogFloor, floor))
	if floor > m.LogFloor {
		t.rows.DoChores(rows.TableAtFloor, m.LogFloor, floor, t.doChore)
		for k := range t.rows.Between(rows.In(rows.TableUpdate).Epoch(m.LogFloor+1), rows.In(rows.TableUpdate).Epoch(floor+1)) {
			t.rows.Delete(k)
		}
		m.LogFloor = floor
	}
}

// moveMembershipHorizon forgets who was in which team, as far as no snapshot and no embargo can ask.
func (t *txn) moveMembershipHorizon() {
	wanted := t.meta.ChoresDone()
	for e := range t.embargoes.UnendedAt(wanted) {
		wanted = min(wanted, e.Began-1)
	}
	from := t.meta.MembershipHorizon
	horizon := t.entry.Reach(rows.TableAtMembershipHorizon, from, wanted)
	if horizon > from {
		t.meta.MembershipHorizon = horizon
		t.rows.DoChores(rows.TableAtMembershipHorizon, from, horizon, t.doChore)
	}
}

// CatchingUp reports whether the last entry left a horizon short of where it could have gone.
func (v *View) CatchingUp() bool { return v.edition.catchingUp }

func (t *txn) doChore(kind byte, target rows.Key, horizon uint64) {
	switch kind {
	case rows.ChoreDelete:
		t.rows.Delete(target)
	case rows.ChoreBury:
		if t.rows.IsExpiredDeletion(target, horizon) {
			t.rows.Delete(target)
			t.repos.ForgetOwner(target)
		}
	case rows.ChoreUnlist:
		t.lists.EndUse(target)
	case rows.ChoreRelease:
		t.objects.EndHold(target)
	case rows.ChoreSet:
		t.rows.Set(target, nil)
	case rows.ChoreGiveUpDraft:
		t.identity.GiveUpDraft(string(target), horizon)
	case rows.ChoreForgetDamage:
		t.damage.Forget(target, horizon)
	case rows.ChoreReleaseKept:
		t.damage.ReleaseKept()
	case rows.ChoreFreeRef:
		t.freeRef(rows.ReadID(target))
	}
}
