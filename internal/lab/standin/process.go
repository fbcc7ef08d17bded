package standin

import (
	"bytes"
	"context"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/spur-search/spur/internal/base/sched"
	"github.com/spur-search/spur/internal/wire"
)

// A call's work is log-normal, and one call in stallEvery also waits for upkeep. That gives what real
// processes of a wide cluster took in their handlers: about half a millisecond at the median, and several at p99.
const (
	medianWork = 450 * time.Microsecond
	workSigma  = 0.8
	stallEvery = 100
	meanStall  = 10 * time.Millisecond
	// cores is what a stand-in says that it has. Eight share a machine of four.
	cores = 0.5
	// On a Machine, where packets are charged apart, a call has less work and a longer tail. A real process used 0.15 cores for 200 calls a second.
	medianWorkOnMachine = 300 * time.Microsecond
	workSigmaOnMachine  = 1.0
)

// hitCache holds the hits of recent queries by shard, for all stand-ins of one host.
type hitCache = lru.Cache[string, func() map[uint32][]key]

// process is one stand-in.
type process struct {
	wire.UnimplementedShardsServer
	wire.UnimplementedTablesServer
	hits *hitCache
	// probe is its program's. If that has too few cores, gateways must hear of it as they would from a real process.
	probe *sched.Probe
	// assignment is nil until the first placement.
	assignment atomic.Pointer[wire.Assignment]
	// machine is nil for a stand-in that has a steady core to itself, and is never behind the log.
	machine *Machine
	applied progress

	mu sync.Mutex
	// busyUntil is when it will have done the calls that have come, one after another.
	busyUntil time.Time
}

// work sleeps until a call's work would be done. It returns how long the call waited for earlier ones.
func (p *process) work() (queued time.Duration) {
	if p.machine != nil {
		return Work(p.machine)
	}
	took := logNormal(medianWork, workSigma)
	now := time.Now()
	p.mu.Lock()
	queued = max(0, p.busyUntil.Sub(now))
	p.busyUntil = now.Add(queued + took)
	p.mu.Unlock()
	time.Sleep(queued + took + upkeepWait())
	return queued
}

// Work sleeps until a machine would have done a call's work. It returns how long the call waited for a core.
func Work(m *Machine) (queued time.Duration) {
	done, queued := m.Book(logNormal(medianWorkOnMachine, workSigmaOnMachine))
	sleepUntil(done.Add(upkeepWait()))
	return queued
}

func logNormal(median time.Duration, sigma float64) time.Duration {
	return time.Duration(float64(median) * math.Exp(sigma*rand.NormFloat64()))
}

func upkeepWait() time.Duration {
	if rand.IntN(stallEvery) != 0 {
		return 0
	}
	return time.Duration(float64(meanStall) * rand.ExpFloat64())
}

// hasReached reports whether it can answer at an epoch, after the short wait that a real process would make.
func (p *process) hasReached(ctx context.Context, epoch uint64, isTwinless bool) bool {
	return p.machine == nil || p.applied.reach(ctx, epoch, isTwinless)
}

func (p *process) hitsByShard(query string, cluster *wire.Cluster) map[uint32][]key {
	if cached, ok := p.hits.Peek(query); ok {
		return cached()
	}
	find := sync.OnceValue(func() map[uint32][]key {
		byShard, layout := map[uint32][]key{}, cluster.Serving()
		for _, k := range keysOf(query) {
			shard := layout.ShardOf(k.blob())
			byShard[shard] = append(byShard[shard], k)
		}
		return byShard
	})
	if cached, raced, _ := p.hits.PeekOrAdd(query, find); raced {
		return cached()
	}
	return find()
}

// Search implements wire.ShardsServer.
func (p *process) Search(ctx context.Context, req *wire.SearchRequest) (*wire.Scans, error) {
	assignment := p.assignment.Load()
	if assignment == nil || !p.hasReached(ctx, req.View.AccessEpoch, req.View.Twinless) {
		return &wire.Scans{}, nil
	}
	began := time.Now()
	queued := p.work()
	load := &wire.Load{
		Cores:              cores * float64(len(req.Shards)) / float64(max(1, len(assignment.Shards))),
		HighPriorityWaitUs: uint64((queued + p.probe.Wait()).Microseconds()), HandlerUs: uint64(time.Since(began).Microseconds()),
	}
	found := scan(req, p.hitsByShard(req.View.Query, assignment.Cluster))
	return &wire.Scans{Answered: req.Shards, List: []*wire.SearchResponse{found}, Load: load}, nil
}

func scan(req *wire.SearchRequest, byShard map[uint32][]key) *wire.SearchResponse {
	var keys []key
	for _, shard := range req.Shards {
		after, resumed := req.Resume[shard]
		if !resumed {
			after = req.After
		}
		for _, k := range byShard[shard] {
			if k.within(after, req.Until) {
				keys = append(keys, k)
			}
		}
	}
	slices.SortFunc(keys, func(a, b key) int { return bytes.Compare(a[:], b[:]) })
	resp := &wire.SearchResponse{Answered: req.Shards}
	if len(keys) >= int(req.Limit) {
		keys = keys[:req.Limit]
		resp.Covered = keys[len(keys)-1][:]
	}
	for i, k := range keys {
		hit := &wire.Hit{Key: k[:]}
		if i < int(req.Inline) {
			hit.File = k.file()
		}
		resp.Hits = append(resp.Hits, hit)
	}
	const blockBytes, shardBytes = 2 << 10, 22 << 20
	resp.Work = &wire.Work{
		Candidates: uint64(len(keys)), VerifiedBytes: uint64(len(keys)) * blockBytes, PublicBytes: uint64(len(req.Shards)) * shardBytes,
		IndexNs: uint64(medianWork / 2), BusyUs: uint64(medianWork.Microseconds()),
	}
	return resp
}

// Fetch implements wire.ShardsServer.
func (p *process) Fetch(ctx context.Context, req *wire.FetchRequest) (*wire.FetchResponse, error) {
	if !p.hasReached(ctx, req.View.AccessEpoch, req.View.Twinless) {
		return &wire.FetchResponse{}, nil
	}
	p.work()
	resp := &wire.FetchResponse{Answered: wire.ShardsOf(req.Wants)}
	for _, want := range req.Wants {
		var k key
		copy(k[len(k)-len(want.Blob):], want.Blob)
		resp.Files = append(resp.Files, k.file())
	}
	return resp, nil
}

// Lookup implements wire.ShardsServer. It finds no blob, so pushes send all of their content.
func (p *process) Lookup(ctx context.Context, req *wire.LookupRequest) (*wire.LookupResponse, error) {
	if len(req.Wants) > 0 && !p.hasReached(ctx, req.Epoch, false) {
		return &wire.LookupResponse{}, nil
	}
	return &wire.LookupResponse{Answered: wire.ShardsOf(req.Wants)}, nil
}

// CheckLog implements wire.TablesServer. A catalog that starts late waits for this.
func (p *process) CheckLog(context.Context, *wire.Empty) (*wire.LogVerdict, error) {
	return &wire.LogVerdict{}, nil
}
