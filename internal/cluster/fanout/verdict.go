package fanout

import (
	"slices"
	"time"
)

const (
	// A peer is given up before the deadline once it has ignored a ping for a quarter of the request's time, within
	// these bounds. A shorter silence may only be a busy machine or a slow network, and a longer one may outlast a ping.
	minGiveUpAfter, maxGiveUpAfter = time.Second, pingTimeout / 2
	// At the deadline, its shards are missing if it has ignored a ping for leastSilence, which fits a search of the default timeout.
	leastSilence = 500 * time.Millisecond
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

// givesUp reports whether a call has been hedged, has had its time, and is to a peer that ignores this gateway's ping.
// The catalog's word only shortens that wait: it may be the catalog that is cut off.
func (s *scatterer[Resp]) givesUp(c *call, now time.Duration) bool {
	if s.waits == toDeadline || !c.hedged || now-c.began < s.hedge {
		return false
	}
	h := c.peer.read()
	switch {
	case s.waits == briefly:
		return s.patience.seemsGone(h)
	case h.state == down:
		return s.isGone(c.peer, h, minGiveUpAfter)
	default:
		return s.isGone(c.peer, h, s.giveUpAfter)
	}
}

// isGone reports whether a peer has ignored this gateway's ping for some time, and nobody else reaches it either.
func (s *scatterer[Resp]) isGone(peer *Peer, h health, silentFor time.Duration) bool {
	return s.patience.isIgnored(h, silentFor) && s.ways.othersAgree(peer, h)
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
			s.ways.inquire(peer, peer.read())
		}
	}
	return asked
}

func (s *scatterer[Resp]) isGivenUp(g *group) bool {
	mayAnswer := func(peer *Peer) bool {
		h := peer.read()
		return !h.pinging || !s.isGone(peer, h, s.giveUpAfter)
	}
	return g.route.of >= wideRoutes && !slices.ContainsFunc(g.route.Peers, mayAnswer)
}

// verdict lists the unanswered shards that aren't known to be missing.
func (s *scatterer[Resp]) verdict(groups []*group) (v Verdict) {
	for _, g := range groups {
		mayServe := func(peer *Peer) bool {
			return !s.isGone(peer, peer.read(), leastSilence) && !slices.Contains(g.declined, peer)
		}
		if len(g.shards) > 0 && slices.ContainsFunc(g.route.Peers, mayServe) {
			v.Late = append(v.Late, g.shards...)
		}
	}
	return v
}
