// Package contract is an HTTP client for Spur that was written from the API's description alone.
//
// It shares no types with the server, so a field that is renamed on both sides of the server's own
// client still fails here. It never retries and never follows a hint: one call is one request, and
// the caller sees exactly what came back.
package contract

import (
	"encoding/base64"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"
)

// The reasons for which an answer may be partial.
const (
	ReasonLimit      = "limit"
	ReasonLines      = "lines"
	ReasonLocations  = "locations"
	ReasonMissing    = "shards_missing"
	ReasonBudget     = "budget"
	ReasonOversized  = "oversized_files"
	ReasonDamaged    = "damaged"
	ReasonAccessLost = "access_lost"
)

// Refusal is an answer with any status but 200.
type Refusal struct {
	Status     int      `json:"status"`
	Code       string   `json:"code"`
	Message    string   `json:"message"`
	Hint       string   `json:"hint"`
	Blobs      []string `json:"blobs,omitempty"`
	NotIndexed bool     `json:"not_indexed,omitzero"`
	RetryAfter string   `json:"retry_after,omitempty"`
}

func (r *Refusal) Error() string {
	return fmt.Sprintf("%d %s: %s (%s)", r.Status, r.Code, r.Message, r.Hint)
}

// Cause is the code, but sets a repository that isn't indexed yet apart from a failure.
func (r *Refusal) Cause() string {
	if r.NotIndexed {
		return "not_indexed"
	}
	return r.Code
}

// StatusOf returns the HTTP status behind a call's error: 200 for none, and 0 if no answer came.
func StatusOf(err error) int {
	if err == nil {
		return http.StatusOK
	}
	if refusal, ok := errors.AsType[*Refusal](err); ok {
		return refusal.Status
	}
	return 0
}

// Settings are all of a repository's settings.
type Settings struct {
	Public   bool     `json:"public"`
	Readers  []string `json:"readers,omitempty"`
	Stars    int      `json:"stars,omitempty"`
	Fork     bool     `json:"fork,omitempty"`
	Archived bool     `json:"archived,omitempty"`
	Topics   []string `json:"topics,omitempty"`
}

// Patch names the settings to change, by their JSON names.
type Patch map[string]any

// Repo is a repository's state.
type Repo struct {
	Name         string  `json:"name"`
	Public       bool    `json:"public"`
	Acknowledged string  `json:"acknowledged_commit"`
	Indexed      string  `json:"indexed_commit"`
	LagSeconds   float64 `json:"lag_seconds"`
	// ETag is the version of the settings, from the answer's header.
	ETag string `json:"etag,omitempty"`
}

// Tree is a folder at one commit.
type Tree struct {
	Commit  string      `json:"commit"`
	Entries []TreeEntry `json:"entries"`
}

// TreeEntry is a file or a folder in a Tree.
type TreeEntry struct {
	Name string `json:"name"`
	Blob string `json:"blob,omitempty"` // of a file
}

// Status is the cluster's state.
type Status struct {
	Format int `json:"format"`
	Shards struct {
		Total      int `json:"total"`
		Serving    int `json:"serving"`
		Replicated int `json:"replicated"`
		Merging    int `json:"merging"`
		Target     int `json:"target"`
		// Split is nil unless the shards are becoming more.
		Split *struct {
			Shards   int    `json:"shards"`
			WaitsFor string `json:"waits_for"`
		} `json:"split"`
	} `json:"shards"`
	Repos         int64     `json:"repos"`
	Blobs         int64     `json:"blobs"`
	ContentBytes  int64     `json:"content_bytes"`
	IndexBytes    int64     `json:"index_bytes"`
	SpreadBlobs   int       `json:"spread_blobs"`
	PendingPushes int64     `json:"pending_pushes"`
	Machines      []Machine `json:"machines"`
	DamagedRepos  int64     `json:"damaged_repos"`
	// Repairing counts the shards, and the catalog, whose copy in the object store is being written again.
	Repairing int `json:"repairing"`
	// Reindexing means that an upgrade has yet to index definitions.
	Reindexing bool `json:"reindexing"`
}

// Machine is a shard process, with the replicas placed on it and those of them that have caught up.
type Machine struct {
	Name    string `json:"name"`
	Up      bool   `json:"up"`
	Shards  int    `json:"shards"`
	Serving int    `json:"serving"`
}

