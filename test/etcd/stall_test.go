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
					if victim.Pause(b); fault == "killed" {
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

func (c *trio) longestHead(during time.Duration) (longest time.Duration) {
	for end := time.Now().Add(during); time.Now().Before(end); {
		began := time.Now()
		_, err := c.log.Head(c.t.Context())
		require.NoError(c.t, err)
		longest = max(longest, time.Since(began))
	}
	return longest
}
