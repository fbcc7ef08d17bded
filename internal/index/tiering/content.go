// Package tiering says how well the docs of a segment can rank, so that a scan can read the best ones first and stop early.
//
// A segment is immutable, but its blobs gain and lose locations. So a doc's bound has three parts: the partition
// in which its segment filed it, the promotions that it has gained since, and demotions, which only save work.
// Together they are never worse than the tier of any location of the blob.
package tiering

import (
	"maps"

	"github.com/spur-search/spur/internal/index/locations"
	"github.com/spur-search/spur/internal/index/segment"
)

// Content is a segment as one snapshot sees it. A blob may be in several.
//
// For each location of a blob there is a copy that has its definitions in the location's language, if
// it has any, and whose partition, or a tier that Promoted gives it, is a lower bound on the location's tier.
type Content struct {
	*segment.Segment
	Promoted Promotions
	// Demoted may be nil.
	Demoted *Demotions
}

// Promotions lists, for each tier, the docs that have gained a location of that tier
// since their segment put them in a worse partition. It is nil if there are none.
type Promotions map[uint8]locations.List

// Count returns how many there are in all.
func (p Promotions) Count() (n int) {
	for _, docs := range p {
		n += len(docs)
	}
	return n
}

// With returns the promotions of both, and changes neither.
func (p Promotions) With(gained Promotions) Promotions {
	if len(gained) == 0 {
		return p
	}
	all := Promotions{}
	maps.Copy(all, p)
	for tier, docs := range gained {
		all[tier] = docs.Union(all[tier])
	}
	return all
}

// Add lists a doc under the best of some tiers that is public, and the best that is private.
func (p Promotions) Add(doc uint32, tiers locations.TierSet) {
	for _, some := range [...]locations.TierSet{tiers &^ locations.Private, tiers & locations.Private} {
		if some != 0 {
			p[some.Best()] = append(p[some.Best()], doc)
		}
	}
}
