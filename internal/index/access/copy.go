package access

import (
	"slices"

	"github.com/spur-search/spur/internal/wire"
)

// Pages copies the table, for Load in another process.
func (t *Table) Pages() []*wire.AccessPage {
	t.mu.RLock()
	defer t.mu.RUnlock()
	pages := []*wire.AccessPage{{Epoch: t.Epoch(), Horizon: t.Horizon()}}
	for i, p := range t.words.all() {
		pages = append(pages, &wire.AccessPage{First: uint32(i * pageLen), Words: p.values()})
	}
	for i, p := range t.owners.all() {
		pages = append(pages, &wire.AccessPage{First: uint32(i * pageLen), Owners: p.values()})
	}
	for changes := range slices.Chunk(t.history, pageLen) {
		page := &wire.AccessPage{}
		for _, c := range changes {
			page.History = append(page.History, &wire.PastWord{Until: c.epoch, Repo: c.repo, Word: uint32(c.before)})
		}
		pages = append(pages, page)
	}
	return pages
}

// Load adds a page to a new table that nothing reads yet.
func (t *Table) Load(p *wire.AccessPage) {
	t.epoch.Store(max(t.Epoch(), p.Epoch))
	t.horizon.Store(max(t.Horizon(), p.Horizon))
	for i, w := range p.Words {
		t.words.set(p.First+uint32(i), w)
	}
	for i, owner := range p.Owners {
		t.owners.set(p.First+uint32(i), owner)
	}
	for _, past := range p.History {
		t.remember(change{past.Until, past.Repo, Word(past.Word)})
	}
}

// values copies a page up to its last value that isn't zero.
func (p *page) values() []uint32 {
	n := len(p)
	for n > 0 && p[n-1].Load() == 0 {
		n--
	}
	values := make([]uint32, n)
	for i := range values {
		values[i] = p[i].Load()
	}
	return values
}
