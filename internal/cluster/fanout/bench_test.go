package fanout

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/base/sched"
	"github.com/spur-search/spur/internal/rpc/mux"
	"github.com/spur-search/spur/internal/wire"
)

// cannedCaller encodes each request, and answers it at once with a copy of one answer.
type cannedCaller struct{ request, answer []byte }

func (c *cannedCaller) Start(call *mux.Call) {
	size := call.Request.SizeVT()
	c.request = slices.Grow(c.request[:0], size)[:size]
	_, err := call.Request.MarshalToSizedBufferVT(c.request)
	call.Done(bytes.Clone(c.answer), err)
}

func (*cannedCaller) Abandon(*mux.Call) {}
func (*cannedCaller) IsCutOff() bool    { return false }

func cannedScans(shards []uint32, hits int) *wire.Scans {
	scan := &wire.SearchResponse{Answered: shards, Work: &wire.Work{Candidates: 3, IndexNs: 1000, BusyUs: 300, PublicBytes: 1 << 26}}
	for i := range hits {
		hit := &wire.Hit{Key: fmt.Appendf(nil, "%0*d", wire.KeyLen, 10_000*i+int(shards[0]))}
		if i < 2 {
			at := &wire.Location{Repo: 7, Path: []byte("internal/server/handlers/search.go"), Language: "Go"}
			hit.File = &wire.File{Blob: hit.Blob(), Locations: []*wire.Location{at, at}, Lines: make([]byte, 300)}
		}
		scan.Hits = append(scan.Hits, hit)
	}
	return &wire.Scans{Answered: shards, List: []*wire.SearchResponse{scan}, Load: &wire.Load{Cores: 0.5, HandlerUs: 300, HighPriorityWaitUs: 100}}
}

// BenchmarkPart is an owner's own work for a part of 62 calls, without their packets.
func BenchmarkPart(b *testing.B) {
	const pairs, shardsPerPair = 62, 4
	for _, hits := range []int{0, 4} {
		b.Run(fmt.Sprint(hits, " hits from each"), func(b *testing.B) {
			layout := &wire.Map{Cluster: &wire.Cluster{Shards: pairs * shardsPerPair, Replicas: 2}}
			callers := map[string]mux.Caller{}
			var shards []uint32
			for pair := range pairs {
				twins := []string{fmt.Sprint(pair, "a"), fmt.Sprint(pair, "b")}
				for range shardsPerPair {
					layout.Placements = append(layout.Placements, &wire.Placement{Shard: uint32(len(shards)), Nodes: twins})
					shards = append(shards, uint32(len(shards)))
				}
				answer, err := cannedScans(shards[pair*shardsPerPair:], hits).MarshalVT()
				require.NoError(b, err)
				for _, name := range twins {
					layout.Nodes = append(layout.Nodes, &wire.Node{Name: name, Address: name})
					callers[name] = &cannedCaller{answer: answer}
				}
			}
			router := newRouter(func(address string) mux.Caller { return callers[address] })
			router.Adopt(layout)
			server := NewRangeServer(NewOwners(&router.Spread, "self", &sched.Probe{}, nil))
			view := &wire.View{Query: `"handleRequest" case:yes`, ContentEpoch: 1 << 20, AccessEpoch: 1 << 20, User: 1, History: 1, AccessHash: 1, Reader: &wire.Caller{Lists: make([]byte, 40)}}
			req := &wire.SearchRequest{View: view, Shards: shards, Limit: 51, Inline: 2, InlineBytes: 1 << 19, BudgetUs: 2000, Detail: &wire.Detail{MaxLines: 10, MaxLocations: 5}}
			b.ReportAllocs()
			for b.Loop() {
				ctx, cancel := context.WithTimeout(b.Context(), time.Second)
				scans, err := server.Search(ctx, &wire.SearchPart{Request: req, AllShards: 2000})
				cancel()
				require.NoError(b, err)
				require.Len(b, scans.Answered, len(shards))
			}
		})
	}
}
