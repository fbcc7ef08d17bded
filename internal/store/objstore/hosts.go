package objstore

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/minio/minio-go/v7"
)

// trialEvery is how often a host that isn't quick gets one request, to show that it is well again.
const trialEvery = 2 * time.Second

// downAfter outlasts sampleEvery, so a host that isn't down has had a chance to show it.
const downAfter = 1500 * time.Millisecond

// health is how a host last answered, best first.
type health int

const (
	quick health = iota
	// slow hosts answered late. With one of Garage's hosts paused, so do those that ask it for metadata.
	slow
	// silent hosts failed, or have answered nothing in all the time that an attempt was allowed.
	silent
	// down hosts have been silent for downAfter. In a slow store, the others are silent for a part of each request.
	down
)

// host is one endpoint, with its own pool of connections.
type host struct {
	*minio.Core
	// disputed says that it and another have disagreed about a new object, and none has confirmed a write of its own since.
	disputed atomic.Bool

	mu sync.Mutex
	// health is never down, which lastHealth works out.
	health    health
	nextTrial time.Time
	answered  time.Time
	// fellSilent is when its health last became silent.
	fellSilent time.Time
}

func (h *host) setHealth(now health) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if now == silent && h.health != silent {
		h.fellSilent = time.Now()
	}
	h.health, h.nextTrial = now, time.Now().Add(trialEvery)
	if now != silent {
		h.answered = time.Now()
	}
}

func (h *host) lastHealth() health {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.health == silent && time.Since(h.fellSilent) >= downAfter {
		return down
	}
	return h.health
}

func (h *host) answeredSince(t time.Time) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.answered.After(t)
}

// silentFor reports whether the host is silent, and has been for at least so long.
func (h *host) silentFor(least time.Duration) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.health == silent && time.Since(h.fellSilent) >= least
}

// takeTrial reports whether the host's trial is due, to one caller.
func (h *host) takeTrial() bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	due := h.health != quick && time.Now().After(h.nextTrial)
	if due {
		h.nextTrial = time.Now().Add(trialEvery)
	}
	return due
}

// healthsOf gives a sort keys that don't change under it.
func healthsOf(hosts []*host) map[*host]health {
	healths := make(map[*host]health, len(hosts))
	for _, h := range hosts {
		healths[h] = h.lastHealth()
	}
	return healths
}

// inOrder returns the hosts by health, and at random among equals. One whose trial is due comes first.
func inOrder(hosts []*host) []*host {
	healths := healthsOf(hosts)
	ordered := slices.Clone(hosts)
	rand.Shuffle(len(ordered), func(i, j int) { ordered[i], ordered[j] = ordered[j], ordered[i] })
	if i := slices.IndexFunc(ordered, (*host).takeTrial); i >= 0 {
		healths[ordered[i]] = quick - 1
	}
	slices.SortStableFunc(ordered, func(a, b *host) int { return cmp.Compare(healths[a], healths[b]) })
	return ordered
}
