package objstore

import (
	"cmp"
	"slices"
	"sync"
)

// lineup hands out the hosts for one call, each at most once. It is safe for concurrent use.
//
// It chooses each host when its turn comes, and not when the call begins. The hosts of a zone fall
// silent together, and while a call waits for the first of them, other calls find out about the rest.
type lineup struct {
	mu sync.Mutex
	// unasked is in order of preference, and awaited holds the hosts whose attempts are under way.
	unasked, awaited []*host
	hasBegun         bool
}

// take returns the first host, and from then on the healthiest that is left. The caller must call release.
func (l *lineup) take() *host {
	l.mu.Lock()
	defer l.mu.Unlock()
	next := l.unasked[0]
	if l.hasBegun {
		next = l.healthiest()
	}
	l.hasBegun = true
	l.unasked, l.awaited = without(l.unasked, next), append(l.awaited, next)
	return next
}

func (l *lineup) release(h *host) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.awaited = without(l.awaited, h)
}

// peek returns the host that a hedge would go to, or nil if none is left.
func (l *lineup) peek() *host {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.healthiest()
}

// isStuck reports whether the call waits only for silent hosts though a quick one is left, or only for hosts that are down though another is left.
func (l *lineup) isStuck() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	next := l.healthiest()
	if next == nil {
		return false
	}
	bestAwaited := down
	for _, h := range l.awaited {
		bestAwaited = min(bestAwaited, h.lastHealth())
	}
	return bestAwaited >= silent && next.lastHealth() == quick || bestAwaited == down && next.lastHealth() != down
}

// The caller of healthiest holds mu.
func (l *lineup) healthiest() *host {
	if len(l.unasked) == 0 {
		return nil
	}
	return slices.MinFunc(l.unasked, func(a, b *host) int { return cmp.Compare(a.lastHealth(), b.lastHealth()) })
}

// without removes one mention of a host.
func without(hosts []*host, h *host) []*host {
	i := slices.Index(hosts, h)
	return slices.Delete(hosts, i, i+1)
}
