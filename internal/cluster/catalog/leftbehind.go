package catalog

import (
	"context"
	"errors"
	"fmt"

	"github.com/spur-search/spur/internal/base/wait"
	"github.com/spur-search/spur/internal/store/archive"
	"github.com/spur-search/spur/internal/store/objstore"
)

// A copy of the store that was made under the last leader has the marker, but its archive ends early. A catalog
// must not make such a copy the cluster's store. One that lacks the archive's newest object lets the others take
// the lead first. That object may only be lost, so it takes the absence of minutes of the archive to stop a catalog.

var errLeftBehind = fmt.Errorf("%w (this one has an earlier state of the cluster's store)", archive.ErrOtherStore)

// watchArchive notes whether a follower's store has the marker, and yet lacks the object that the log last named.
func (r *replica) watchArchive() {
	for running := true; running; running = wait.Sleep(r.ctx, archiveEvery) {
		meta := r.state.Meta()
		lacks := meta.Leader != r.name && meta.Archived != "" && errors.Is(archive.Find(r.ctx, r.Store, meta.Archived), objstore.ErrNotFound)
		r.mayBeOnCopy.Store(lacks && archive.CheckMarker(r.ctx, r.Store, meta.StoreMarker) == nil)
	}
}

func (r *replica) hasNewestArchived(ctx context.Context) bool {
	newest := r.state.Meta().Archived
	return newest != "" && archive.Find(ctx, r.Store, newest) == nil
}

// checkNotLeftBehind stops a leader whose archive ends before the snapshot horizon, which waits for the archive,
// unless the operator has adopted its store. own was listed in this term.
func (r *replica) checkNotLeftBehind(ctx context.Context, own archive.Listing, term uint64) error {
	meta := r.state.Meta()
	if meta.StoreMarker == nil || meta.LastPush == 0 || own.Newest().Last >= meta.SnapshotHorizon {
		return nil
	}
	found, err := archive.ListMarkers(ctx, r.Store, meta.Cluster.Id, nil)
	if err != nil || found.Adopted {
		return err
	}
	if r.termStart.Load() != term {
		return errNotLeader
	}
	r.fail(errLeftBehind)
	return errLeftBehind
}
