package hedge

import "sync"

// CallsPerHedge keeps hedging from adding more than a tenth to peers' work. When
// all of them are slow, more would multiply the load that made them so.
const CallsPerHedge = 10

// Budget says whether a late attempt may be joined by another. Its zero value
// is full, and it is safe for concurrent use.
type Budget struct {
	mu sync.Mutex
	// debt counts the calls by which it is short of full.
	debt int
}

// Earn counts first attempts.
func (b *Budget) Earn(calls int) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.debt = max(0, b.debt-calls)
}

// CanSpend reports whether Spend would succeed.
func (b *Budget) CanSpend(capacity int) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.hasHedge(capacity)
}

func (b *Budget) hasHedge(capacity int) bool {
	return b.debt+CallsPerHedge <= capacity*CallsPerHedge
}

// Spend takes one hedge, if there is one, from a budget that holds capacity hedges when full.
func (b *Budget) Spend(capacity int) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	if !b.hasHedge(capacity) {
		return false
	}
	b.debt += CallsPerHedge
	return true
}
