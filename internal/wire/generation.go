package wire

import (
	"github.com/cespare/xxhash/v2"

	"github.com/spur-search/spur/internal/base/sharding"
)

// GenerationGap is the least number of epochs that a recovery skips. At the leader's
// fastest pace, 50 entries a second, a lost history takes over two years to use them.
const GenerationGap = 1 << 32

// History names the log that a cluster's epochs and ids belong to. Each recovery begins another.
// Epochs can't say that: a restored history's may be lower than those of the one that was lost.
func (c *Cluster) History() uint64 { return xxhash.Sum64String(c.GetId()) ^ c.GetGeneration() }

// Previous returns the epoch of the update before this one.
func (u *Update) Previous() uint64 { return u.Epoch - 1 - u.Skipped }

// Follows reports whether u is the next update of the same log.
func (u *Update) Follows(before *Update) bool {
	return u.History == before.History && u.Previous() == before.Epoch && u.Parent == before.Hash
}

// Point names one entry of one log, and so all entries up to it. A shard answers only for a point of its own chain.
type Point struct {
	Cluster     *Cluster
	Epoch, Hash uint64
	// Spread has at least the blobs that were spread by then.
	Spread sharding.Spread
}

// Snapshot returns the point of the content epoch.
func (b *BeginResponse) Snapshot() Point {
	return Point{Cluster: b.Cluster, Epoch: b.View.GetContentEpoch(), Hash: b.ContentHash, Spread: b.Spread}
}

// Point returns the point at which the repository's indexed commit was read.
func (r *GetRepoResponse) Point() Point {
	return Point{Cluster: r.Cluster, Epoch: r.Epoch, Hash: r.Hash, Spread: r.Spread}
}