// Search is a request for one page. A zero field takes the server's default.
type Search struct {
	Query        string `json:"query"`
	Limit        int    `json:"limit,omitempty"`
	MaxLines     int    `json:"max_lines,omitempty"`
	MaxLocations int    `json:"max_locations,omitempty"`
	Context      int    `json:"context,omitempty"`
	TimeoutMS    int    `json:"timeout_ms,omitempty"`
	Cursor       string `json:"cursor,omitempty"`
	Snapshot     string `json:"snapshot,omitempty"`
}

// Coverage is what a page, or the closing line of an export, says about its own completeness.
type Coverage struct {
	Partial  bool     `json:"partial"`
	Reasons  []string `json:"partial_reasons,omitempty"`
	Hint     string   `json:"hint,omitempty"`
	Snapshot string   `json:"snapshot"`
	Shards   struct {
		Total   int `json:"total"`
		Missing int `json:"missing"`
	} `json:"shards"`
	Lag            Lag `json:"lag"`
	OversizedFiles int `json:"oversized_files,omitempty"`
	// Damaged names the repositories that are withheld because they lost data.
	Damaged []string `json:"damaged,omitempty"`
	// Withheld names those whose histories are left out.
	Withheld []string `json:"withheld,omitempty"`
	// WithHistory counts the repositories in scope whose histories the caller can read. Release 0.7 leaves it out.
	WithHistory *int `json:"with_history,omitempty"`
}

// Has reports whether the answer gives this reason for being partial.
func (c *Coverage) Has(reason string) bool { return slices.Contains(c.Reasons, reason) }

// Lag reports the repositories whose acknowledged pushes an answer lacks.
type Lag struct {
	Repos      int      `json:"repos"`
	MaxSeconds float64  `json:"max_seconds"`
	Behind     []Behind `json:"behind,omitempty"`
}

// Behind is one lagging repository.
type Behind struct {
	Repo    string  `json:"repo"`
	Seconds float64 `json:"seconds"`
}

// Page is the answer to a Search.
type Page struct {
	Coverage
	Results []Result          `json:"results"`
	Cursor  string            `json:"cursor,omitempty"`
	Commits map[string]string `json:"commits,omitempty"`
	// Bytes is the size of the answer, as the client measured it. It is 0 up to 1 MiB, so that
	// usual pages are equal whatever their timings are.
	Bytes int `json:"bytes,omitempty"`
}

// FullPageBytes of answer make a page full, however few its results.
const FullPageBytes = 32 << 20

// Result is one distinct file content.
type Result struct {
	Blob      string     `json:"blob"`
	Language  string     `json:"language,omitempty"`
	Lossy     bool       `json:"lossy,omitempty"`
	Locations []Location `json:"locations"`
	Lines     []Line     `json:"lines,omitempty"`
}

// Location is a place where a content is found.
type Location struct {
	Repo       string    `json:"repo"`
	Ref        string    `json:"ref,omitempty"`
	Commit     string    `json:"commit"`
	Path       string    `json:"path"`
	PathBase64 string    `json:"path_base64,omitempty"`
	Date       time.Time `json:"date,omitzero"`
	// Mainline is set for a patch.
	Mainline *bool `json:"mainline,omitempty"`
}

// RawPath returns the path's exact bytes.
func (l Location) RawPath() string {
	if raw, err := base64.StdEncoding.DecodeString(l.PathBase64); err == nil && len(raw) > 0 {
		return string(raw)
	}
	return l.Path
}

// Line is a matching line, or a window of a long one.
type Line struct {
	Number int      `json:"number"`
	Sign   string   `json:"sign,omitempty"`
	Text   string   `json:"text"`
	Offset int      `json:"offset,omitempty"`
	Ranges [][2]int `json:"ranges"`
	Before []string `json:"before,omitempty"`
	After  []string `json:"after,omitempty"`
	// Definition says that the line defines a name in the query.
	Definition bool `json:"definition,omitempty"`
}

// Exported is one location in an export.
type Exported struct {
	Location
	Blob  string `json:"blob"`
	Lines []Line `json:"lines,omitempty"`
}

// Closing is the last line of an export.
type Closing struct {
	Coverage
	Done  bool `json:"done"`
	Files int  `json:"files"`
	// Cursor resumes an export that ended at its deadline.
	Cursor string `json:"cursor,omitempty"`
	// Refs names what ref: selected. MoreRefs says that there were too many to name.
	Refs     []string `json:"refs,omitempty"`
	MoreRefs bool     `json:"more_refs,omitempty"`
}

// Export is a whole export.
type Export struct {
	Files   []Exported `json:"files"`
	Closing Closing    `json:"closing"`
}
