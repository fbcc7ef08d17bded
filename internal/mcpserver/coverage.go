package mcpserver

import (
	"fmt"
	"slices"
	"strings"

	"github.com/dustin/go-humanize/english"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/base/terminal"
)

// coverage is what a page and a count both say of how complete they are.
type coverage struct {
	reasons, damaged         []string
	oversized                int
	shards                   api.Shards
	lag                      api.Lag
	hint, suggestion, cursor string
}

// moreReasons only say that there is more than was asked for.
var moreReasons = []string{api.ReasonLimit, api.ReasonLines, api.ReasonLocations, api.ReasonGroups}

// hasFault reports whether something in scope wasn't searched.
func (c coverage) hasFault() bool {
	return slices.ContainsFunc(c.reasons, func(reason string) bool { return !slices.Contains(moreReasons, reason) })
}

// notes has a line for each thing that the answer leaves out.
func (c coverage) notes() string {
	var out strings.Builder
	for _, reason := range c.reasons {
		fmt.Fprintf(&out, "- %s\n", c.explain(reason))
	}
	if c.lag.Repos > 0 {
		fmt.Fprintf(&out, "- Recent changes may be absent: %s.\n", c.lag)
	}
	if c.hint != "" {
		fmt.Fprintf(&out, "- %s\n", terminal.Safe(c.hint))
	}
	if c.suggestion != "" {
		fmt.Fprintf(&out, "- %s\n", suggest(c.suggestion))
	}
	return out.String()
}

func (c coverage) explain(reason string) string {
	switch reason {
	case api.ReasonLimit:
		return "More files match. Narrow the query, or repeat it with cursor=" + c.cursor
	case api.ReasonLines:
		return "Some files have more matching lines. Raise max_lines, or call read_file."
	case api.ReasonLocations:
		return "Some files have more identical copies. Narrow the query with repo: or org: to see them."
	case api.ReasonGroups:
		return "The total may cover more groups than are listed. Raise limit, or narrow the query."
	case api.ReasonShardsMissing:
		return fmt.Sprintf("%d of %d shards of the index are down, so matches may be missing. Try again later.", c.shards.Missing, c.shards.Total)
	case api.ReasonBudget:
		return "The search stopped early, so matches may be missing."
	case api.ReasonDamaged:
		return "Matches may be missing: " + api.DescribeDamaged(c.damaged) + ". Trying again won't help."
	case api.ReasonOversizedFiles:
		return fmt.Sprintf("%s over 100 MiB, and searched by path only.", english.Plural(c.oversized, "file is", "files are"))
	}
	return reason
}
