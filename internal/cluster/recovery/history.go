// Package recovery restarts a cluster that has lost etcd, and makes backups.
//
// Both begin by folding the log again: from a catalog's disk or a checkpoint, on through
// the log's archive. Neither talks to a running process or to etcd, and neither changes
// or deletes any data that it finds in the store that it reads. docs/recovery.md is the manual.
package recovery

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/spur-search/spur/internal/cluster/catalog/state"
	"github.com/spur-search/spur/internal/store/archive"
	"github.com/spur-search/spur/internal/store/checkpoint"
	"github.com/spur-search/spur/internal/store/log"
	"github.com/spur-search/spur/internal/store/objstore"
	"github.com/spur-search/spur/internal/wire"
)

// history is a private copy of the catalog, folded as far as the archive continues it.
type history struct {
	*state.State
	// dir holds the database and its snapshots.
	dir string
	// disk names the catalog's disk that it began from, if any.
	disk string
	// asOf is a time by the leader's clock up to which it has every write, or zero.
	asOf time.Time
	// applied, if set, takes each entry of the archive once that is folded.
	applied func(log.Entry) error
}

func (h *history) epoch() uint64 { return h.Meta().Epoch }

func (h *history) close() {
	if h.State != nil {
		_ = h.Close() // Nothing in it is needed any more.
	}
	_ = os.RemoveAll(h.dir)
}

func (h *history) database() string { return filepath.Join(h.dir, "db") }

func (h *history) open() (err error) {
	h.State, err = state.Open(vfs.Default, h.database())
	return err
}

// freeze links a copy of the database as it stands into a new folder. The caller must open the copy, and close it.
func (h *history) freeze(work string) (_ *history, err error) {
	frozen := &history{asOf: h.asOf}
	frozen.dir, err = os.MkdirTemp(work, "catalog-")
	if err != nil {
		return nil, err
	}
	if _, _, err := h.Snapshot(frozen.database()); err != nil {
		frozen.close()
		return nil, err
	}
	return frozen, nil
}

// source is one cluster's archive in a store.
type source struct {
	store   objstore.Store
	listing archive.Listing
	// work is a folder for copies of the catalog.
	work string
	// unread holds, by object, what was passed over because the store gave no verdict on it.
	unread map[string]unreadObject
}

type unreadObject struct {
	// last is the newest epoch that it holds.
	last uint64
	err  error
}

// maxUnread takes more objects than bad blocks explain for a store that is down.
const maxUnread = 10

// passOver returns nil if another object may be tried in place of one that failed.
func (s *source) passOver(name string, last uint64, failure error) error {
	if errors.Is(failure, objstore.ErrUnread) && len(s.unread) < maxUnread {
		if s.unread == nil {
			s.unread = map[string]unreadObject{}
		}
		s.unread[name] = unreadObject{last, failure}
	} else if !unusable(failure) {
		return failure
	}
	slog.Warn("passing over an object of the log's archive, or a checkpoint of the catalog", "reason", failure)
	return nil
}

// checkUnread fails unless other objects held all that the unread ones do. h may be nil.
func (s *source) checkUnread(h *history) error {
	for _, o := range s.unread {
		if h == nil || h.epoch() < o.last {
			return fmt.Errorf("%w\nNo other object has its writes. Try again once the store is well. If the object is lost for good, delete it from the store", o.err)
		}
	}
	return nil
}

// unusable reports whether an error is the fault of the bytes, so that other copies are worth trying.
func unusable(err error) bool {
	return objstore.IsDamage(err) || errors.Is(err, checkpoint.ErrDamaged) || errors.Is(err, state.ErrDamaged)
}

