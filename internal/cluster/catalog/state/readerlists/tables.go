// Package readerlists stores each distinct list of readers once for each owner, and gives it an id. It owns the tables of
// lists, their counts of uses, and the index from a principal to the lists that name it.
//
// A list never changes, and its id is reused only when no reader can still meet the old list. So the index needs no
// history: what a user could read at an earlier epoch follows from the teams that they were in then.
package readerlists

import (
	"github.com/spur-search/spur/internal/cluster/catalog/state/fold"
	"github.com/spur-search/spur/internal/cluster/catalog/state/rows"
	"github.com/spur-search/spur/internal/wire"
)

// View reads reader lists at one epoch. The cache may be ahead of that epoch.
type View struct {
	rows  *rows.Reader
	meta  *wire.Meta
	cache *Cache
}

// NewView returns a View of some rows and of what is kept in memory about their epoch.
func NewView(r *rows.Reader, meta *wire.Meta, cache *Cache) View {
	return View{rows: r, meta: meta, cache: cache}
}

// Txn changes reader lists within one entry. Its View includes those changes.
type Txn struct {
	View
	rows  *rows.Writer
	entry *fold.Entry
	// edits are for the cache, once the entry is stored.
	edits map[string][]listEdit
	// rowsAdded counts the entry's new lists and their principals.
	rowsAdded int
}

// NewTxn returns the Txn of an entry.
func NewTxn(entry *fold.Entry, cache *Cache) *Txn {
	return &Txn{
		View: NewView(&entry.Rows.Reader, entry.Meta, cache),
		rows: entry.Rows, entry: entry, edits: map[string][]listEdit{},
	}
}

// Publish brings the cache up to date. It is called once the entry is stored, and before any View of its epoch is made.
func (t *Txn) Publish() { t.cache.apply(t.meta.Epoch, t.edits) }
