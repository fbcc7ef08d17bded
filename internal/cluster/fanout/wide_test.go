package fanout

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/spur-search/spur/internal/base/wait"
	"github.com/spur-search/spur/internal/cluster/fanout/fanouttest"
	"github.com/spur-search/spur/internal/rpc/mux"
	"github.com/spur-search/spur/internal/wire"
)

const (
	widePairs = 2 * wideRoutes
	// roundTime is what a round of a search with the default timeout has.
	roundTime = 900 * time.Millisecond
)

// way is the network to a process, or from it to the others.
type way struct {
	delay   atomic.Int64
	refuses atomic.Bool
}

func (w *way) slowBy(delay time.Duration) { w.delay.Store(int64(delay)) }

func (w *way) refusal() error {
	if w.refuses.Load() {
		return status.Error(codes.Unavailable, "connection refused")
	}
	return nil
}

func (w *way) pass(ctx context.Context) error {
	if err := w.refusal(); err != nil {
		return err
	}
	wait.Sleep(ctx, time.Duration(w.delay.Load()))
	return status.FromContextError(ctx.Err()).Err()
}

// wideCluster has pairs of processes with two shards each, and one gateway.
type wideCluster struct {
	layout    *wire.Map
	shards    []uint32
	processes [2 * widePairs]wideProcess
	gateway   *Router
	// calls counts the searches that were sent to processes.
	calls atomic.Int64
}

type wideProcess struct {
	way
	// onwards is its way to those that it relays to.
	onwards                   way
	hasLists, isBehind, isOld atomic.Bool
	// searches counts those that it was asked, and sent the gateway's calls to or through it, without pings.
	searches, sent, pings atomic.Int64
	// saysWait is the wait for its cores that it reports.
	saysWait atomic.Int64
}

func newWideCluster() *wideCluster { return newWideClusterOf(8) }

// newWideClusterOf puts so many processes on each machine.
func newWideClusterOf(perMachine int) *wideCluster {
	c := &wideCluster{layout: &wire.Map{Cluster: &wire.Cluster{Shards: 2 * widePairs, Replicas: 2}}}
	for i := range c.processes {
		c.processes[i].slowBy(time.Millisecond)
		c.layout.Nodes = append(c.layout.Nodes, &wire.Node{Name: fmt.Sprint(i), Address: fmt.Sprint(i), Machine: fmt.Sprint(i%2, "-", i/2/perMachine)})
		c.layout.Placements = append(c.layout.Placements, &wire.Placement{Shard: uint32(i), Nodes: []string{fmt.Sprint(i &^ 1), fmt.Sprint(i | 1)}})
		c.shards = append(c.shards, uint32(i))
	}
	c.gateway = newRouter(func(address string) mux.Caller { return &gatewayLink{cluster: c, to: c.at(address)} })
	c.gateway.Adopt(c.layout)
	return c
}

func (c *wideCluster) at(address string) *wideProcess {
	i, _ := strconv.Atoi(address)
	return &c.processes[i]
}

// linksUsed counts the processes that the gateway has sent calls since it last looked.
func (c *wideCluster) linksUsed() (links int) {
	for i := range c.processes {
		if c.processes[i].sent.Swap(0) > 0 {
			links++
		}
	}
	return links
}

// gatewayLink takes calls for one process, and for those that it relays to.
type gatewayLink struct {
	cluster *wideCluster
	to      *wideProcess
	callers sync.Map // by mux.Call.To
}

func (l *gatewayLink) callerFor(call *mux.Call) mux.Caller {
	link := processLink{cluster: l.cluster, to: l.to}
	if call.To != "" {
		link.relay, link.to = l.to, l.cluster.at(call.To)
	}
	caller, _ := l.callers.LoadOrStore(call.To, fanouttest.Caller(link))
	return caller.(mux.Caller)
}

func (l *gatewayLink) Start(call *mux.Call) {
	if lookup, ok := call.Request.(*wire.LookupRequest); ok && len(lookup.Wants) == 0 {
		l.to.pings.Add(1)
	} else {
		l.to.sent.Add(1)
	}
	l.callerFor(call).Start(call)
}

func (l *gatewayLink) Abandon(call *mux.Call) { l.callerFor(call).Abandon(call) }

// strikePair does something to both replicas of a shard.
func (c *wideCluster) strikePair(shard int, strike func(*way)) {
	strike(&c.processes[shard&^1].way)
	strike(&c.processes[shard|1].way)
}

func pause(w *way) { w.slowBy(paused) }
func kill(w *way)  { w.refuses.Store(true) }

// processLink finds one hit in each shard. Its Covered shows the limits that it was given.
type processLink struct {
	wire.ShardsClient
	cluster *wideCluster
	// relay is nil for direct calls.
	relay, to *wideProcess
}

func (l processLink) pass(ctx context.Context) error {
	if l.relay == nil {
		return l.to.pass(ctx)
	}
	if l.relay.isOld.Load() {
		return status.Error(codes.Unimplemented, "there is no such method")
	}
	if err := cmp.Or(l.relay.refusal(), l.relay.onwards.pass(ctx)); err != nil {
		return err
	}
	// The relay's usual delay is in that of the process.
	if time.Duration(l.relay.delay.Load()) > time.Duration(l.to.delay.Load()) {
		return cmp.Or(l.to.refusal(), l.relay.pass(ctx))
	}
	return l.to.pass(ctx)
}

