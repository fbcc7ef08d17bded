package api

import (
	"fmt"
	"time"
)

const (
	// DefaultStaleAfter is for a report that gives no StaleAfterSeconds.
	DefaultStaleAfter = 10 * time.Minute
	// MaxSyncList bounds a SyncReport's Failing, and its Add and Remove together.
	MaxSyncList = 500
	// MaxSyncErrorBytes bounds each of its errors.
	MaxSyncErrorBytes = 400
)

// SyncReport is the body of PUT /api/v1/syncs/{name}, by which a program that mirrors repositories says how
// recently it has compared them with their source. If it stops reporting, they become stale.
type SyncReport struct {
	// Source says what is mirrored, for the admin.
	Source            string  `json:"source,omitempty"`
	StaleAfterSeconds float64 `json:"stale_after_seconds,omitzero"`
	// LastChecked is the oldest successful check among the sync's repositories that aren't in Failing. It is zero if that isn't known.
	LastChecked time.Time `json:"last_checked,omitzero"`
	// Error is a failure of the whole source, such as an organisation that can't be listed.
	Error   string        `json:"error,omitempty"`
	Failing []SyncFailure `json:"failing,omitempty"`
	// Add and Remove change the set of the sync's repositories, which lasts from one report to the next. A repository has at most one sync.
	Add    []string `json:"add,omitempty"`
	Remove []string `json:"remove,omitempty"`
}

// SyncFailure is a repository whose last check failed, or is overdue. It may never have reached the server.
type SyncFailure struct {
	Repo string `json:"repo"`
	// LastChecked is its last successful check, or zero if none is known.
	LastChecked time.Time `json:"last_checked,omitzero"`
	Error       string    `json:"error,omitempty"`
}

// Wait is the body of PUT /api/v1/waits/{owner/name}. It makes a repository stale until its next push, unless a sync reports on it.
type Wait struct {
	// For is "" to end the wait.
	For Awaited `json:"for"`
}

// Awaited is what a pusher waits for before it can bring a repository up to date.
type Awaited string

// A shared clone may wait for its origin to answer, to get the clone's commits, or to be named origin, and for a checkout of what the origin has.
// Any source may wait for a push that names its repository, and a withheld repository for a push that vouches for it.
const (
	AwaitsOrigin       Awaited = "origin"
	AwaitsGitPush      Awaited = "git_push"
	AwaitsName         Awaited = "remote_name"
	AwaitsCheckout     Awaited = "checkout"
	AwaitsNamedPush    Awaited = "named_push"
	AwaitsConfirmation Awaited = "confirmation"
)

// SyncName is the answer of PUT and DELETE /api/v1/syncs/{name}, and of PUT /api/v1/waits/{owner/name}.
type SyncName struct {
	Name string `json:"name"`
}

// Sync is a sync's newest report, and what follows from it now.
type Sync struct {
	Name              string    `json:"name"`
	Source            string    `json:"source"`
	StaleAfterSeconds float64   `json:"stale_after_seconds"`
	LastReport        time.Time `json:"last_report"`
	LastChecked       time.Time `json:"last_checked,omitzero"`
	Error             string    `json:"error,omitempty"`
	Repos             int       `json:"repos"`
	StaleRepos        int       `json:"stale_repos"`
	// FailingRepos counts the report's failures. In the status, Failing has only the first few.
	FailingRepos int           `json:"failing_repos"`
	Failing      []SyncFailure `json:"failing"`
}

// SyncList is the answer of GET /api/v1/syncs[?cursor=].
type SyncList struct {
	Syncs []Sync `json:"syncs"`
	// Cursor is empty on the last page.
	Cursor string `json:"cursor"`
}

// Stale counts the repositories that may be behind their source: mirrors that are overdue for a check, what `spur up` has stopped following, and those with a Wait.
// Its seconds count from the last successful check.
type Stale Lag

// IsZero reports that no repository is stale.
func (s Stale) IsZero() bool { return s.Repos == 0 }

// String says in one line which repositories are stale.
func (s Stale) String() string {
	age := time.Duration(s.MaxSeconds) * time.Second
	switch {
	case len(s.Behind) == 0:
		return "no repository is stale"
	case s.Repos == 1:
		return fmt.Sprintf("%s is stale: it hasn't followed its source for %s", s.Behind[0].Repo, age)
	}
	return fmt.Sprintf("%d repositories are stale: they haven't followed their sources for up to %s (%s)", s.Repos, age, s.Behind[0].Repo)
}
