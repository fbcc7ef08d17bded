package fanout

import (
	"context"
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

// Verdict tells apart the shards that a request got no answer for. One is missing only on this gateway's own
// evidence: each of its replicas has declined it, or has ignored a ping for long enough. Any other is late.
type Verdict struct {
	// RoundTrip is how long a call to some other process has just taken. Silence for less than twice that proves nothing.
	RoundTrip time.Duration
	// Late is filled in by the request.
	Late []uint32
}

type verdictKey struct{}

// WithVerdict returns a context for one request, which fills in v.
func WithVerdict(ctx context.Context, v *Verdict) context.Context {
	return context.WithValue(ctx, verdictKey{}, v)
}

func verdictOf(ctx context.Context) *Verdict {
	if v, ok := ctx.Value(verdictKey{}).(*Verdict); ok {
		return v
	}
	return &Verdict{}
}

// ignores reports whether a peer has ignored this gateway's ping for some time, and for longer than the way to it may take.
func (v *Verdict) ignores(peer *Peer, atLeast time.Duration) bool {
	return peer.muteFor() >= max(atLeast, 2*v.RoundTrip)
}

// givesUp reports whether a call has been hedged, has had its time, and is to a peer that ignores this gateway's ping.
// The catalog's word only shortens that wait: it may be the catalog that is cut off.
func (s *scatterer[Resp]) givesUp(c *call[Resp], now time.Duration) bool {
	if s.patient || !c.hedged || now-c.began < s.hedge {
		return false
	}
	if c.peer.Down.Load() {
		return s.verdict.ignores(c.peer, minGiveUpAfter)
	}
	return s.verdict.ignores(c.peer, s.muteLimit)
}

// lateShards returns the unanswered shards that aren't known to be missing.
func (s *scatterer[Resp]) lateShards(groups []*group) (late []uint32) {
	for _, g := range groups {
		mayServe := func(peer *Peer) bool {
			return !s.verdict.ignores(peer, leastSilence) && !slices.Contains(g.declined, peer)
		}
		if len(g.shards) > 0 && slices.ContainsFunc(g.route.Peers, mayServe) {
			late = append(late, g.shards...)
		}
	}
	return late
}
