package ingest

import (
	"context"

	"github.com/spur-search/spur/internal/base/blob"
	"github.com/spur-search/spur/internal/base/lru"
	"github.com/spur-search/spur/internal/store/bundle"
	"github.com/spur-search/spur/internal/store/frame"
	"github.com/spur-search/spur/internal/store/objstore"
	"github.com/spur-search/spur/internal/wire"
)

// listingBytes holds the ids of 3 million blobs.
const listingBytes = 64 << 20

// keptBundles remembers what the bundles that shards went on without hold. Every refill is offered them
// all, and one whose content is gone is tried for ever, so each would otherwise download them all each time.
type keptBundles struct {
	store    bundle.Source
	listings *lru.Cache[string, listing]
	// round counts the passes over the damaged repositories.
	round int
}

// listing is what could be read of a bundle.
type listing struct {
	blobs []blob.ID
	// Unless it is whole, it is good only for its round, since the store may give more later.
	whole bool
	round int
}

func newKeptBundles(store bundle.Source) *keptBundles {
	return &keptBundles{store: store, listings: lru.New[string, listing](listingBytes)}
}

// list returns the blobs that can be had of a bundle.
func (k *keptBundles) list(ctx context.Context, ref *wire.BundleRef) []blob.ID {
	if known, ok := k.listings.Get(ref.Object); ok && (known.whole || known.round == k.round) {
		return known.blobs
	}
	found := listing{round: k.round}
	if data, err := objstore.ReadUnchecked(ctx, k.store, ref.Object); err == nil {
		_, damage := bundle.Check(data, frame.Salt(ref.Salt))
		found.whole = damage == nil
		for stored := range bundle.Blobs(data, ref, func(uint32) bool { return true }) {
			found.blobs = append(found.blobs, blob.ID(stored.Id))
		}
	}
	k.listings.Add(ref.Object, found, len(ref.Object)+cap(found.blobs)*len(blob.ID{}))
	return found.blobs
}

// forget is for a bundle that may no longer be as it was listed.
func (k *keptBundles) forget(ref *wire.BundleRef) { k.listings.Take(ref.Object) }
