package api

import (
	"strings"
	"time"
)

// The bounds of a watch's page of events.
const (
	DefaultEvents = 100
	MaxEvents     = 1000
	// MaxEventsBytes is about the most that a page holds. A single event that is larger is cut, with ReasonLines.
	MaxEventsBytes = 4 << 20
)

// WatchRequest makes a watch. Its query needs no type:diff.
type WatchRequest struct {
	Query string `json:"query"`
}

// Watch is a saved query, whose events are the matching patches that become searchable after it is made.
type Watch struct {
	ID      string    `json:"id"`
	Query   string    `json:"query"`
	Created time.Time `json:"created"`
	// Feed is the secret URL of an Atom feed. It is empty once the feed has ended, or if it could outlast the caller's token.
	Feed string `json:"feed"`
	// FeedExpires is when the feed ends at the latest, if that is known.
	FeedExpires time.Time `json:"feed_expires,omitzero"`
	// Hint and Suggestion come as it is made, if its query is likely not what was meant, or names no history.
	Hint       string `json:"hint,omitempty"`
	Suggestion string `json:"suggestion,omitempty"`
}

// WatchList has the caller's watches, oldest first.
type WatchList struct {
	Watches []Watch `json:"watches"`
}

// WatchIDLength gives a watch's id 80 random bits, in small letters of base 32. It is no secret.
const WatchIDLength = 16

// CheckWatchID returns an *Error for a text that can't be a watch's id.
func CheckWatchID(id string) error {
	if len(id) != WatchIDLength || strings.Trim(id, "abcdefghijklmnopqrstuvwxyz234567") != "" {
		return Errorf(CodeNotFound, "List yours with 'spur watch list'.", "you have no watch with the id %.40q", id)
	}
	return nil
}

// EventsRequest asks for a page of a watch's events.
type EventsRequest struct {
	// Cursor is a page's or an event's. Without one, the events begin where the watch was made.
	Cursor string
	Limit  int
	// Newest asks for the last events after the cursor, in place of the first.
	Newest bool
}

// Normalize fills in the defaults, and returns an *Error for a value that is out of range.
func (r *EventsRequest) Normalize() error {
	if r.Limit < 0 || r.Limit > MaxEvents {
		return Errorf(CodeInvalidRequest, "Leave it out, and follow the cursor.", "limit must be from 1 to %d", MaxEvents)
	}
	if r.Limit == 0 {
		r.Limit = DefaultEvents
	}
	return nil
}

// Event is a patch that matches a watch.
type Event struct {
	// ID is the same whenever this history's patch is given.
	ID string `json:"id"`
	ExportFile
	// Cursor goes on after this event.
	Cursor string `json:"cursor"`
}

// Events is a page of a watch's events, in order of arrival.
type Events struct {
	Events []Event `json:"events"`
	// Cursor goes on after this page. It is never empty.
	Cursor string `json:"cursor"`
	// More says that later events have arrived already.
	More bool `json:"more"`
	// Earlier says that Newest has passed over some events.
	Earlier        bool     `json:"earlier,omitzero"`
	PartialReasons []string `json:"partial_reasons"`
	// Withheld and Damaged name the histories whose events must wait. The cursor keeps their places.
	Withheld       []string `json:"withheld"`
	Damaged        []string `json:"damaged,omitempty"`
	DamagedRepos   int      `json:"damaged_repos,omitzero"`
	OversizedFiles int      `json:"oversized_files,omitzero"`
	Hint           string   `json:"hint,omitempty"`
	Lag            Lag      `json:"lag"`
	Stale          Stale    `json:"stale,omitzero"`
	HistoryScope
}

// Location returns where an exported file or an event is.
func (f *ExportFile) Location() Location {
	return Location{Repo: f.Repo, Ref: f.Ref, Commit: f.Commit, Path: f.Path, PathBase64: f.PathBase64, Date: f.Date, Mainline: f.Mainline}
}
