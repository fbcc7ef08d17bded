package tiering

import (
	"github.com/spur-search/spur/internal/index/locations"
)

// A segment's docs are sorted into partitions. (Package segment calls a partition's number the doc's tier.)
//
// A partition gives two lower bounds on the tier at which its blobs can rank: one for a scan of
// all locations, and one for a scan of public ones. There are three groups of partitions, each
// with one partition for each tier.
const (
	// PublicPartitions hold the blobs whose best location is public, by its tier.
	PublicPartitions = 0
	// SharedPartitions hold the other blobs that have a public location, by the best of those.
	SharedPartitions = locations.Tiers
	// PrivatePartitions hold those that have only private ones. Most searches never walk them.
	PrivatePartitions = 2 * locations.Tiers
	// RefPartition holds the blobs that no default branch has. It gives no bound, so a scan finds its docs only as promoted ones.
	RefPartition = 3 * locations.Tiers
)

// PartitionFor returns the partition of a blob whose locations on default branches have these tiers.
func PartitionFor(tiers locations.TierSet) uint8 {
	public, private := (tiers &^ locations.Private).Best(), (tiers & locations.Private).Best()
	switch {
	case tiers == 0:
		return RefPartition
	case public == locations.Tiers:
		return PrivatePartitions + private
	case public < private:
		return PublicPartitions + public
	}
	// A shared partition's role bounds its private locations.
	if best, _ := locations.BestOfRole(public); private < best {
		_, public = locations.BestOfRole(private)
	}
	return SharedPartitions + public
}

// Bound returns the best tier that a partition's blobs have, among public locations unless private is set.
// It is locations.Tiers if they have none.
func (c *Content) Bound(partition uint8, private bool) uint8 {
	var best, public uint8
	switch {
	case partition == RefPartition:
		return locations.Tiers
	case partition >= PrivatePartitions:
		best, public = partition-PrivatePartitions, locations.Tiers
	case partition >= SharedPartitions:
		public = partition - SharedPartitions
		best, _ = locations.BestOfRole(public)
	default:
		best, public = partition, partition
	}
	if private {
		return best
	}
	return public
}

// Promote adds to gained what a doc needs so that scans find it in time for locations of these tiers.
func (c *Content) Promote(gained Promotions, doc uint32, tiers locations.TierSet) {
	partition := c.Key(doc).Tier
	if public := (tiers &^ locations.Private).Best(); public < c.Bound(partition, false) {
		gained[public] = append(gained[public], doc)
	}
	if private := (tiers & locations.Private).Best(); private < c.Bound(partition, true) {
		gained[private] = append(gained[private], doc)
	}
}

// IsFiledAsPublic reports whether a doc's partition or promotion is that of a public location, which it has or had.
func (c *Content) IsFiledAsPublic(doc uint32) bool {
	for tier, docs := range c.Promoted {
		if !locations.Private.Has(tier) && docs.Seek(doc) == doc {
			return true
		}
	}
	return c.Bound(c.Key(doc).Tier, false) < locations.Tiers
}

// FirstIn returns the first doc of a partition or any later one.
func (c *Content) FirstIn(partition uint8) uint32 {
	for _, t := range c.Tiers() {
		if t.Number >= partition {
			return t.First
		}
	}
	return c.Len()
}
