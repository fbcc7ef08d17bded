package cost

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/base/limits"
	"github.com/spur-search/spur/internal/wire"
)

const megabyte, gigabyte, terabyte = 1e6, 1e9, 1e12

type cluster struct {
	bytes, cores float64
	shards       int
}

// The clusters that the policy is held to: 1 GB, 60 GB and 20 TB.
var clusters = [3]cluster{{gigabyte, 8, 16}, {60 * gigabyte, 32, 64}, {20 * terabyte, 2000, 2000}}

// scanning prices reading so much text with a DFA that is already built.
func scanning(bytes float64) time.Duration {
	return Charged(&wire.Work{VerifiedBytes: uint64(bytes), MatchSteps: uint64(bytes)})
}

// play follows the policy for a page of 50 files, whose hits are spread evenly over its candidates.
// It begins with the allowance on up to 36 shards, and returns the work done.
func (c cluster) play(t *testing.T, candidateBytes, hits float64) (spent time.Duration, refused bool) {
	asked := min(c.shards, 36)
	all := scanning(candidateBytes)
	p := Progress{Asked: asked, Shards: c.shards, Wanted: 51}
	for budget, rounds := Allowance*time.Duration(asked), 0; ; rounds++ {
		require.Less(t, rounds, 12)
		reach := scale(all, float64(p.Asked)/float64(p.Shards))
		p.Spent = min(reach, p.Spent+budget)
		p.Remaining = reach - p.Spent
		p.Hits = int(hits * float64(p.Spent) / float64(all))
		if p.Hits >= p.Wanted || p.Spent == all {
			return p.Spent, false
		}
		limit := Limit(c.cores, c.shards, time.Second)
		budget, refused = p.Decide(limit)
		if refused {
			return p.Spent, true
		}
		if p.Likely() <= limit || p.Remaining == 0 {
			p.Asked = p.Shards
		}
	}
}

func TestWhichPagesAreRefused(t *testing.T) {
	for name, test := range map[string]struct {
		// part is how much of the content the index can't rule out, and hitsPerGB how often that matches.
		part, hitsPerGB float64
		refused         [3]bool
	}{
		"a rare literal":                    {1e-6, 1e5, [3]bool{false, false, false}},
		"no literal, and many matches":      {1, 1e4, [3]bool{false, false, false}},
		"no literal, and a match in 100 MB": {1, 10, [3]bool{false, false, false}},
		"no literal, and a match in 5 GB":   {1, 0.2, [3]bool{false, true, true}},
		"no literal, and no match":          {1, 0, [3]bool{false, true, true}},
		"common grams, and no match":        {0.05, 0, [3]bool{false, false, true}},
		"rare grams, and no match":          {0.001, 0, [3]bool{false, false, false}},
	} {
		for i, c := range clusters {
			bytes := test.part * c.bytes
			spent, refused := c.play(t, bytes, test.hitsPerGB*bytes/gigabyte)
			require.Equal(t, test.refused[i], refused, "%s on %g bytes", name, c.bytes)
			limit := Limit(c.cores, c.shards, time.Second)
			if refused {
				// The sample gets as far as all shards would in three quarters of the limit, since the hits may all lie just before that.
				depth := scale(limit, float64(min(c.shards, 36))/float64(c.shards)*3/4)
				require.Less(t, spent, max(limit/10, depth*9/8), "a refusal is cheap: %s on %g bytes", name, c.bytes)
			} else {
				require.Less(t, spent, 2*limit, "%s on %g bytes", name, c.bytes)
			}
		}
	}
}

func TestLimitsGrowWithTheCluster(t *testing.T) {
	for i, want := range []time.Duration{4 * time.Second, 16 * time.Second, 62500 * time.Millisecond} {
		c := clusters[i]
		require.Equal(t, want, Limit(c.cores, c.shards, time.Second))
		require.Equal(t, time.Second, Limit(c.cores, 1, time.Second), "one shard is served by one core")
		require.Greater(t, Limit(c.cores, c.shards, limits.ExportAge), scanning(c.bytes), "an export can read everything")
		require.Less(t, scanning(megabyte), Allowance, "a few blocks are within the allowance")
	}
}

func TestWorkInTheIndexIsNotCharged(t *testing.T) {
	work := &wire.Work{IndexNs: 1e9, PublicBytes: 1e9, BusyUs: 1e6}
	require.Zero(t, Charged(work))
	require.Equal(t, time.Second, Total(work))
}
