// Package damage tracks the repositories that have lost data. It owns the table of damage, and the table of bundles that
// are kept because they may heal a repository.
//
// A repository is damaged once the log says that some of its data can't be read. Shards may then leave out any of its
// pushes so far. So it is withheld at every epoch, until a later push that replaces all its files is published. What
// couldn't be read may come back, so the bundles that shards went on without stay held until nothing can need them.
package damage

import (
	"github.com/spur-search/spur/internal/cluster/catalog/state/checkpoints"
	"github.com/spur-search/spur/internal/cluster/catalog/state/fold"
	"github.com/spur-search/spur/internal/cluster/catalog/state/objects"
	"github.com/spur-search/spur/internal/cluster/catalog/state/pushqueue"
	"github.com/spur-search/spur/internal/cluster/catalog/state/repos"
	"github.com/spur-search/spur/internal/cluster/catalog/state/rows"
	"github.com/spur-search/spur/internal/wire"
)

// View reads damage at one epoch.
type View struct {
	rows    *rows.Reader
	meta    *wire.Meta
	index   Index
	repos   *repos.View
	objects *objects.View
}

// NewView returns a View of some rows and of what is kept in memory about their epoch.
func NewView(r *rows.Reader, meta *wire.Meta, index Index, repos *repos.View, objects *objects.View) View {
	return View{rows: r, meta: meta, index: index, repos: repos, objects: objects}
}

// Txn changes damage within one entry. Its View includes those changes.
type Txn struct {
	View
	rows        *rows.Writer
	entry       *fold.Entry
	objects     *objects.Txn
	checkpoints *checkpoints.Txn
	pushes      *pushqueue.Queue
}

// NewTxn returns the Txn of an entry.
func NewTxn(entry *fold.Entry, index Index, repos *repos.View, objects *objects.Txn, checkpoints *checkpoints.Txn, pushes *pushqueue.Queue) *Txn {
	return &Txn{
		View: NewView(&entry.Rows.Reader, entry.Meta, index, repos, &objects.View),
		rows: entry.Rows, entry: entry, objects: objects, checkpoints: checkpoints, pushes: pushes,
	}
}

// Index returns the index as the entry has left it so far.
func (t *Txn) Index() Index { return t.index }
