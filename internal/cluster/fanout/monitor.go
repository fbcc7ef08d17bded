package fanout

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/spur-search/spur/internal/rpc/mux"
)

const (
	pingTimeout = 5 * time.Second
	// wantLasts lets a gateway that has a search a second keep count of a long silence.
	wantLasts = time.Second
)

// monitor gives the liveness of another process its lock, its clock and its pings.
type monitor struct {
	// askNothing makes a call that takes the process no work.
	askNothing func(context.Context) error
	// caller is nil for another gateway, whose link isn't watched.
	caller mux.Caller
	// surroundings is nil for a process that is held to its silence at once.
	surroundings atomic.Pointer[surroundings]
	// isInDoubt is false while the state is healthy. Every call asks for a judgement, and nearly all then need no lock.
	isInDoubt atomic.Bool
	// served counts its answers, other than to pings.
	served atomic.Int64
	// pingWanted is the reading of clock at which ping was last called.
	pingWanted atomic.Int64

	mu       sync.Mutex
	liveness liveness
	// inquiryEnded is closed when the latest inquiry has ended.
	inquiryEnded chan struct{}
}

// update gives the liveness the state of its link, and then an event.
func (m *monitor) update(event func(l *liveness, now time.Duration)) {
	m.mu.Lock()
	defer m.mu.Unlock()
	now := clock()
	m.liveness.link(m.lacksLink(), now)
	event(&m.liveness, now)
	if isInDoubt := m.liveness.stateAt(now) != healthy; isInDoubt != m.isInDoubt.Load() {
		m.isInDoubt.Store(isInDoubt)
	}
}

func (m *monitor) lacksLink() bool { return m.caller != nil && m.caller.IsCutOff() }

func (m *monitor) judge(by terms) (j judgement) {
	if m.isInDoubt.Load() || m.lacksLink() {
		m.update(func(l *liveness, now time.Duration) { j = l.judge(now, by) })
	}
	return j
}

func (m *monitor) state() state { return m.judge(terms{}).state }

// read is for the times of its last events. Only judge says what they mean.
func (m *monitor) read() liveness {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.liveness
}

func (m *monitor) serve() {
	m.served.Add(1)
	m.update((*liveness).serve)
}

func (m *monitor) fail() { m.update((*liveness).fail) }

func (m *monitor) list(isDown bool) {
	m.update(func(l *liveness, now time.Duration) { l.list(isDown, now) })
}

// ping tells a process that is gone or stalled from one that is busy with a long query.
func (m *monitor) ping() {
	m.update(func(l *liveness, now time.Duration) {
		m.pingWanted.Store(int64(now))
		if l.beginPing() {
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
			m.update(func(l *liveness, now time.Duration) { l.endPing(err == nil, now) })
			return
		case <-ticker.C:
			var around conditions
			if m.isSilentThoughUp() {
				around = m.surroundings.Load().look()
			}
			m.update(func(l *liveness, now time.Duration) { l.tick(around, now) })
		}
	}
}

func (m *monitor) isSilentThoughUp() bool {
	l := m.read()
	return l.isSilent && !l.isDown
}

// pingWhileWanted follows a ping that has timed out with another, if requests still ask for one. They would otherwise have to begin their wait again.
func (m *monitor) pingWhileWanted() error {
	for {
		began := clock()
		err := m.sendPing()
		timedOut := err != nil && clock()-began >= pingTimeout
		isWanted := clock()-time.Duration(m.pingWanted.Load()) <= wantLasts
		if !timedOut || !isWanted || !m.isSilentThoughUp() {
			return err
		}
	}
}

func (m *monitor) sendPing() error {
	ctx, cancel := context.WithTimeout(context.Background(), pingTimeout)
	defer cancel()
	return m.askNothing(ctx)
}
