package api

import (
	"cmp"
	"fmt"
	"time"
)

// The defaults and limits of a SearchRequest.
const (
	DefaultLimit        = 50
	DefaultMaxLines     = 10
	DefaultMaxLocations = 5
	DefaultTimeoutMS    = 1000

	MaxLimit     = 1000
	MaxLines     = 10_000
	MaxLocations = 10_000
	MaxTimeoutMS = 10_000
	// MaxContext is two screens of text. For more, read the file.
	MaxContext = 100
	// MaxPageBytes of results make a page full. No one result takes much more.
	MaxPageBytes = 32 << 20
	// MaxLineBytes of a line are sent. A longer one is cut to a window.
	MaxLineBytes = 1024

	// MaxExportMS is the deadline of one export request.
	MaxExportMS = 300_000
)

// The reasons why an answer is partial. Each excuses only its own omission.
const (
	// ReasonLimit means that the page is full; the cursor continues it.
	ReasonLimit = "limit"
	// ReasonLines means that a file has more matching lines than MaxLines.
	ReasonLines = "lines"
	// ReasonLocations means that a file has more locations than MaxLocations.
	ReasonLocations = "locations"
	// ReasonShardsMissing is given exactly when Shards.Missing is above 0.
	ReasonShardsMissing = "shards_missing"
	// ReasonBudget means that the search stopped early. It comes with a hint.
	ReasonBudget = "budget"
	// ReasonOversizedFiles means that files too large to search were in scope.
	ReasonOversizedFiles = "oversized_files"
	// ReasonDamaged means that repositories in scope have lost data, and are left out until a full push.
	ReasonDamaged = "damaged"
	// ReasonWithheld means that repositories or refs in scope are kept from their readers, until their sources vouch for them.
	ReasonWithheld = "withheld"
	// ReasonAccessLost means that an export left out matches of a repository that was deleted, or closed to the caller, while it ran.
	// In a search, it means that earlier pages may have passed matches of a repository that the caller can read again.
	ReasonAccessLost = "access_lost"
)

// MaxDamaged is the most names that a list of damaged repositories holds.
const MaxDamaged = 1000

// SearchRequest is the body of POST /api/v1/search. A zero number means its default.
type SearchRequest struct {
	Query string `json:"query"`
	// Limit counts distinct file contents.
	Limit        int `json:"limit,omitzero"`
	MaxLines     int `json:"max_lines,omitzero"`
	MaxLocations int `json:"max_locations,omitzero"`
	// Context is how many lines to show on each side of a matching one.
	Context   int `json:"context,omitzero"`
	TimeoutMS int `json:"timeout_ms,omitzero"`
	// Cursor continues an earlier answer to the same query.
	Cursor string `json:"cursor,omitempty"`
	// Snapshot is that of an earlier answer to any query, or empty for the newest. It carries no rights.
	Snapshot string `json:"snapshot,omitempty"`
}

// Normalize fills in the defaults, and returns an *Error if a number is out of range.
func (r *SearchRequest) Normalize() error {
	const hint = "Leave it out for the default. To get every match, use export."
	return cmp.Or(
		normalize("limit", &r.Limit, DefaultLimit, MaxLimit, hint),
		normalize("max_lines", &r.MaxLines, DefaultMaxLines, MaxLines, hint),
		normalize("max_locations", &r.MaxLocations, DefaultMaxLocations, MaxLocations, hint),
		normalize("context", &r.Context, 0, MaxContext, hint),
		normalize("timeout_ms", &r.TimeoutMS, DefaultTimeoutMS, MaxTimeoutMS, hint))
}

// normalize checks a request's number, and replaces zero with its default.
func normalize(name string, value *int, fallback, limit int, hint string) error {
	if *value < 0 || *value > limit {
		return Errorf(CodeInvalidRequest, hint, "%s is %d, but must be between %d and %d", name, *value, min(fallback, 1), limit)
	}
	*value = cmp.Or(*value, fallback)
	return nil
}

