package objstore

import (
	"sync"

	"golang.org/x/time/rate"
)

const (
	// callsPerHedge keeps hedging from adding more than a tenth to an overloaded store's work.
	callsPerHedge = 10
	// savedHedges covers the calls that are in flight when a host falls silent.
	savedHedges = 10
	// freeHedges a second let a process that makes few calls get past a silent host too.
	freeHedges = 1
)

// budget says whether a late attempt may be joined by another.
type budget struct {
	free *rate.Limiter

	mu    sync.Mutex
	calls int // not yet spent on a hedge
}

func newBudget() *budget {
	return &budget{free: rate.NewLimiter(freeHedges, 1), calls: savedHedges * callsPerHedge}
}

func (b *budget) earn() {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.calls = min(b.calls+1, savedHedges*callsPerHedge)
}

func (b *budget) spend() bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.calls < callsPerHedge {
		return b.free.Allow()
	}
	b.calls -= callsPerHedge
	return true
}
