package recovery

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/spur-search/spur/internal/cluster/catalog/state"
	"github.com/spur-search/spur/internal/store/archive"
	"github.com/spur-search/spur/internal/store/checkpoint"
	"github.com/spur-search/spur/internal/store/objstore"
	"github.com/spur-search/spur/internal/wire"
)

// disk is a catalog's database that has survived. It is either at path on this machine, or uploaded.
type disk struct {
	path     string
	uploaded *wire.Checkpoint
	// name says which it is in messages.
	name string
	host string
	// turn is that of its note. This machine's own come after all notes.
	turn int
	meta *wire.Meta
}

func furthestFirst(a, b disk) int { return cmp.Compare(b.meta.Epoch, a.meta.Epoch) }

// readDisks returns those of the databases that prove whole, the furthest on first.
func readDisks(paths []string) ([]disk, error) {
	var disks []disk
	for _, path := range paths {
		st, err := state.Open(vfs.Default, path)
		if unusable(err) {
			slog.Warn("passing over a catalog's disk", "disk", path, "reason", err)
			continue
		}
		if err != nil {
			return nil, fmt.Errorf("open %s (is its catalog still running?): %w", path, err)
		}
		if meta := st.Meta(); meta.Epoch > 0 {
			disks = append(disks, disk{path: path, name: path, meta: meta})
		}
		if err := st.Close(); err != nil {
			return nil, err
		}
	}
	slices.SortFunc(disks, furthestFirst)
	return disks, nil
}

// isPartOf reports whether a state of the disk's own generation has all its entries.
func (d disk) isPartOf(v *state.View) bool {
	return d.meta.Cluster.History() == v.Meta().Cluster.History() && v.Lineage.Contains(d.meta)
}

// isAccountedFor reports whether a history has all that a disk had, or has given the rest up in a recovery that said so.
func (d disk) isAccountedFor(v *state.View) bool {
	return v.Lineage.Contains(d.meta) || d.meta.Epoch < v.Meta().TokensFrom
}

// usable leaves out the disks of any generation but the one that last ran on the store and those of the seeds since, however far they have come.
// The store may lack the objects of any other. A backup lacks those of every disk that is further on, so it counts as no generation.
func (s *source) usable(ctx context.Context, disks []disk) ([]disk, error) {
	var histories []uint64
	for _, o := range slices.Backward(s.listing) {
		if o.Kind == archive.Backup {
			break
		}
		tail, err := s.read(ctx, o)
		if err != nil {
			return nil, err
		}
		if tail != nil {
			histories = append(histories, tail.Cluster.History())
		}
		if tail != nil && o.Kind != archive.Seed {
			break
		}
	}
	if len(histories) == 0 && s.listing.Newest().Kind != archive.Backup {
		return disks, nil
	}
	return slices.DeleteFunc(disks, func(d disk) bool { return !slices.Contains(histories, d.meta.Cluster.History()) }), nil
}

// copyTo downloads or links the database into dir, and checks every block of it.
func (d disk) copyTo(ctx context.Context, store objstore.Store, dir string) (err error) {
	if d.uploaded != nil {
		return checkpoint.Download(ctx, store, d.uploaded, dir)
	}
	st, err := state.Open(vfs.Default, d.path)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, st.Close()) }()
	epoch, files, err := st.Snapshot(dir)
	if err != nil {
		return err
	}
	copied := &wire.Checkpoint{Epoch: epoch}
	for _, name := range files {
		copied.Files = append(copied.Files, &wire.CheckpointFile{Name: name})
	}
	return st.Verify(dir, copied, nil)
}

// ErrNoDisk means that no catalog's disk was there to say what a store should have.
var ErrNoDisk = errors.New("no catalog's disk was found")

// CompareWithDisks lists a store, which needn't exist, and reads it if that shows no lack. It returns what the store lacks of all that the newest of these catalogs holds.
// It also returns the epoch of that catalog.
func CompareWithDisks(ctx context.Context, store objstore.Store, paths []string) (lack state.Lack, epoch uint64, err error) {
	disks, err := readDisks(paths)
	if err != nil || len(disks) == 0 {
		return lack, 0, cmp.Or(err, ErrNoDisk)
	}
	listing, unlisted := archive.List(ctx, store)
	inventory, err := objstore.TakeInventory(ctx, store)
	if err := cmp.Or(unlisted, err); err != nil && !errors.Is(err, objstore.ErrNoStore) {
		return lack, 0, err
	}
	st, err := state.Open(vfs.Default, disks[0].path)
	if err != nil {
		return lack, 0, err
	}
	err = st.Read(func(v *state.View) (err error) {
		own := listing.Of(v.Meta().Cluster.Id).Where(v.Lineage.Owns)
		lack = v.LackOf(inventory, own)
		if marker := v.Meta().StoreMarker; marker != nil && !slices.ContainsFunc(marker.Copies, inventory.Has) {
			lack.Add("the cluster's marker")
		}
		if lack.Count == 0 {
			lack, err = ReadCopy(ctx, v, store, own)
		}
		return err
	})
	return lack, disks[0].meta.Epoch, errors.Join(err, st.Close())
}

// ClusterOn returns the cluster as the newest of these catalogs' disks has it, or nil if none is whole.
func ClusterOn(paths []string) (*wire.Cluster, error) {
	disks, err := readDisks(paths)
	if len(disks) == 0 {
		return nil, err
	}
	return disks[0].meta.Cluster, nil
}
