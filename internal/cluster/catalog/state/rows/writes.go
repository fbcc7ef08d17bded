package rows

import (
	"iter"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2"
)

// usualRows is about how many an entry touches at the peak.
const usualRows = 800

// knownRow is a row as an entry has read or written it. Most are read several times in one entry.
type knownRow struct {
	value           []byte
	exists, written bool
}

// Writer collects the writes of one log entry, and reads them back. No other reader sees them before Commit.
type Writer struct {
	Reader
	db     *pebble.DB
	epoch  uint64
	writes *pebble.Batch
	// unread holds the writes of SetUnread. It is nil until there is one.
	unread *pebble.Batch
	// chores counts the entry's chores. queued holds the chores that are yet to be stored, by table.
	chores uint32
	queued map[byte][]byte
}

// NewWriter begins the writes of the entry at an epoch. The caller must close the Writer.
func NewWriter(db *pebble.DB, epoch uint64) *Writer {
	writes := db.NewIndexedBatch()
	return &Writer{
		Reader: Reader{from: writes, known: make(map[string]knownRow, usualRows)},
		db:     db, epoch: epoch, writes: writes, queued: map[byte][]byte{},
	}
}

// Close frees the Writer's memory, and drops its writes unless they were committed.
func (w *Writer) Close() error { return w.writes.Close() }

// WrittenKeys yields the key of each row that the entry has set or deleted, in no order.
func (w *Writer) WrittenKeys() iter.Seq[string] {
	return func(yield func(string) bool) {
		for k, row := range w.known {
			if row.written && !yield(k) {
				return
			}
		}
	}
}

// Set writes a row.
func (w *Writer) Set(k Key, value []byte) {
	w.Check(w.writes.Set(k, value, nil))
	w.known[string(k)] = knownRow{value: slices.Clone(value), exists: true, written: true}
}

// Delete deletes a row.
func (w *Writer) Delete(k Key) {
	w.Check(w.writes.Delete(k, nil))
	w.known[string(k)] = knownRow{written: true}
}

// Put writes a message as a row.
func (w *Writer) Put(k Key, m Message) { w.Set(k, w.Encode(m)) }

// Encode returns a message as a row's value.
func (w *Writer) Encode(m Message) []byte {
	value, err := m.MarshalVT()
	w.Check(err)
	return value
}

// Commit stores each row's last value, in the order of the keys, in which Pebble inserts them
// fastest. It doesn't sync: a lost tail is replayed from the log.
func (w *Writer) Commit() error {
	sorted := w.db.NewBatchWithSize(w.writes.Len())
	defer sorted.Close()
	if w.unread != nil {
		w.Check(sorted.Apply(w.unread, nil))
	}
	maps.DeleteFunc(w.known, func(_ string, row knownRow) bool { return !row.written })
	for _, k := range slices.Sorted(maps.Keys(w.known)) {
		if w.known[k].exists {
			w.Check(sorted.Set([]byte(k), w.known[k].value, nil))
		} else {
			w.Check(sorted.Delete([]byte(k), nil))
		}
	}
	if w.err != nil {
		return w.err
	}
	return sorted.Commit(pebble.NoSync)
}

// SetUnread writes a row that the entry won't read back, which takes less memory. Any other write of the row overrides it.
func (w *Writer) SetUnread(k Key, value []byte) {
	if w.unread == nil {
		w.unread = new(pebble.Batch)
	}
	w.Check(w.unread.Set(k, value, nil))
}