// SearchResponse is one page of results. Apart from what PartialReasons names,
// it is complete for every readable repository at Snapshot.
type SearchResponse struct {
	Results        []Result `json:"results"`
	Partial        bool     `json:"partial"`
	PartialReasons []string `json:"partial_reasons"`
	// Damaged names the first MaxDamaged repositories that go with ReasonDamaged, and DamagedRepos counts them all.
	Damaged      []string `json:"damaged,omitempty"`
	DamagedRepos int      `json:"damaged_repos,omitzero"`
	// Withheld names the first MaxWithheld repositories that go with ReasonWithheld or ReasonHistory.
	Withheld []string `json:"withheld,omitempty"`
	HistoryScope
	// OversizedFiles is the count that goes with ReasonOversizedFiles.
	OversizedFiles int    `json:"oversized_files,omitzero"`
	Hint           string `json:"hint,omitempty"`
	// Suggestion is a whole query that is likely what was meant. It comes with a Hint.
	Suggestion string `json:"suggestion,omitempty"`
	// SuggestionSure says that a client should run the Suggestion too, and show its results apart from these.
	SuggestionSure bool `json:"suggestion_sure,omitzero"`
	// SuggestionFallback is a looser query, to run in place of a sure Suggestion that finds nothing, or no source.
	SuggestionFallback string `json:"suggestion_fallback,omitempty"`
	// LacksSource says that the page has results, and that all of them are tests or documents.
	LacksSource bool `json:"lacks_source,omitzero"`
	// Cursor is empty on the last page.
	Cursor   string `json:"cursor"`
	Snapshot string `json:"snapshot"`
	// Commits covers the repositories in Results, and the readable ones that repo: names.
	Commits map[string]string `json:"commits"`
	// WebURLs has the links to the code host, for the repositories in Results that have any.
	WebURLs map[string]WebURL `json:"web_urls,omitempty"`
	Shards  Shards            `json:"shards"`
	Lag     Lag               `json:"lag"`
	Stale   Stale             `json:"stale,omitzero"`
	Stats   Stats             `json:"stats"`
}

// Result is one distinct file content, wherever it occurs.
type Result struct {
	// Blob is empty with rev:at.time, where a result is one file.
	Blob string `json:"blob,omitempty"`
	// Language is that of the first location.
	Language string `json:"language"`
	// Locations are those that the caller can read and that satisfy the query, best first.
	Locations []Location `json:"locations"`
	// Lines is empty for a match on the path alone.
	Lines []Line `json:"lines"`
	// Lossy says that the file has invalid bytes, which read as U+FFFD.
	Lossy bool `json:"lossy,omitzero"`
	// MoreLines and MoreLocations say that this result is one that was cut short.
	MoreLines     bool `json:"more_lines,omitzero"`
	MoreLocations bool `json:"more_locations,omitzero"`
}

// Location is a path in a repository at a commit.
type Location struct {
	// Repo is a LongName, and Ref its last part, unless the location is on a default branch.
	Repo   string `json:"repo"`
	Ref    string `json:"ref,omitempty"`
	Commit string `json:"commit"`
	Path   string `json:"path"`
	// PathBase64 holds the exact bytes of a path that isn't UTF-8.
	PathBase64 []byte `json:"path_base64,omitempty"`
	// Date is when the file's content last changed, in UTC. It is zero if that is unknown.
	Date time.Time `json:"date,omitzero"`
	// Mainline is set exactly for a patch, whose Commit made the change. It is false for a side commit.
	Mainline *bool `json:"mainline,omitzero"`
}

// Line is a matching line.
type Line struct {
	// Number counts from 1. It is 0 with rev:at.time.
	Number int `json:"number,omitzero"`
	// Sign is set in a patch. Number is in the new file with SignAdded, and in the old with SignRemoved.
	Sign string `json:"sign,omitempty"`
	Text string `json:"text"`
	// Offset is where Text starts in a line that was cut to a window.
	Offset int `json:"offset"`
	// Truncated says that the line goes on after Text.
	Truncated bool `json:"truncated,omitzero"`
	// Ranges are the matches, as sorted byte ranges [start, end) in Text.
	Ranges [][2]int `json:"ranges"`
	Before []string `json:"before,omitempty"`
	After  []string `json:"after,omitempty"`
	// Definition marks a line that defines a name in the query.
	Definition bool `json:"definition,omitzero"`
}

// Shards counts the shards of the cluster, and those that an answer lacks.
type Shards struct {
	Total   int `json:"total"`
	Missing int `json:"missing"`
}

// Lag counts the repositories with a push that is over 10 seconds old and not in the answer's snapshot.
type Lag struct {
	Repos      int     `json:"repos"`
	MaxSeconds float64 `json:"max_seconds"`
	// Behind lists the 100 furthest behind.
	Behind []Behind `json:"behind"`
	// Newer counts those whose push is searchable by now, so that a search with no snapshot or cursor would see it.
	Newer int `json:"newer,omitzero"`
}

