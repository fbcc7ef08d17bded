package mcpserver

import (
	"fmt"
	"strings"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/base/terminal"
	"github.com/spur-search/spur/internal/present"
)

var words = present.Words{
	Reasons: map[string]string{
		api.ReasonLimit:          "More files match. Narrow the query, or repeat it with cursor={cursor}",
		api.ReasonLines:          "Some files have more matching lines. Raise max_lines, or call read_file.",
		api.ReasonLocations:      "Some files have more identical copies. Narrow the query with repo: or org: to see them.",
		api.ReasonGroups:         "The total may cover more groups than are listed. Raise limit, or narrow the query.",
		api.ReasonShardsMissing:  "{missing} of {total} shards of the index are down, so matches may be missing. Try again later.",
		api.ReasonBudget:         "The search stopped early, so matches may be missing.",
		api.ReasonDamaged:        "Matches may be missing: {damaged}. Trying again won't help.",
		api.ReasonHistory:        "Matches may be missing: {withheld}.",
		api.ReasonWithheld:       "Matches may be missing: {withheld}.",
		api.ReasonOversizedFiles: "{oversized} over 100 MiB, and searched by path only. For symbol: and uses:, this also counts files with too many definitions to index.",
	},
	Unknown:   "Matches may be missing: {reason}.",
	NoHistory: "Matches may be missing: {no history}.",
	Lag:       "Recent changes may be absent: {lag}.",
	Stale:     "Recent changes may be absent, because {stale}.",
	Suggest:   suggest,
}

// notes has a line for each thing that an answer leaves out.
func notes(covered present.Coverage) string {
	var out strings.Builder
	for _, note := range covered.Notes(words) {
		fmt.Fprintf(&out, "- %s\n", terminal.Safe(note))
	}
	return out.String()
}
