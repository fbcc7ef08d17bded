// Package refiling lets a change of a huge repository's settings hold at once, while shards rewrite its locations in the
// background. It owns the table of refilings and its index in memory.
//
// While a refiling runs, the repository is withheld from every caller who may read only one of its old and new access
// words. So no removal waits for shards, and no new reader sees files that are still filed for others.
package refiling

import (
	"github.com/spur-search/spur/internal/cluster/catalog/state/damage"
	"github.com/spur-search/spur/internal/cluster/catalog/state/fold"
	"github.com/spur-search/spur/internal/cluster/catalog/state/pushqueue"
	"github.com/spur-search/spur/internal/cluster/catalog/state/readerlists"
	"github.com/spur-search/spur/internal/cluster/catalog/state/repos"
	"github.com/spur-search/spur/internal/cluster/catalog/state/rows"
	"github.com/spur-search/spur/internal/index/access"
	"github.com/spur-search/spur/internal/wire"
)

// View reads refilings at one epoch.
type View struct {
	meta  *wire.Meta
	index Index
	table *access.Table
	repos *repos.View
	lists *readerlists.View
}

// NewView returns a View of some rows and of what is kept in memory about their epoch.
func NewView(meta *wire.Meta, index Index, table *access.Table, repos *repos.View, lists *readerlists.View) View {
	return View{meta: meta, index: index, table: table, repos: repos, lists: lists}
}

// Txn changes refilings within one entry. Its View includes those changes.
type Txn struct {
	View
	rows   *rows.Writer
	entry  *fold.Entry
	damage *damage.View
	pushes *pushqueue.Queue
	// refiledBefore is Meta.refiled_files as the entry began.
	refiledBefore uint64
}

// NewTxn returns the Txn of an entry.
func NewTxn(entry *fold.Entry, index Index, table *access.Table, repos *repos.View, lists *readerlists.View, damage *damage.View, pushes *pushqueue.Queue) *Txn {
	return &Txn{
		View: NewView(entry.Meta, index, table, repos, lists),
		rows: entry.Rows, entry: entry, damage: damage, pushes: pushes, refiledBefore: entry.Meta.RefiledFiles,
	}
}

// Index returns the index as the entry has left it so far.
func (t *Txn) Index() Index { return t.index }
