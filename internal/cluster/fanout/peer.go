package fanout

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/spur-search/spur/internal/base/hedge"
	"github.com/spur-search/spur/internal/rpc/mux"
	"github.com/spur-search/spur/internal/wire"
)

const (
	pingTimeout = 5 * time.Second
	// wantLasts lets a gateway that has a search a second keep count of a long silence.
	wantLasts = time.Second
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
	caller        mux.Caller
	// hedges bounds the calls that it gets because its twin is late.
	hedges     hedge.Budget
	lag        lag
	inquiries  inquiries
	failureLog rate.Sometimes
	machine    *machine
	// isTwinless is as of its last call.
	isTwinless atomic.Bool
	// delay is how long its last answer to a search waited in queues.
	delay recent
}

// NewPeer returns a Peer of which nothing is known yet.
func NewPeer(name, address string, caller mux.Caller) *Peer {
	p := &Peer{name: name, address: address, caller: caller, machine: &machine{}, failureLog: rate.Sometimes{Interval: logEvery}}
	p.askNothing = func(ctx context.Context) error {
		began := clock()
		_, err := p.lookUp(ctx, &wire.LookupRequest{})
		if err == nil && p.isTwinless.Load() {
			p.machine.notePing(clock() - began)
		}
		return err
	}
	return p
}

// lookUp makes one call, which says nothing of the peer's health.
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

// monitor gives the health of another process its lock, its ticks and its pings.
type monitor struct {
	// askNothing makes a call that takes the process no work.
	askNothing func(context.Context) error
	hearing    atomic.Pointer[hearing]
	// pingWanted is the reading of clock at which ping was last called.
	pingWanted atomic.Int64

	mu     sync.Mutex
	health health
}

func (m *monitor) read() health {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.health
}

func (m *monitor) update(event func(*health)) {
	m.mu.Lock()
	defer m.mu.Unlock()
	event(&m.health)
}

func (m *monitor) serve()                  { m.update(func(h *health) { h.serve(clock()) }) }
func (m *monitor) fail()                   { m.update(func(h *health) { h.fail(clock()) }) }
func (m *monitor) list(isDown bool)        { m.update(func(h *health) { h.list(isDown, clock()) }) }
func (m *monitor) time(took time.Duration) { m.update(func(h *health) { h.time(took) }) }

// ping tells a process that is gone or stalled from one that is busy with a long query.
func (m *monitor) ping() {
	m.pingWanted.Store(int64(clock()))
	m.update(func(h *health) {
		if h.beginPing() {
			go m.awaitPing()
		}
	})
}

// awaitPing sends a ping, and ticks until it ends. A ticker drops the ticks that nobody takes.
func (m *monitor) awaitPing() {
	ended := make(chan error)
	go func() { ended <- m.pingWhileWanted() }()
	ticker := time.NewTicker(silenceTick)
	defer ticker.Stop()
	for {
		select {
		case err := <-ended:
			m.update(func(h *health) { h.endPing(err == nil, clock()) })
			return
		case <-ticker.C:
			hearsOthers := m.read().state == silent && m.hearing.Load().hearsOthers()
			m.update(func(h *health) { h.tick(hearsOthers) })
		}
	}
}

// pingWhileWanted follows a ping that has timed out with another, if requests still ask for one.
func (m *monitor) pingWhileWanted() error {
	for {
		began := clock()
		err := m.sendPing()
		timedOut := err != nil && clock()-began >= pingTimeout
		isWanted := clock()-time.Duration(m.pingWanted.Load()) <= wantLasts
		if !timedOut || !isWanted || m.read().state != silent {
			return err
		}
	}
}

func (m *monitor) sendPing() error {
	ctx, cancel := context.WithTimeout(context.Background(), pingTimeout)
	defer cancel()
	return m.askNothing(ctx)
}
