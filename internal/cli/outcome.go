package cli

import (
	"fmt"
	"slices"
	"strings"

	"github.com/dustin/go-humanize/english"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/base/terminal"
)

// outcome is what a page and an export both say about themselves.
type outcome struct {
	files            int
	reasons          []string
	oversized        int
	damaged          []string
	hint, suggestion string
	shards           api.Shards
	lag              api.Lag
}

// notes says all that the answer leaves out, a line for each thing.
func (o outcome) notes() []string {
	var notes []string
	for _, reason := range o.reasons {
		notes = append(notes, o.explain(reason))
	}
	if o.lag.Repos > 0 {
		notes = append(notes, o.lag.String())
	}
	if o.hint != "" {
		notes = append(notes, o.hint)
	}
	if o.suggestion != "" {
		notes = append(notes, suggest(o.suggestion))
	}
	return notes
}

// suggest writes a query so that it can be pasted in place of the one that was given.
func suggest(query string) string {
	if strings.HasPrefix(query, "-") {
		return "try this query: -- " + terminal.ShellWord(query)
	}
	return "try this query: " + terminal.ShellWord(query)
}

func (o outcome) explain(reason string) string {
	switch reason {
	case api.ReasonLimit:
		return "more files match; see them with --limit N or --all"
	case api.ReasonLines:
		return "some files have more matching lines; see them with --max-lines N or --all"
	case api.ReasonLocations:
		return "some files have more identical copies; see them with --max-locations N or --all"
	case api.ReasonGroups:
		return "the total may cover more groups than are listed; see them with --limit N, or narrow the query until the count is exact"
	case api.ReasonShardsMissing:
		return fmt.Sprintf("partial answer: %d of %d shards are missing, and so are their matches", o.shards.Missing, o.shards.Total)
	case api.ReasonBudget:
		return "partial answer: the search stopped early"
	case api.ReasonDamaged:
		return "partial answer: " + api.DescribeDamaged(o.damaged)
	case api.ReasonOversizedFiles:
		return fmt.Sprintf("partial answer: %s over 100 MiB, searched by path only", english.Plural(o.oversized, "file is", "files are"))
	}
	return "partial answer: " + reason
}

// status keeps a script from taking "couldn't look everywhere" for "isn't there".
func (o outcome) status() error {
	switch {
	case o.shards.Missing > 0 || len(o.damaged) > 0 || slices.Contains(o.reasons, api.ReasonBudget):
		return exitError
	case o.files == 0:
		return exitNegative
	}
	return nil
}
