// Package checkpoints keeps all that a shard or a catalog needs to be restored: its two newest checkpoints, and the
// bundles of the pushes that came after the older of them. It owns the tables of checkpoints, of requests for new
// checkpoints, and of settled pushes.
//
// It releases a bundle only when no kept checkpoint of any shard needs it, and a checkpoint only when two newer ones exist
// or its shard is lost or split.
package checkpoints

import (
	"github.com/spur-search/spur/internal/cluster/catalog/state/fold"
	"github.com/spur-search/spur/internal/cluster/catalog/state/objects"
	"github.com/spur-search/spur/internal/cluster/catalog/state/pushqueue"
	"github.com/spur-search/spur/internal/cluster/catalog/state/rows"
	"github.com/spur-search/spur/internal/wire"
)

// View reads checkpoints at one epoch. In a Txn, backlog stays as the entry found it.
type View struct {
	rows    *rows.Reader
	meta    *wire.Meta
	backlog *pushqueue.Backlog
	objects *objects.View
}

// NewView returns a View of some rows and of what is kept in memory about their epoch.
func NewView(r *rows.Reader, meta *wire.Meta, backlog *pushqueue.Backlog, objects *objects.View) View {
	return View{rows: r, meta: meta, backlog: backlog, objects: objects}
}

// Txn changes checkpoints within one entry. Its View includes those changes.
type Txn struct {
	View
	rows    *rows.Writer
	entry   *fold.Entry
	objects *objects.Txn
	floors  map[uint32]uint64
}

// NewTxn returns the Txn of an entry.
func NewTxn(entry *fold.Entry, backlog *pushqueue.Backlog, objects *objects.Txn, floors map[uint32]uint64) *Txn {
	return &Txn{
		View: NewView(&entry.Rows.Reader, entry.Meta, backlog, &objects.View),
		rows: entry.Rows, entry: entry, objects: objects, floors: floors,
	}
}