// String says in one line how far behind the index is.
func (l Lag) String() string {
	switch {
	case len(l.Behind) == 0:
		return "no repository is behind"
	case l.Newer == l.Repos:
		return "newer results exist, and a search with no cursor or snapshot gets them"
	case l.Newer > 0:
		return fmt.Sprintf("this snapshot lacks pushes to %d repositories, and a search with no cursor or snapshot gets newer results for %d of them", l.Repos, l.Newer)
	case l.Repos == 1:
		return fmt.Sprintf("the index of %s is %.0f s behind its pushes", l.Behind[0].Repo, l.MaxSeconds)
	}
	return fmt.Sprintf("the index of %d repositories is behind their pushes, by up to %.0f s (%s)", l.Repos, l.MaxSeconds, l.Behind[0].Repo)
}

// Behind is the age of a repository's oldest push that isn't in the snapshot.
type Behind struct {
	Repo    string  `json:"repo"`
	Seconds float64 `json:"seconds"`
	// Newer says that the push is searchable by now.
	Newer bool `json:"newer,omitzero"`
}

// Stats says what a search cost.
type Stats struct {
	TookMS float64 `json:"took_ms"`
	// Work is given to the admin alone, since it tells of private code.
	Work *Work `json:"work,omitempty"`
}

// Work is what a search did. The two costs are counted, and then priced in milliseconds of one core.
type Work struct {
	// ChargedMS is what counted toward the caller's share.
	ChargedMS float64 `json:"charged_ms"`
	// TotalMS includes the work on files that the caller can't read.
	TotalMS       float64 `json:"total_ms"`
	ShardsAsked   int     `json:"shards_asked"`
	Candidates    uint64  `json:"candidates"`
	VerifiedBytes uint64  `json:"verified_bytes"`
	// SlowestProcess is the shard process that took longest over a round. It spent SlowestMS
	// on the request, which spent SlowestOutsideMS on the network and in queues.
	SlowestProcess   string  `json:"slowest_process"`
	SlowestMS        float64 `json:"slowest_ms"`
	SlowestOutsideMS float64 `json:"slowest_outside_ms"`
	Stages           Stages  `json:"stages"`
}

// Stages is what a search waited for.
type Stages struct {
	// QueueMS is for its turn in the gateway, and BeginMS for its snapshot and rights from the catalog.
	QueueMS float64 `json:"queue_ms"`
	BeginMS float64 `json:"begin_ms"`
	// SampleMS is for a sample of the shards, HitsMS for all of them, and LinesMS for the lines of the hits.
	SampleMS float64 `json:"sample_ms"`
	HitsMS   float64 `json:"hits_ms"`
	LinesMS  float64 `json:"lines_ms"`
	// NamesMS is for the names and commits of their repositories.
	NamesMS float64 `json:"names_ms"`
}

// ExportRequest is the body of POST /api/v1/export.
type ExportRequest struct {
	Query string `json:"query"`
	// Cursor resumes an export of the same query that ended at its deadline.
	Cursor string `json:"cursor,omitempty"`
	// Snapshot is as in SearchRequest.
	Snapshot string `json:"snapshot,omitempty"`
	// TimeoutMS shortens the deadline. Zero means MaxExportMS.
	TimeoutMS int `json:"timeout_ms,omitzero"`
}

// ExportFile is a line of an export: one location, with all its matching lines.
type ExportFile struct {
	Repo       string    `json:"repo"`
	Ref        string    `json:"ref,omitempty"`
	Commit     string    `json:"commit"`
	Path       string    `json:"path"`
	PathBase64 []byte    `json:"path_base64,omitempty"`
	Date       time.Time `json:"date,omitzero"`
	Mainline   *bool     `json:"mainline,omitzero"`
	Blob       string    `json:"blob,omitempty"`
	Lines      []Line    `json:"lines"`
	Lossy      bool      `json:"lossy,omitzero"`
	// MoreLines says that Lines stops early, because the file's shard went missing or the export failed.
	MoreLines bool   `json:"more_lines,omitzero"`
	WebURL    WebURL `json:"web_url,omitempty"`
}

// ExportDone is the closing line of an export. An export without one failed.
type ExportDone struct {
	Done           bool     `json:"done"`
	Files          int      `json:"files"`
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
	HistoryScope
	// Refs names the refs that ref: selected, as a count ByRef does, whether or not they have a match.
	// It comes at the end of an export that has ref: terms and lacks no shard.
	Refs []string `json:"refs,omitempty"`
	// MoreRefs says that too many default branches were searched for Refs to name them all.
	MoreRefs bool `json:"more_refs,omitzero"`
	// Cursor comes with ReasonBudget, and resumes the export.
	Cursor string `json:"cursor,omitempty"`
}
