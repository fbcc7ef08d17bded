// Package rows stores the catalog's rows in Pebble. It owns the layout of keys, the history of versioned rows, and the
// queues of chores, and it knows nothing of what a row means.
//
// A Writer holds the writes of one log entry. It reads its own writes, and Commit stores all of them or none. A versioned
// row can be read at any epoch back to the snapshot horizon. A Reader keeps the first error that it meets and returns
// zero values, so that callers check once, at the end.
package rows

import (
	"bytes"
	"errors"
	"fmt"
	"iter"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2"
)

// Message is a protobuf message that is stored as a row's value.
type Message interface {
	MarshalVT() ([]byte, error)
	UnmarshalVT([]byte) error
}

// ErrDamaged means that the database can't be trusted and must be restored.
var ErrDamaged = errors.New("the catalog's database is damaged")

// Reader reads rows, and keeps its first error. It isn't safe for concurrent use.
type Reader struct {
	from  pebble.Reader
	err   error
	reads int
	// The rest is nil unless the Reader is part of a Writer. known caches the rows that the entry has read or written, and
	// stored reads the others. beforeScan is told the first and last tables that a scan may touch.
	known      map[string]knownRow
	stored     *finder
	beforeScan func(first, last byte)
}

// NewReader returns a Reader of a database or of a snapshot.
func NewReader(from pebble.Reader) Reader { return Reader{from: from} }

// Err returns the first error that the Reader has met. It wraps ErrDamaged.
func (r *Reader) Err() error { return r.err }

// Reads counts the rows and the ranges that the Reader has asked for.
func (r *Reader) Reads() int { return r.reads }

// Check keeps an error as damage, unless it is nil or the Reader already has an error.
func (r *Reader) Check(err error) {
	if err != nil && r.err == nil {
		r.err = fmt.Errorf("%w: %w", ErrDamaged, err)
	}
}

// Bytes returns a row's value, which the caller must not change, and whether it exists.
func (r *Reader) Bytes(k Key) ([]byte, bool) {
	r.reads++
	if r.known == nil {
		return r.read(k)
	}
	row, found := r.known[string(k)]
	if !found {
		var err error
		row, err = r.stored.find(k)
		r.Check(err)
		r.known[string(k)] = row
	}
	return row.value, row.exists
}

func (r *Reader) read(k Key) ([]byte, bool) {
	value, closer, err := r.from.Get(k)
	if err != nil {
		if !errors.Is(err, pebble.ErrNotFound) {
			r.Check(err)
		}
		return nil, false
	}
	defer closer.Close()
	return bytes.Clone(value), true
}

// Get decodes a row into a message, and reports whether the row exists.
func (r *Reader) Get(k Key, into Message) bool {
	value, ok := r.Bytes(k)
	r.Decode(value, into)
	return ok
}

// Decode decodes a row's value. A value that can't be decoded counts as damage.
func (r *Reader) Decode(value []byte, into Message) { r.Check(into.UnmarshalVT(value)) }

// scan opens an iterator. Bounds may be nil.
func (r *Reader) scan(bounds *pebble.IterOptions) (*pebble.Iterator, error) {
	if r.beforeScan != nil {
		r.beforeScan(tablesWithin(bounds.GetLowerBound(), bounds.GetUpperBound()))
	}
	return r.from.NewIter(bounds)
}

// tablesWithin returns the first and last tables that may have keys in [from, to). An empty bound is none.
func tablesWithin(from, to Key) (first, last byte) {
	if len(from) == 0 || len(to) == 0 {
		return 0, math.MaxUint8
	}
	return from[0], to[0]
}

// Between yields the rows in [from, to). A key and its value last until the next.
func (r *Reader) Between(from, to Key) iter.Seq2[Key, []byte] {
	return func(yield func(Key, []byte) bool) {
		it, err := r.scan(&pebble.IterOptions{LowerBound: from, UpperBound: to})
		if err != nil {
			r.Check(err)
			return
		}
		it.First()
		r.yieldRest(it, yield)
		r.Check(it.Close())
	}
}

func (r *Reader) yieldRest(it *pebble.Iterator, yield func(Key, []byte) bool) {
	r.reads++
	for ok := it.Valid(); ok; r.reads++ {
		ok = yield(it.Key(), it.Value()) && it.Next()
	}
}

// UnderEach yields the rows whose keys start with any of some prefixes, with their whole keys. The prefixes must ascend, and
// none may start with another. Each need last only until the next.
func (r *Reader) UnderEach(prefixes iter.Seq[Key]) iter.Seq2[Key, []byte] {
	return func(yield func(Key, []byte) bool) {
		walk := r.NewWalk()
		defer walk.Close()
		for prefix := range prefixes {
			for k, value := range walk.From(prefix) {
				if !bytes.HasPrefix(k, prefix) {
					break
				}
				if !yield(k, value) {
					return
				}
			}
		}
	}
}

// Walk reads many ranges with one iterator, which is several times quicker than a call of Between for each.
type Walk struct {
	reader *Reader
	// iterator is nil before the first range. It is then at the last row that was yielded.
	iterator *pebble.Iterator
}

// NewWalk returns a Walk, which the caller must close.
func (r *Reader) NewWalk() *Walk { return &Walk{reader: r} }

// From yields the rows from a key on. It must be after the last call's key, and after each row that call yielded but its last.
func (w *Walk) From(from Key) iter.Seq2[Key, []byte] {
	return func(yield func(Key, []byte) bool) {
		r, it := w.reader, w.iterator
		switch {
		case it == nil:
			var err error
			if it, err = r.scan(&pebble.IterOptions{LowerBound: slices.Clone(from)}); err != nil {
				r.Check(err)
				return
			}
			w.iterator = it
			it.First()
		case it.Valid() && bytes.Compare(it.Key(), from) < 0:
			it.SeekGE(from)
		}
		r.yieldRest(it, yield)
		r.Check(it.Error())
	}
}

// Close ends the Walk.
func (w *Walk) Close() {
	if w.iterator != nil {
		w.reader.Check(w.iterator.Close())
	}
}

// Under yields the rows whose keys start with prefix, with the rest of each key.
func (r *Reader) Under(prefix Key) iter.Seq2[Key, []byte] {
	return func(yield func(Key, []byte) bool) {
		for k, value := range r.Between(prefix, prefix.End()) {
			if !yield(k[len(prefix):], value) {
				return
			}
		}
	}
}

// HasAny reports whether some row's key starts with a prefix.
func (r *Reader) HasAny(prefix Key) bool { return !r.HoldsOnly(prefix, prefix.End()) }

// IsEmpty reports whether a table has no rows.
func (r *Reader) IsEmpty(table byte) bool { return !r.HasAny(In(table)) }

// HoldsOnly reports whether the keys in [from, to) are exactly these.
func (r *Reader) HoldsOnly(from, to Key, want ...Key) bool {
	for k := range r.Between(from, to) {
		if len(want) == 0 || !bytes.Equal(k, want[0]) {
			return false
		}
		want = want[1:]
	}
	return len(want) == 0
}
