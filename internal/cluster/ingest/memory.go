package ingest

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/spur-search/spur/internal/cluster/admit"
)

// A push gives way to another sender's once its client has kept it waiting for giveWayAfter. That is long, since
// it has much to lose, and within the other's patience. Those who wait look for such pushes every giveWayPoll.
const giveWayAfter, giveWayPoll = 15 * time.Second, time.Second

// memoryPool is the memory of large pushes. A push holds all that it needs while it works, and only a part while its client is slow.
//
// A push that fits passes one that doesn't. That can't deadlock: the last to be let in can always go on.
// But those who pass leave room for the first who waits, or a stream of smaller pushes would keep it out.
type memoryPool struct {
	mu      sync.Mutex
	size    int64
	claims  map[*claim]struct{}
	waiting []*claim
	// clock orders the moments at which claims ask and are granted.
	clock int
}

func newMemoryPool(size int64) *memoryPool {
	return &memoryPool{size: size, claims: map[*claim]struct{}{}}
}

// claim is one push's part of a pool, whose lock guards it.
type claim struct {
	sender admit.Caller
	// client is nil if the push has none that could stall.
	client     *admit.Client
	held, need int64
	// working says that it holds all that it needs.
	working        bool
	asked, granted int
	ready          chan struct{}
}

// holdAll waits until a claim holds all that it needs, and reports whether it did before ctx ended.
func (m *memoryPool) holdAll(ctx context.Context, c *claim, need int64) bool {
	m.mu.Lock()
	m.clock++
	c.need, c.asked, c.ready = min(need, m.size), m.clock, make(chan struct{})
	place := len(m.waiting)
	// A push that has begun has more to lose than a new one.
	for c.held > 0 && place > 0 && m.waiting[place-1].held == 0 {
		place--
	}
	m.waiting = slices.Insert(m.waiting, place, c)
	m.grant()
	m.mu.Unlock()
	for ctx.Err() == nil {
		select {
		case <-c.ready:
			return true
		case <-time.After(giveWayPoll):
			m.dropStallsFor(c)
		case <-ctx.Done():
		}
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.waiting = slices.DeleteFunc(m.waiting, func(other *claim) bool { return other == c })
	m.grant()
	return c.working
}

// holdMore is holdAll for a working claim whose need has grown. It fails at once unless there will be room when
// the working ones have ended, since the others may be waiting for more too.
func (m *memoryPool) holdMore(ctx context.Context, c *claim, need int64) bool {
	m.mu.Lock()
	c.need, c.working = min(need, m.size), false
	willFit := c.need-c.held <= m.freeAfter(m.clock)
	m.mu.Unlock()
	if !willFit {
		m.dropStallsFor(c) // Its client's next try may then fit.
		return false
	}
	return m.holdAll(ctx, c, need)
}

// dropStallsFor breaks off other senders' stalled pushes, as far as a claim can't be granted while they last.
func (m *memoryPool) dropStallsFor(c *claim) {
	m.mu.Lock()
	defer m.mu.Unlock()
	lacks := c.need - c.held - m.freeAfter(m.clock)
	for other := range m.claims {
		mayGiveWay := !other.working && other.sender != c.sender && other.client != nil
		if lacks > 0 && mayGiveWay && other.client.DropIfAwaited(giveWayAfter) {
			lacks -= other.held
		}
	}
}

// holdOnly gives back all that a claim holds but so many bytes.
func (m *memoryPool) holdOnly(c *claim, bytes int64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	c.held, c.working = min(c.held, bytes), false
	if c.held == 0 {
		delete(m.claims, c)
	}
	m.grant()
}

// freeAfter returns what is free once those who have been working since before some moment have ended. For zero, that is now.
func (m *memoryPool) freeAfter(moment int) int64 {
	free := m.size
	for c := range m.claims {
		if !c.working || c.granted > moment {
			free -= c.held
		}
	}
	return free
}

func (m *memoryPool) grant() {
	free, isReserved := m.freeAfter(0), false
	var left []*claim
	for _, c := range m.waiting {
		lacks := c.need - c.held
		if lacks <= free {
			free -= lacks
			m.clock++
			c.held, c.working, c.granted, m.claims[c] = c.need, true, m.clock, struct{}{}
			close(c.ready)
			continue
		}
		left = append(left, c)
		if isReserved {
			continue
		}
		// One that waits for another's client gets no room kept for it, as that may take an hour.
		if spare := m.freeAfter(c.asked) - lacks; spare >= 0 {
			free, isReserved = min(free, spare), true
		}
	}
	m.waiting = left
}
