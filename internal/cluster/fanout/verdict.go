package fanout

import (
	"slices"
	"time"
)

// waits says how long a request waits for a peer that has fallen silent.
type waits int

const (
	// untilSure is long enough to call its shards missing.
	untilSure waits = iota
	toDeadline
	// briefly is for another gateway's request.
	briefly
)

// Verdict tells apart the shards that a request got no answer for. One is missing only on this gateway's own
// evidence: each of its replicas has declined it, or is gone. Any other is late.
type Verdict struct {
	Late []uint32
}

// givesUp reports whether a call has been hedged, has had its time, and is to a peer that is missing. An owner waits only for one that it can count on.
func (s *scatterer[Resp]) givesUp(c *call, now time.Duration) bool {
	if s.waits == toDeadline || !c.hedged || now-c.began < s.hedge {
		return false
	}
	ruling := c.peer.judge(s.terms).ruling
	return ruling == missing || s.waits == briefly && ruling != ask
}

// worthAsking leaves out the groups of a wide cluster that would be given up at once. Their calls would only wait
// behind the pings that their peers ignore. A peer that had stalled would wake to thousands of them, and keep new ones waiting.
func (s *scatterer[Resp]) worthAsking(groups []*group) []*group {
	if s.waits != untilSure || !slices.ContainsFunc(groups, s.isGivenUp) {
		return groups
	}
	var asked []*group
	for _, g := range groups {
		if !s.isGivenUp(g) {
			asked = append(asked, g)
			continue
		}
		g.declined = g.route.Peers
		for _, peer := range g.route.Peers {
			peer.ping()
			s.ways.inquire(peer)
		}
	}
	return asked
}

func (s *scatterer[Resp]) isGivenUp(g *group) bool {
	mayAnswer := func(peer *Peer) bool { return peer.judge(s.terms).ruling != missing || !peer.read().isPinged }
	return g.route.of >= wideRoutes && !slices.ContainsFunc(g.route.Peers, mayAnswer)
}

// verdict lists the unanswered shards that aren't known to be missing.
func (s *scatterer[Resp]) verdict(groups []*group) (v Verdict) {
	atTheEnd := s.terms
	atTheEnd.proof = 0
	for _, g := range groups {
		mayServe := func(peer *Peer) bool {
			return peer.judge(atTheEnd).ruling != missing && !slices.Contains(g.declined, peer)
		}
		if len(g.shards) > 0 && slices.ContainsFunc(g.route.Peers, mayServe) {
			v.Late = append(v.Late, g.shards...)
		}
	}
	return v
}
