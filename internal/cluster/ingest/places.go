package ingest

import (
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/spur-search/spur/internal/base/fading"
	"github.com/spur-search/spur/internal/base/limits"
)

const (
	allPlaces = 2 * limits.Pushes
	// forNewOwners of the free places don't count for an owner that has a push open. So a flood across many owners leaves room for a person's push too.
	forNewOwners = 512
	// longestRetryAfter keeps a client from being sent away for longer than a flood may last.
	longestRetryAfter = time.Minute
	// paceMemory is about how long the pace at which pushes end is averaged over, and slowestPace the most that is expected between two.
	// Refusals at that pace cost little, whereas a slower one would have a brief stall send thousands of clients away for a minute.
	paceMemory  = 500 * time.Millisecond
	slowestPace = 5 * time.Millisecond
)

var pushesOpen = promauto.NewGauge(prometheus.GaugeOpts{Name: "spur_pushes_open", Help: "Pushes that this gateway is working on, or that wait in its line."})

// places bounds the pushes that are open. A token may have as many as are left free, and one of its owners half as many.
// So there is always room for another token's push, and for another owner's beside an import.
type places struct {
	mu      sync.Mutex
	taken   int
	byToken map[string]int
	byOwner map[[2]string]int
	// ended counts the pushes that have ended, each of which fades with paceMemory.
	ended fading.Value
	// booked is when the last client that was refused should come back.
	booked time.Time
}

// enter takes a place for a push whose header is yet to be read.
func (p *places) enter(token string) (leave func(), err error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.byToken[token] >= allPlaces-p.taken {
		return nil, p.book()
	}
	p.taken++
	p.byToken[token]++
	pushesOpen.Inc()
	return func() {
		p.mu.Lock()
		defer p.mu.Unlock()
		p.taken--
		decrement(p.byToken, token)
		pushesOpen.Dec()
	}, nil
}

// stay counts a push that has entered against its owner.
func (p *places) stay(who party) (leave func(), err error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	key := [2]string{who.token, who.owner}
	if own := p.byOwner[key]; own > 0 && own+p.byToken[who.token] > allPlaces-p.taken-forNewOwners {
		return nil, p.book()
	}
	p.byOwner[key]++
	return func() {
		p.mu.Lock()
		defer p.mu.Unlock()
		decrement(p.byOwner, key)
		p.ended.Add(1, time.Now(), fading.Exponential(paceMemory))
	}, nil
}

func decrement[K comparable](counts map[K]int, key K) {
	counts[key]--
	if counts[key] == 0 {
		delete(counts, key)
	}
}

func (p *places) refusal() error {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.book()
}

// book refuses a push, and tells it to come back after all that were refused before it. The caller holds mu.
func (p *places) book() error {
	now := time.Now()
	pace := min(slowestPace, time.Duration(float64(paceMemory)/max(1, p.ended.At(now, fading.Exponential(paceMemory)))))
	refusal := busy("this gateway is busy with other pushes")
	refusal.RetryAfter = min(max(0, p.booked.Sub(now))+pace, longestRetryAfter)
	p.booked = now.Add(refusal.RetryAfter)
	return refusal
}
