// Package audiences turns a repository's settings into its access word, and indexes repositories by who may read them.
// It owns the tables of present and past words, and the four indexes by audience: in order of id, of name, of
// topic, and of default branch.
//
// A repository's audience is its reader list or, if it is public, everyone. Each audience belongs to one owner. The
// indexes change in the same entry as the word. Through them, package scope finds the repositories that a caller can read
// without touching any other. So nothing about a search, not even the number of shards that it asks, reveals unreadable
// repositories.
package audiences

import (
	"github.com/spur-search/spur/internal/cluster/catalog/state/embargo"
	"github.com/spur-search/spur/internal/cluster/catalog/state/fold"
	"github.com/spur-search/spur/internal/cluster/catalog/state/readerlists"
	"github.com/spur-search/spur/internal/cluster/catalog/state/repos"
	"github.com/spur-search/spur/internal/cluster/catalog/state/rows"
	"github.com/spur-search/spur/internal/wire"
)

// Txn changes access words and their indexes within one entry.
type Txn struct {
	rows      *rows.Writer
	meta      *wire.Meta
	entry     *fold.Entry
	repos     *repos.Txn
	lists     *readerlists.Txn
	embargoes *embargo.View
}

// NewTxn returns the Txn of an entry.
func NewTxn(entry *fold.Entry, repos *repos.Txn, lists *readerlists.Txn, embargoes *embargo.View) *Txn {
	return &Txn{rows: entry.Rows, meta: entry.Meta, entry: entry, repos: repos, lists: lists, embargoes: embargoes}
}
