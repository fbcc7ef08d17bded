package fanout

import (
	"context"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/spur-search/spur/internal/wire"
)

const (
	// A peer that leaves a ping unanswered for leastMute, and for a quarter of a request's time, isn't waited for.
	leastMute   = 200 * time.Millisecond
	pingTimeout = 5 * time.Second
	// suspicion is how long a peer that failed or lost a race is asked last.
	suspicion = time.Second
	// rememberedLists is a little less than a shard process keeps.
	rememberedLists = 200
)

// ErrUnknownLists is a shard process's request for the Caller.lists that it was sent only the hash of.
var ErrUnknownLists = status.Error(codes.FailedPrecondition, "unknown reader lists")

// Peer is a relay or a shard process, with what is known of its health.
type Peer struct {
	address string
	client  wire.ShardsClient
	// Down says that the catalog hasn't heard from it. It is still asked, last and briefly.
	Down atomic.Bool
	// These are readings of clock. muteSince is when it was sent a ping that it hasn't answered, or zero.
	heard, suspectUntil, muteSince atomic.Int64
	pinging                        atomic.Bool
	// quietUntil keeps a failing peer to a line of the log now and then.
	quietUntil atomic.Int64
	// lists holds the hashes of the reader lists that it was sent. It is nil for a relay, which keeps none.
	lists *lru.Cache[string, struct{}]
}

// NewNode returns the Peer for a shard process.
func NewNode(address string, client wire.ShardsClient) *Peer {
	lists, _ := lru.New[string, struct{}](rememberedLists)
	return &Peer{address: address, client: client, lists: lists}
}

var started = time.Now()

// clock is monotonic.
func clock() time.Duration { return time.Since(started) }

func (p *Peer) suspect() { p.suspectUntil.Store(int64(clock() + suspicion)) }

var failures = promauto.NewCounter(prometheus.CounterOpts{
	Name: "spur_fanout_failures_total", Help: "Calls to a relay or a shard process that failed or got no answer in time. The log names the peer and the cause.",
})

func (p *Peer) noteFailure(err error) {
	const logEvery = 10 * time.Second
	failures.Inc()
	now, until := clock(), p.quietUntil.Load()
	if int64(now) >= until && p.quietUntil.CompareAndSwap(until, int64(now+logEvery)) {
		slog.Warn("a call for shards failed", "peer", p.address, "error", err)
	}
}

func (p *Peer) hear() {
	p.heard.Store(int64(clock()))
	p.muteSince.Store(0)
}

// ping tells a peer that is gone from one that is busy with a long query, by asking it for nothing.
func (p *Peer) ping() {
	if p.pinging.Swap(true) {
		return
	}
	p.muteSince.Store(int64(clock()))
	go func() {
		defer p.pinging.Store(false)
		ctx, cancel := context.WithTimeout(context.Background(), pingTimeout)
		defer cancel()
		_, _ = p.client.Lookup(ctx, &wire.LookupRequest{})
		// After a failure or a timeout too: by then calls fail fast, or the map says that it is down.
		p.muteSince.Store(0)
	}()
}

func (p *Peer) muteFor(now time.Duration) time.Duration {
	if since := time.Duration(p.muteSince.Load()); since != 0 {
		return now - since
	}
	return 0
}

// doubt ranks peers: the least is asked first.
func (p *Peer) doubt(now time.Duration) int {
	switch {
	case p.Down.Load():
		return 2
	case int64(now) < p.suspectUntil.Load(), p.muteFor(now) > leastMute:
		return 1
	}
	return 0
}

// withView makes a call, naming a caller's long reader lists by hash if the peer should have them.
func withView[Resp any](peer *Peer, view *wire.View, call func(*wire.View) (Resp, error)) (Resp, error) {
	hash := view.Reader.GetListsHash()
	if peer.lists == nil || len(hash) == 0 {
		return call(view)
	}
	if _, sent := peer.lists.Get(string(hash)); sent {
		resp, err := call(view.WithReader(&wire.Caller{ListsHash: hash}))
		if status.Code(err) != status.Code(ErrUnknownLists) {
			return resp, err
		}
	}
	peer.lists.Add(string(hash), struct{}{})
	return call(view)
}

// Route lists the peers that can answer for a shard.
type Route struct {
	// Peers share the load.
	Peers []*Peer
	// Spares are asked only when those fail.
	Spares []*Peer
}

// order returns the peers in the order in which to ask them.
func (r *Route) order(spin uint64, now time.Duration) []*Peer {
	first := spin % uint64(max(1, len(r.Peers)))
	peers := slices.Concat(r.Peers[first:], r.Peers[:first], r.Spares)
	slices.SortStableFunc(peers, func(a, b *Peer) int { return a.doubt(now) - b.doubt(now) })
	return peers
}
