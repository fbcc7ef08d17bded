package archive

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/spur-search/spur/internal/store/objstore"
	"github.com/spur-search/spur/internal/wire"
)

// ErrUsed refuses a new cluster, which would look healthy and have nothing.
var ErrUsed = errors.New("etcd has no data, but the object store holds a cluster. " +
	"Put etcd's folder back, or run `spur recover` to go on from the store; a new cluster needs an empty store")

// ErrUndecided refuses a seed that a later recovery has set out to replace.
var ErrUndecided = errors.New("etcd has no data, and the last run of `spur recover` hasn't finished. Wait for it, or run it again if it was cut short")

// ForEmptyLog says what may be done with an empty etcd. It returns the seed that
// a recovery has left for it, or nil if the store was never used, or else ErrUsed or ErrUndecided.
func ForEmptyLog(ctx context.Context, store objstore.Store) (*wire.LogTail, error) {
	listing, err := List(ctx, store)
	if err != nil {
		return nil, err
	}
	if len(listing) == 0 {
		// Version 1 kept no archive.
		return nil, store.List(ctx, func(name string) error {
			if showsCluster(name) {
				return ErrUsed
			}
			return nil
		})
	}
	if listing.Newest().Kind != Seed {
		return nil, ErrUsed
	}
	seed, err := ReadNewest(ctx, store, listing)
	if err != nil {
		return nil, err
	}
	if _, err := checkNotReplaced(ctx, store, seed); err != nil {
		return nil, err
	}
	return seed, nil
}

// showsCluster reports whether an object outside the log's copy shows that a cluster has used a store. The notes of
// a backup's processes don't, since those are posted to whatever has the store's name, also after it was emptied.
func showsCluster(name string) bool {
	_, label, _, ours := objstore.ParseName(name)
	if !objstore.InArchive(name) {
		return ours
	}
	cluster, _, _ := strings.Cut(label, "_")
	return slices.Contains([]string{adoptionLabel, markerLabel(cluster), gatheredLabel(cluster), diskLabel(cluster)}, label)
}

// checkNotReplaced returns the cluster's markers, and ErrUndecided if one is of a later generation than a seed.
func checkNotReplaced(ctx context.Context, store objstore.Store, seed *wire.LogTail) (Markers, error) {
	found, err := ListMarkers(ctx, store, seed.Cluster.Id, nil)
	if err == nil && found.LastBegun() >= seed.After+wire.GenerationGap {
		err = ErrUndecided
	}
	return found, err
}

// EndEarlierGenerations deletes the markers of all generations before a stored seed's, or else returns ErrUndecided.
//
// A leader looks for its marker before it acknowledges any push, and lists the archive before it stores a new one.
// So a leader that has missed the recovery finds the seed, and stops, before it acknowledges another push.
func EndEarlierGenerations(ctx context.Context, store objstore.Store, seed *wire.LogTail) error {
	found, err := checkNotReplaced(ctx, store, seed)
	if err != nil {
		return err
	}
	for _, name := range found.Outdated(seed.After - min(seed.After, wire.GenerationGap)) {
		if err := store.Delete(ctx, name); err != nil {
			return err
		}
	}
	return nil
}

// ReadNewest reads the newest object of a listing that isn't empty, or else its copy.
func ReadNewest(ctx context.Context, store objstore.Store, listing Listing) (*wire.LogTail, error) {
	var failures error
	for _, o := range listing.Where(func(o Object) bool { return o.Last == listing.Newest().Last }) {
		tail, err := Read(ctx, store, o)
		if err == nil {
			return tail, nil
		}
		failures = errors.Join(failures, err)
	}
	return nil, fmt.Errorf("read the end of the log's archive: %w", failures)
}
