package fanout

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/bits-and-blooms/bitset"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/spur-search/spur/internal/wire"
)

const (
	// A brief call is late once it has taken briefFactor times as long as its request's median call, and at
	// least leastLate. Other calls get longFactor, since longer work varies more and costs more to do twice.
	briefFactor, longFactor = 2, 3
	leastLate               = 3 * time.Millisecond
	// A request of up to fewCalls calls has no useful median, so it hedges after a fixed delay.
	fewCalls = 3
	// savedHedges is the capacity of each peer's budget of hedges. It covers the calls in flight when its twin stalls.
	savedHedges = 10
	// A peer that has answered no request for pingAfter is pinged. If it ignores the ping
	// for silentHedge, its calls are hedged whatever the budget.
	pingAfter, silentHedge = 100 * time.Millisecond, 200 * time.Millisecond
	// A call that takes stuckAfter longer than its work, at a peer that answers no other request meanwhile, is hedged
	// whatever the budget. An overloaded peer does answer others, so this adds nothing to an overload.
	stuckAfter = time.Second
	// mostTries is how often a request goes to a peer whose link fails quickly. After the first, each waits for a dial.
	// A failure that takes slowFailure is a timeout, and only pings can say whose silence that was.
	mostTries   = 3
	slowFailure = time.Second
)

type response interface{ GetAnswered() []uint32 }

// part is one peer's response, and the shards that it was the first to answer for.
type part[Resp any] struct {
	resp  Resp
	fresh []uint32
	peer  *Peer
	took  time.Duration
}

// plan says which replicas a request asks first, and when it hedges.
type plan struct {
	// rotation picks among twins.
	rotation uint64
	// hedge is as in Spread.
	hedge time.Duration
	// brief says that each process has a few milliseconds of work at most.
	brief bool
	// work is how long a process may work on the request, if it has such a budget.
	work time.Duration
	// mayBatch says that the request goes with a batch if it is wide, and isPart that its shards are a part of a wide one.
	mayBatch, isPart bool
	waits            waits
	patience         Patience
}

// lateFactor returns how many times as long as the median a call or a part may take.
func (p plan) lateFactor() time.Duration {
	if p.brief {
		return briefFactor
	}
	return longFactor
}

// lastChance returns when a call that may be stuck is hedged, counted from its beginning.
func (p plan) lastChance(ctx context.Context) time.Duration {
	deadline, ok := ctx.Deadline()
	if !ok {
		return p.work + stuckAfter
	}
	return p.work + min(stuckAfter, max(WayBack, (time.Until(deadline)-p.work)/2))
}

// group is the unanswered shards of one route.
type group struct {
	route   *Route
	shards  []uint32
	untried []*Peer
	// room holds untried, for the usual number of replicas.
	room [3]*Peer
	// unlinked has a peer for each time that it wasn't connected. It is tried again after all
	// others, since it may have just restarted, or this gateway may have just woken.
	unlinked []*Peer
	// passed lists the peers that have answered without the shards, so that a twin would be asked. They may be only a
	// little behind the log, so each is asked once more after all others, and is then told that there is no twin.
	passed []*Peer
	// declined lists the peers that have failed for good, or have answered without the shards for the last time.
	declined []*Peer
	// isTwinless says that at most one of its replicas was in use when the request began.
	isTwinless bool
}

// scatterer is one request's progress. Only scatter's goroutine touches it.
type scatterer[Resp answer] struct {
	plan
	question[Resp]
	ctx   context.Context
	inbox inbox
	// lastAnswer and ways are the Spread's.
	lastAnswer *atomic.Int64
	ways       *ways
	// batcher is nil unless the request is wide.
	batcher *batcher
	// review wakes the inbox at reviewAt, when it is time to look for late calls.
	review   *time.Timer
	reviewAt time.Duration

	// twinlessViews has the copies of its views that twinless calls take.
	twinlessViews map[*wire.View]*wire.View

	inFlight map[*call]struct{}
	answered bitset.BitSet
	// fresh lists the same shards, in the order of the parts.
	fresh []uint32
	parts []part[Resp]
	// lateAfter is how long a call may take before it is hedged. It is zero while that isn't known: a
	// query that is slow everywhere is left alone, as under load hedging would double it.
	lateAfter time.Duration
	// median is the median call's time, once that is known.
	median     time.Duration
	firstCalls int
	// askedAgain says that some shards have had a second call.
	askedAgain bool
	// stuckFrom is the plan's lastChance.
	stuckFrom time.Duration
	// terms say when it stops waiting for a peer before its deadline.
	terms terms
}

