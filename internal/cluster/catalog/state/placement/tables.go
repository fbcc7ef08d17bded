// Package placement records which processes exist and which shards each one serves, and takes shards through their
// splits. It owns the tables of nodes, placements and rooms.
//
// The leader decides, and this package records. But it checks again each step of a split that could lose data, so a
// leader's stale decision is harmless.
package placement

import (
	"github.com/spur-search/spur/internal/cluster/catalog/state/checkpoints"
	"github.com/spur-search/spur/internal/cluster/catalog/state/damage"
	"github.com/spur-search/spur/internal/cluster/catalog/state/fold"
	"github.com/spur-search/spur/internal/cluster/catalog/state/rows"
	"github.com/spur-search/spur/internal/wire"
)

// View reads the map of shards at one epoch.
type View struct {
	rows        *rows.Reader
	meta        *wire.Meta
	layout      *wire.Map
	checkpoints *checkpoints.View
	damage      *damage.View
}

// NewView returns a View of some rows and of what is kept in memory about their epoch.
func NewView(r *rows.Reader, meta *wire.Meta, layout *wire.Map, checkpoints *checkpoints.View, damage *damage.View) View {
	return View{rows: r, meta: meta, layout: layout, checkpoints: checkpoints, damage: damage}
}

// Txn changes the map of shards within one entry. Its View includes those changes.
type Txn struct {
	View
	rows        *rows.Writer
	entry       *fold.Entry
	checkpoints *checkpoints.Txn
}

// NewTxn returns the Txn of an entry.
func NewTxn(entry *fold.Entry, layout *wire.Map, damage *damage.View, checkpoints *checkpoints.Txn) *Txn {
	return &Txn{
		View: NewView(&entry.Rows.Reader, entry.Meta, layout, &checkpoints.View, damage),
		rows: entry.Rows, entry: entry, checkpoints: checkpoints,
	}
}
