//go:build stress

package etcd_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/store/log"
)

// BenchmarkStall reports the longest wait of Head around the loss of one member.
func BenchmarkStall(b *testing.B) {
	for _, target := range []string{"leader", "follower"} {
		for _, fault := range []string{"killed", "paused"} {
			b.Run(target+"-"+fault, func(b *testing.B) {
				c := startTrio(b)
				var stalls []time.Duration
				for b.Loop() {
					at := slices.Index(c.members, c.leader())
					if target == "follower" {
						at++
					}
					victim := c.members[at%3]
					// The client asks the victim first.
					c.log = log.NewEtcd(c.pool, []string{victim.addr, c.members[(at+1)%3].addr, c.members[(at+2)%3].addr})
					stop := c.keepWriting()
					victim.Pause(b)
					if fault == "killed" {
						victim.Crash()
					}
					stalls = append(stalls, c.longestHead(time.Second))
					stop()
					victim.Crash()
					c.start(victim)
				}
				slices.Sort(stalls)
				b.ReportMetric(float64(stalls[len(stalls)/2].Milliseconds()), "median-ms")
				b.ReportMetric(float64(stalls[len(stalls)-1].Milliseconds()), "worst-ms")
			})
		}
	}
}

// BenchmarkRejoin times an ordinary restart of a follower, with 200 MB of log.
// The clock runs until it serves, and the longest wait of a write is reported too.
func BenchmarkRejoin(b *testing.B) {
	c := startTrio(b)
	var head log.Entry
	for range 4000 {
		var err error
		head, err = c.log.Append(b.Context(), head.Position, make([]byte, 50_000), nil)
		require.NoError(b, err)
	}
	stop := c.keepWriting()
	for b.Loop() {
		victim := c.members[(slices.Index(c.members, c.leader())+1)%3]
		victim.Crash()
		c.start(victim)
	}
	stop()
	b.ReportMetric(float64(c.longestWrite.Milliseconds()), "worst-write-ms")
}

func (c *cluster) longestHead(during time.Duration) (longest time.Duration) {
	for end := time.Now().Add(during); time.Now().Before(end); {
		began := time.Now()
		_, err := c.log.Head(c.t.Context())
		require.NoError(c.t, err)
		longest = max(longest, time.Since(began))
	}
	return longest
}
