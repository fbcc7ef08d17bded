package rows

import (
	"errors"
	"iter"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"
)

// knownRow is a row as an entry has read or written it. Most are read several times in one entry.
type knownRow struct {
	value           []byte
	exists, written bool
}

func (row knownRow) writeTo(batch *pebble.Batch, k string) error {
	if row.exists {
		return batch.Set([]byte(k), row.value, nil)
	}
	return batch.Delete([]byte(k), nil)
}

// Writer collects the writes of one log entry, and reads them back. No other reader sees them before Commit.
type Writer struct {
	Reader
	db    *pebble.DB
	epoch uint64
	// known has the writes. Few tables are both written and scanned in one entry, so a write enters indexed, which
	// scans read through, only when its table is next scanned. Until then its key is in unindexed, by table.
	indexed   *pebble.Batch
	unindexed map[byte][]string
	// unread holds the writes of SetUnread. It is nil until there is one.
	unread *pebble.Batch
	// chores counts the entry's chores. queued holds the chores that are yet to be stored, by table.
	chores uint32
	queued map[byte][]byte
	// readingAhead counts the goroutines of ReadAhead.
	readingAhead sync.WaitGroup
}

// NewWriter begins the writes of the entry at an epoch, which is expected to touch about so many rows. The caller must close the Writer.
func NewWriter(db *pebble.DB, epoch uint64, expected int) *Writer {
	w := &Writer{db: db, epoch: epoch, indexed: db.NewIndexedBatch(), unindexed: map[byte][]string{}, queued: map[byte][]byte{}}
	w.Reader = Reader{from: w.indexed, known: make(map[string]knownRow, expected), stored: &finder{db: db}, beforeScan: w.index}
	return w
}

// index lets a scan see the writes to the tables from first to last.
func (w *Writer) index(first, last byte) {
	for table, keys := range w.unindexed {
		if table < first || table > last {
			continue
		}
		for _, k := range keys {
			w.Check(w.known[k].writeTo(w.indexed, k))
		}
		delete(w.unindexed, table)
	}
}

// Close frees the Writer's memory, and drops its writes unless they were committed.
func (w *Writer) Close() error {
	w.readingAhead.Wait()
	return errors.Join(w.stored.close(), w.indexed.Close())
}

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
func (w *Writer) Set(k Key, value []byte) { w.keep(k, slices.Clone(value)) }

// keep is Set for a value that nothing will change.
func (w *Writer) keep(k Key, value []byte) {
	w.write(string(k), knownRow{value: value, exists: true, written: true})
}

func (w *Writer) write(k string, row knownRow) {
	w.known[k], w.unindexed[k[0]] = row, append(w.unindexed[k[0]], k)
}

// Delete deletes a row.
func (w *Writer) Delete(k Key) { w.write(string(k), knownRow{written: true}) }

// Put writes a message as a row.
func (w *Writer) Put(k Key, m Message) { w.keep(k, w.Encode(m)) }

// Encode returns a message as a row's value.
func (w *Writer) Encode(m Message) []byte {
	value, err := m.MarshalVT()
	w.Check(err)
	return value
}

// Commit stores each row's last value, in the order of the keys, in which Pebble inserts them
// fastest. It doesn't sync: a lost tail is replayed from the log.
func (w *Writer) Commit() error {
	const framing = 8 // a record's kind and lengths
	keys, size := make([]string, 0, len(w.known)), 0
	for k, row := range w.known {
		if row.written {
			keys, size = append(keys, k), size+framing+len(k)+len(row.value)
		}
	}
	slices.Sort(keys)
	sorted := w.db.NewBatchWithSize(size)
	defer sorted.Close()
	if w.unread != nil {
		w.Check(sorted.Apply(w.unread, nil))
	}
	for _, k := range keys {
		w.Check(w.known[k].writeTo(sorted, k))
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
