package cost

import (
	"math"
	"time"
)

const (
	// Allowance is the work that a shard process does for any search at full priority.
	// It is several times what an ordinary search needs, and too short to hold up the next.
	Allowance = 4 * time.Millisecond
	// Request is what a search takes in the gateway and the catalog, whatever the query is.
	Request = 400 * time.Microsecond
	// Call is what asking one shard process takes at both ends.
	Call = 100 * time.Microsecond
)

// Share returns how many of a cluster's cores one caller may use. Up to 32 cores it is half of
// them, so that a small cluster can answer hard queries. From 512 cores it is 1/32, so that a
// large cluster has room for many callers.
func Share(cores float64) float64 {
	return max(1, min(cores/2, max(16, cores/32)))
}

// Limit returns the work that one caller's share does in some time. A shard is scanned by
// one core, so a scope of few shards is served by few of the cluster's cores.
func Limit(clusterCores float64, shards int, within time.Duration) time.Duration {
	return scale(within, Share(min(clusterCores, float64(shards))))
}

// Progress is how far the search for a page has come.
type Progress struct {
	// Spent is the work charged so far, and Remaining what the shards that were asked expect the rest of their scans to take.
	Spent, Remaining time.Duration
	// Asked counts those shards, of all the Shards in scope. They are a fair sample.
	Asked, Shards int
	// Hits have been found, of the Wanted.
	Hits, Wanted int
}

// ToEnd estimates the work left if every candidate must be read.
func (p Progress) ToEnd() time.Duration {
	return scale(p.Spent+p.Remaining, float64(p.Shards)/float64(max(1, p.Asked))) - p.Spent
}

// Likely estimates the work left until the page is full, or the candidates end.
func (p Progress) Likely() time.Duration {
	if p.Hits == 0 {
		return p.ToEnd()
	}
	return min(p.ToEnd(), p.toFill(float64(p.Hits)))
}

// toFill is the work left if the work so far yields so many hits on average.
func (p Progress) toFill(hits float64) time.Duration {
	return scale(p.Spent, float64(max(0, p.Wanted-p.Hits))/hits)
}

// optimisticHits is an upper confidence bound on the hits to expect from the work so far, given
// how many it found. Hits come at random, so a search that has found few may just have been
// unlucky.
func (p Progress) optimisticHits() float64 {
	return float64(p.Hits) + math.Sqrt(float64(p.Hits)) + 2
}

// leastTrial is the part of the limit that is spent before an estimate is believed.
const leastTrial = 1.0 / 32

// Decide says whether the page is too costly, and if it isn't yet, how much more to spend before deciding again.
func (p Progress) Decide(limit time.Duration) (budget time.Duration, tooBroad bool) {
	if likely := p.Likely(); likely <= limit {
		// The margin saves most searches another round. Doubling bounds the rounds if the estimate is low.
		return max(likely*5/4, p.Spent, Allowance), false
	}
	proof := scale(limit, max(leastTrial, p.optimisticHits()/float64(p.Wanted-p.Hits)))
	if p.Spent >= proof {
		return 0, true
	}
	return max(proof-p.Spent, p.Spent/4, Allowance), false
}

func scale(d time.Duration, by float64) time.Duration {
	const longest = 1 << 60 // Sums and margins must not overflow.
	return time.Duration(min(float64(d)*by, longest))
}