func (l processLink) Search(ctx context.Context, req *wire.SearchRequest, _ ...grpc.CallOption) (*wire.Scans, error) {
	l.cluster.calls.Add(1)
	l.to.searches.Add(1)
	if l.to.isBehind.Load() {
		return &wire.Scans{}, l.pass(ctx)
	}
	if len(req.View.Reader.GetLists()) > 0 {
		l.to.hasLists.Store(true)
	}
	if req.View.Reader != nil && !l.to.hasLists.Load() {
		return nil, ErrUnknownLists
	}
	scan := &wire.SearchResponse{Answered: req.Shards, Covered: fmt.Append(nil, req.Limit, req.InlineBytes), Work: &wire.Work{Candidates: 1}}
	for _, shard := range req.Shards {
		scan.Hits = append(scan.Hits, &wire.Hit{Key: []byte{byte(shard)}, File: &wire.File{}})
	}
	load := &wire.Load{HighPriorityWaitUs: uint64(time.Duration(l.to.saysWait.Load()).Microseconds())}
	return &wire.Scans{Answered: req.Shards, List: []*wire.SearchResponse{scan}, Load: load}, l.pass(ctx)
}

func (l processLink) Count(ctx context.Context, req *wire.CountRequest, _ ...grpc.CallOption) (*wire.CountResponse, error) {
	resp := &wire.CountResponse{Answered: req.Shards}
	for _, shard := range req.Shards {
		resp.Counts = append(resp.Counts, &wire.ShardCount{Shard: shard, Files: uint64(shard)})
	}
	return resp, l.pass(ctx)
}

func (l processLink) Lookup(ctx context.Context, req *wire.LookupRequest, _ ...grpc.CallOption) (*wire.LookupResponse, error) {
	if l.to.isBehind.Load() {
		return &wire.LookupResponse{}, l.pass(ctx)
	}
	resp := &wire.LookupResponse{Answered: wire.ShardsOf(req.Wants)}
	for _, want := range req.Wants {
		resp.Found = append(resp.Found, &wire.Found{Blob: want.Blob})
	}
	return resp, l.pass(ctx)
}

// wideRound is all that a searcher learns from a round.
type wideRound struct {
	answered, late []uint32
	scans          []string
	processes      int
	work           uint64
}

func (c *wideCluster) search(t *testing.T, s Shards, view *wire.View) wideRound {
	ctx, cancel := context.WithTimeout(t.Context(), roundTime)
	defer cancel()
	found, verdict := s.Search(ctx, &wire.SearchRequest{View: view, Shards: c.shards, Limit: 500, InlineBytes: 1 << 20}, 0)
	round := wideRound{answered: found.Answered, late: verdict.Late, processes: found.Processes(), work: found.Work.Candidates}
	slices.SortFunc(found.Scans, func(a, b *wire.SearchResponse) int { return cmp.Compare(a.Answered[0], b.Answered[0]) })
	for _, scan := range found.Scans {
		round.scans = append(round.scans, string(slices.Concat(scan.Covered, scan.Hits[0].Key, scan.Hits[1].Key)))
	}
	slices.Sort(round.answered)
	slices.Sort(round.late)
	return round
}

func (c *wideCluster) count(t *testing.T, s Shards) wideRound {
	ctx, cancel := context.WithTimeout(t.Context(), roundTime)
	defer cancel()
	counted, verdict := s.Count(ctx, &wire.CountRequest{View: &wire.View{}, Shards: c.shards}, 0)
	round := wideRound{answered: slices.Sorted(slices.Values(counted.Answered)), late: slices.Sorted(slices.Values(verdict.Late))}
	for _, shard := range counted.Counts {
		round.work += shard.Files
	}
	return round
}

// lookUp asks for a blob on each shard. The round's scans are the blobs that were found.
func (c *wideCluster) lookUp(t *testing.T, s Shards, req *wire.LookupRequest) wideRound {
	ctx, cancel := context.WithTimeout(t.Context(), roundTime)
	defer cancel()
	for _, shard := range c.shards {
		req.Wants = append(req.Wants, &wire.Want{Shard: shard, Blob: []byte{byte(shard)}})
	}
	resp, _ := s.Lookup(ctx, req, 0) // A push treats a shard that is late as one that is missing.
	round := wideRound{answered: slices.Sorted(slices.Values(resp.Answered))}
	for _, found := range resp.Found {
		round.scans = append(round.scans, string(found.Blob))
	}
	slices.Sort(round.scans)
	return round
}

const searchesApart = 25 * time.Millisecond

// traffic has the gateway search again and again, and returns how long each search took. All must be whole.
func (c *wideCluster) traffic(t *testing.T, length time.Duration) []time.Duration {
	waits := make([]time.Duration, length/searchesApart)
	var searches sync.WaitGroup
	for i := range waits {
		searches.Go(func() {
			began := time.Now()
			assert.Len(t, c.search(t, c.gateway, &wire.View{}).answered, len(c.shards))
			waits[i] = time.Since(began)
		})
		time.Sleep(searchesApart)
	}
	searches.Wait()
	return waits
}
