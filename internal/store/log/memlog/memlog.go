// Package memlog is a log.Log in memory, for tests.
package memlog

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"

	"github.com/spur-search/spur/internal/store/log"
)

// Log implements log.Log.
type Log struct {
	mu      sync.Mutex
	head    log.Position
	entries map[uint64]*log.Entry
	anchor  []byte
	// appended is closed and replaced by each Append.
	appended chan struct{}
}

// New returns an empty log.
func New() *Log { return &Log{entries: map[uint64]*log.Entry{}, appended: make(chan struct{})} }

// Head returns the newest position.
func (l *Log) Head(ctx context.Context) (log.Position, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.head, ctx.Err()
}

// Append adds an entry if the head is still after.
func (l *Log) Append(ctx context.Context, after log.Position, payload, anchor []byte) (log.Entry, error) {
	if err := errors.Join(ctx.Err(), log.CheckAppend(payload, anchor)); err != nil {
		return log.Entry{}, err
	}
	entry := after.Next(slices.Clone(payload))
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.head != after {
		if stored := l.entries[entry.Epoch]; stored != nil && stored.Hash == entry.Hash {
			return entry, nil
		}
		return log.Entry{}, log.ErrConflict
	}
	l.add(entry, anchor)
	return entry, nil
}

// Start gives an empty log its first entry, at any epoch.
func (l *Log) Start(ctx context.Context, entry log.Entry, anchor []byte) error {
	if err := errors.Join(ctx.Err(), log.CheckAppend(entry.Payload, anchor)); err != nil {
		return err
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.head.Epoch != 0 {
		return log.ErrConflict
	}
	l.add(entry, anchor)
	return nil
}

func (l *Log) add(entry log.Entry, anchor []byte) {
	l.head, l.entries[entry.Epoch] = entry.Position, &entry
	if anchor != nil {
		l.anchor = slices.Clone(anchor)
	}
	close(l.appended)
	l.appended = make(chan struct{})
}

// Read returns all the kept entries from an epoch on.
func (l *Log) Read(ctx context.Context, from uint64) (entries []log.Entry, err error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, epoch := range slices.Sorted(maps.Keys(l.entries)) {
		if epoch >= from {
			entries = append(entries, *l.entries[epoch])
		}
	}
	return entries, ctx.Err()
}

// Follow passes on each entry later than after.
func (l *Log) Follow(ctx context.Context, after log.Position, each func(log.Entry) error) error {
	for ctx.Err() == nil {
		l.mu.Lock()
		head, next, appended := l.head, l.entries[after.Epoch+1], l.appended
		l.mu.Unlock()
		if err := log.CheckNext(after, head, next); err != nil {
			return err
		}
		if next == nil {
			select {
			case <-appended:
			case <-ctx.Done():
			}
			continue
		}
		if err := each(*next); err != nil {
			return err
		}
		after = next.Position
	}
	return ctx.Err()
}

// Anchor returns the newest anchor.
func (l *Log) Anchor(ctx context.Context) ([]byte, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.Clone(l.anchor), ctx.Err()
}

// Trim drops the entries up to and including an epoch.
func (l *Log) Trim(ctx context.Context, through uint64) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	maps.DeleteFunc(l.entries, func(epoch uint64, _ *log.Entry) bool { return epoch <= through })
	return ctx.Err()
}

// Members returns one member, which is always well.
func (l *Log) Members(context.Context) []log.Member {
	return []log.Member{{Address: "memory:1", Answers: true, HasLeader: true, Leads: true}}
}

// Seen returns the newest position.
func (l *Log) Seen(ctx context.Context) (log.Position, error) { return l.Head(ctx) }

// Arriving returns nil, since the log has no witnesses to wait for.
func (l *Log) Arriving() *log.Entry { return nil }
