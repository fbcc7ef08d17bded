// Package lru is a least-recently-used cache that is bounded in bytes. Unlike
// a cache with an admission policy, it always keeps what was added last, which
// suits data that is read soon after it is written.
package lru

import (
	"math"
	"sync"

	"github.com/hashicorp/golang-lru/v2/simplelru"
)

// entryOverhead is about what the map, the list and a key cost for each entry.
const entryOverhead = 256

// Cache is safe for concurrent use.
type Cache[K comparable, V any] struct {
	mu      sync.Mutex
	entries *simplelru.LRU[K, sized[V]]
	free    int
	limit   int
}

type sized[V any] struct {
	value V
	bytes int
}

// New returns a cache that holds at most limit bytes.
func New[K comparable, V any](limit int) *Cache[K, V] {
	c := &Cache[K, V]{free: limit, limit: limit}
	// NewLRU fails only for a size that isn't positive.
	c.entries, _ = simplelru.NewLRU(math.MaxInt, func(_ K, old sized[V]) { c.free += old.bytes })
	return c
}

// Add keeps value, unless it alone would take over half of the cache.
func (c *Cache[K, V]) Add(key K, value V, bytes int) {
	bytes += entryOverhead
	c.mu.Lock()
	defer c.mu.Unlock()
	c.entries.Remove(key)
	if bytes > c.limit/2 {
		return
	}
	for c.free < bytes {
		c.entries.RemoveOldest()
	}
	c.entries.Add(key, sized[V]{value, bytes})
	c.free -= bytes
}

// Take removes the value at key, and returns it.
func (c *Cache[K, V]) Take(key K) (V, bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	entry, ok := c.entries.Peek(key)
	c.entries.Remove(key)
	return entry.value, ok
}

// Get returns the value at key, and counts it as used.
func (c *Cache[K, V]) Get(key K) (V, bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	entry, ok := c.entries.Get(key)
	return entry.value, ok
}
