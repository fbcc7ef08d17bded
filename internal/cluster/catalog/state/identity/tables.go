// Package identity knows who a caller is, and which teams they are in. It owns the tables of tokens, browser sessions,
// teams and rosters, and the lease on permissions that are copied from a code host.
//
// A token or an account is judged by the newest state, so a revocation holds for every request that begins after it.
// Memberships can be read at any epoch back to the membership horizon. The package knows nothing of repositories: before
// a user joins a team it calls Embargoes, which keeps them from reading commits that have already been replaced.
package identity

import (
	"time"

	"github.com/spur-search/spur/internal/cluster/catalog/state/fold"
	"github.com/spur-search/spur/internal/cluster/catalog/state/rows"
	"github.com/spur-search/spur/internal/wire"
)

// View reads tokens and teams at one epoch. issued is when readers were first given that epoch. teamCache may be nil.
type View struct {
	rows      *rows.Reader
	meta      *wire.Meta
	issued    time.Time
	teamCache *TeamCache
}

// NewView returns a View of some rows and of what is kept in memory about their epoch.
func NewView(r *rows.Reader, meta *wire.Meta, issued time.Time, teamCache *TeamCache) View {
	return View{rows: r, meta: meta, issued: issued, teamCache: teamCache}
}

// Txn changes tokens and teams within one entry. Its View includes those changes.
type Txn struct {
	View
	rows      *rows.Writer
	entry     *fold.Entry
	embargoes Embargoes
}

// NewTxn returns the Txn of an entry.
func NewTxn(entry *fold.Entry, embargoes Embargoes) *Txn {
	return &Txn{
		View: NewView(&entry.Rows.Reader, entry.Meta, time.Time{}, nil),
		rows: entry.Rows, entry: entry, embargoes: embargoes,
	}
}

// Embargoes is told of the users who are about to join a team. Both methods add the pushes that those users wait for to result.
type Embargoes interface {
	// HoldBack is called before some of the users whom a command names join a team. teamsChanged returns the last
	// epoch at which a user's teams changed.
	HoldBack(team string, named, joining []string, teamsChanged func(user string) uint64, result *wire.Result)
	// HoldBackAll is called before a drafted roster replaces a team's members. members is empty if the command doesn't
	// name them. mayAdmit is false if none of them is new, and the command may be a retry.
	HoldBackAll(team string, members []string, mayAdmit bool, result *wire.Result)
}
