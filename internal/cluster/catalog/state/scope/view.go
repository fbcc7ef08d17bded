// Package scope works out what one caller may see of one snapshot: the rights and shards of a search, what the names in
// its query mean, the lists of repositories, and the reports of lag and damage. It owns no table and writes nothing.
//
// A caller sees a repository only if they could read it at the snapshot and still can. Repositories that the caller can't
// read never change an answer, a refusal or a charge.
package scope

import (
	"time"

	"github.com/spur-search/spur/internal/base/sharding"
	"github.com/spur-search/spur/internal/cluster/catalog/state/audiences"
	"github.com/spur-search/spur/internal/cluster/catalog/state/awaited"
	"github.com/spur-search/spur/internal/cluster/catalog/state/damage"
	"github.com/spur-search/spur/internal/cluster/catalog/state/embargo"
	"github.com/spur-search/spur/internal/cluster/catalog/state/identity"
	"github.com/spur-search/spur/internal/cluster/catalog/state/lineage"
	"github.com/spur-search/spur/internal/cluster/catalog/state/pushqueue"
	"github.com/spur-search/spur/internal/cluster/catalog/state/readerlists"
	"github.com/spur-search/spur/internal/cluster/catalog/state/refiling"
	"github.com/spur-search/spur/internal/cluster/catalog/state/repos"
	"github.com/spur-search/spur/internal/cluster/catalog/state/rows"
	"github.com/spur-search/spur/internal/cluster/catalog/state/syncs"
	"github.com/spur-search/spur/internal/index/access"
	"github.com/spur-search/spur/internal/wire"
)

// Sources is all that this package reads of one epoch.
type Sources struct {
	Rows *rows.Reader
	Meta *wire.Meta
	// Issued is when readers were first given this epoch.
	Issued    time.Time
	Backlog   *pushqueue.Backlog
	PushRates pushqueue.Rates
	Spread    sharding.Spread
	// Memo is shared by all readers of this epoch.
	Memo *Memo
	// Table, Census, Mirrors and Awaited may be ahead of this epoch.
	Table   *access.Table
	Census  *audiences.Census
	Mirrors *syncs.Index
	Awaited *awaited.Index

	Lineage   *lineage.View
	Identity  *identity.View
	Lists     *readerlists.View
	Repos     *repos.View
	Damage    *damage.View
	Refilings *refiling.View
	Embargoes *embargo.View
}

// View answers the reads whose results depend on who asks.
type View struct{ catalog Sources }

// NewView returns a View of one epoch.
func NewView(catalog Sources) View { return View{catalog: catalog} }
