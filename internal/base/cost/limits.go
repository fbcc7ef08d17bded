package cost

import "time"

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

// Brief returns the work that isn't charged which a first round may take in a process that is asked for so many shards.
// It is far more than an ordinary search needs. One that needs more goes on behind others, on several cores.
func Brief(shards int) time.Duration {
	return 50*time.Millisecond + time.Duration(shards)*500*time.Microsecond
}

// IsBrief reports whether a scan of so many shards has kept to Brief, with so much work in the index.
func IsBrief(indexNs uint64, shards int) bool { return time.Duration(indexNs) <= Brief(shards) }

func scale(d time.Duration, by float64) time.Duration {
	const longest = 1 << 60 // Sums and margins must not overflow.
	return time.Duration(min(float64(d)*by, longest))
}
