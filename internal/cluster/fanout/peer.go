package fanout

import (
	"context"
	"log/slog"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/spur-search/spur/internal/base/hedge"
	"github.com/spur-search/spur/internal/wire"
)

const (
	pingTimeout = 5 * time.Second
	// muteTick is the step in which a peer's silence is counted.
	muteTick = 50 * time.Millisecond
	// suspicion is how long a peer that failed is asked last.
	suspicion = time.Second
	// A peer's latency is a moving average over about latencyWindow brief calls.
	latencyWindow = 16
	// A peer whose latency is over slowerBy times its twin's gets less than its half of the calls. It keeps
	// at least leastKept of its half, so that its latency stays known.
	slowerBy, leastKept = 1.25, 1.0 / 8
)

// Peer is a shard process, with what is known of its health.
type Peer struct {
	name, address string
	client        wire.ShardsClient
	// Down says that the catalog hasn't heard from it. It is still asked, last.
	Down atomic.Bool
	// These are readings of clock. heard is when it last answered, and until suspectUntil it is asked last.
	heard, suspectUntil atomic.Int64
	// served counts its answers, other than to pings.
	served atomic.Int64
	// mute says that it was sent a ping that it hasn't answered, and muteTicks for how long.
	mute, pinging atomic.Bool
	muteTicks     atomic.Int64
	witnesses     atomic.Pointer[witnesses]
	// latency is how long its brief calls have lately taken, or zero before the first.
	latency atomic.Int64
	// hedges bounds the calls that it gets because its twin is late.
	hedges hedge.Budget
	// quietUntil keeps a failing peer to a line of the log now and then.
	quietUntil atomic.Int64
}

// NewPeer returns a Peer of which nothing is known yet.
func NewPeer(name, address string, client wire.ShardsClient) *Peer {
	return &Peer{name: name, address: address, client: client}
}

var started = time.Now()

// clock is monotonic.
func clock() time.Duration { return time.Since(started) }

func (p *Peer) suspect() { p.suspectUntil.Store(int64(clock() + suspicion)) }

var failures = promauto.NewCounter(prometheus.CounterOpts{
	Name: "spur_fanout_failures_total", Help: "Calls to a shard process that failed or got no answer in time. The log names the peer and the cause.",
})

func (p *Peer) noteFailure(err error) {
	const logEvery = 10 * time.Second
	failures.Inc()
	now, until := clock(), p.quietUntil.Load()
	mayLog := int64(now) >= until && p.quietUntil.CompareAndSwap(until, int64(now+logEvery))
	if mayLog {
		slog.Warn("a call for shards failed", "peer", p.address, "error", err)
	}
}

func (p *Peer) hear() {
	p.heard.Store(int64(clock()))
	p.mute.Store(false)
	p.muteTicks.Store(0)
}

// noteLatency adds a brief call's time to the average. Of two that race, one may be lost, which does no harm.
func (p *Peer) noteLatency(took time.Duration) {
	latency := p.latency.Load()
	if latency == 0 {
		latency = int64(took)
	}
	p.latency.Store(latency + (int64(took)-latency)/latencyWindow)
}

// ping tells a peer that is gone or stalled from one that is busy with a long query, by asking it for nothing.
func (p *Peer) ping() {
	if p.pinging.Swap(true) {
		return
	}
	p.mute.Store(true)
	go func() {
		defer p.pinging.Store(false)
		// A failure counts as an answer, or the peer would never be asked first again, unless
		// the map says that it is down. The map then also says when it is back.
		if p.awaitPing() == nil || !p.Down.Load() {
			p.hear()
		}
	}()
}

// awaitPing sends a ping, and counts the peer's silence until it ends. A ticker drops the ticks
// that nobody takes, so a time in which this gateway was paused or starved isn't counted. Nor
// is one in which it heard no other peer either, unless the catalog doesn't hear this one.
func (p *Peer) awaitPing() error {
	ended := make(chan error)
	go func() { ended <- p.sendPing() }()
	ticker := time.NewTicker(muteTick)
	defer ticker.Stop()
	for {
		select {
		case err := <-ended:
			return err
		case <-ticker.C:
			if p.mute.Load() && (p.Down.Load() || p.witnesses.Load().hearsOthers()) {
				p.muteTicks.Add(1)
			}
		}
	}
}

func (p *Peer) sendPing() error {
	ctx, cancel := context.WithTimeout(context.Background(), pingTimeout)
	defer cancel()
	_, err := p.client.Lookup(ctx, &wire.LookupRequest{})
	return err
}

// muteFor returns how long the peer has ignored a ping, while this gateway was there to hear it.
func (p *Peer) muteFor() time.Duration { return time.Duration(p.muteTicks.Load()) * muteTick }

// doubt ranks peers: the least is asked first.
func (p *Peer) doubt(now time.Duration) int {
	switch {
	case p.Down.Load():
		return 2
	case int64(now) < p.suspectUntil.Load(), p.mute.Load():
		return 1
	}
	return 0
}

// Route lists the peers that can answer for a shard, by replica index.
type Route struct {
	Peers []*Peer
}

// order returns the peers in the order in which to ask them.
func (r *Route) order(rotation uint64, now time.Duration) []*Peer {
	first := int(rotation % uint64(len(r.Peers)))
	peers := slices.Concat(r.Peers[first:], r.Peers[:first])
	if len(peers) > 1 && yieldsToTwin(peers[0], peers[1], rotation) {
		peers[0], peers[1] = peers[1], peers[0]
	}
	slices.SortStableFunc(peers, func(a, b *Peer) int { return a.doubt(now) - b.doubt(now) })
	return peers
}

// yieldsToTwin reports whether a slow peer leaves this request to its twin. Machines differ severalfold in
// speed, and a search waits for the slowest that it asks. The twin slows as it takes more, until they are level.
func yieldsToTwin(peer, twin *Peer, rotation uint64) bool {
	own, other := float64(peer.latency.Load()), float64(twin.latency.Load())
	if other == 0 || own <= slowerBy*other {
		return false
	}
	ratio := slowerBy * other / own
	kept := max(leastKept, ratio*ratio*ratio) // The share of its requests that the peer keeps.

	const goldenRatio = 0x9e3779b97f4a7c15 // Multiplying by it spreads neighbouring numbers evenly.
	draw := float64(rotation*goldenRatio) / math.MaxUint64
	return draw >= kept
}