// scatter asks one peer for each shard, and another if that one fails, leaves the
// shard out or is late. It returns by ctx's deadline with what it has.
func scatter[Resp answer](ctx context.Context, spread *Spread, p plan, shards []uint32, q question[Resp]) ([]part[Resp], Verdict) {
	if !spread.awaitMap(ctx) {
		return nil, Verdict{Late: shards}
	}
	p.patience = max(p.patience, spread.surroundings.patience())
	groups := groupByRoute(spread, shards)
	var wait time.Duration
	var batches *batcher
	isWide := p.isPart || p.mayBatch && len(groups) >= wideRoutes
	isInCrowd := false
	if p.brief && p.mayBatch && !p.isPart && len(groups) >= crowdingRoutes {
		isInCrowd = spread.batcher.underWay.Add(1) > crowd
		defer spread.batcher.underWay.Add(-1)
	}
	// A request that has ended sends nothing, so its routes must not lengthen the gap.
	if (isWide || isInCrowd) && ctx.Err() == nil {
		batches = &spread.batcher
		wait, p.rotation = batches.next(groups)
	}
	now := clock()
	var candidates []candidate
	for _, g := range groups {
		candidates = g.appendCandidates(candidates[:0], q.views.whole, now)
		g.untried = appendInOrder(g.room[:0], candidates, p.rotation)
		g.isTwinless = isTwinless(candidates)
	}
	s := &scatterer[Resp]{
		plan:       p,
		question:   q,
		ctx:        ctx,
		inbox:      inbox{woken: make(chan struct{}, 1), calls: make([]*call, 0, len(groups))},
		lastAnswer: &spread.lastAnswer,
		ways:       &spread.ways,
		batcher:    batches,
		inFlight:   make(map[*call]struct{}, len(groups)),
		fresh:      make([]uint32, 0, len(shards)),
		parts:      make([]part[Resp], 0, len(groups)),
		terms:      terms{proof: maxGiveUpAfter, patience: p.patience, isAlone: len(spread.ways.others()) == 0},
		stuckFrom:  p.lastChance(ctx),
	}
	s.reviewAt = clock() + wait + p.hedge
	s.review = time.AfterFunc(wait+p.hedge, s.inbox.wake)
	defer s.review.Stop()
	// The calls have the request's deadline, by which processes know when to stop, even if the wait for them ends sooner.
	waiting := ctx
	if deadline, ok := ctx.Deadline(); ok {
		left := time.Until(deadline)
		s.terms.proof = min(max(minGiveUpAfter, left/4), maxGiveUpAfter)
		if p.waits == briefly {
			var cancel context.CancelFunc
			waiting, cancel = context.WithTimeout(ctx, left-ownersWayBack)
			defer cancel()
		}
	}
	if ctx.Err() == nil {
		s.launch(s.worthAsking(groups), wait)
	}
	s.firstCalls = len(s.inFlight)
	firstCalls.Add(float64(s.firstCalls))
	if s.firstCalls <= fewCalls {
		s.lateAfter = s.hedge
	}
	s.gather(waiting)
	s.abandon()
	if batches != nil {
		batchSeconds.Observe(wait.Seconds())
		callsSeconds.Observe((clock() - now - wait).Seconds())
	}
	return s.parts, s.verdict(groups)
}

// gather takes answers and hedges, for as long as that is of use and ctx lasts.
func (s *scatterer[Resp]) gather(ctx context.Context) {
	stop := context.AfterFunc(ctx, s.inbox.wake)
	defer stop()
	for ctx.Err() == nil && s.waiting() {
		for _, c := range s.inbox.await(s.enoughAnswers()) {
			s.receive(c)
		}
		if clock() >= s.reviewAt && ctx.Err() == nil {
			s.hedgeLate()
			s.reviewIn(s.hedge / 2)
		}
	}
}

