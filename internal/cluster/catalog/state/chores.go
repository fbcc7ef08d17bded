package state

import (
	"errors"
	"iter"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"
)

// A chore is work on one key that waits for a horizon. Nothing is deleted in any other way.
// It is stored as its kind, and then the key.
const (
	choreDelete       = iota + 1
	choreBury         // drop a versioned row, if it is still deleted
	choreUnlist       // end one use of a reader list
	choreRelease      // end one hold on an object
	choreForgetDamage // drop a repository's damage, if it is still healed
	choreSet          // write an empty row
	// choreList begins a row of several chores, each after its length. An entry's chores
	// share a row, since a row for each took as long to write and delete as the chores did.
	choreList
	choreGiveUpDraft // sweep a roster away, if it is still a draft and has had no later part
	choreReleaseKept // let go of the bundles that shards went on without, if no repository has been damaged since
	choreFreeRef     // have a deleted ref's id reused, once no row names it
)

// choreTables are the tables of chores, one for each horizon.
var choreTables = []byte{tableAtHorizon, tableAtMembershipHorizon, tableAtFloor}

var errBadChores = errors.New("a row of chores is cut off")

// later queues a chore for when the horizon of that table reaches this epoch.
func (t *txn) later(table, kind byte, k key) {
	t.chores++
	chore := key{kind}.raw(k)
	t.queued[table] = protowire.AppendBytes(t.queued[table], chore)
}

func (t *txn) choresKey(table byte) key { return in(table).epoch(t.meta.Epoch).id(t.chores) }

// storeChores writes the chores that were queued since it was last called.
func (t *txn) storeChores() {
	for _, table := range choreTables {
		if len(t.queued[table]) > 0 {
			t.set(t.choresKey(table), key{choreList}.raw(t.queued[table]))
		}
	}
	clear(t.queued)
}

// choresIn yields the chores of a row.
func (r *rows) choresIn(row []byte) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		if row[0] != choreList {
			yield(row)
			return
		}
		for rest := row[1:]; len(rest) > 0; {
			chore, size := protowire.ConsumeBytes(rest)
			if len(chore) == 0 {
				r.check(errBadChores)
				return
			}
			if !yield(chore) {
				return
			}
			rest = rest[size:]
		}
	}
}

// choreDoer does one chore that a horizon has reached.
type choreDoer func(kind byte, target key, horizon uint64)

// doChores does the chores of the epochs in (after, through].
func (t *txn) doChores(table byte, after, through uint64, do choreDoer) {
	for k, row := range t.between(in(table).epoch(after+1), in(table).epoch(through+1)) {
		t.delete(k)
		for chore := range t.choresIn(row) {
			do(chore[0], slices.Clone(chore[1:]), through)
		}
	}
}

func (t *txn) doChore(kind byte, target key, horizon uint64) {
	switch kind {
	case choreDelete:
		t.delete(target)
	case choreBury:
		if t.isBuriable(target, horizon) {
			t.delete(target)
			t.forgetOwner(target)
		}
	case choreUnlist:
		t.unlist(target)
	case choreRelease:
		t.release(target)
	case choreSet:
		t.set(target, nil)
	case choreGiveUpDraft:
		t.giveUpDraft(string(target), horizon)
	case choreForgetDamage:
		t.forgetDamage(target, horizon)
	case choreReleaseKept:
		t.releaseKept()
	case choreFreeRef:
		t.freeRef(readID(target))
	}
}

// isBuriable reports whether a versioned row is a deletion that a horizon has passed.
func (r *rows) isBuriable(k key, horizon uint64) bool {
	row, _ := r.bytes(k)
	return len(row) == stampLen && writtenAt(row) <= horizon
}
