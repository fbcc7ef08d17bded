package scan

import (
	"github.com/spur-search/spur/internal/index/shard/locations"
)

// A segment sorts its docs by shelf, which it calls their tier. A shelf gives two lower bounds on
// the tier of a blob's key: one for a scan of all locations, and one for a scan of public ones.
// There are three groups of shelves, with one for each tier.
const (
	// publicShelves hold the blobs whose best location is public, by its tier.
	publicShelves = 0
	// sharedShelves hold the other blobs that have a public location, by the best of those.
	sharedShelves = locations.Tiers
	// privateShelves hold the rest. Most searches never walk them.
	privateShelves = 2 * locations.Tiers
)

// ShelfFor returns the shelf of a blob whose locations have these tiers.
func ShelfFor(tiers locations.TierSet) uint8 {
	public, private := (tiers &^ locations.Private).Best(), (tiers & locations.Private).Best()
	switch {
	case public == locations.Tiers:
		return privateShelves + min(private, locations.Tiers-1)
	case public < private:
		return publicShelves + public
	}
	// A shared shelf's role bounds its private locations.
	if best, _ := locations.BestOfRole(public); private < best {
		_, public = locations.BestOfRole(private)
	}
	return sharedShelves + public
}

// bound returns the best tier that a shelf's blobs have, among public locations unless private is set.
// It is locations.Tiers if they have none.
func (c *Content) bound(shelf uint8, private bool) uint8 {
	var best, public uint8
	switch {
	case c.Outdated():
		best, public = locations.FromVersion1(shelf)
	case shelf >= privateShelves:
		best, public = shelf-privateShelves, locations.Tiers
	case shelf >= sharedShelves:
		public = shelf - sharedShelves
		best, _ = locations.BestOfRole(public)
	default:
		best, public = shelf, shelf
	}
	if private {
		return best
	}
	return public
}

// Promote adds to gained what a doc needs so that scans find it in time for locations of these tiers.
func (c *Content) Promote(gained Promotions, doc uint32, tiers locations.TierSet) {
	shelf := c.Key(doc).Tier
	if public := (tiers &^ locations.Private).Best(); public < c.bound(shelf, false) {
		gained[public] = append(gained[public], doc)
	}
	if private := (tiers & locations.Private).Best(); private < c.bound(shelf, true) {
		gained[private] = append(gained[private], doc)
	}
}
