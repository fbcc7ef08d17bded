package shard

import (
	"slices"

	"github.com/spur-search/spur/internal/base/blob"
	"github.com/spur-search/spur/internal/index/locations"
)

const (
	// A blob is popular once it has one in popularShare of its shard's public locations. A share, unlike a number, picks
	// the same blobs early in an import as at its end. Under leastPopular locations, no blob is a burden.
	popularShare = 20
	leastPopular = 10_000
	// largestPopular bounds what a gateway holds while it copies a blob to another shard.
	largestPopular = 1 << 20
)

// PopularBlobs returns those that should be spread over the shards, as of an epoch that the shard has applied. It passes over the known ones.
//
// Only public locations count. A caller can tell by its cost that a blob is spread, and must learn nothing of private copies from that.
func (s *Shard) PopularBlobs(epoch uint64, isKnown func(blob.ID) bool) (popular []blob.ID, err error) {
	snap, err := s.state.snapshot()
	if err != nil {
		return nil, err
	}
	defer snap.Release()
	err = locations.Guard(func() error {
		copies := max(leastPopular, snap.stack.PublicPositions()/popularShare)
		popular = slices.DeleteFunc(snap.stack.Crowded(copies), func(id blob.ID) bool {
			return isKnown(id) || !snap.canCopy(id) || !snap.stack.Find(id, nil).HasPublic(epoch, copies)
		})
		return nil
	})
	return popular, snap.stack.Diagnose(err)
}

// canCopy is false for the empty file too, which is always spread.
func (v *version) canCopy(id blob.ID) bool {
	index, doc, stored := v.Find(id)
	if !stored {
		return false
	}
	size := v.contents[index].Info(doc).RawSize
	return 0 < size && size <= largestPopular
}
