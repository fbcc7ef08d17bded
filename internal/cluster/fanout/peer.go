package fanout

import (
	"cmp"
	"context"
	"log/slog"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/spur-search/spur/internal/base/hedge"
	"github.com/spur-search/spur/internal/rpc/mux"
	"github.com/spur-search/spur/internal/wire"
)

const (
	// A peer's latency is a moving average over about latencyWindow brief calls.
	latencyWindow = 16
	// logEvery keeps a failing peer to a line of the log now and then.
	logEvery = 10 * time.Second
)

var started = time.Now()

// clock is monotonic.
func clock() time.Duration { return time.Since(started) }

// Peer is a shard process.
type Peer struct {
	monitor
	name, address string
	// hedges bounds the calls that it gets because its twin is late.
	hedges     hedge.Budget
	lag        lag
	latency    atomic.Int64
	failureLog rate.Sometimes
	// twinless is shared by the processes of one machine. See isTwinless.
	twinless *recent
	// isTwinless is as of its last call.
	isTwinless atomic.Bool
	// delay is how long its last answer to a search waited in queues.
	delay recent
}

// NewPeer returns a Peer of which nothing is known yet.
func NewPeer(name, address string, caller mux.Caller) *Peer {
	p := &Peer{monitor: monitor{caller: caller}, name: name, address: address, twinless: &recent{}, failureLog: rate.Sometimes{Interval: logEvery}}
	p.askNothing = func(ctx context.Context) error {
		began := clock()
		_, err := p.lookUp(ctx, &wire.LookupRequest{})
		if err == nil && p.isTwinless.Load() {
			p.notePing(clock() - began)
		}
		return err
	}
	return p
}

// lookUp makes one call, which says nothing of the peer's liveness.
func (p *Peer) lookUp(ctx context.Context, req *wire.LookupRequest) (*wire.LookupResponse, error) {
	resp := &wire.LookupResponse{}
	if err := mux.Invoke(ctx, p.caller, wire.Shards_Lookup_FullMethodName, req, resp); err != nil {
		return nil, err
	}
	return resp, nil
}

func (p *Peer) logFailure(err error) {
	failures.Inc()
	p.failureLog.Do(func() { slog.Warn("a call for shards failed", "peer", p.address, "error", err) })
}

// noteLatency adds a brief call's time to the average. Of two that end at the same instant, one may be left out.
func (p *Peer) noteLatency(took time.Duration) {
	average := cmp.Or(p.usualLatency(), took)
	p.latency.Store(int64(average + (took-average)/latencyWindow))
}

// usualLatency returns how long its brief calls have lately taken, or zero before the first.
func (p *Peer) usualLatency() time.Duration { return time.Duration(p.latency.Load()) }
