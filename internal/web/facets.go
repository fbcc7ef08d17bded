package web

import (
	"slices"
	"strings"

	"github.com/spur-search/spur/internal/search/query"
)

// facet is what a query has chosen among languages, or among repositories.
type facet struct {
	// Chosen maps each name, in lower case, to the filter that chose it, as that was written.
	Chosen map[string]string `json:"chosen"`
	// Wider is the query without those filters. Its matches are the other choices.
	Wider string `json:"wider"`
}

var facetNames = map[query.Kind]string{query.Language: "lang", query.Repo: "repo"}

// choices returns the facet that a filter narrows, and the names that it chooses, however they are spelled.
func choices(filter string) (facetName string, names []string) {
	parsed, err := query.Parse(filter)
	if err != nil {
		return "", nil
	}
	for _, term := range parsed.Terms {
		facetName = facetNames[term.Kind]
		if facetName == "" || !term.Positive {
			return "", nil
		}
		names = append(names, strings.ToLower(term.Name))
	}
	return facetName, names
}

func facetsOf(draft *query.Draft) map[string]*facet {
	facets := map[string]*facet{}
	for _, filter := range draft.Filters() {
		facetName, names := choices(filter)
		if facetName == "" {
			continue
		}
		if facets[facetName] == nil {
			facets[facetName] = &facet{Chosen: map[string]string{}}
		}
		for _, name := range names {
			facets[facetName].Chosen[name] = filter
		}
	}
	return facets
}

// widen returns a query without a facet's filters, or "" if that can't be written.
func widen(text string, chosen *facet) string {
	draft, err := query.NewDraft(text)
	if err != nil {
		return ""
	}
	for _, filter := range draft.Filters() {
		_, names := choices(filter)
		if len(names) > 0 && chosen.Chosen[names[0]] != "" {
			draft.Remove(filter)
		}
	}
	wider, _ := draft.Text() // It is "" on failure.
	return wider
}

// isChosen reports whether a filter would allow only what the query does already.
func isChosen(draft *query.Draft, filter string) bool {
	facetName, names := choices(filter)
	chosen := facetsOf(draft)[facetName]
	return chosen != nil && !slices.ContainsFunc(names, func(name string) bool { return chosen.Chosen[name] == "" })
}
