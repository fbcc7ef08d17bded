package fanout

import (
	"context"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/spur-search/spur/internal/wire"
)

const (
	// A peer that leaves a ping unanswered for suspectAfter is asked last, and its calls are hedged.
	suspectAfter = 200 * time.Millisecond
	// A peer is given up once it has ignored a ping for minGiveUpAfter and for a quarter of the
	// request's time. A shorter silence may only be a busy machine or a slow network.
	minGiveUpAfter = time.Second
	pingTimeout    = 5 * time.Second
	// suspicion is how long a peer that failed or lost a race is asked last.
	suspicion = time.Second
	// mostAsked bounds the peers that one request tries for a shard.
	mostAsked = 6
)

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
}

// NewNode returns the Peer for a shard process.
func NewNode(address string, client wire.ShardsClient) *Peer {
	return &Peer{address: address, client: client}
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

const mostDoubt = 2

// doubt ranks peers: the least is asked first.
func (p *Peer) doubt(now time.Duration) int {
	switch {
	case p.Down.Load():
		return mostDoubt
	case int64(now) < p.suspectUntil.Load(), p.muteFor(now) > suspectAfter:
		return 1
	}
	return 0
}

// Route lists the peers that can answer for a shard.
type Route struct {
	// Peers share the load.
	Peers []*Peer
	// Spares are asked only when those fail.
	Spares []*Peer
	// Relayed says that they are relays, which hedge and fail over for themselves.
	Relayed bool
}

// order returns the peers in the order in which to ask them.
func (r *Route) order(rotation uint64, now time.Duration) []*Peer {
	first := int(rotation % uint64(max(1, len(r.Peers))))
	peers := make([]*Peer, 0, min(mostAsked, len(r.Peers)+len(r.Spares)))
	for doubt := 0; len(peers) < cap(peers) && doubt <= mostDoubt; doubt++ {
		for _, some := range [][]*Peer{r.Peers[first:], r.Peers[:first], r.Spares} {
			for _, peer := range some {
				// Its doubt may change between passes, and it must be listed even so.
				if len(peers) < cap(peers) && peer.doubt(now) <= doubt && !slices.Contains(peers, peer) {
					peers = append(peers, peer)
				}
			}
		}
	}
	return peers
}
