package storeguard

import (
	"context"
	"time"

	"github.com/spur-search/spur/internal/cluster/catalog/follower"
	"github.com/spur-search/spur/internal/cluster/catalog/state"
	"github.com/spur-search/spur/internal/wire"
)

const (
	// ArchiveTimeout gives a large object time, and gives up on a store that hangs.
	ArchiveTimeout = 30 * time.Second
	// ResumeTimeout is the same for the start of a term, which makes a dozen requests in a row.
	ResumeTimeout = 12 * StoreSilence
)

// stampedObject is an object and the store's record of when it was put there, or zero if the store didn't give that.
type stampedObject struct {
	name  string
	stamp int64
}

// AwaitsArchive reports whether commands must wait until two objects hold an entry of this term. They do
// after a recovery: while its seed ends the archive, an empty etcd is filled from that and nobody is asked.
// They also do while the notes of a recovery that was dropped still count.
func (g *Guard) AwaitsArchive() bool {
	meta := g.Follower.Meta()
	return (meta.Closed || g.notesStillCount(meta)) && g.Archiver.Secured() < g.TermStart()
}

// CatchUpArchive stores objects until one ends with the entry that is now the newest.
func (g *Guard) CatchUpArchive(ctx context.Context) error {
	var meta *wire.Meta
	var anchor []*wire.Checkpoint
	if err := g.Follower.Read(func(v *state.View) error {
		meta, anchor = v.Meta(), v.Checkpoints.Of(nil)
		return nil
	}); err != nil {
		return err
	}
	// An object belongs to this history if its writer wrote one of this log's entries, at or after the
	// object's last.
	if meta.Leader != g.Name {
		return follower.ErrNotLeader
	}
	for {
		if err := g.extendArchive(ctx, meta, anchor); err != nil {
			return err
		}
		if g.Archiver.Has(meta.Epoch) {
			return nil
		}
	}
}

// extendArchive stores one object, which goes no further than meta's epoch.
func (g *Guard) extendArchive(ctx context.Context, meta *wire.Meta, anchor []*wire.Checkpoint) error {
	if err := g.resumeArchive(ctx); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, ArchiveTimeout)
	defer cancel()
	pushed := g.seen.pushed.Load()
	return g.Archiver.Extend(ctx, meta, anchor, func(name string) error {
		stamped := make(chan *stampedObject, 1)
		go func() {
			stamp, _ := g.Store.Stamp(ctx, name) // The stamps of its neighbours will do.
			stamped <- &stampedObject{name, stamp}
		}()
		if err := g.checkNotSwapped(ctx, g.marked.Load().StoreMarker); err != nil {
			// Nothing more goes to this store until it has been judged and marked again. But a check that
			// the process's stop cut short has found nothing, and flushArchive makes its own.
			if g.Follower.Context().Err() == nil {
				g.archiving = 0
			}
			return err
		}
		g.seen.archived.Store(&[]string{name})
		g.seen.pushed.CompareAndSwap(pushed, nil)
		g.unlogged.Store(<-stamped)
		return nil
	})
}

// resumeArchive begins each term: it compares the log with the store, which may have changed since this replica
// started, and marks the store.
func (g *Guard) resumeArchive(untimed context.Context) error {
	term := g.TermStart()
	if g.archiving == term {
		return nil
	}
	ctx, cancel := context.WithTimeout(untimed, ResumeTimeout)
	defer cancel()
	// Pushes then needn't wait for the listings, which may take seconds.
	if meta := g.Follower.Meta(); meta.Archived != "" && g.CheckCurrent(ctx, meta) == nil {
		g.seen.archived.Store(&[]string{meta.Archived})
		g.current.Store(term)
		g.Follower.Notify()
	}
	own, err := g.Compare(untimed) // A listing may be long, and the store times each of its pages.
	if err != nil && !onlyStopsDeletes(err) {
		return err
	}
	ctx, cancel = context.WithTimeout(untimed, ResumeTimeout)
	defer cancel()
	if err := g.markStore(ctx, term, func() error {
		err := g.checkNotLeftBehind(untimed, own, term)
		if err == nil {
			g.seen.forget() // What it lacks of those is lost, and the new marker is newer than all that it has.
		}
		return err
	}); err != nil {
		return err
	}
	g.current.Store(term)
	g.archiving = term
	g.Archiver.Resume(own)
	return nil
}
