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
		fence := took + max(hedgeStep, took-s.median)
		s.lateAfter = max(least, min(s.lateAfter, fence))
	default:
		return
	}
	s.reviewIn(min(max(time.Microsecond, s.lateAfter-took), s.hedge))
}

// hedgeLate asks the twins of late peers, within the twins' budgets, and of those that seem gone in any case.
func (s *scatterer[Resp]) hedgeLate() {
	var again []*group
	var usualQuiet time.Duration
	if s.batcher != nil {
		usualQuiet = s.batcher.usualQuiet()
	}
	now := clock()
	for c := range s.inFlight {
		took := now - c.began
		j := c.peer.judge(s.terms)
		quiet := now - c.peer.read().quietSince
		if min(took, quiet) >= pingAfter {
			c.peer.ping()
		}
		if !c.needed() {
			continue
		}
		again = append(again, s.reroute(c, j)...)
		if c.hedged || c.rerouted {
			continue
		}
		overdue := s.lateAfter > 0 && took >= s.lateAfterFor(c)
		stuck := took >= s.stuckFrom && c.peerServesNobody()
		hedges := j.ruling != ask || s.mayAwaitLog(c, took) || overdue && (stuck || c.spendHedge())
		if hedges {
			c.hedged = true
			again = append(again, c.groups...)
		}
		if (hedges || overdue) && quiet >= max(took, usualQuiet) {
			c.peer.ping() // Other requests then avoid it until its stall is over.
		}
	}
	if len(again) == 0 {
		return
	}
	before := len(s.inFlight)
	s.askAgain(again)
	hedgedCalls.Add(float64(len(s.inFlight) - before))
}

// mayAwaitLog reports whether a call to a last resort may be waiting for the log, where any other would have been declined.
// Its twin is unlikely to answer, but may do so sooner.
func (s *scatterer[Resp]) mayAwaitLog(c *call, took time.Duration) bool {
	if !c.isLastResort || took < s.hedge || took < CatchUpWait && !c.peer.lag.hasAny(c.shards) {
		return false
	}
	twin := c.twin()
	return twin != nil && twin.state() != down
}

// twin returns the peer that a hedge would ask for most of the call's shards, or nil if none is left.
func (c *call) twin() *Peer {
	largest := slices.MaxFunc(c.groups, func(a, b *group) int { return len(a.shards) - len(b.shards) })
	if len(largest.untried) == 0 {
		return nil
	}
	return largest.untried[0]
}

// lateAfterFor is lateAfter, unless both twins usually take longer than that. Hedges would then only lengthen
// the lines that every search waits for, so the call is late only by their own standard. Nor is it late before the twin's machine could answer.
func (s *scatterer[Resp]) lateAfterFor(c *call) time.Duration {
	twin := c.twin()
	if twin == nil {
		return s.lateAfter
	}
	lateAfter := s.lateAfter
	if usual := min(c.peer.usualLatency(), twin.usualLatency()); usual > max(s.lateAfter, s.hedge) {
		lateAfter = longFactor * usual
	}
	return max(lateAfter, twin.twinless.at(clock()))
}

// spendHedge charges a hedge to the twin, and reports whether its budget allowed that. With no twin, a hedge is only a ping, and is free.
// A twin that is cut off, behind or down would hardly answer, and gets none.
func (c *call) spendHedge() bool {
	twin := c.twin()
	if twin == nil {
		return true
	}
	return twin.stateFor(c.shards) < cutOff && twin.hedges.Spend(savedHedges)
}
