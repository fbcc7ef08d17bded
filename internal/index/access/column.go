package access

import (
	"sync/atomic"
)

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

// wordColumns holds a Word for each id. Repositories, refs and histories are numbered apart, so an id's top two bits choose its column.
type wordColumns [4]column

const columnLen = 1 << 30

func (w *wordColumns) get(id uint32) uint32 { return w[id/columnLen].get(id % columnLen) }

func (w *wordColumns) set(id, word uint32) { w[id/columnLen].set(id%columnLen, word) }

// pageStarts returns the first id of each page.
func (w *wordColumns) pageStarts() (ids []uint32) {
	for c := range w {
		for i := range w[c].all() {
			ids = append(ids, uint32(c)*columnLen+uint32(i)*pageLen)
		}
	}
	return ids
}

// pageOf returns the page that holds an id.
func (w *wordColumns) pageOf(id uint32) *page { return w[id/columnLen].all()[id%columnLen/pageLen] }
