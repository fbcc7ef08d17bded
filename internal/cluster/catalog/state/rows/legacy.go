package rows

import (
	"iter"
	"maps"
	"slices"
)

// Written yields, in order, the rows of a table that the entry has set so far.
func (w *Writer) Written(table byte) iter.Seq2[Key, []byte] {
	return func(yield func(Key, []byte) bool) {
		var keys []string
		for k, row := range w.known {
			if k[0] == table && row.written && row.exists {
				keys = append(keys, k)
			}
		}
		slices.Sort(keys)
		for _, k := range keys {
			if !yield(Key(k), w.known[k].value) {
				return
			}
		}
	}
}

// LeaveOut keeps the entry's writes to a table that its format lacked from being stored.
func (w *Writer) LeaveOut(table byte) {
	maps.DeleteFunc(w.known, func(k string, _ knownRow) bool { return k[0] == table })
	delete(w.unindexed, table)
}

// TakeChores removes the chores that are queued for a table, and returns them.
func (w *Writer) TakeChores(table byte) [][]byte {
	chores := slices.Collect(w.ChoresIn(Key{choreList}.Raw(w.queued[table])))
	delete(w.queued, table)
	w.chores -= uint32(len(chores))
	return chores
}

// WasStored reports whether a row existed before the entry.
func (w *Writer) WasStored(k Key) bool {
	row, err := w.stored.find(k)
	w.Check(err)
	return row.exists
}

// MarkChores returns a function that drops the snapshot horizon's chores that were queued after this call.
func (w *Writer) MarkChores() (dropNewer func()) {
	queued, count := w.queued[TableAtHorizon], w.chores
	return func() { w.queued[TableAtHorizon], w.chores = queued, count }
}
