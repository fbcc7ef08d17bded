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
	"github.com/spur-search/spur/internal/store/objstore"
	"github.com/spur-search/spur/internal/wire"
)

// disk is a catalog's database that has survived.
type disk struct {
	path string
	meta *wire.Meta
}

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
			disks = append(disks, disk{path, meta})
		}
		if err := st.Close(); err != nil {
			return nil, err
		}
	}
	slices.SortFunc(disks, func(a, b disk) int { return cmp.Compare(b.meta.Epoch, a.meta.Epoch) })
	return disks, nil
}

// dropUnusedSeeds takes off the listing's end the recoveries that no cluster has started from. They are made
// again, in case these disks have more. A disk of a seed's own generation shows that a cluster has.
func (s *source) dropUnusedSeeds(ctx context.Context, disks []disk) error {
	for s.listing.Newest().Kind == archive.Seed {
		seed, err := archive.ReadNewest(ctx, s.store, s.listing)
		switch {
		case unusable(err) && !errors.Is(err, objstore.ErrUnread):
		case err != nil:
			return err
		case slices.ContainsFunc(disks, func(d disk) bool { return d.meta.Cluster.History() == seed.Cluster.History() }):
			return nil
		case !seed.AcceptedLoss: // A move's or an earlier release's, which kept the tokens. A recovery that goes on from it ends them.
			return nil
		case s.unusedSeed == nil:
			s.unusedSeed = seed
		}
		dropped := s.listing.Newest().Last
		s.listing = s.listing.Where(func(o archive.Object) bool { return o.Last < dropped })
	}
	return nil
}

// isAccountedFor reports whether a history has all that a disk had, or has given the rest up in a recovery that said so.
func (d disk) isAccountedFor(v *state.View) bool {
	return v.Lineage.Contains(d.meta) || d.meta.Epoch < v.Meta().TokensFrom
}

// ofNewestHistory leaves out the disks of any history but the one that the archive ends in, however
// far they have come. A recovery ended theirs, and the store may lack their objects.
func (s *source) ofNewestHistory(ctx context.Context, disks []disk) ([]disk, error) {
	for _, o := range slices.Backward(s.listing) {
		tail, err := s.read(ctx, o)
		if err != nil {
			return nil, err
		}
		if tail != nil {
			return slices.DeleteFunc(disks, func(d disk) bool { return d.meta.Cluster.History() != tail.Cluster.History() }), nil
		}
	}
	return disks, nil
}

// copyTo links the database into dir, and checks every block of it.
func (d disk) copyTo(dir string) (err error) {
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

// fromDisks begins with the first disk that is good. It returns nil if none is.
func (s *source) fromDisks(ctx context.Context, disks []disk) (*history, error) {
	for _, d := range disks {
		h, err := s.fold(ctx, d.copyTo)
		if unusable(err) {
			slog.Warn("passing over a catalog's disk", "disk", d.path, "reason", err)
			continue
		}
		if err != nil {
			return nil, err
		}
		outdone, err := s.outdoesRollback(h)
		if err == nil && !outdone {
			h.disk = d.path
			return h, nil
		}
		h.close()
		if err != nil {
			return nil, err
		}
		slog.Warn("passing over a catalog's disk that followed an old copy of etcd", "disk", d.path)
	}
	return nil, nil
}

// outdoesRollback reports whether a history is known to have been rolled back, and the store has entries that it lacks.
func (s *source) outdoesRollback(h *history) (outdone bool, _ error) {
	err := h.Read(func(v *state.View) error {
		outdone = v.Meta().LostEntry != 0 && slices.ContainsFunc(s.listing, v.Lineage.Contradicts)
		return nil
	})
	return outdone, err
}

// isGuess reports whether the store has entries that h lacks, and no disk shows them to be another copy's.
// A disk does if it has followed h as far as the first object that has such entries.
func (s *source) isGuess(h *history, disks []disk) (guess bool, _ error) {
	err := h.Read(func(v *state.View) error {
		others := s.listing.Where(v.Lineage.Contradicts)
		hasChosen := func(d disk) bool { return d.meta.Epoch >= others[0].Last && v.Lineage.Contains(d.meta) }
		guess = len(others) > 0 && !slices.ContainsFunc(disks, hasChosen)
		return nil
	})
	return guess, err
}

// longest returns the longest history that has all that the best disk had, or nil if there is none.
func (s *source) longest(ctx context.Context, disks []disk) (*history, error) {
	kept, err := s.fromDisks(ctx, disks)
	if err != nil || kept != nil && kept.epoch() >= s.listing.Newest().Last {
		return kept, err
	}
	stored, err := s.fromStore(ctx)
	if kept == nil {
		return stored, err
	}
	superseded := false
	if stored != nil {
		err = stored.Read(func(v *state.View) error {
			superseded = v.Lineage.Continues(kept.Meta())
			return nil
		})
	}
	if superseded {
		kept, stored = stored, kept
	}
	if stored != nil {
		stored.close()
	}
	if err != nil {
		kept.close()
		return nil, err
	}
	return kept, nil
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
