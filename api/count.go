package api

import (
	"cmp"
	"fmt"
	"strconv"
)

// What a count can be grouped by.
const (
	ByRepo     = "repo"
	ByRef      = "ref"
	ByOrg      = "org"
	ByLanguage = "language"
	// ByMonth makes the count a trend, of the lines that mainline commits added and removed.
	ByMonth = "month"
)

// The default and the limit of CountRequest.Limit.
const (
	DefaultGroups = 1000
	MaxGroups     = 100_000
)

// ReasonGroups means that a count doesn't list every group. Its total leaves none out.
const ReasonGroups = "groups"

// CountRequest is the body of POST /api/v1/count. A zero number means its default.
type CountRequest struct {
	Query string `json:"query"`
	// Snapshot is as in SearchRequest.
	Snapshot string `json:"snapshot,omitempty"`
	// By is ByRepo, ByOrg, ByLanguage, ByRef or ByMonth, or empty for the total alone.
	By string `json:"by,omitempty"`
	// Limit is the most groups to list.
	Limit     int `json:"limit,omitzero"`
	TimeoutMS int `json:"timeout_ms,omitzero"`
}

// Normalize fills in the defaults, and returns an *Error if a field is out of range.
func (r *CountRequest) Normalize() error {
	if r.By != "" && r.By != ByRepo && r.By != ByOrg && r.By != ByLanguage && r.By != ByRef && r.By != ByMonth {
		return Errorf(CodeInvalidRequest, "Leave it out for the total alone.", "by is %.40q, but must be ref, repo, org, language or month", r.By)
	}
	const hint = "Leave it out for the default."
	return cmp.Or(
		normalize("limit", &r.Limit, DefaultGroups, MaxGroups, hint),
		normalize("timeout_ms", &r.TimeoutMS, DefaultTimeoutMS, MaxTimeoutMS, hint))
}

// Tally is a number of locations: exact, or an estimate with its bounds.
type Tally struct {
	Files int64 `json:"files"`
	// Low and High come with an estimate. The true number lies between them 99 times in 100.
	Low  *int64 `json:"low,omitzero"`
	High *int64 `json:"high,omitzero"`
}

// String gives the number, and says so if it is an estimate.
func (t Tally) String() string {
	if t.Low == nil || t.High == nil {
		return strconv.FormatInt(t.Files, 10)
	}
	return fmt.Sprintf("about %d (%d to %d)", t.Files, *t.Low, *t.High)
}

// CountResponse counts the readable locations that match a query at Snapshot, apart from what PartialReasons names.
type CountResponse struct {
	Tally
	// Exact is false if the numbers are estimates, or lack the files of missing shards.
	Exact bool `json:"exact"`
	// Groups is largest first, or by month oldest first. An estimate lists only those that its sample can measure.
	Groups         []Group  `json:"groups"`
	Partial        bool     `json:"partial"`
	PartialReasons []string `json:"partial_reasons"`
	Damaged        []string `json:"damaged,omitempty"`
	DamagedRepos   int      `json:"damaged_repos,omitzero"`
	Withheld       []string `json:"withheld,omitempty"`
	OversizedFiles int      `json:"oversized_files,omitzero"`
	Hint           string   `json:"hint,omitempty"`
	Suggestion     string   `json:"suggestion,omitempty"`
	Snapshot       string   `json:"snapshot"`
	Shards         Shards   `json:"shards"`
	Lag            Lag      `json:"lag"`
	Stale          Stale    `json:"stale,omitzero"`
	Stats          Stats    `json:"stats"`
	HistoryScope
}

// Group is the part of a count that is in one repository, ref, owner or language. Files of no known language have the name "".
type Group struct {
	Name string `json:"name"`
	// Commit is set in a count by ref.
	Commit string `json:"commit,omitempty"`
	Tally
	// These are set for a month, such as "2025-03", whose Files are patches. Lines is how many matched at its end.
	Added   *int64 `json:"added,omitzero"`
	Removed *int64 `json:"removed,omitzero"`
	Lines   *int64 `json:"lines,omitzero"`
}
