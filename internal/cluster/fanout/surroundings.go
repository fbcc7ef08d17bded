package fanout

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/spur-search/spur/internal/base/fading"
	"github.com/spur-search/spur/internal/wire"
)

const (
	// hearingLasts is how long one answer to a ping shows that this gateway isn't cut off. It outlasts a few peers that are dead.
	hearingLasts = 4 * silenceTick
	// The loss of manyLost processes is an upheaval. That is more than a machine or two have, and a small part of a wide cluster's zone,
	// whose cut may take seconds to reach all of it. In a narrow cluster, so is the loss of as many as its smallest zone has.
	manyLost = 16
	// upheavalLasts is how long after their return the others may still stall. On 498 machines the last links returned within 12 s.
	upheavalLasts = 15 * time.Second
	// A ping passes a busy process's line about three times: to be read, to be run and to be answered. The line may also have grown.
	waitsPerPing = 4
)

// lineFades halves a reported wait each second, which is as long as a call may wait unanswered.
var lineFades = fading.Exponential(1443 * time.Millisecond)

// surroundings is what a gateway sees of all shard processes together, which says what the silence of one is worth. It judges none of them.
type surroundings struct {
	mu    sync.Mutex
	peers []*Peer
	// upheavalFrom is the number of lost peers that makes an upheaval.
	upheavalFrom int
	// These are readings of clock: until when this gateway is known to hear, until when an upheaval lasts, and when it may look at the peers again.
	hearsUntil, upheavalUntil, nextLook time.Duration
	// turn is the index of the peer that was last pinged.
	turn int
	// line is the longest wait for its cores that any process of a wide round has lately reported, here or through an owner.
	line fading.Value
}

// Introduce tells a Spread of all its peers, of which the smallest of several zones has so many, or zero.
// A peer that hasn't been introduced is held to its silence at once.
func (s *Spread) Introduce(peers []*Peer, smallestZone int) {
	around := &s.surroundings
	around.mu.Lock()
	defer around.mu.Unlock()
	around.peers, around.upheavalFrom = peers, manyLost
	if smallestZone > 0 {
		around.upheavalFrom = min(manyLost, max(2, smallestZone))
	}
	for _, peer := range peers {
		peer.surroundings.Store(around)
	}
	around.countLost(clock())
}

// smallestZone returns zero unless there are several.
func smallestZone(nodes []*wire.Node) (processes int) {
	sizes := map[string]int{}
	for _, node := range nodes {
		sizes[node.Zone]++
	}
	if len(sizes) < 2 {
		return 0
	}
	return slices.Min(slices.Collect(maps.Values(sizes)))
}

// look is called at each tick of a peer that is silent. To keep the conditions known, it pings one of the others each time.
func (s *surroundings) look() conditions {
	if s == nil {
		return conditions{hearsOthers: true}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	now := clock()
	if now >= s.nextLook {
		s.nextLook = now + silenceTick/2
		s.pingNext()
		s.countLost(now)
	}
	return conditions{hearsOthers: now < s.hearsUntil, inUpheaval: now < s.upheavalUntil}
}

// countLost needs the lock.
func (s *surroundings) countLost(now time.Duration) {
	lost := 0
	for _, peer := range s.peers {
		if peer.state() >= ignoring {
			lost++
		}
		if lost == s.upheavalFrom {
			s.upheavalUntil = now + upheavalLasts
			return
		}
	}
}

// pingNext pings the next peer that is likely to answer. It needs the lock.
func (s *surroundings) pingNext() {
	for range s.peers {
		s.turn = (s.turn + 1) % len(s.peers)
		if peer := s.peers[s.turn]; peer.state() < silent {
			go s.ping(peer)
			return
		}
	}
}

func (s *surroundings) ping(peer *Peer) {
	if peer.sendPing() != nil {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.hearsUntil = clock() + hearingLasts
}

// noteLines takes a wide round's loads, and the latency of its slowest twinless machine, for which a ping is given twice as long.
//
// A process with full cores answers each gateway in bursts, and a ping waits in its line as any call does. Taken for gone, it would be hedged
// without a budget, asked again by each search's gateway, and at last called missing. Most gateways hear of it only through its owner, so they can't tell which one it is.
func (s *surroundings) noteLines(loads *wire.Loads, twinless time.Duration) {
	if len(loads.GetHighPriorityWaitsUs()) == 0 {
		return
	}
	longest := max(2*twinless/waitsPerPing, microseconds(slices.Max(loads.HighPriorityWaitsUs)))
	s.mu.Lock()
	defer s.mu.Unlock()
	s.line.Raise(float64(longest), time.Now(), lineFades)
}

// patience returns how long a ping may wait in the longest line.
func (s *surroundings) patience() Patience {
	s.mu.Lock()
	defer s.mu.Unlock()
	return Patience(min(maxGiveUpAfter, waitsPerPing*time.Duration(s.line.At(time.Now(), lineFades))))
}
