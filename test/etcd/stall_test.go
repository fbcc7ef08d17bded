package etcd_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// BenchmarkStall reports the longest wait of Head around the loss of one member.
func BenchmarkStall(b *testing.B) {
	for _, target := range []string{"leader", "follower"} {
		for _, fault := range []string{"killed", "paused"} {
			b.Run(target+"-"+fault, func(b *testing.B) {
				c := startTrio(b)
				var stalls []time.Duration
				for i := 0; b.Loop(); i++ {
					victim := c.leader()
					if target == "follower" {
						victim = c.members[(slices.Index(c.members, victim)+1+i%2)%3]
					}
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
