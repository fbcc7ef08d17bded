// Package archiver copies the log to the object store, so that the cluster can outlive etcd.
package archiver

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/spur-search/spur/internal/store/archive"
	"github.com/spur-search/spur/internal/store/log"
	"github.com/spur-search/spur/internal/store/objstore"
	"github.com/spur-search/spur/internal/wire"
)

const (
	// maxNewBytes bounds the entries that one object adds. It is 15 seconds at peak.
	maxNewBytes = 8 << 20
	// MaxRecent entries stay in memory, up to maxNewBytes in all. That saves
	// reading them from etcd, and lets them be archived even after etcd is lost.
	MaxRecent = 256
)

// Archiver writes the archive while its catalog leads.
//
// Each object holds the entries that are new, and again those that were new in the one before. So the loss of one object
// loses no entry, and an entry counts as secured only once two hold it. The names of the catalog's checkpoints go into two objects likewise.
// Whether the store is the cluster's is for the catalog to judge: an object counts only once that has confirmed it.
//
// Resume, Extend and Has belong to one goroutine at a time. The other methods are safe for concurrent use.
type Archiver struct {
	log    log.Log
	store  objstore.Store
	writer uint64

	secured atomic.Uint64
	recent  recentEntries
	// next is the first epoch that is in no object yet. once holds the entries that are in only one,
	// which the next object repeats.
	next uint64
	once []log.Entry
	// anchorCopies counts the objects that list the checkpoint anchorID.
	anchorID     string
	anchorCopies int
}

// New returns the archiver of the catalog that writes entries under this name.
func New(l log.Log, store objstore.Store, name string) *Archiver {
	return &Archiver{log: l, store: store, writer: archive.WriterOf(name)}
}

// Note takes each entry that the catalog has applied.
func (a *Archiver) Note(entry log.Entry) { a.recent.add(entry) }

// Secured returns the last epoch that two objects hold.
func (a *Archiver) Secured() uint64 { return a.secured.Load() }

// Has reports whether some object holds an epoch.
func (a *Archiver) Has(epoch uint64) bool { return epoch < a.next }

// Resume begins a term, given this history's objects. It goes on from the start of the newest, whose last entries may be in no other.
func (a *Archiver) Resume(own archive.Listing) {
	a.next, a.once, a.anchorID = own.Newest().After+1, nil, ""
}

// Extend stores one object, which goes no further than meta's epoch, and then has confirm judge it by its name. anchor is the catalog's checkpoints at that epoch.
func (a *Archiver) Extend(ctx context.Context, meta *wire.Meta, anchor []*wire.Checkpoint, confirm func(name string) error) error {
	fresh, err := a.Entries(ctx, a.next, meta.Epoch)
	if err != nil {
		return err
	}
	if len(fresh) > 0 && fresh[0].Epoch != a.next {
		a.once = nil // What lay between was trimmed, so a checkpoint holds it.
	}
	entries := slices.Concat(a.once, fresh)
	if len(entries) == 0 {
		return nil
	}
	last := entries[len(entries)-1]
	tail := archive.NewTail(meta.Cluster, entries)
	tail.TimeMs = stampOf(last)
	kind := archive.Open
	if last.Epoch < meta.Epoch {
		kind = archive.Partial
	} else if len(anchor) > 0 && (anchor[0].Id != a.anchorID || a.anchorCopies < 2) {
		tail.Anchor = anchor
	}
	name, err := archive.Write(ctx, a.store, kind, a.writer, tail)
	if err != nil {
		return err
	}
	if err := confirm(name); err != nil {
		return err
	}
	a.noteStored(tail, fresh)
	return nil
}

func (a *Archiver) noteStored(tail *wire.LogTail, fresh []log.Entry) {
	if len(a.once) > 0 {
		a.secured.Store(a.once[len(a.once)-1].Epoch)
	}
	a.once, a.next = fresh, tail.After+uint64(len(tail.Payloads))+1
	if len(tail.Anchor) == 0 {
		return
	}
	if tail.Anchor[0].Id != a.anchorID {
		a.anchorID, a.anchorCopies = tail.Anchor[0].Id, 0
	}
	a.anchorCopies++
}

func stampOf(entry log.Entry) int64 {
	batch := &wire.Batch{}
	_ = batch.UnmarshalVT(entry.Payload) // It was applied, so it parses.
	return batch.TimeMs
}

// Entries returns consecutive entries in [from, through], of about maxNewBytes
// at most. They begin after from if the log was trimmed.
func (a *Archiver) Entries(ctx context.Context, from, through uint64) (entries []log.Entry, err error) {
	size := 0
	for from <= through {
		page := a.recent.from(from)
		if page == nil {
			if page, err = a.log.Read(ctx, from); err != nil {
				return nil, err
			}
		}
		if len(page) == 0 || page[0].Epoch > through {
			return nil, fmt.Errorf("entry %d: %w", through, log.ErrTrimmed)
		}
		if page[0].Epoch != from {
			entries, size = nil, 0
		}
		for _, entry := range page {
			if entry.Epoch > through || size >= maxNewBytes {
				return entries, nil
			}
			entries = append(entries, entry)
			size, from = size+len(entry.Payload), entry.Epoch+1
		}
	}
	return entries, nil
}

// recentEntries holds the newest entries that were applied.
type recentEntries struct {
	mu      sync.Mutex
	entries []log.Entry
	bytes   int
}

func (r *recentEntries) add(entry log.Entry) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.entries = append(r.entries, entry)
	r.bytes += len(entry.Payload)
	for len(r.entries) > MaxRecent || r.bytes > maxNewBytes {
		r.bytes -= len(r.entries[0].Payload)
		r.entries = r.entries[1:]
	}
}

// from returns the entries from an epoch on, or nil if that one isn't held.
func (r *recentEntries) from(epoch uint64) []log.Entry {
	r.mu.Lock()
	defer r.mu.Unlock()
	i := slices.IndexFunc(r.entries, func(e log.Entry) bool { return e.Epoch == epoch })
	if i < 0 {
		return nil
	}
	return slices.Clone(r.entries[i:])
}
