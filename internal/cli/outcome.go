package cli

import (
	"io"
	"slices"
	"strings"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/base/terminal"
	"github.com/spur-search/spur/internal/present"
)

var words = present.Words{
	Reasons: map[string]string{
		api.ReasonLimit:          "more files match; see them with --limit N or --all",
		api.ReasonLines:          "some files have more matching lines; see them with --max-lines N or --all",
		api.ReasonLocations:      "some files have more identical copies; see them with --max-locations N or --all",
		api.ReasonGroups:         "the total may cover more groups than are listed; see them with --limit N, or narrow the query until the count is exact",
		api.ReasonShardsMissing:  "partial answer: {missing} of {total} shards are missing, and so are their matches",
		api.ReasonBudget:         "partial answer: the search stopped early",
		api.ReasonDamaged:        "partial answer: {damaged}",
		api.ReasonHistory:        "partial answer: {withheld}",
		api.ReasonWithheld:       "partial answer: {withheld}",
		api.ReasonAccessLost:     "partial answer: a repository was deleted, or closed to you, while the results were read",
		api.ReasonOversizedFiles: "partial answer: {oversized} over 100 MiB, searched by path only (or, for symbol: and uses:, over the limit on definitions)",
	},
	Unknown:   "partial answer: {reason}",
	NoHistory: "{no history}",
	Lag:       "{lag}",
	Stale:     "{stale}",
	Suggest:   suggest,
}

// outcome is how many files an answer has, and what it leaves out.
type outcome struct {
	files int
	present.Coverage
}

// tell says all that the answer leaves out, a line for each thing.
func (o outcome) tell(stderr io.Writer) {
	for _, note := range o.Notes(words) {
		notef(stderr, "%s", note)
	}
}

// suggest writes a query so that it can be pasted in place of the one that was given.
func suggest(query string) string { return "try this query: " + asArgument(query) }

func asArgument(query string) string {
	if strings.HasPrefix(query, "-") {
		return "-- " + terminal.ShellWord(query)
	}
	return terminal.ShellWord(query)
}

// status keeps a script from taking "couldn't look everywhere" for "isn't there".
func (o outcome) status() error {
	isGap := func(reason string) bool {
		return slices.Contains([]string{api.ReasonDamaged, api.ReasonBudget, api.ReasonAccessLost, api.ReasonHistory, api.ReasonWithheld}, reason)
	}
	switch {
	case o.Shards.Missing > 0 || slices.ContainsFunc(o.Reasons, isGap) || o.HasNoHistory():
		return exitError
	case o.files == 0:
		return exitNegative
	}
	return nil
}
