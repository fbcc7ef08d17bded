// Package lineage tells the cluster's history from any other. It owns the table of the last epoch that each leader wrote.
//
// Two clusters that began as copies of one have the same id and the same epochs, and a log that is rolled back gives its
// epochs anew. What tells their histories apart is who wrote them: a leader is one run of one process, on one etcd.
// Txn.Check refuses every command that was made for another history or with another store.
package lineage

import (
	"github.com/spur-search/spur/internal/cluster/catalog/state/fold"
	"github.com/spur-search/spur/internal/cluster/catalog/state/rows"
	"github.com/spur-search/spur/internal/index/access"
	"github.com/spur-search/spur/internal/wire"
)

// View reads the history at one epoch.
type View struct {
	rows  *rows.Reader
	meta  *wire.Meta
	table *access.Table
}

// NewView returns a View of some rows and of what is kept in memory about their epoch.
func NewView(r *rows.Reader, meta *wire.Meta, table *access.Table) View {
	return View{rows: r, meta: meta, table: table}
}

// Txn changes the history within one entry. Its View includes those changes.
type Txn struct {
	View
	rows  *rows.Writer
	entry *fold.Entry
	// hashes caches what hashBefore has found. An entry's commands were made at only a few epochs.
	hashes map[uint64]uint64
}

// NewTxn returns the Txn of an entry.
func NewTxn(entry *fold.Entry, table *access.Table) *Txn {
	return &Txn{
		View: NewView(&entry.Rows.Reader, entry.Meta, table),
		rows: entry.Rows, entry: entry, hashes: map[uint64]uint64{},
	}
}
