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
	// sharedSilence is enough for replicas that have fallen silent together. It outlasts TCP's resending of a lost packet.
	sharedSilence = 350 * time.Millisecond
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
// evidence: each of its replicas has declined it, or has ignored a ping for long enough. Any other is late.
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
	case !slices.ContainsFunc(c.groups, s.mayYetAnswer):
		return true
	case h.state == down:
		return s.patience.isIgnored(h, minGiveUpAfter)
	default:
		return s.patience.isIgnored(h, s.giveUpAfter)
	}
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
		}
	}
	return asked
}

func (s *scatterer[Resp]) isGivenUp(g *group) bool {
	mayAnswer := func(peer *Peer) bool {
		h := peer.read()
		return !h.pinging || !s.patience.isIgnored(h, s.giveUpAfter)
	}
	return g.route.of >= wideRoutes && !slices.ContainsFunc(g.route.Peers, mayAnswer)
}

func (s *scatterer[Resp]) mayYetAnswer(g *group) bool {
	return len(g.shards) > 0 && !s.lostAtOnce(g.route)
}

// lostAtOnce reports whether all of a route's replicas have fallen silent at about the same time, in a wide cluster.
//
// Twins are on different machines, and seldom stall together, so they have more likely lost their power or their network.
// They hold a small part of the code, and nearly every search would wait for them. A request with a long timeout still does.
// So do all, if the machines are so busy that others have stalled too.
func (s *scatterer[Resp]) lostAtOnce(route *Route) bool {
	if route.of < wideRoutes || len(route.Peers) < 2 || s.giveUpAfter > minGiveUpAfter {
		return false
	}
	first := route.Peers[0].read().silence
	for _, peer := range route.Peers {
		h := peer.read()
		if !s.patience.isIgnored(h, sharedSilence) || (h.silence-first).Abs() > sharedSilence {
			return false
		}
	}
	return !route.Peers[0].hearing.Load().knowsOfStalls()
}

// verdict lists the unanswered shards that aren't known to be missing.
func (s *scatterer[Resp]) verdict(groups []*group) (v Verdict) {
	for _, g := range groups {
		mayServe := func(peer *Peer) bool {
			return !s.patience.isIgnored(peer.read(), leastSilence) && !slices.Contains(g.declined, peer)
		}
		if s.mayYetAnswer(g) && slices.ContainsFunc(g.route.Peers, mayServe) {
			v.Late = append(v.Late, g.shards...)
		}
	}
	return v
}
