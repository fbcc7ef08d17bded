// Package objects decides how long each object in the store must live. It owns the tables of holds, of garbage, and of
// tree objects that are worth rewriting.
//
// An object is needed while it has a hold. A hold ends only after the snapshot horizon has passed its release, so no reader
// loses an object that it may still use. Once Collectable is true of an object it stays true, so any replica may delete
// the object, however late. Bundles and checkpoints are held whole. Trees are held run by run, so that the live part of a
// shared object can be found.
package objects

import (
	"sync"

	"github.com/spur-search/spur/internal/cluster/catalog/state/fold"
	"github.com/spur-search/spur/internal/cluster/catalog/state/repos"
	"github.com/spur-search/spur/internal/cluster/catalog/state/rows"
	"github.com/spur-search/spur/internal/wire"
)

// View reads the holds on objects at one epoch.
type View struct {
	rows  *rows.Reader
	meta  *wire.Meta
	repos *repos.View
	// memo is nil in a Txn, whose rows change.
	memo *Memo
}

// Memo keeps, for all Views of one epoch, which objects were found to be held. The hundreds of pushes in a group all ask about the same two.
type Memo struct{ isHeld sync.Map }

// NewView returns a View of some rows and of what is kept in memory about their epoch.
func NewView(r *rows.Reader, meta *wire.Meta, repos *repos.View, memo *Memo) View {
	return View{rows: r, meta: meta, repos: repos, memo: memo}
}

// Txn changes the holds on objects within one entry. Its View includes those changes.
type Txn struct {
	View
	rows *rows.Writer
}

// NewTxn returns the Txn of an entry.
func NewTxn(entry *fold.Entry, repos *repos.View) *Txn {
	return &Txn{
		View: NewView(&entry.Rows.Reader, entry.Meta, repos, nil),
		rows: entry.Rows,
	}
}
