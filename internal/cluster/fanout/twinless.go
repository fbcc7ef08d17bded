package fanout

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/spur-search/spur/internal/base/fading"
	"github.com/spur-search/spur/internal/wire"
)

const (
	// A machine's latency is a moving average over about twinlessWindow calls, which is a batch or two. It is forgotten after twinlessLasts.
	twinlessWindow, twinlessLasts = 16, 2 * time.Second
	// Calls for a machine that is behind leave together, in steps of longestGap. They are apart by at most half of its latency, and by longestTwinlessGap.
	longestTwinlessGap = 2 * longestGap
)

// twinlessGap returns the steps in which the twinless calls of the peer's machine leave, or zero. They would have waited longer in its line.
func (p *Peer) twinlessGap(now time.Duration) time.Duration {
	return min(longestTwinlessGap, (p.twinless.at(now) / 2).Truncate(longestGap))
}

// notePing takes the time of a ping that was answered. An owner gives up the calls to a process that ignores its
// ping, so it would otherwise never learn that the process is only slow. A long stall doesn't count, or shards that are missing would seem late.
func (p *Peer) notePing(took time.Duration) {
	if took <= leastSilence && took > p.twinless.at(clock()) {
		p.twinless.set(took)
	}
}

var recentFades = fading.Until(twinlessLasts)

// recent is a time that was measured, and is zero again after twinlessLasts. It is safe for concurrent use.
type recent struct {
	// isSet spares a cluster that has all its twins the lock.
	isSet atomic.Bool

	mu    sync.Mutex
	value fading.Value
}

func (r *recent) at(now time.Duration) time.Duration {
	if !r.isSet.Load() {
		return 0
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	value := time.Duration(r.value.At(started.Add(now), recentFades))
	r.isSet.Store(value != 0)
	return value
}

func (r *recent) set(value time.Duration) { r.blend(value, 1) }

// blend moves it towards a value, by one part in window.
func (r *recent) blend(value time.Duration, window float64) {
	now := started.Add(clock())
	r.mu.Lock()
	defer r.mu.Unlock()
	r.value.Blend(float64(value), window, now, recentFades)
	r.isSet.Store(true)
}

// isTwinless reports whether a route has several replicas, and at most one of them is in use.
//
// When a zone is lost, half of a machine's processes get twice their calls, and only they queue: the kernel gives the
// others their cores at once. So the latency of those others doesn't show that each call which they take lengthens a line that
// every wide search waits in. A machine's processes therefore share one latency for their twinless calls. While that is long:
//
//   - All of its processes leave their turns to twins on quicker machines, and get no hedges. See yields and lateAfterFor.
//   - Its calls share fewer packets, each of which costs it about as much as a call. See twinlessGap.
//   - No part is raced for being late on its account, and it may ignore a ping for longer. See relay.isLate and noteLines.
func isTwinless(replicas []candidate) bool {
	inUse := 0
	for _, c := range replicas {
		if c.state < ignoring {
			inUse++
		}
	}
	return inUse <= 1 && len(replicas) > 1
}

func (c *call) isTwinless() bool {
	return slices.ContainsFunc(c.groups, func(g *group) bool { return g.isTwinless })
}

// viewFor tells the process of a last resort that it is the only one to ask. The view may be nil.
func (s *scatterer[Resp]) viewFor(c *call, view *wire.View) *wire.View {
	if view == nil || !c.isLastResort {
		return view
	}
	if s.twinlessViews == nil {
		s.twinlessViews = map[*wire.View]*wire.View{}
	}
	if s.twinlessViews[view] == nil {
		s.twinlessViews[view] = view.AsTwinless()
	}
	return s.twinlessViews[view]
}

// twinlessLatency returns that of the slowest machine which has any of some shards.
func (s *Spread) twinlessLatency(shards []uint32) (slowest time.Duration) {
	now := clock()
	for route := range s.runs(shards) {
		for _, peer := range route.peers() {
			slowest = max(slowest, peer.twinless.at(now))
		}
	}
	return slowest
}
