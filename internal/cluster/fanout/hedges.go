package fanout

import (
	"slices"
	"time"

	"github.com/spur-search/spur/internal/base/hedge"
)

// half and bulk count a request's first calls. The bulk leaves out as many as the budget of hedges can bear.
func (s *scatterer[Resp]) half() int { return (s.firstCalls + 1) / 2 }
func (s *scatterer[Resp]) bulk() int { return s.firstCalls - s.firstCalls/hedge.CallsPerHedge }

// learnLateness takes the time of a call that has just answered, and works out from it when the others are late.
//
// At first that is some times the median. But the calls of a batch have a delay in common, since each waits for
// the others in its packet, and a multiple of that says nothing. So once their bulk is in, the rest get only as long again as the bulk took beyond the median.
func (s *scatterer[Resp]) learnLateness(took time.Duration) {
	least := s.hedge
	if s.brief {
		least = leastLate
	}
	switch answers := len(s.parts); {
	case answers == s.half() && s.firstCalls != 1:
		s.median = took
		s.lateAfter = max(least, s.lateFactor()*took)
	case answers == s.bulk() && s.brief && s.batcher != nil:
		fence := took + max(repeatStep, took-s.median)
		s.lateAfter = max(least, min(s.lateAfter, fence))
	default:
		return
	}
	s.reviewIn(min(max(time.Microsecond, s.lateAfter-took), s.hedge))
}

// hedgeLate asks the twins of late peers, within the twins' budgets, and of those that seem gone in any case.
func (s *scatterer[Resp]) hedgeLate() {
	var late []*group
	now := clock()
	for c := range s.inFlight {
		took := now - c.began
		h := c.peer.read()
		quiet := now - h.heardDirectly
		if c.relay != nil {
			quiet = now - h.heard
		}
		if min(took, quiet) >= pingAfter {
			s.ping(c.peer, h)
		}
		if c.hedged || !c.needed() {
			continue
		}
		g := c.largestGroup()
		g.preferLikely(s.patience, now)
		overdue := s.isOverdue(c, g, took)
		stuck := took >= s.stuckFrom && c.peerServesNobody()
		hedges := s.patience.seemsGone(h) || s.relaySeemsGone(c, now) || overdue && (stuck || g.spendHedge(now))
		if hedges {
			c.hedged = true
			late = append(late, c.groups...)
		}
		if (hedges || overdue) && quiet >= took && s.isWorthAPing(c.peer, now) {
			s.ping(c.peer, h) // Other requests then avoid it until its stall is over.
		}
	}
	if len(late) == 0 {
		return
	}
	before := len(s.inFlight)
	s.launch(late, 0)
	hedgedCalls.Add(float64(len(s.inFlight) - before))
}

// ping keeps a wide request's new pings within their budget. A gateway that has stalled finds hundreds of calls late, and each ping is a packet.
func (s *scatterer[Resp]) ping(peer *Peer, h health) {
	if s.batcher == nil || h.pinging || s.batcher.mayPing() {
		peer.ping()
	}
}

// isWorthAPing takes a peer with a late call. A wide request has dozens, and most of their stalls end before the next request comes.
func (s *scatterer[Resp]) isWorthAPing(peer *Peer, now time.Duration) bool {
	var lateFor time.Duration
	peer.update(func(h *health) { lateFor = h.beLate(now) })
	return s.batcher == nil || lateFor >= longStall
}

// largestGroup has most of the call's shards.
func (c *call) largestGroup() *group {
	return slices.MaxFunc(c.groups, func(a, b *group) int { return len(a.shards) - len(b.shards) })
}

// isOverdue reports whether a call has taken lateAfter, unless both its peer and the group's next usually take longer than that.
// Hedges would then only lengthen the lines that every search waits for, so the call is late only by their own standard.
func (s *scatterer[Resp]) isOverdue(c *call, g *group, took time.Duration) bool {
	if c.relay != nil && took >= s.lostAfter() {
		g.avoidsRelays = true
		return true
	}
	lateAfter := s.lateAfter
	if lateAfter == 0 || len(g.untried) == 0 {
		return lateAfter > 0 && took >= lateAfter
	}
	if usual := min(c.peer.read().latency, g.untried[0].read().latency); usual > max(lateAfter, s.hedge) {
		lateAfter = longFactor * usual
	}
	return took >= lateAfter
}

func (s *scatterer[Resp]) relaySeemsGone(c *call, now time.Duration) bool {
	if c.relay == nil {
		return false
	}
	return s.patience.seemsGone(c.relay.read())
}

// lostAfter returns when a relayed call may have been lost. If most relays are cut off from their cells, no median ever says so.
func (s *scatterer[Resp]) lostAfter() time.Duration {
	if s.views.whole.GetLowPriority() {
		return s.stuckFrom // It may wait long for a core.
	}
	return s.work + surelyLate
}

// spendHedge charges a hedge to the group's next peer, and reports whether its budget allowed that. With no such peer, a hedge is only a ping,
// and is free. A peer that is behind or down would hardly answer, and gets none.
func (g *group) spendHedge(now time.Duration) bool {
	if len(g.untried) == 0 {
		return true
	}
	next := g.untried[0]
	if relayed := g.relayedTo(next); relayed != nil && !relayed.isWorthRepeating(now) {
		return false
	}
	return next.stateFor(g.shards, next.read(), now) < behind && next.hedges.Spend(savedHedges)
}

// preferLikely has a relayed call repeated directly before a peer is asked that would hardly answer.
func (g *group) preferLikely(patience Patience, now time.Duration) {
	isLikely := func(peer *Peer) bool {
		h := peer.read()
		return peer.stateFor(g.shards, h, now) < behind && !patience.seemsGone(h)
	}
	if len(g.relayed) == 0 {
		return
	}
	if i := slices.IndexFunc(g.untried, isLikely); i > 0 {
		g.untried[0], g.untried[i] = g.untried[i], g.untried[0]
	}
}
