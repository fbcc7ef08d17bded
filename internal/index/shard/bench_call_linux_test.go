package shard

import (
	"bytes"
	"fmt"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/base/cost"
	"github.com/spur-search/spur/internal/index/scan"
	"github.com/spur-search/spur/internal/wire"
)

// call is a request to one process, and what it took in its quickest round.
type call struct {
	req      *wire.SearchRequest
	shards   []*Shard
	run      scan.Run
	hasHits  bool
	quickest time.Duration
}

// BenchmarkCall gives what one call costs a process of BenchmarkSmallShards: as a calm gateway asks, and with
// the cut-off that a busy one sends. The shards stand still, and each call counts by its quickest round,
// which takes out most of a busy machine's noise. No query is still compiled when it comes again.
//
// The digest is of all hits, lines and charges. A faster build must not change it.
func BenchmarkCall(b *testing.B) {
	m := openMachine(b, machineShards)
	// A scope has files in few of a wide cluster's shards, so most of a process's calls have none.
	requests := slices.DeleteFunc(m.requests(b, 6000), func(req *wire.SearchRequest) bool {
		return slices.Max(req.View.Names) > 0 && m.random.IntN(6) > 0
	})
	for tick := range 20 * ticksPerSecond {
		m.tick(b, tick)
	}
	calls := m.callsOf(requests)
	b.Run("calm", func(b *testing.B) { timeCalls(b, calls) })
	for _, c := range calls {
		c.req.Until = m.cutOff(b, c)
	}
	b.Run("busy", func(b *testing.B) { timeCalls(b, calls) })
}

func (m *machine) callsOf(requests []*wire.SearchRequest) (calls []call) {
	const callers, listsOfCaller = 200, 20
	for i, req := range requests {
		req.View.ContentEpoch, req.View.AccessEpoch = m.epoch, m.epoch
		req.Shards, req.OfShards = make([]uint32, processShards), 2016
		lists := m.private[i%callers*listsOfCaller:][:listsOfCaller]
		calls = append(calls, call{req: req, shards: m.shards[i*processShards%len(m.shards):][:processShards], run: member(lists...)})
	}
	return calls
}

// cutOff returns the second best key of the machine's 32 shards, which is about the 126th of 2,016.
func (m *machine) cutOff(b *testing.B, c call) []byte {
	resp, err := scan.Search(b.Context(), m.shards, c.req, c.run)
	require.NoError(b, err)
	if len(resp.Hits) < int(c.req.Limit) {
		return nil
	}
	return bytes.Clone(resp.Hits[1].Key)
}

func timeCalls(b *testing.B, calls []call) {
	const rounds = 8
	digest := xxhash.New()
	for i := range calls {
		resp := calls[i].ask(b)
		calls[i].hasHits, calls[i].quickest = len(resp.Hits) > 0, time.Hour
		for _, hit := range resp.Hits {
			encoded, err := hit.MarshalVT()
			require.NoError(b, err)
			fmt.Fprintf(digest, "%v", encoded)
		}
		fmt.Fprint(digest, resp.Oversized, resp.Obstacles, cost.Charged(resp.Work))
	}
	b.Logf("digest %016x", digest.Sum64())
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	for range rounds {
		for i := range calls {
			calls[i].ask(b)
		}
	}
	runtime.ReadMemStats(&after)
	b.ReportMetric(float64(after.Mallocs-before.Mallocs)/float64(rounds*len(calls)), "allocs/call")
	b.ReportMetric(float64(after.TotalAlloc-before.TotalAlloc)/float64(rounds*len(calls)), "B/call")
	reportCalls(b, calls)
}

func (c *call) ask(b *testing.B) *wire.SearchResponse {
	began := time.Now()
	resp, err := scan.Search(b.Context(), c.shards, c.req, c.run)
	c.quickest = min(c.quickest, time.Since(began))
	if err != nil {
		b.Fatal(err)
	}
	return resp
}

func reportCalls(b *testing.B, calls []call) {
	var empty, all, inEmpty float64
	for _, c := range calls {
		all += c.quickest.Seconds() * 1e6
		if !c.hasHits {
			empty++
			inEmpty += c.quickest.Seconds() * 1e6
		}
	}
	b.ReportMetric(all/float64(len(calls)), "µs/call")
	b.ReportMetric(inEmpty/empty, "µs/empty-call")
	b.ReportMetric(100*empty/float64(len(calls)), "%empty")
	b.ReportMetric(0, "ns/op")
}
