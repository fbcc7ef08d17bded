package mcpserver

import (
	"cmp"
	"context"
	"fmt"
	"strings"

	"github.com/dustin/go-humanize/english"
	"github.com/modelcontextprotocol/go-sdk/mcp"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/terminal"
)

const searchDescription = `Search code with GitHub's code search syntax. Files come best first, and identical files are one result.

word  "two words"  /regex/   a literal or a Go (RE2) regex, in the content or the path; matched line by line; case is ignored
a b   a OR b   NOT a   ( )   combined on whole files
repo:owner/name  org:owner  lang:go,c  path:*.{ts,tsx}  path:/regex/  content:word  -is:vendored  -is:generated  -is:test  case:yes

Examples: /func \w+Error\(/ lang:go     "connection refused" org:acme -path:test     repo:acme/api path:*.md

The first line says whether the answer is complete. Only a complete answer with no hint after that line shows that something doesn't exist.`

// An agent's context is scarcer than a screen, and it waits more patiently than a person.
const (
	defaultLimit    = 20
	defaultMaxLines = 5
	timeoutMS       = 5000
)

type searchInput struct {
	Query    string `json:"query" jsonschema:"the query"`
	Limit    int    `json:"limit,omitempty" jsonschema:"how many files to return; default 20"`
	MaxLines int    `json:"max_lines,omitempty" jsonschema:"how many matching lines to return of each file; default 5"`
	Context  int    `json:"context,omitempty" jsonschema:"how many lines to return on each side of a match; default 0"`
	Cursor   string `json:"cursor,omitempty" jsonschema:"from an earlier answer to the same query, to get its next files"`
}

func (t tools) search(ctx context.Context, _ *mcp.CallToolRequest, in searchInput) (*mcp.CallToolResult, any, error) {
	page, err := t.client.Search(ctx, api.SearchRequest{
		Query: in.Query, Context: in.Context, Cursor: in.Cursor, TimeoutMS: timeoutMS,
		Limit: cmp.Or(in.Limit, defaultLimit), MaxLines: cmp.Or(in.MaxLines, defaultMaxLines),
	})
	if err != nil {
		return failure(err)
	}
	var files strings.Builder
	shortened := false
	for _, result := range page.Results {
		shortened = !writeResult(&files, result) || shortened
	}
	return answer(summary(page, shortened) + files.String())
}

// writeResult reports whether all the lines fitted. Every file is named even
// so, or the cursor would skip those that weren't.
func writeResult(out *strings.Builder, result api.Result) (whole bool) {
	out.WriteString("\n")
	for _, at := range result.Locations {
		fmt.Fprintf(out, "repo=%s path=%q\n", at.Repo, at.Path)
	}
	for row := range result.Rows() {
		if out.Len() > maxAnswer {
			return false
		}
		fmt.Fprintf(out, "%d%s%s\n", row.Number, row.Separator(), row.Text)
	}
	return true
}

func summary(page *api.SearchResponse, shortened bool) string {
	var out strings.Builder
	state := "Complete answer"
	if page.Partial || shortened {
		state = "PARTIAL answer"
	}
	fmt.Fprintf(&out, "%s: %s, at snapshot %s.\n", state, english.Plural(len(page.Results), "file", ""), page.Snapshot)
	for _, reason := range page.PartialReasons {
		fmt.Fprintf(&out, "- %s\n", explain(reason, page))
	}
	if shortened {
		out.WriteString("- The last files are listed without their lines, to save space. Ask for fewer files, lines or context.\n")
	}
	if page.Lag.Repos > 0 {
		fmt.Fprintf(&out, "- Recent changes may be absent: %s.\n", page.Lag)
	}
	if page.Hint != "" {
		fmt.Fprintf(&out, "- %s\n", terminal.Safe(page.Hint))
	}
	if page.Suggestion != "" {
		fmt.Fprintf(&out, "- %s\n", suggest(page.Suggestion))
	}
	return out.String()
}

func explain(reason string, page *api.SearchResponse) string {
	switch reason {
	case api.ReasonLimit:
		return "More files match. Narrow the query, or repeat it with cursor=" + page.Cursor
	case api.ReasonLines:
		return "Some files have more matching lines. Raise max_lines, or call read_file."
	case api.ReasonLocations:
		return "Some files have more identical copies. Narrow the query with repo: or org: to see them."
	case api.ReasonShardsMissing:
		return fmt.Sprintf("%d of %d shards of the index are down, so matches may be missing. Try again later.", page.Shards.Missing, page.Shards.Total)
	case api.ReasonBudget:
		return "The search stopped early, so matches may be missing."
	case api.ReasonDamaged:
		return "Matches may be missing: " + api.DescribeDamaged(page.Damaged) + ". Trying again won't help."
	case api.ReasonOversizedFiles:
		return fmt.Sprintf("%s over 100 MiB, and searched by path only.", english.Plural(page.OversizedFiles, "file is", "files are"))
	}
	return reason
}
