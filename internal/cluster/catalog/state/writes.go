package state

import (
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

func (t *txn) set(k key, value []byte) {
	t.check(t.writes.Set(k, value, nil))
	t.known[string(k)] = knownRow{value: slices.Clone(value), exists: true, written: true}
}

func (t *txn) delete(k key) {
	t.check(t.writes.Delete(k, nil))
	t.known[string(k)] = knownRow{written: true}
}

func (t *txn) put(k key, m message) { t.set(k, t.encode(m)) }

func (t *txn) encode(m message) []byte {
	value, err := m.MarshalVT()
	t.check(err)
	return value
}

// commit stores each row's last value, in the order of the keys, in which Pebble inserts them
// fastest. It doesn't sync: a lost tail is replayed from the log.
func (t *txn) commit(db *pebble.DB) error {
	sorted := db.NewBatchWithSize(t.writes.Len())
	defer sorted.Close()
	if t.unread != nil {
		t.check(sorted.Apply(t.unread, nil))
	}
	maps.DeleteFunc(t.known, func(_ string, row knownRow) bool { return !row.written })
	for _, k := range slices.Sorted(maps.Keys(t.known)) {
		if t.known[k].exists {
			t.check(sorted.Set([]byte(k), t.known[k].value, nil))
		} else {
			t.check(sorted.Delete([]byte(k), nil))
		}
	}
	if t.err != nil {
		return t.err
	}
	return sorted.Commit(pebble.NoSync)
}
