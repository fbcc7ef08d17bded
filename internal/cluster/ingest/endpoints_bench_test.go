package ingest

import (
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/spur-search/spur/internal/base/wait"
)

const (
	benchEndpoints, benchGateways = 15, 15
	// putTime and headTime are about those of an idle Garage.
	putTime, headTime = 70 * time.Millisecond, 3 * time.Millisecond
	// In a store with a tail, slowShare of the HEADs take slowTime. That reproduces the waits that a wide cluster had.
	slowShare, slowTime = 0.13, 300 * time.Millisecond
)

// storeCondition returns the time that a request takes beyond the usual, at some time into a run.
type storeCondition func(r s3Request, elapsed time.Duration) time.Duration

func noDelay(s3Request, time.Duration) time.Duration { return 0 }

func slowHeads(r s3Request, _ time.Duration) time.Duration {
	if r.Method != http.MethodHead || rand.Float64() >= slowShare {
		return 0
	}
	return slowTime
}

// stallingEndpoints holds up all requests to each endpoint in turn, for slowShare of the time.
func stallingEndpoints(r s3Request, elapsed time.Duration) time.Duration {
	period := time.Duration(slowTime.Seconds() / slowShare * float64(time.Second)).Round(time.Millisecond)
	phase := (elapsed + period*time.Duration(r.endpoint)/benchEndpoints) % period
	return max(0, slowTime-phase)
}

// lostZone is slowHeads, and a third of the endpoints fall silent after two seconds.
func lostZone(r s3Request, elapsed time.Duration) time.Duration {
	if r.endpoint < benchEndpoints/3 && elapsed > 2*time.Second {
		return time.Hour
	}
	return slowHeads(r, elapsed)
}

// lostZoneSlowRest is lostZone, and then the other endpoints wait for Garage's timeout in every request.
func lostZoneSlowRest(r s3Request, elapsed time.Duration) time.Duration {
	if elapsed <= 2*time.Second {
		return lostZone(r, elapsed)
	}
	return lostZone(r, elapsed) + 500*time.Millisecond
}

// BenchmarkEndpoints sends 500 small pushes a second, for 10 s, through real gateways and a real catalog to a simulated store.
//
//	go test ./internal/cluster/ingest -run - -bench Endpoints -benchtime 1x
func BenchmarkEndpoints(b *testing.B) {
	b.Run("quiet", func(b *testing.B) { benchmarkEndpoints(b, noDelay) })
	b.Run("slow-heads", func(b *testing.B) { benchmarkEndpoints(b, slowHeads) })
	b.Run("stalls", func(b *testing.B) { benchmarkEndpoints(b, stallingEndpoints) })
	b.Run("lost-zone", func(b *testing.B) { benchmarkEndpoints(b, lostZone) })
	b.Run("lost-zone-slow-rest", func(b *testing.B) { benchmarkEndpoints(b, lostZoneSlowRest) })
}

func benchmarkEndpoints(b *testing.B, condition storeCondition) {
	c := newS3Cluster(b, benchEndpoints, benchGateways)
	var puts, gatewayReads, leaderReads atomic.Int64
	began := time.Now()
	c.intercept.Store(new(func(r s3Request) http.Handler {
		usual := headTime
		switch {
		case r.Method == http.MethodPut:
			usual = putTime
			puts.Add(1)
		case r.by == byGateway:
			gatewayReads.Add(1)
		default:
			leaderReads.Add(1)
		}
		extra := condition(r, time.Since(began))
		if extra >= time.Hour || !wait.Sleep(r.Context(), usual+extra) {
			return neverAnswer
		}
		return nil
	}))
	seconds := 10
	pushAtPeak(b, seconds, func(repo int) error { return c.pushNew(rand.N(benchGateways), repo) })
	c.intercept.Store(nil)
	b.ReportMetric(float64(puts.Load())/float64(seconds), "PUTs/s")
	b.ReportMetric(float64(gatewayReads.Load())/float64(seconds), "gateway-reads/s")
	b.ReportMetric(float64(leaderReads.Load())/float64(seconds), "leader-reads/s")
}

// pushAtPeak sends 500 pushes a second in an open loop, and reports how long they took from when they were due.
func pushAtPeak(b *testing.B, seconds int, push func(repo int) error) {
	const perSecond = 500
	waits, began := make([]time.Duration, perSecond*seconds), time.Now()
	var pushes sync.WaitGroup
	var failed atomic.Int64
	for i := range waits {
		due := began.Add(time.Duration(i) * time.Second / perSecond)
		time.Sleep(time.Until(due))
		pushes.Go(func() {
			if push(i) != nil {
				failed.Add(1)
			}
			waits[i] = time.Since(due)
		})
	}
	pushes.Wait()
	slices.Sort(waits)
	b.ReportMetric(float64(failed.Load()), "failed")
	b.ReportMetric(float64(waits[len(waits)/2].Milliseconds()), "p50-ms")
	b.ReportMetric(float64(waits[len(waits)*99/100].Milliseconds()), "p99-ms")
}
