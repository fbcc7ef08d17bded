package fanout

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/bits-and-blooms/bitset"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/spur-search/spur/internal/rpc/mux"
)

const (
	// stragglerFactor is how many times the median call a call may take before it is hedged.
	stragglerFactor = 3
	// After longSilence times the hedge delay a peer is hedged even if the budget is spent.
	longSilence = 10
	// savedHedges is the capacity of the hedge budget. It is enough to hedge all the calls that are in
	// flight when a peer falls silent.
	savedHedges = 100
	// A call to a relay is hedged after relayHedgeFactor times the usual delay, so that the relay's
	// own hedge can act first.
	relayHedgeFactor = 3
	// relayDeclines is two: a second relay may reach a process that the first can't. A third is unlikely to.
	relayDeclines = 2
)

type response interface{ GetAnswered() []uint32 }

// part is one peer's response, and the shards that it was the first to answer for.
type part[Resp any] struct {
	resp  Resp
	fresh []uint32
}

type plan struct {
	rotation uint64
	hedge    time.Duration
}

// group is the unanswered shards of one route.
type group struct {
	shards   []uint32
	untried  []*Peer
	calls    int // in flight
	declines int
	relayed  bool
	// refused lists the peers that weren't connected. Each gets one more try after all others, since it may have just restarted.
	refused []*Peer
}

// call is one request to one peer.
type call[Resp any] struct {
	peer   *Peer
	groups []*group
	began  time.Duration
	hedged bool

	resp Resp
	err  error
}

// scatterer is one request's progress. Only scatter's goroutine touches it.
type scatterer[Resp response] struct {
	plan
	ctx     context.Context
	spread  *Spread
	ask     func(context.Context, *Peer, []uint32) (Resp, error)
	results chan *call[Resp]

	flying   []*call[Resp]
	answered bitset.BitSet
	parts    []part[Resp]
	// median is how long the first half of the first calls took; zero until they have returned.
	median     time.Duration
	firstCalls int
	// muteLimit is how long a peer may ignore a ping and still be waited for.
	muteLimit time.Duration
	// declines is how many peers may answer without a shard before it is given up.
	declines int
}

// scatter asks one peer for each shard, and another if that one fails, leaves the
// shard out or is slow. It returns a little before ctx's deadline with what it has.
func scatter[Resp response](ctx context.Context, spread *Spread, p plan, shards []uint32, ask func(context.Context, *Peer, []uint32) (Resp, error)) []part[Resp] {
	ctx, cancel := Earlier(ctx)
	defer cancel()
	s := &scatterer[Resp]{plan: p, ctx: ctx, spread: spread, ask: ask, results: make(chan *call[Resp])}
	s.muteLimit = pingTimeout
	if deadline, ok := ctx.Deadline(); ok {
		s.muteLimit = max(minGiveUpAfter, time.Until(deadline)/4)
	}
	groups := groupByRoute(spread, p.rotation, shards)
	s.declines = spread.Declines
	if len(groups) > 0 && groups[0].relayed {
		s.hedge, s.declines = min(relayHedgeFactor*p.hedge, slowHedge), relayDeclines
	}
	s.launch(groups)
	s.firstCalls = len(s.flying)
	spread.hedges.Earn(s.firstCalls)
	timer := time.NewTimer(s.hedge)
	defer timer.Stop()
	for s.waiting() {
		select {
		case c := <-s.results:
			s.land(c)
		case <-timer.C:
			s.hedgeSlow()
			timer.Reset(s.hedge / 2)
		case <-ctx.Done():
			s.noteUnanswered()
			return s.parts
		}
	}
	s.noteUnanswered()
	for _, loser := range s.flying {
		if loser.hedged {
			loser.peer.suspect()
		}
	}
	return s.parts
}

// Earlier returns a context that leaves its caller time to answer before ctx's deadline.
func Earlier(ctx context.Context) (context.Context, context.CancelFunc) {
	deadline, ok := ctx.Deadline()
	if !ok {
		return context.WithCancel(ctx)
	}
	return context.WithTimeout(ctx, time.Until(deadline)*15/16)
}

func groupByRoute(spread *Spread, rotation uint64, shards []uint32) (groups []*group) {
	byRoute, now := map[*Route]*group{}, clock()
	var last *Route
	var g *group
	for _, shard := range shards {
		route := spread.Route(shard)
		if route == nil {
			continue
		}
		if route != last {
			last, g = route, byRoute[route]
			if g == nil {
				g = &group{untried: route.order(rotation, now), relayed: route.Relayed}
				byRoute[route] = g
				groups = append(groups, g)
			}
		}
		g.shards = append(g.shards, shard)
	}
	return groups
}

