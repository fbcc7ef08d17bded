package fanout

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/spur-search/spur/internal/wire"
)

// A peer whose latency is over slowerBy times its twin's gets less than its half of the calls. It keeps
// at least leastKept of its half, so that its latency stays known.
const slowerBy, leastKept = 1.25, 1.0 / 8

// Route lists the peers that can answer for a shard, by replica index.
type Route struct {
	Peers []*Peer
	// It is the one with this index, of so many in its map.
	index, of int
	// batch is the last that went to it. The batcher's lock guards it.
	batch uint64
}

// peers takes a nil route too.
func (r *Route) peers() []*Peer {
	if r == nil {
		return nil
	}
	return r.Peers
}

func (r *Route) seemsGone(p Patience) bool {
	return !slices.ContainsFunc(r.Peers, func(peer *Peer) bool { return peer.judge(terms{patience: p}).ruling < late })
}

// candidate is a replica, with all that decides its place in the order.
type candidate struct {
	peer    *Peer
	state   state
	latency time.Duration
	// leastKept is zero if the latency is its machine's, which stays known without these calls.
	leastKept float64
}

// stateFor returns the state of the peer's replicas of some shards.
func (p *Peer) stateFor(shards []uint32) state {
	if p.lag.hasAny(shards) {
		return max(behind, p.state())
	}
	return p.state()
}

// appendCandidates appends a group's replicas. It has those that are behind probed at a request's view, unless that is nil.
func (g *group) appendCandidates(candidates []candidate, view *wire.View, now time.Duration) []candidate {
	for _, peer := range g.route.Peers {
		c := candidate{peer: peer, state: peer.stateFor(g.shards), latency: peer.usualLatency(), leastKept: leastKept}
		if twinless := peer.twinless.at(now); twinless > c.latency {
			c.latency, c.leastKept = twinless, 0
		}
		if c.state == behind && view != nil {
			peer.probe(view)
		}
		candidates = append(candidates, c)
	}
	return candidates
}

// appendInOrder appends a shard's replicas in the order in which to ask them. The healthiest go first. Among those
// that are alike, the rotation says whose turn it is, and a slow one leaves some of its turns to the next.
func appendInOrder(peers []*Peer, byIndex []candidate, rotation uint64) []*Peer {
	first := int(rotation % uint64(len(byIndex)))
	var room [3]candidate // It keeps the usual replicas off the heap.
	turns := append(append(room[:0], byIndex[first:]...), byIndex[:first]...)
	if len(turns) > 1 && turns[0].yields(turns[1].latency, rotation) {
		turns[0], turns[1] = turns[1], turns[0]
	}
	slices.SortStableFunc(turns, func(a, b candidate) int { return cmp.Compare(a.state, b.state) })
	for _, c := range turns {
		peers = append(peers, c.peer)
	}
	return peers
}

// yields reports whether a peer leaves this request to a twin with some latency. Machines differ severalfold in
// speed, and a search waits for the slowest that it asks. The twin slows as it takes more, until they are level.
func (c candidate) yields(twins time.Duration, rotation uint64) bool {
	own := c.latency
	if twins == 0 || float64(own) <= slowerBy*float64(twins) {
		return false
	}
	ratio := slowerBy * float64(twins) / float64(own)
	kept := max(c.leastKept, ratio*ratio*ratio) // The share of its requests that the peer keeps.

	const goldenRatio = 0x9e3779b97f4a7c15 // Multiplying by it spreads neighbouring numbers evenly.
	draw := float64(rotation*goldenRatio) / math.MaxUint64
	return draw >= kept
}
