package archive

import (
	"context"
	"errors"
	"fmt"

	"github.com/spur-search/spur/internal/store/objstore"
	"github.com/spur-search/spur/internal/wire"
)

// ErrUsed refuses a new cluster, which would look healthy and have nothing.
var ErrUsed = errors.New("etcd has no data, but the object store holds a cluster. " +
	"Put etcd's folder back, or run `spur recover` to go on from the store; a new cluster needs an empty store")

// ForEmptyLog says what may be done with an empty etcd. It returns the seed that
// a recovery has left for it, or nil if the store was never used, or else ErrUsed.
func ForEmptyLog(ctx context.Context, store objstore.Store) (*wire.LogTail, error) {
	listing, err := List(ctx, store)
	if err != nil {
		return nil, err
	}
	if len(listing) == 0 {
		// Version 1 kept no archive, so any object counts.
		return nil, store.List(ctx, func(name string) error {
			if _, _, _, ours := objstore.ParseName(name); ours {
				return ErrUsed
			}
			return nil
		})
	}
	if listing.Newest().Kind != Seed {
		return nil, ErrUsed
	}
	return ReadNewest(ctx, store, listing)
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
