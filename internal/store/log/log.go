// Package log is the cluster's one ordered history: hash-chained entries with
// opaque payloads, kept in etcd. An entry whose Append has returned is durable,
// and a reader gets each entry once, in order, or an error. It never gets an
// entry of a history that differs from what it has read.
package log

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
)

// An entry and an anchor together fit in etcd's request limit of 1.5 MiB.
const (
	MaxPayload = 1 << 20
	MaxAnchor  = 256 << 10
)

var (
	// ErrConflict means that the head has moved, and that the entry is not and never will be in the log.
	ErrConflict = errors.New("another writer has appended to the log")
	// ErrTrimmed means that the reader must start again from a checkpoint.
	ErrTrimmed = errors.New("the log no longer holds the next entry")
	// ErrForked means that the log was rewound, or is another cluster's.
	ErrForked = errors.New("the log doesn't continue what was read before")
	// ErrFull means that etcd has reached its quota, and takes no entry from anyone.
	ErrFull = errors.New("etcd is full")
	// ErrMoved means that the log has ended in this etcd, and goes on in another: see Moving.
	ErrMoved = errors.New("the log has moved to another etcd")
	// ErrDamaged means that a stored value fails its hash, or has an unknown format.
	ErrDamaged = errors.New("the log is damaged")
)

// Position names an entry and all before it. Epochs count from 1, and the zero
// Position is the head of an empty log.
type Position struct {
	Epoch uint64
	Hash  [32]byte
}

// Entry is one record of the log.
type Entry struct {
	Position
	Parent  [32]byte
	Payload []byte
}

// Log is safe for concurrent use.
type Log interface {
	// Head is linearizable: it covers every Append that returned before it began.
	Head(ctx context.Context) (Position, error)
	// Seen covers every entry that an Append, a Follow or an Anchor of any client had handed out before it began.
	// It may be behind Head, but never behind those. It can answer while appends and Head stall.
	Seen(ctx context.Context) (Position, error)
	// Append adds an entry if the head is still after. A non-nil anchor replaces
	// the stored one in the same transaction. Finding that very entry already
	// there is success, so a call may be repeated. After any error but
	// ErrConflict the entry may have landed, or may yet.
	Append(ctx context.Context, after Position, payload, anchor []byte) (Entry, error)
	// Follow passes on each later entry, and waits out outages. It ends with ctx's
	// error, each's, ErrTrimmed, ErrDamaged, ErrMoved or ErrForked (also if the head is behind after).
	Follow(ctx context.Context, after Position, each func(Entry) error) error
	// Arriving returns the entry that Follow is about to pass on, or is passing on, or else nil. It is committed, but Seen may
	// not cover it yet. So it may guide a guess, and no answer may rest on it. The caller must not change it.
	Arriving() *Entry
	// Read returns a few consecutive entries, from the oldest kept one at or after an epoch.
	Read(ctx context.Context, from uint64) ([]Entry, error)
	// Start makes an empty log continue a recovered history: entry becomes its head,
	// as if all before it were trimmed. It returns ErrConflict if the log isn't empty.
	Start(ctx context.Context, entry Entry, anchor []byte) error
	// Anchor returns the newest anchor, or nil. It tells a reader where to start.
	Anchor(ctx context.Context) ([]byte, error)
	// Trim drops the entries up to and including an epoch, and frees their space.
	Trim(ctx context.Context, through uint64) error
	// Members describes the servers that hold the log.
	Members(ctx context.Context) []Member
}

// Next returns the entry that follows p with this payload.
func (p Position) Next(payload []byte) Entry {
	entry := Entry{Position: Position{Epoch: p.Epoch + 1}, Parent: p.Hash, Payload: payload}
	hash := sha256.New()
	hash.Write(binary.BigEndian.AppendUint64(nil, entry.Epoch))
	hash.Write(p.Hash[:])
	hash.Write(payload)
	hash.Sum(entry.Hash[:0])
	return entry
}

// CheckAppend refuses sizes that no Log takes.
func CheckAppend(payload, anchor []byte) error {
	if len(payload) > MaxPayload || len(anchor) > MaxAnchor {
		return fmt.Errorf("a log entry of %d bytes with an anchor of %d is over the limits of %d and %d",
			len(payload), len(anchor), MaxPayload, MaxAnchor)
	}
	return nil
}

// CheckNext says why a reader at after can't go on, given one consistent view of
// the head and of the entry that follows after, which is nil if the log has none.
func CheckNext(after, head Position, next *Entry) error {
	switch {
	case head == after:
		return nil
	case head.Epoch <= after.Epoch || next != nil && next.Parent != after.Hash:
		return fmt.Errorf("%w (read through epoch %d, head at %d)", ErrForked, after.Epoch, head.Epoch)
	case next == nil:
		return fmt.Errorf("%w (epoch %d)", ErrTrimmed, after.Epoch+1)
	}
	return nil
}
