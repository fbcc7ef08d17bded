package storeproof

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/spur-search/spur/internal/base/wait"
	"github.com/spur-search/spur/internal/rpc"
	"github.com/spur-search/spur/internal/store/archive"
	"github.com/spur-search/spur/internal/store/objstore"
)

// lookEvery spaces the listings of a process that keeps meeting a catalog of another history.
const lookEvery = 500 * time.Millisecond

// firstLook is how long a process that starts waits for the store before it believes a catalog. It is within the time of a dial.
const firstLook = 2 * time.Second

// FollowStoresHistory has a pool connect only to the catalogs of the history that the process's own store has last archived, until ctx ends.
// Searches need no store, so the first history that the pool meets counts until the store names another.
//
// The store is asked whenever a second history shows. With checksFirst it is also asked before the first is believed, which is too much for a thousand shard processes that start at once.
// refusesCatalog reports whether a catalog has lately been refused on the store's word.
func FollowStoresHistory(ctx context.Context, pool *rpc.Pool, store objstore.Store, checksFirst bool) (refusesCatalog func() bool) {
	var refused atomic.Pointer[time.Time]
	doubts := make(chan rpc.History, 1)
	doubt := func(named rpc.History) {
		select {
		case doubts <- named:
		default: // A catalog that is refused is dialled again.
		}
	}
	choose := func(first rpc.History) rpc.History {
		if !checksFirst {
			return first
		}
		brief, cancel := context.WithTimeout(ctx, firstLook)
		defer cancel()
		if stored, isKnown := lastArchived(brief, store, first.Cluster); isKnown {
			return stored
		}
		doubt(first)
		return first
	}
	settle := pool.FollowOneHistory(choose, doubt)
	go func() {
		for ctx.Err() == nil {
			select {
			case named := <-doubts:
				if stored, isKnown := lastArchived(ctx, store, named.Cluster); isKnown {
					settle(stored)
					if stored != named {
						refused.Store(new(time.Now()))
					}
				}
				wait.Sleep(ctx, lookEvery)
			case <-ctx.Done():
			}
		}
	}()
	return func() bool {
		at := refused.Load()
		return at != nil && time.Since(*at) < proofLife
	}
}

// lastArchived returns false if the store doesn't answer, or isn't the store of that cluster.
func lastArchived(ctx context.Context, store objstore.Store, cluster string) (_ rpc.History, isKnown bool) {
	ctx, cancel := context.WithTimeout(ctx, proofTime)
	defer cancel()
	listing, err := archive.List(ctx, store)
	listing = listing.Of(cluster)
	if err != nil || len(listing) == 0 || listing.Newest().Kind == archive.Backup {
		return rpc.History{}, false
	}
	tail, err := archive.ReadNewest(ctx, store, listing)
	if err != nil {
		return rpc.History{}, false
	}
	return rpc.History{Cluster: cluster, Number: tail.Cluster.History()}, true
}
