package fanout

import (
	"slices"
	"sync"
	"time"

	"github.com/spur-search/spur/internal/wire"
)

const (
	// A machine's latency is a moving average over about twinlessWindow calls, which is a batch or two. It is forgotten after twinlessLasts.
	twinlessWindow, twinlessLasts = 16, 2 * time.Second
	// Calls for a machine that is behind leave together, in steps of longestGap. They are apart by at most half of its latency, and by twinlessGap.
	twinlessGap = 2 * longestGap
)

// machine is what the processes of one host share: how long its twinless calls take. Those are for shards whose other replicas are all out of use.
//
// When a zone is lost, half of a machine's processes get twice their calls, and only they queue: the kernel gives the
// others their cores at once. So the latency of those others doesn't show that each call which they take
// lengthens a line that every wide search waits in. While a machine is slow for its twinless calls:
//
//   - All of its processes leave their turns to twins on quicker machines, and get no hedges. See yields and lateAfterFor.
//   - Its calls share fewer packets, each of which costs it about as much as a call. See gap.
//   - No part is raced for being late on its account, and it may ignore a ping for longer. See relay.isLate, mayBeTheDelay and longestLine.
type machine struct{ twinless recent }

// gap returns the steps in which the machine's twinless calls leave, or zero. They would have waited longer in its line.
func (m *machine) gap(now time.Duration) time.Duration {
	return min(twinlessGap, (m.twinless.at(now) / 2).Truncate(longestGap))
}

// notePing takes the time of a ping that was answered. An owner gives up the calls to a process that ignores its
// ping, so it would otherwise never learn that the process is only slow. A long stall doesn't count, or shards that are missing would seem late.
func (m *machine) notePing(took time.Duration) {
	if took <= leastSilence && took > m.twinless.at(clock()) {
		m.twinless.set(took)
	}
}

// recent is a time that was measured, and is zero again after twinlessLasts.
type recent struct {
	mu sync.Mutex
	// asOf is a reading of clock.
	value, asOf time.Duration
}

func (r *recent) at(now time.Duration) time.Duration {
	r.mu.Lock()
	defer r.mu.Unlock()
	if now-r.asOf > twinlessLasts {
		return 0
	}
	return r.value
}

func (r *recent) set(value time.Duration) { r.blend(value, 1) }

// blend moves it towards a value, by one part in window.
func (r *recent) blend(value, window time.Duration) {
	now := clock()
	r.mu.Lock()
	defer r.mu.Unlock()
	if now-r.asOf > twinlessLasts {
		r.value = 0
	}
	r.value, r.asOf = r.value+(value-r.value)/window, now
}

// isTwinless reports whether a route has several replicas, and at most one of them is in use.
func isTwinless(replicas []candidate) bool {
	inUse := 0
	for _, c := range replicas {
		if c.isInUse {
			inUse++
		}
	}
	return inUse <= 1 && len(replicas) > 1
}

func (c *call) isTwinless() bool {
	return slices.ContainsFunc(c.groups, func(g *group) bool { return g.isTwinless })
}

// viewFor tells a twinless call's process that it is the only one to ask. The view may be nil.
func (s *scatterer[Resp]) viewFor(c *call, view *wire.View) *wire.View {
	if view == nil || !c.isTwinless() {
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
			slowest = max(slowest, peer.machine.twinless.at(now))
		}
	}
	return slowest
}
