// Package pushqueue keeps the pushes that are accepted and not yet published, and recently published pushes for reports
// of lag. It owns their table, its index in memory, and the rate at which gateways may begin more pushes.
//
// Each repository's pushes leave the queue in the order in which they entered. Only the fold uses the Queue itself.
// Readers get a Backlog, which later entries don't change.
package pushqueue

import (
	"github.com/spur-search/spur/internal/cluster/catalog/state/fold"
	"github.com/spur-search/spur/internal/cluster/catalog/state/rows"
	"github.com/spur-search/spur/internal/wire"
)

// Txn changes the queue and its rows within one entry.
type Txn struct {
	rows   *rows.Writer
	meta   *wire.Meta
	entry  *fold.Entry
	pushes *Queue
}

// NewTxn returns the Txn of an entry.
func NewTxn(entry *fold.Entry, pushes *Queue) *Txn {
	return &Txn{rows: entry.Rows, meta: entry.Meta, entry: entry, pushes: pushes}
}
