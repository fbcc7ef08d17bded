package repos

import (
	"cmp"
	"slices"
)

// KeptChanges is about four seconds of peak traffic. A gateway that is idle for longer forgets the names that it knew.
const KeptChanges = 4096

type change struct {
	epoch uint64
	repo  uint32
}

// ChangeLog lists the repositories whose rows recent entries wrote, so that gateways can drop the names that they have
// cached. Copies share its slice, which is only trimmed at the front and appended to.
type ChangeLog struct {
	// list has each write after the epoch since, in order.
	list  []change
	since uint64
}

// NewChangeLog returns an empty list that begins after an epoch.
func NewChangeLog(epoch uint64) ChangeLog { return ChangeLog{since: epoch} }

// Trim drops all but the last KeptChanges.
func (l *ChangeLog) Trim() {
	if extra := len(l.list) - KeptChanges; extra > 0 {
		l.list, l.since = l.list[extra:], l.list[extra-1].epoch
	}
}

// ChangedAfter lists the repositories whose rows were written after an epoch. ok is false if the list doesn't cover that epoch.
func (v *View) ChangedAfter(epoch uint64) (repos []uint32, ok bool) {
	if epoch < v.changes.since || epoch > v.meta.Epoch {
		return nil, false
	}
	from, _ := slices.BinarySearchFunc(v.changes.list, epoch+1, func(c change, e uint64) int { return cmp.Compare(c.epoch, e) })
	for _, c := range v.changes.list[from:] {
		repos = append(repos, c.repo)
	}
	return repos, true
}
