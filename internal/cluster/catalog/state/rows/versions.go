package rows

import (
	"bytes"
	"encoding/binary"
	"math"
)

// IsExpiredDeletion reports whether a versioned row is a deletion that a horizon has passed.
func (r *Reader) IsExpiredDeletion(k Key, horizon uint64) bool {
	row, _ := r.Bytes(k)
	return len(row) == StampLen && WrittenAt(row) <= horizon
}

// Now stands for the newest epoch.
const Now = math.MaxUint64

// A versioned row holds the epoch at which it was written, then its value. An
// empty value is a deletion. Each replaced value stays in TableHistory, under
// the row's key and the epoch that replaced it, until the horizon passes.

// StampLen is the length of the epoch that begins a versioned row.
const StampLen = 8

// WrittenAt returns the epoch that wrote a versioned row, or 0 if there is no row.
func WrittenAt(stamped []byte) uint64 {
	if len(stamped) < StampLen {
		return 0
	}
	return binary.BigEndian.Uint64(stamped)
}

// ValueAt returns a versioned row's value at an epoch, empty if it had none.
func (r *Reader) ValueAt(k Key, epoch uint64) []byte {
	stamped, _ := r.Bytes(k)
	return r.Version(k, stamped, epoch)
}

// Version is ValueAt for a row that the caller has already read. stamped is the row as it is stored.
func (r *Reader) Version(k Key, stamped []byte, epoch uint64) []byte {
	if len(stamped) < StampLen {
		return nil
	}
	if binary.BigEndian.Uint64(stamped) <= epoch {
		return stamped[StampLen:]
	}
	history := In(TableHistory).Raw(k)
	for _, value := range r.Between(history.Epoch(epoch+1), history.End()) {
		return bytes.Clone(value)
	}
	return nil
}

// SetVersion writes a versioned row. An empty value deletes it.
func (w *Writer) SetVersion(k Key, value []byte) {
	w.SetVersionTrimmed(k, value, func(past []byte) []byte { return past })
}

// SetVersionTrimmed is SetVersion, but the history keeps only what trim returns of the replaced value.
func (w *Writer) SetVersionTrimmed(k Key, value []byte, trim func(past []byte) []byte) {
	old, exists := w.Bytes(k)
	switch {
	case exists && binary.BigEndian.Uint64(old) < w.epoch:
		w.keepPast(k, trim(old[StampLen:]))
	case !exists:
		// Without this, the row's first value would seem to have held at every earlier epoch too.
		w.keepPast(k, nil)
	}
	w.keep(k, Key{}.Epoch(w.epoch).Raw(value))
	if len(value) == 0 {
		w.Later(historyChores(k), ChoreBury, k)
	}
}

// keepPast records a versioned row's value before this epoch, until no snapshot can ask for it.
func (w *Writer) keepPast(k Key, value []byte) {
	past := In(TableHistory).Raw(k).Epoch(w.epoch)
	w.Set(past, value)
	w.Later(historyChores(k), ChoreDelete, past)
}

// historyChores returns the table whose horizon ends a versioned row's history.
func historyChores(k Key) byte {
	if k[0] == TableMembership {
		return TableAtMembershipHorizon
	}
	return TableAtHorizon
}

// AlwaysSet is the value of a versioned row that has been set at every epoch.
var AlwaysSet = Key{}.Epoch(0).Raw([]byte{1})
