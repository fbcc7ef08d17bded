package recovery

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/spur-search/spur/internal/cluster/catalog/state"
	"github.com/spur-search/spur/internal/store/archive"
	"github.com/spur-search/spur/internal/store/objstore"
	"github.com/spur-search/spur/internal/wire"
)

// progressEvery spaces the lines that tell how far a long reading has come.
const progressEvery = 10 * time.Second

// ReadCopy reads all that a state needs of a store, and returns what fails its checksums or isn't given.
// own is this history's part of the store's archive. It takes as long as the store is large.
func ReadCopy(call context.Context, v *state.View, store objstore.Store, own archive.Listing) (state.Lack, error) {
	reads, ctx := errgroup.WithContext(call)
	reads.SetLimit(parallelCopies)
	r := &copyReading{store: store, cluster: v.Meta().Cluster.Id, reads: reads, told: time.Now()}
	r.readArchive(ctx, v, own)
	r.readBundlesAndTrees(ctx, v)
	r.readFiles(ctx, v.Checkpoints.Of(nil), nil)
	for shard := range v.Meta().Cluster.Live().All() {
		r.readFiles(ctx, v.Checkpoints.Of(&shard), v.Checkpoints.KeptFiles(shard))
	}
	err := reads.Wait()
	return r.lack, cmp.Or(err, call.Err())
}

// copyReading is one call of ReadCopy.
type copyReading struct {
	store   objstore.Store
	cluster string
	reads   *errgroup.Group

	mu   sync.Mutex
	lack state.Lack
	// done counts the reads that have ended, and told is when that was last logged.
	done int
	told time.Time
}

// readArchive reads the entries that follow the older of the catalog's checkpoints.
func (r *copyReading) readArchive(ctx context.Context, v *state.View, own archive.Listing) {
	var older uint64
	if kept := v.Checkpoints.Of(nil); len(kept) > 1 {
		older = kept[1].Epoch
	}
	for _, o := range own.Where(func(o archive.Object) bool { return o.Last > older }) {
		r.start(ctx, o.Name, func() error {
			_, err := archive.Read(ctx, r.store, o)
			return err
		})
	}
}

func (r *copyReading) readBundlesAndTrees(ctx context.Context, v *state.View) {
	pending := pendingRuns(v)
	for name := range heldObjects(ctx, v) {
		if it, isNeeded := itemOf(v, name, pending); isNeeded {
			r.start(ctx, name, func() error { return checkObject(ctx, r.store, name, it.check) })
		}
	}
}

// readFiles reads those of one folder's checkpoints, and some others, each once.
func (r *copyReading) readFiles(ctx context.Context, kept []*wire.Checkpoint, others []*wire.CheckpointFile) {
	files := slices.Clone(others)
	for _, one := range kept {
		files = append(files, one.Files...)
	}
	started := map[string]bool{}
	for _, file := range files {
		if !started[file.ID()] {
			started[file.ID()] = true
			r.start(ctx, file.ID(), func() error { return checkFile(ctx, r.store, file) })
		}
	}
}

// start runs a read beside the others. An object that isn't given counts as bad only if the store works.
func (r *copyReading) start(ctx context.Context, name string, read func() error) {
	r.reads.Go(func() error {
		failure := read()
		switch {
		case failure == nil, unusable(failure):
		case !errors.Is(failure, objstore.ErrUnread):
			return failure
		case objstore.Probe(ctx, r.store, r.cluster) != nil:
			return failure
		}
		r.note(name, failure)
		return nil
	})
}

func (r *copyReading) note(name string, failure error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if failure != nil {
		r.lack.Add("a good copy of " + name)
	}
	r.done++
	if time.Since(r.told) >= progressEvery {
		r.told = time.Now()
		slog.Info("reading the copy of the object store", "read", r.done, "bad", r.lack.Count)
	}
}