// enoughAnswers returns how many answers to take at once. Waking for each would cost a wide request more than reading it does.
// While only first calls are in flight, every one is needed, and only the median and the bulk say which are late.
func (s *scatterer[Resp]) enoughAnswers() int {
	if s.batcher == nil || s.askedAgain {
		return 1
	}
	for _, mark := range []int{s.half(), s.bulk()} {
		if len(s.parts) < mark {
			return min(len(s.inFlight), mark-len(s.parts))
		}
	}
	return len(s.inFlight)
}

func (s *scatterer[Resp]) reviewIn(wait time.Duration) {
	s.reviewAt = clock() + wait
	s.review.Reset(wait)
}

// groupByRoute gathers the shards that have the same peers. Each of those peers earns a part of a hedge.
func groupByRoute(spread *Spread, shards []uint32) []*group {
	const usualShardsPerRoute = 4
	groups := make([]*group, 0, len(shards)/usualShardsPerRoute)
	byRoute := make(map[*Route]*group, cap(groups))
	for route, run := range spread.runs(shards) {
		if route == nil {
			continue
		}
		if g := byRoute[route]; g != nil {
			g.shards = append(g.shards, run...)
			continue
		}
		g := &group{route: route, shards: run}
		groups, byRoute[route] = append(groups, g), g
		for _, peer := range route.Peers {
			peer.hedges.Earn(1)
		}
	}
	return groups
}

// launch asks each group's next peer, with one call for all groups that share it. The calls leave after a wait.
func (s *scatterer[Resp]) launch(groups []*group, wait time.Duration) {
	s.askedAgain = s.firstCalls > 0
	calls, byPeer := make([]call, 0, len(groups)), make(map[*Peer]*call, len(groups))
	began, sendAt := clock()+wait, time.Now().Add(wait)
	for i, g := range groups {
		if len(g.shards) == 0 || len(g.untried) == 0 {
			continue
		}
		peer := g.untried[0]
		g.untried = g.untried[1:]
		c := byPeer[peer]
		if c == nil {
			// It shares both lists, which are cut to their lengths so that nothing is appended in place.
			calls = append(calls, call{peer: peer, groups: groups[i : i+1 : i+1], shards: slices.Clip(g.shards), began: began, hadServed: peer.served.Load()})
			c = &calls[len(calls)-1]
			byPeer[peer] = c
		} else {
			c.groups, c.shards = append(c.groups, g), append(c.shards, g.shards...)
		}
		c.Insist = c.Insist || slices.Contains(g.unlinked, peer)
		c.isLastResort = c.isLastResort || g.isTwinless || slices.Contains(g.passed, peer)
	}
	for i := range calls {
		c := &calls[i]
		c.peer.isTwinless.Store(c.isTwinless())
		var held time.Duration
		if gap := c.peer.twinlessGap(began); gap > 0 && s.mayBatch && c.isTwinless() {
			held = gap - began%gap
		}
		if wait+held > 0 && !c.Insist {
			c.began, c.SendAt = began+held, sendAt.Add(held)
		}
		c.way = s.chooseWay(c)
		s.inFlight[c] = struct{}{}
		s.start(c, s.views.short)
	}
}

// waiting reports whether some call is still worth waiting for.
func (s *scatterer[Resp]) waiting() bool {
	for c := range s.inFlight {
		if c.needed() && !s.givesUp(c, clock()) {
			return true
		}
	}
	return false
}

var errSilent = errors.New("no answer in time")

// abandon cancels the calls that are still in flight. They count against their peers, unless the request's caller has gone.
func (s *scatterer[Resp]) abandon() {
	for c := range s.inFlight {
		c.way.Abandon(&c.Call)
	}
	if errors.Is(s.ctx.Err(), context.Canceled) {
		return
	}
	for c := range s.inFlight {
		if c.needed() {
			c.peer.logFailure(errSilent)
		}
		seemsStuck := clock()-c.began >= pingAfter && c.peerServesNobody()
		if seemsStuck && (c.hedged || c.needed()) {
			c.peer.fail()
		}
		if c.hedged && s.brief {
			c.peer.noteLatency(clock() - c.began)
		}
	}
}

