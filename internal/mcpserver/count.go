package mcpserver

import (
	"cmp"
	"context"
	"fmt"
	"strings"

	"github.com/modelcontextprotocol/go-sdk/mcp"

	"github.com/spur-search/spur/api"
)

const countDescription = `Count the files that match a query of search, in all or by repository, owner or language. Each copy of a file counts. ` +
	`A number that would take too long is estimated, as "about N (LOW to HIGH)".`

const (
	defaultGroups = 30
	// maxGroups keeps an answer within about maxAnswer.
	maxGroups = 1000
)

type countInput struct {
	Query      string `json:"query" jsonschema:"the query"`
	By         string `json:"by,omitempty" jsonschema:"repo, org or language; default the total alone"`
	Limit      int    `json:"limit,omitempty" jsonschema:"how many groups to list, largest first; default 30, at most 1000"`
	WholeWords bool   `json:"whole_words,omitempty" jsonschema:"match literals and regexes only as whole words"`
}

func (t tools) count(ctx context.Context, _ *mcp.CallToolRequest, in countInput) (*mcp.CallToolResult, any, error) {
	query, err := queryOf(in.Query, in.WholeWords)
	if err != nil {
		return failure(err)
	}
	limit := min(cmp.Or(in.Limit, defaultGroups), maxGroups)
	counted, err := t.client.Count(ctx, api.CountRequest{Query: query, By: in.By, Limit: limit, TimeoutMS: timeoutMS})
	if err != nil {
		return failure(err)
	}
	covered := coverage{
		reasons: counted.PartialReasons, damaged: counted.Damaged, oversized: counted.OversizedFiles,
		shards: counted.Shards, lag: counted.Lag, hint: counted.Hint, suggestion: counted.Suggestion,
	}
	var out strings.Builder
	if covered.hasFault() {
		out.WriteString("PARTIAL count. ")
	}
	fmt.Fprintf(&out, "Matching files: %s.\n%s", counted.Tally, covered.notes())
	for _, group := range counted.Groups {
		fmt.Fprintf(&out, "%s: %s\n", cmp.Or(group.Name, "(no language)"), group.Tally)
	}
	return answer(out.String())
}