// fold opens the database that fill makes, and replays the archive onto it.
func (s *source) fold(ctx context.Context, fill func(db string) error) (_ *history, err error) {
	h := &history{}
	h.dir, err = os.MkdirTemp(s.work, "catalog-")
	if err != nil {
		return nil, err
	}
	err = fill(h.database())
	if err == nil {
		err = h.open()
	}
	if err == nil {
		err = s.replay(ctx, h)
	}
	if err != nil {
		h.close()
		return nil, err
	}
	return h, nil
}

// fromStore begins with the newest checkpoint that can be had whole, or else with the
// log's first entry. It returns nil if the store has neither.
func (s *source) fromStore(ctx context.Context) (*history, error) {
	tried := map[string]bool{}
	for _, o := range slices.Backward(basesOf(s.listing)) {
		tail, err := s.read(ctx, o)
		if err != nil {
			return nil, err
		}
		for _, c := range tail.GetAnchor() {
			if tried[c.Id] {
				continue
			}
			tried[c.Id] = true
			h, err := s.fold(ctx, func(db string) error { return checkpoint.Download(ctx, s.store, c, db) })
			if err == nil {
				return h, nil
			}
			if err := s.passOver(c.Id, c.Epoch, err); err != nil {
				return nil, err
			}
		}
	}
	h, err := s.fold(ctx, func(string) error { return nil })
	if err == nil && h.epoch() == 0 {
		h.close()
		return nil, nil
	}
	return h, err
}

// read returns nil for an object that is damaged, gone or unread. Its neighbours hold the same entries.
func (s *source) read(ctx context.Context, o archive.Object) (*wire.LogTail, error) {
	tail, err := archive.Read(ctx, s.store, o)
	if err != nil {
		return nil, s.passOver(o.Name, o.Last, err)
	}
	return tail, nil
}

// replay applies the archived entries that continue h's chain of hashes.
func (s *source) replay(ctx context.Context, h *history) error {
	for _, o := range s.listing {
		if err := s.replayObject(ctx, h, o); err != nil {
			return err
		}
	}
	return nil
}

func (s *source) replayObject(ctx context.Context, h *history, o archive.Object) error {
	if o.After > h.epoch() || o.Last < h.epoch() {
		return nil
	}
	tail, err := s.read(ctx, o)
	if tail == nil {
		return err
	}
	if err := h.apply(archive.Entries(tail)); err != nil {
		return err
	}
	if h.epoch() == o.Last {
		h.asOf = time.UnixMilli(tail.TimeMs)
	}
	return nil
}

func (h *history) apply(entries []log.Entry) error {
	for _, entry := range entries {
		at := h.Position()
		if entry.Epoch != at.Epoch+1 || entry.Parent != at.Hash {
			continue
		}
		_, err := h.Apply(entry, asStamped)
		if err == nil && h.applied != nil {
			err = h.applied(entry)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// asStamped takes an entry to have arrived at the time that its leader gave it.
func asStamped(stamp time.Time) time.Time { return stamp }

// checkpoint uploads the database as it stands. It shares what it can with parent, which may be nil.
func (h *history) checkpoint(ctx context.Context, store objstore.Store, parent *wire.Checkpoint) (*wire.Checkpoint, error) {
	return h.checkpointWith(ctx, &checkpoint.Uploader{Store: store}, parent)
}

func (h *history) checkpointWith(ctx context.Context, uploader *checkpoint.Uploader, parent *wire.Checkpoint) (*wire.Checkpoint, error) {
	dir := filepath.Join(h.dir, "outgoing")
	defer os.RemoveAll(dir)
	epoch, files, err := h.Snapshot(dir)
	if err != nil {
		return nil, err
	}
	uploaded, err := uploader.Upload(ctx, h.Meta().Cluster.Id, epoch, epoch, dir, files, parent)
	if err != nil {
		return nil, fmt.Errorf("store the catalog: %w", err)
	}
	if err := h.Verify(dir, uploaded, parent); err != nil {
		return nil, err
	}
	return uploaded, checkpoint.AddListing(ctx, uploader.Store, h.Meta().Cluster.Id, epoch, uploaded)
}
