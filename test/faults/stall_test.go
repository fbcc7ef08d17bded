//go:build linux && stress

package faults

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/lab/checker/contract"
	"github.com/spur-search/spur/test/harness"
)

// BenchmarkSearchStall reports one client's longest search in the three seconds after a leader is lost.
func BenchmarkSearchStall(b *testing.B) {
	for _, role := range []string{harness.Etcd, harness.Catalog} {
		for _, f := range []fault{kill, pause, cutOff} {
			b.Run(role+" "+f.name, func(b *testing.B) {
				tr := &trial{Fleet: harness.NewFleet(b, redundant())}
				var stalls []time.Duration
				for b.Loop() {
					tr.AwaitHealthy()
					longestSearch(b, tr, 2*time.Second) // Lets the gateway find the leader.
					undo := f.inject(tr, tr.Leader(role))
					stalls = append(stalls, longestSearch(b, tr, 3*time.Second))
					undo()
				}
				slices.Sort(stalls)
				b.ReportMetric(float64(stalls[len(stalls)/2].Milliseconds()), "median-ms")
				b.ReportMetric(float64(stalls[len(stalls)-1].Milliseconds()), "worst-ms")
			})
		}
	}
}

func longestSearch(b *testing.B, tr *trial, during time.Duration) (longest time.Duration) {
	for end := time.Now().Add(during); time.Now().Before(end); time.Sleep(5 * time.Millisecond) {
		began := time.Now()
		_, err := tr.Members(harness.Gateway)[0].Admin.Search(b.Context(), contract.Search{Query: "needle"})
		require.NoError(b, err)
		longest = max(longest, time.Since(began))
	}
	return longest
}
