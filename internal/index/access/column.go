package access

import "sync/atomic"

// pageLen is 256 KB of values: small for a laptop, and 610 pages for 40 M.
const pageLen = 1 << 16

type page [pageLen]atomic.Uint32

// column is a growing array of uint32 with one writer and lock-free readers.
type column struct{ pages atomic.Pointer[[]*page] }

func (c *column) all() []*page {
	if pages := c.pages.Load(); pages != nil {
		return *pages
	}
	return nil
}

func (c *column) get(i uint32) uint32 {
	if pages := c.all(); int(i/pageLen) < len(pages) {
		return pages[i/pageLen][i%pageLen].Load()
	}
	return 0
}

func (c *column) set(i, v uint32) {
	for int(i/pageLen) >= len(c.all()) {
		grown := append(c.all(), new(page))
		c.pages.Store(&grown)
	}
	c.all()[i/pageLen][i%pageLen].Store(v)
}
