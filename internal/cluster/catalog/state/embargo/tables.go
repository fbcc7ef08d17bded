// Package embargo keeps new readers from seeing a commit that was replaced before they were given access. It owns the
// table of embargoes and its index in memory.
//
// Someone who pushes the removal of a secret and then opens the repository must not publish the secret. But a change of
// settings or of a team holds at once, and a push only when it is published. An embargo bridges that gap: until the push
// is published, the repository is withheld from everyone who couldn't read it before the change.
package embargo

import (
	"github.com/spur-search/spur/internal/cluster/catalog/state/fold"
	"github.com/spur-search/spur/internal/cluster/catalog/state/identity"
	"github.com/spur-search/spur/internal/cluster/catalog/state/pushqueue"
	"github.com/spur-search/spur/internal/cluster/catalog/state/readerlists"
	"github.com/spur-search/spur/internal/cluster/catalog/state/refiling"
	"github.com/spur-search/spur/internal/cluster/catalog/state/rows"
	"github.com/spur-search/spur/internal/index/access"
	"github.com/spur-search/spur/internal/wire"
)

// View reads embargoes at one epoch.
type View struct {
	index Index
}

// NewView returns a View of an index.
func NewView(index Index) View {
	return View{index: index}
}

// Txn changes embargoes within one entry. Its View includes those changes.
type Txn struct {
	View
	rows      *rows.Writer
	entry     *fold.Entry
	meta      *wire.Meta
	table     *access.Table
	identity  *identity.View
	lists     *readerlists.Txn
	refilings *refiling.Txn
	pushes    *pushqueue.Queue
}

// NewTxn returns the Txn of an entry.
func NewTxn(entry *fold.Entry, index Index, table *access.Table, identity *identity.View, lists *readerlists.Txn, refilings *refiling.Txn, pushes *pushqueue.Queue) *Txn {
	return &Txn{
		View: NewView(index),
		rows: entry.Rows, entry: entry, meta: entry.Meta, table: table, identity: identity, lists: lists, refilings: refilings, pushes: pushes,
	}
}

// Index returns the index as the entry has left it so far.
func (t *Txn) Index() Index { return t.index }
