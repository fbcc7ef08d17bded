package ingest

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/spur-search/spur/internal/cluster/admit"
)

const (
	// A push gives way to another sender's once its client has kept it waiting for giveWayAfter. That is long, since
	// it has much to lose, and within the other's patience. Those who wait look for such pushes every giveWayPoll.
	giveWayAfter, giveWayPoll = 15 * time.Second, time.Second
	// Once the other has waited for surplusAfter, so does a push that is past its sender's share. By then the stalled ones have gone.
	surplusAfter = 20 * time.Second
)

// memoryPool is the memory of large pushes. A push holds all that it needs while it works, and only a part while its client is slow.
//
// A push that fits passes one that doesn't. That can't deadlock: the last to be let in can always go on.
// But those who pass leave room for the first who waits, or a stream of smaller pushes would keep it out.
//
// A sender may fill the pool, since most clusters have one that sends nearly all. When another lacks room, it is sure to keep only as much as that one will have.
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
	// client is nil if the push has none, and it then never gives way. cancel ends the push's own waits.
	client     *admit.Client
	cancel     context.CancelFunc
	held, need int64
	// working says that it holds all that it needs.
	working bool
	// began is its first grant, and granted its last.
	asked, began, granted int
	ready                 chan struct{}
}

// holdAll waits until a claim holds all that it needs, and reports whether it did before ctx ended.
func (m *memoryPool) holdAll(ctx context.Context, c *claim, need int64) bool {
	m.mu.Lock()
	m.clock++
	c.need, c.asked, c.ready = min(need, m.size), m.clock, make(chan struct{})
	m.waiting = append(m.waiting, c)
	m.grant()
	m.mu.Unlock()
	began := time.Now()
	for ctx.Err() == nil {
		select {
		case <-c.ready:
			return true
		case <-time.After(giveWayPoll):
			m.dropStallsFor(c)
			if time.Since(began) >= surplusAfter {
				m.takeShare(c)
			}
		case <-ctx.Done():
		}
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.stopWaiting(c)
	m.grant()
	return c.working
}

func (m *memoryPool) stopWaiting(c *claim) {
	m.waiting = slices.DeleteFunc(m.waiting, func(other *claim) bool { return other == c })
}

// holdMore is holdAll for a working claim whose need has grown. It fails at once unless there will be room when
// the working ones have ended or a surplus has given way, since the others may be waiting for more too.
func (m *memoryPool) holdMore(ctx context.Context, c *claim, need int64) bool {
	m.mu.Lock()
	c.need, c.working = min(need, m.size), false
	willFit := c.need-c.held <= m.freeAfter(m.clock) || len(m.surplusFor(c)) > 0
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

// takeShare grants a waiting claim at the cost of other senders' surplus, if that is enough.
// The memory changes hands at once, or their other pushes would take it again.
func (m *memoryPool) takeShare(c *claim) {
	m.mu.Lock()
	defer m.mu.Unlock()
	surplus := m.surplusFor(c)
	if len(surplus) == 0 || !slices.Contains(m.waiting, c) {
		return
	}
	for _, other := range surplus {
		other.client.Drop()
		other.cancel()
		other.held = 0
		delete(m.claims, other)
		m.stopWaiting(other)
	}
	m.stopWaiting(c)
	m.fill(c)
	m.grant()
}

// surplusFor returns the pushes that must give way for a claim to fit now, or none if those that may aren't enough.
// They are the newest, which have least to lose. Each sender keeps as much as the claim's own will have.
func (m *memoryPool) surplusFor(c *claim) (surplus []*claim) {
	held := m.heldBySender()
	share := held[c.sender] + c.need - c.held
	lacks := c.need - c.held - m.freeAfter(0)
	newestFirst := slices.SortedFunc(maps.Keys(m.claims), func(a, b *claim) int { return cmp.Compare(b.began, a.began) })
	for _, other := range newestFirst {
		if lacks > 0 && other.client != nil && held[other.sender]-other.held >= share {
			surplus = append(surplus, other)
			held[other.sender] -= other.held
			lacks -= other.held
		}
	}
	if lacks > 0 {
		return nil
	}
	return surplus
}

func (m *memoryPool) heldBySender() map[admit.Caller]int64 {
	held := map[admit.Caller]int64{}
	for c := range m.claims {
		held[c.sender] += c.held
	}
	return held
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

// sortWaiting puts first the pushes that have begun, which have more to lose, and then the new ones of senders that hold least.
func (m *memoryPool) sortWaiting() {
	held := m.heldBySender()
	rank := func(c *claim) int64 {
		if c.held > 0 {
			return -1
		}
		return held[c.sender]
	}
	slices.SortFunc(m.waiting, func(a, b *claim) int { return cmp.Or(cmp.Compare(rank(a), rank(b)), cmp.Compare(a.asked, b.asked)) })
}

// fill gives a claim all that it needs, and ends its wait.
func (m *memoryPool) fill(c *claim) {
	m.clock++
	c.held, c.working = c.need, true
	c.began, c.granted = cmp.Or(c.began, m.clock), m.clock
	m.claims[c] = struct{}{}
	close(c.ready)
}

func (m *memoryPool) grant() {
	m.sortWaiting()
	free, isReserved := m.freeAfter(0), false
	var left []*claim
	for _, c := range m.waiting {
		lacks := c.need - c.held
		if lacks <= free {
			free -= lacks
			m.fill(c)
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
