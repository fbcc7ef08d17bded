package fanout

import (
	"sync"
	"time"
)

// hearingLasts is how long one answer to a ping shows that this gateway isn't cut off. It outlasts a few witnesses that are dead.
const hearingLasts = 4 * silenceTick

// witnesses tells a peer that is silent from a gateway that hears nobody, by pinging the others.
type witnesses struct {
	peers []*Peer

	mu sync.Mutex
	// These are readings of clock: until when this gateway is known to hear, and when it may ping the next witness.
	hearsUntil, nextPing time.Duration
	turn                 int
}

// Introduce makes peers each other's witnesses. A peer that has none is held to its silence at once.
func Introduce(peers []*Peer) {
	w := &witnesses{peers: peers}
	for _, peer := range peers {
		peer.witnesses.Store(w)
	}
}

func (w *witnesses) ping(peer *Peer) {
	if peer.sendPing() != nil {
		return
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	w.hearsUntil = clock() + hearingLasts
}

// hearsOthers reports whether some peer has just answered. To keep that known, it pings one of them each tick.
func (w *witnesses) hearsOthers() bool {
	if w == nil {
		return true
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	now := clock()
	if now >= w.nextPing {
		w.nextPing = now + silenceTick/2
		w.pingNext()
	}
	return now < w.hearsUntil
}

// pingNext pings the next peer that is likely to answer. The caller holds the lock.
func (w *witnesses) pingNext() {
	for range w.peers {
		w.turn = (w.turn + 1) % len(w.peers)
		if peer := w.peers[w.turn]; peer.read().state < silent {
			go w.ping(peer)
			return
		}
	}
}
