package ingest

import (
	"cmp"
	"context"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/spur-search/spur/internal/cluster/admit"
)

const (
	// A push gives way to another token's once its client has kept it waiting for giveWayAfter. That is long, since
	// it has much to lose, and within the other's patience. Those who wait look for such pushes every giveWayPoll.
	giveWayAfter, giveWayPoll = 15 * time.Second, time.Second
	// Once the other has waited for surplusAfter, so does a push that is past its token's share. By then the stalled ones have gone.
	surplusAfter = 20 * time.Second
)

// party is a push, as pools know it.
type party struct {
	// owner is empty until the header has been read.
	token, owner string
	// client is nil if the push has none, and it then never gives way. cancel ends the push's own waits.
	client *admit.Client
	cancel context.CancelFunc
}

// pool shares one resource among pushes. It is safe for concurrent use.
//
// A push can't know at first how much it will need, so it may ask for more while it holds some. That would deadlock a semaphore.
// Here a request of any size is granted while what the others hold is under the pool's size. So the pool may be overdrawn,
// but by one push at most. And the last push to be granted can always have more, since the others have taken nothing since.
// A large request needs no room kept for it either, so a stream of small ones can't keep it out.
//
// Pushes that hold some go first, since they have more to lose. New ones take turns by token, and within a token by owner.
// One token may fill the pool, since most clusters have one that sends nearly all. If another then waits for long, pushes of the first are broken off.
type pool struct {
	mu         sync.Mutex
	size, held int64
	holders    map[*claim]struct{}
	last       *claim
	// grants orders the claims by their first.
	grants int
	// begun and fresh hold the requests that wait, and some that have given up.
	begun []*request
	fresh rotation
}

func newPool(size int64) *pool { return &pool{size: size, holders: map[*claim]struct{}{}} }

// claim is one push's part of a pool, whose lock guards it.
type claim struct {
	party
	pool  *pool
	held  int64
	began int
}

type request struct {
	*claim
	amount int64
	// ended says that it was granted, or has given up.
	ended   bool
	granted chan struct{}
}

func (p *pool) claim(who party) *claim { return &claim{party: who, pool: p} }

// take waits for more, and reports whether it came before ctx ended.
func (c *claim) take(ctx context.Context, amount int64) bool {
	r := c.pool.ask(c, amount)
	if r == nil {
		return true
	}
	for began := time.Now(); ; {
		select {
		case <-r.granted:
			return true
		case <-time.After(giveWayPoll):
			c.pool.makeWayFor(r, time.Since(began) >= surplusAfter)
		case <-ctx.Done():
			return !c.pool.withdraw(r)
		}
	}
}

// give gives some back.
func (c *claim) give(amount int64) {
	p := c.pool
	p.mu.Lock()
	defer p.mu.Unlock()
	p.subtract(c, amount)
	p.serve()
}

// end gives all back. The claim may be used again.
func (c *claim) end() { c.give(math.MaxInt64) }

// borrow takes what is spare without waiting, for work that waits for no client and no pool. It returns nil if there isn't so much.
func (p *pool) borrow(amount int64) (giveBack func()) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.held+amount >= p.size {
		return nil
	}
	p.held += amount
	return (&claim{pool: p, held: amount}).end
}

// ask returns nil if it has granted the amount at once. Whoever waits then can't be served either.
func (p *pool) ask(c *claim, amount int64) *request {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.hasRoomFor(c) {
		p.add(c, amount)
		return nil
	}
	r := &request{claim: c, amount: amount, granted: make(chan struct{})}
	if c.held > 0 {
		p.begun = append(p.begun, r)
	} else {
		p.fresh.add(r, c.token, c.owner)
	}
	return r
}

// withdraw reports false if the request has been granted after all.
func (p *pool) withdraw(r *request) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	waiting := !r.ended
	r.ended = true
	return waiting
}

// makeWayFor grants a request at the cost of other tokens' pushes, if that is enough. The stalled ones go first. With withSurplus, so
// do the newest, which have least to lose, as far as their token keeps as much as the request's will have.
// What they hold changes hands at once, or their token's other pushes would take it again.
func (p *pool) makeWayFor(r *request, withSurplus bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	heldBy := map[string]int64{}
	for c := range p.holders {
		heldBy[c.token] += c.held
	}
	if r.ended || heldBy[r.token] == p.held {
		return
	}
	newestFirst := slices.SortedFunc(maps.Keys(p.holders), func(a, b *claim) int { return cmp.Compare(b.began, a.began) })
	others, leaving := p.held-r.held, map[*claim]bool{}
	choose := func(givesWay func(*claim) bool) {
		for _, c := range newestFirst {
			if others >= p.size && c.token != r.token && c.client != nil && !leaving[c] && givesWay(c) {
				leaving[c] = true
				heldBy[c.token] -= c.held
				others -= c.held
			}
		}
	}
	choose(func(c *claim) bool { return c.client.AwaitedFor() >= giveWayAfter })
	choose(func(c *claim) bool { return withSurplus && heldBy[c.token]-c.held >= heldBy[r.token]+r.amount })
	if others >= p.size {
		return
	}
	for c := range leaving {
		c.client.Drop()
		c.cancel()
		p.subtract(c, c.held)
	}
	p.grant(r)
	p.serve()
}

// The caller of each method below holds the lock.

func (p *pool) hasRoomFor(c *claim) bool { return p.held-c.held < p.size }

func (p *pool) add(c *claim, amount int64) {
	p.grants++
	c.held, c.began = c.held+amount, cmp.Or(c.began, p.grants)
	p.held, p.last, p.holders[c] = p.held+amount, c, struct{}{}
}

func (p *pool) subtract(c *claim, amount int64) {
	amount = min(amount, c.held)
	c.held -= amount
	p.held -= amount
	if c.held == 0 {
		delete(p.holders, c)
	}
}

func (p *pool) grant(r *request) {
	if !r.ended {
		r.ended = true
		p.add(r.claim, r.amount)
		close(r.granted)
	}
}

func (p *pool) serve() {
	for _, r := range p.begun {
		if p.hasRoomFor(r.claim) {
			p.grant(r)
		}
	}
	p.begun = slices.DeleteFunc(p.begun, func(r *request) bool { return r.ended })
	for p.held < p.size && !p.fresh.isEmpty() {
		p.grant(p.fresh.next())
	}
}
