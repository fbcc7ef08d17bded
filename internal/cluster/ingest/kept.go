package ingest

import (
	"context"

	"github.com/spur-search/spur/internal/base/blob"
	"github.com/spur-search/spur/internal/base/lru"
	"github.com/spur-search/spur/internal/store/bundle"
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
	// last is the bundle that was read last in this refill. Most refills need only the one that they have just listed.
	last struct {
		name string
		data []byte
	}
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
	if data, err := k.read(ctx, ref); err == nil {
		found.whole = true
		for slice, damage := range bundle.Slices(data, ref, func(uint32) bool { return true }) {
			found.whole = found.whole && damage == nil
			for _, stored := range slice.GetBlobs() {
				if stored.Decoded == nil { // A push needs the file's own bytes.
					found.blobs = append(found.blobs, blob.ID(stored.Id))
				}
			}
		}
	}
	k.listings.Add(ref.Object, found, len(ref.Object)+cap(found.blobs)*len(blob.ID{}))
	return found.blobs
}

// read returns a bundle's bytes, unchecked.
func (k *keptBundles) read(ctx context.Context, ref *wire.BundleRef) ([]byte, error) {
	if k.last.name == ref.Object {
		return k.last.data, nil
	}
	k.dropLast()
	data, err := objstore.ReadUnchecked(ctx, k.store, ref.Object)
	if err == nil {
		k.last.name, k.last.data = ref.Object, data
	}
	return data, err
}

func (k *keptBundles) dropLast() { k.last.name, k.last.data = "", nil }

// forget is for a bundle that may no longer be as it was listed.
func (k *keptBundles) forget(ref *wire.BundleRef) { k.listings.Take(ref.Object) }
