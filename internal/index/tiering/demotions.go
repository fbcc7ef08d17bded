package tiering

import (
	"github.com/spur-search/spur/internal/index/locations"
)

// Demotions tells of a segment's docs that now rank worse than they are filed. It is immutable, and isn't stored.
//
// A doc is filed by the best tier that it has at any kept epoch. When a huge repository loses stars, a scan would meet all
// of its docs there, and queue each for its true rank, before the first hit. With Demotions it meets them at their own tier instead.
// They only save work, so they may be dropped at any time.
type Demotions struct {
	// From is the first content epoch for which they hold.
	From uint64
	// Others has the docs that aren't demoted.
	Others locations.List
	// ByTier has each of the rest under tiers that bound all of its public locations, and all of its private ones.
	ByTier Promotions
}

// IsDemoted reports whether a doc is filed better than it needs to be for locations of these tiers.
func (c *Content) IsDemoted(doc uint32, tiers locations.TierSet) bool {
	partition, needed := c.Key(doc).Tier, PartitionFor(tiers)
	for _, private := range [...]bool{false, true} {
		filed, enough := c.Bound(partition, private), c.Bound(needed, private)
		for tier, docs := range c.Promoted {
			if (private || !locations.Private.Has(tier)) && docs.Has(doc) {
				filed = min(filed, tier)
			}
		}
		if filed < enough && enough < locations.Tiers {
			return true
		}
	}
	return false
}
