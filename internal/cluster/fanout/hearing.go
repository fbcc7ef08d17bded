package fanout

import (
	"sync"
	"time"
)

// hearingLasts is how long one answer to a ping shows that this gateway isn't cut off. It outlasts a few peers that are dead.
const hearingLasts = 4 * silenceTick

// hearing tells a peer that is silent from a gateway that hears nobody, by pinging the others.
type hearing struct {
	peers []*Peer

	mu sync.Mutex
	// These are readings of clock: until when this gateway is known to hear, and when it may ping the next peer.
	hearsUntil, nextPing time.Duration
	turn                 int
}

// Introduce gives peers one hearing. A peer that has none is held to its silence at once.
func Introduce(peers []*Peer) {
	h := &hearing{peers: peers}
	for _, peer := range peers {
		peer.hearing.Store(h)
	}
}

func (h *hearing) ping(peer *Peer) {
	if peer.sendPing() != nil {
		return
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	h.hearsUntil = clock() + hearingLasts
}

// hearsOthers reports whether some peer has just answered. To keep that known, it pings one of them each tick.
func (h *hearing) hearsOthers() bool {
	if h == nil {
		return true
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	now := clock()
	if now >= h.nextPing {
		h.nextPing = now + silenceTick/2
		h.pingNext()
	}
	return now < h.hearsUntil
}

// pingNext pings the next peer that is likely to answer. The caller holds the lock.
func (h *hearing) pingNext() {
	for range h.peers {
		h.turn = (h.turn + 1) % len(h.peers)
		if peer := h.peers[h.turn]; peer.read().state < silent {
			go h.ping(peer)
			return
		}
	}
}
