// Package syncs knows which sync mirrors each repository, and when it last checked it. It owns the tables of the syncs'
// reports and of their repositories, and an index of both in memory.
//
// Staleness is never stored, since a sync that has died reports nothing. Readers work it out from the last report, at a
// cost that doesn't grow with the number of repositories.
package syncs

import (
	"github.com/spur-search/spur/internal/cluster/catalog/state/fold"
	"github.com/spur-search/spur/internal/cluster/catalog/state/repos"
	"github.com/spur-search/spur/internal/cluster/catalog/state/rows"
	"github.com/spur-search/spur/internal/wire"
)

// Txn changes the reports of syncs within one entry.
type Txn struct {
	rows  *rows.Writer
	meta  *wire.Meta
	entry *fold.Entry
	repos *repos.View
	// edits are for the Index, once the entry is stored.
	edits []mirrorEdit
}

// NewTxn returns the Txn of an entry.
func NewTxn(entry *fold.Entry, repos *repos.View) *Txn {
	return &Txn{rows: entry.Rows, meta: entry.Meta, entry: entry, repos: repos}
}

// Publish brings an index up to date. It is called once the entry is stored and the access table has it.
func (t *Txn) Publish(index *Index) { index.apply(t.edits, t.entry.Update.Access) }