// launch asks each group's next peer, with one call for all groups that share it.
func (s *scatterer[Resp]) launch(groups []*group) {
	from, now := len(s.flying), clock()
	for _, g := range groups {
		if len(g.shards) == 0 || len(g.untried) == 0 || g.declines >= s.declines {
			continue
		}
		peer := g.untried[0]
		g.untried, g.calls = g.untried[1:], g.calls+1
		if i := slices.IndexFunc(s.flying[from:], func(c *call[Resp]) bool { return c.peer == peer }); i >= 0 {
			s.flying[from+i].groups = append(s.flying[from+i].groups, g)
		} else {
			s.flying = append(s.flying, &call[Resp]{peer: peer, groups: []*group{g}, began: now})
		}
	}
	for _, c := range s.flying[from:] {
		var shards []uint32
		ctx := s.ctx
		for _, g := range c.groups {
			shards = append(shards, g.shards...)
			if slices.Contains(g.refused, c.peer) {
				ctx = mux.Insist(s.ctx)
			}
		}
		go func() {
			c.resp, c.err = s.ask(ctx, c.peer, shards)
			if c.err == nil {
				c.peer.hear()
			}
			select {
			case s.results <- c:
			case <-s.ctx.Done():
			}
		}()
	}
}

// waiting reports whether some call is still worth waiting for.
func (s *scatterer[Resp]) waiting() bool {
	return slices.ContainsFunc(s.flying, func(c *call[Resp]) bool {
		givenUp := c.hedged && s.gone(c.peer)
		return !givenUp && c.needed()
	})
}

// needed reports whether some of the call's shards are still unanswered.
func (c *call[Resp]) needed() bool {
	return slices.ContainsFunc(c.groups, func(g *group) bool { return len(g.shards) > 0 })
}

var errSilent = errors.New("no answer in time")

// noteUnanswered records the peers that cost a request some shards, unless its caller has gone.
func (s *scatterer[Resp]) noteUnanswered() {
	for _, c := range s.flying {
		if c.needed() && !errors.Is(s.ctx.Err(), context.Canceled) {
			c.peer.noteFailure(errSilent)
		}
	}
}

func (s *scatterer[Resp]) gone(peer *Peer) bool {
	return peer.Down.Load() || peer.muteFor(clock()) > s.muteLimit
}

func (s *scatterer[Resp]) isAnswered(shard uint32) bool { return s.answered.Test(uint(shard)) }

func (s *scatterer[Resp]) land(c *call[Resp]) {
	s.flying = slices.DeleteFunc(s.flying, func(other *call[Resp]) bool { return other == c })
	switch {
	case c.err == nil:
		fresh := make([]uint32, 0, len(c.resp.GetAnswered()))
		for _, shard := range c.resp.GetAnswered() {
			if !s.isAnswered(shard) {
				s.answered.Set(uint(shard))
				fresh = append(fresh, shard)
			}
		}
		if len(fresh) > 0 {
			s.parts = append(s.parts, part[Resp]{c.resp, fresh})
		}
		if s.median == 0 && 2*len(s.parts) > s.firstCalls {
			s.median = clock() - c.began
		}
	case s.ctx.Err() == nil:
		c.peer.suspect()
		c.peer.noteFailure(c.err)
	}
	var again []*group
	for _, g := range c.groups {
		g.shards = slices.DeleteFunc(g.shards, s.isAnswered)
		if c.err == nil {
			g.declines++
		} else if status.Code(c.err) == codes.Unavailable && !slices.Contains(g.refused, c.peer) {
			g.refused = append(g.refused, c.peer)
			g.untried = append(g.untried, c.peer)
		}
		// If the call that failed was itself a hedge, the first is still slow.
		g.calls--
		if g.calls == 0 || c.err != nil {
			again = append(again, g)
		}
	}
	s.launch(again)
}

// hedgeSlow hedges a call whose peer answers nobody, or that lags its fellows. A
// query that is slow everywhere is left alone: under load, hedging would double it.
func (s *scatterer[Resp]) hedgeSlow() {
	var slow []*group
	now := clock()
	for _, c := range s.flying {
		took, quiet := now-c.began, now-time.Duration(c.peer.heard.Load())
		silent := quiet >= s.hedge
		if silent && took >= s.hedge {
			c.peer.ping()
		}
		if c.hedged || took < s.hedge || !silent && (s.median == 0 || took < stragglerFactor*s.median) {
			continue
		}
		mute := c.peer.Down.Load() || c.peer.muteFor(now) > suspectAfter
		if mute || s.spread.hedges.Spend(savedHedges) || quiet >= longSilence*s.hedge && took >= longSilence*s.hedge {
			c.hedged = true
			slow = append(slow, c.groups...)
		}
	}
	s.launch(slow)
}
