package rows

import (
	"encoding/binary"
	"errors"
	"iter"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"
)

// A chore is work on one key that waits for a horizon. Nothing is deleted in any other way.
// It is stored as its kind, and then the key.
const (
	ChoreDelete       = iota + 1
	ChoreBury         // drop a versioned row, if it is still deleted
	ChoreUnlist       // end one use of a reader list
	ChoreRelease      // end one hold on an object
	ChoreForgetDamage // drop a repository's damage, if it is still healed
	ChoreSet          // write an empty row
	// choreList begins a row of several chores, each after its length. An entry's chores
	// share a row, since a row for each took as long to write and delete as the chores did.
	choreList
	ChoreGiveUpDraft // sweep a roster away, if it is still a draft and has had no later part
	ChoreReleaseKept // let go of the bundles that shards went on without, if no repository has been damaged since
	ChoreFreeRef     // have a deleted ref's id reused, once no row names it
)

// ChoreTables are the tables of chores, one for each horizon.
var ChoreTables = []byte{TableAtHorizon, TableAtMembershipHorizon, TableAtFloor}

var errBadChores = errors.New("a row of chores is cut off")

// Later queues a chore for when the horizon of that table reaches this epoch.
func (w *Writer) Later(table, kind byte, k Key) {
	w.chores++
	chore := Key{kind}.Raw(k)
	w.queued[table] = protowire.AppendBytes(w.queued[table], chore)
}

func (w *Writer) choresKey(table byte) Key { return In(table).Epoch(w.epoch).ID(w.chores) }

// StoreChores writes the chores that were queued since it was last called.
func (w *Writer) StoreChores() {
	for _, table := range ChoreTables {
		if len(w.queued[table]) > 0 {
			w.Set(w.choresKey(table), Key{choreList}.Raw(w.queued[table]))
		}
	}
	clear(w.queued)
}

// ChoresIn yields the chores of a row.
func (r *Reader) ChoresIn(row []byte) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		if row[0] != choreList {
			yield(row)
			return
		}
		for rest := row[1:]; len(rest) > 0; {
			chore, size := protowire.ConsumeBytes(rest)
			if len(chore) == 0 {
				r.Check(errBadChores)
				return
			}
			if !yield(chore) {
				return
			}
			rest = rest[size:]
		}
	}
}

// Queued yields the keys of a table's chores of one kind, oldest first, each with the epoch that queued it.
func (r *Reader) Queued(table, kind byte) iter.Seq2[uint64, Key] {
	return func(yield func(uint64, Key) bool) {
		for k, row := range r.Under(In(table)) {
			for chore := range r.ChoresIn(row) {
				if chore[0] == kind && !yield(binary.BigEndian.Uint64(k), chore[1:]) {
					return
				}
			}
		}
	}
}

// ChoreDoer does one chore that a horizon has reached.
type ChoreDoer func(kind byte, target Key, horizon uint64)

// DoChores does the chores of the epochs in (after, through].
func (w *Writer) DoChores(table byte, after, through uint64, do ChoreDoer) {
	for k, row := range w.Between(In(table).Epoch(after+1), In(table).Epoch(through+1)) {
		w.Delete(k)
		for chore := range w.ChoresIn(row) {
			do(chore[0], slices.Clone(chore[1:]), through)
		}
	}
}

// WorkIn returns how much of a step a row takes.
func (r *Reader) WorkIn(table byte, row []byte) (work int) {
	if !slices.Contains(ChoreTables, table) {
		return 1
	}
	for range r.ChoresIn(row) {
		work++
	}
	return work
}

// ChoreCount returns how many chores the entry has queued.
func (w *Writer) ChoreCount() int { return int(w.chores) }
