package web

import (
	"errors"
	"net/http"
	"net/url"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/search/query"
)

// editedQuery is a query, and what the page's controls need to know of it.
type editedQuery struct {
	Query       string   `json:"query"`
	Filters     []string `json:"filters"`
	ExactCase   bool     `json:"exact_case"`
	NewestFirst bool     `json:"newest_first"`
	History     bool     `json:"history"`
	IsPast      bool     `json:"is_past"`
	SelectsRefs bool     `json:"selects_refs"`
	// PastDate is that of rev:at.time, as it was typed. InTime is left out with one.
	PastDate string  `json:"past_date,omitempty"`
	InTime   *inTime `json:"in_time,omitempty"`
	// Facets has an entry for "lang" and for "repo", if the query is narrowed to some.
	Facets map[string]*facet `json:"facets"`
	// Error says why the edit wasn't made.
	Error *api.Error `json:"error,omitempty"`
}

// serveEdit edits a query for the page's filters, so that the page needs no parser of its own.
// It reads no data, and so needs no credentials.
func serveEdit(w http.ResponseWriter, r *http.Request) {
	w.Header().Set("Content-Type", "application/json")
	w.Header().Set("X-Content-Type-Options", "nosniff")
	w.Header().Set("Cache-Control", "no-store")
	_ = api.Encode(w, edit(r.URL.Query())) // If the client has gone, there is no one to tell.
}

func edit(params url.Values) editedQuery {
	src := params.Get("q")
	draft, err := query.NewDraft(src)
	if err != nil {
		return editedQuery{Query: src, Filters: []string{}} // Searching for it will say what is wrong.
	}
	unchanged := describe(src, draft)
	text, err := apply(draft, params)
	if err == nil {
		draft, err = query.NewDraft(text)
	}
	if err != nil {
		unchanged.Error, _ = errors.AsType[*api.Error](err)
		return unchanged
	}
	return describe(text, draft)
}

func describe(text string, draft *query.Draft) editedQuery {
	facets := facetsOf(draft)
	for _, chosen := range facets {
		chosen.Wider = widen(text, chosen)
	}
	parsed, err := query.Parse(text)
	described := editedQuery{
		Query: text, Filters: append([]string{}, draft.Filters()...), ExactCase: draft.ExactCase(), NewestFirst: draft.NewestFirst(), Facets: facets,
		History: draft.History(), IsPast: err == nil && parsed.IsPast, SelectsRefs: err == nil && parsed.HasRefs(),
	}
	if described.IsPast {
		described.PastDate = parsed.Terms[len(parsed.Terms)-1].Name
	} else {
		described.InTime = inTimeOf(text)
	}
	return described
}

// apply makes the one edit that params names, if any.
func apply(draft *query.Draft, params url.Values) (string, error) {
	var err error
	switch {
	case params.Has("require"):
		err = draft.Require(params.Get("require"))
	case params.Has("allow") && !isChosen(draft, params.Get("allow")):
		err = draft.Allow(params.Get("allow"))
	case params.Has("remove"):
		draft.Remove(params.Get("remove"))
	case params.Has("case"):
		draft.SetExactCase(params.Get("case") == "yes")
	case params.Has("sort"):
		draft.SetNewestFirst(params.Get("sort") == "updated")
	case params.Has("type"):
		draft.SetHistory(params.Get("type") == "diff")
	case params.Has("month"):
		err = keepToMonth(draft, params.Get("month"))
	case params.Has("end"):
		return atEndOf(draft, params.Get("end"))
	default:
		return params.Get("q"), nil
	}
	if err != nil {
		return "", err
	}
	return draft.Text()
}