func (s *scatterer[Resp]) isAnswered(shard uint32) bool { return s.answered.Test(uint(shard)) }

// unanswered leaves its argument as it is, since calls share it.
func (s *scatterer[Resp]) unanswered(shards []uint32) (rest []uint32) {
	for _, shard := range shards {
		if !s.isAnswered(shard) {
			rest = append(rest, shard)
		}
	}
	return rest
}

// finish handles a call that has returned, and asks other peers for the shards that it left unanswered.
func (s *scatterer[Resp]) finish(c *call, resp Resp) {
	if c.err != nil && s.ctx.Err() != nil {
		return // It is abandoned, with the others in flight.
	}
	delete(s.inFlight, c)
	if c.err == nil {
		s.take(c, resp)
	} else {
		c.peer.fail()
		c.peer.logFailure(c.err)
	}
	var again []*group
	for _, g := range c.groups {
		g.shards = s.unanswered(g.shards)
		// The next peer is asked even with a call in flight: if a hedge was in vain, the first call is still late.
		if len(g.shards) == 0 {
			continue
		}
		g.noteLack(c)
		if other := s.ratherAwaited(g); other != nil {
			other.hedged = false
		} else {
			again = append(again, g)
		}
	}
	if len(again) > 0 && s.ctx.Err() == nil {
		s.askAgain(again)
	}
}

// ratherAwaited returns a call for a group that is still in flight, if the next peer has passed already. That is then asked only as the call's hedge.
func (s *scatterer[Resp]) ratherAwaited(g *group) *call {
	if len(g.untried) == 0 || !slices.Contains(g.passed, g.untried[0]) {
		return nil
	}
	for c := range s.inFlight {
		if slices.Contains(c.groups, g) {
			return c
		}
	}
	return nil
}

// askAgain launches hedges or retries. Those of a wide request share packets, so that a fault can't multiply them.
func (s *scatterer[Resp]) askAgain(groups []*group) {
	var wait time.Duration
	if s.batcher != nil {
		wait = s.batcher.forRepeats(len(groups))
	}
	s.launch(groups, wait)
}

// noteLack records that a call has ended, with an error or none, and left some of the shards unanswered.
func (g *group) noteLack(c *call) {
	peer, code := c.peer, status.Code(c.err)
	if c.err == nil || errors.Is(c.err, ErrBehind) {
		peer.lag.add(g.shards)
	}
	switch {
	case c.err == nil && c.view != nil && !c.isLastResort:
		g.passed = append(g.passed, peer)
		g.untried = append(g.untried, peer)
	case code == codes.DeadlineExceeded, code == codes.ResourceExhausted:
		// The request's own time ran out, or the peer is busy. Either way it lives.
	case code == codes.Unavailable && (c.took >= slowFailure || g.tries(peer) < mostTries):
		g.unlinked = append(g.unlinked, peer)
		g.untried = append(g.untried, peer)
	default:
		g.declined = append(g.declined, peer)
	}
}

// tries counts the calls to a peer, of which the last has just ended.
func (g *group) tries(peer *Peer) int {
	tries := 1
	for _, earlier := range g.unlinked {
		if earlier == peer {
			tries++
		}
	}
	return tries
}

// take keeps a call's answer, if it is the first for any shard.
func (s *scatterer[Resp]) take(c *call, resp Resp) {
	c.peer.lag.remove(resp.GetAnswered())
	before := len(s.fresh)
	for _, shard := range resp.GetAnswered() {
		if !s.isAnswered(shard) {
			s.answered.Set(uint(shard))
			s.fresh = append(s.fresh, shard)
		}
	}
	fresh := slices.Clip(s.fresh[before:])
	if len(fresh) == 0 {
		return
	}
	s.parts = append(s.parts, part[Resp]{resp: resp, fresh: fresh, peer: c.peer, took: c.took})
	if s.brief {
		c.peer.noteLatency(c.took)
	}
	if s.brief && c.isTwinless() {
		c.peer.twinless.blend(c.took, twinlessWindow)
	}
	s.learnLateness(c.took)
}
