// Package repos owns the rows of repositories and refs, their present and former names, and the ids of owners.
//
// A name has at most one repository at each epoch, and both rows can be read at any epoch back to the snapshot horizon.
// A repository's id is never reused. The id of a ref or an owner is reused only when no reader can still meet its earlier
// holder. Who may read a repository is for package audiences to say.
package repos

import (
	"github.com/spur-search/spur/internal/cluster/catalog/state/fold"
	"github.com/spur-search/spur/internal/cluster/catalog/state/rows"
	"github.com/spur-search/spur/internal/wire"
)

// View reads repositories at one epoch.
type View struct {
	rows    *rows.Reader
	meta    *wire.Meta
	changes ChangeLog
}

// NewView returns a View of some rows and of what is kept in memory about their epoch.
func NewView(r *rows.Reader, meta *wire.Meta, changes ChangeLog) View {
	return View{rows: r, meta: meta, changes: changes}
}

// Txn changes repositories within one entry. Its View includes those changes.
type Txn struct {
	View
	rows  *rows.Writer
	entry *fold.Entry
}

// NewTxn returns the Txn of an entry.
func NewTxn(entry *fold.Entry, changes ChangeLog) *Txn {
	return &Txn{
		View: NewView(&entry.Rows.Reader, entry.Meta, changes),
		rows: entry.Rows, entry: entry,
	}
}

// Changes returns the list of changed repositories as the entry has left it so far.
func (t *Txn) Changes() ChangeLog { return t.changes }
