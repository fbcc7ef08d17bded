package mcpserver

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/dustin/go-humanize/english"
	"github.com/modelcontextprotocol/go-sdk/mcp"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/search/query"
)

const searchDescription = `Search code with GitHub's code search syntax. Files come best first, and identical files are one result.

word  "two words"  /regex/   a literal or a Go (RE2) regex, in the content or the path; matched line by line; case is ignored
a b   a OR b   NOT a   ( )   combined on whole files
symbol:Name  symbol:/regex/   where a function, type, class or constant is defined
repo:owner/name  org:owner  lang:go,c  path:*.{ts,tsx}  path:/regex/  content:word  -is:vendored  -is:generated  -is:test  case:yes

Examples: /func \w+Error\(/ lang:go     "connection refused" org:acme -path:test     repo:acme/api path:*.md

The first line says PARTIAL if something couldn't be searched. Only a complete answer with no hint after that line shows that something doesn't exist.`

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

	NamesOnly  bool `json:"names_only,omitempty" jsonschema:"list the files without their lines"`
	WholeWords bool `json:"whole_words,omitempty" jsonschema:"match literals and regexes only as whole words"`
}

func (t tools) search(ctx context.Context, _ *mcp.CallToolRequest, in searchInput) (*mcp.CallToolResult, any, error) {
	written, err := queryOf(in.Query, in.WholeWords)
	if err != nil {
		return failure(err)
	}
	if in.NamesOnly {
		in.MaxLines, in.Context = 1, 0
	}
	page, err := t.client.Search(ctx, api.SearchRequest{
		Query: written, Context: in.Context, Cursor: in.Cursor, TimeoutMS: timeoutMS,
		Limit: cmp.Or(in.Limit, defaultLimit), MaxLines: cmp.Or(in.MaxLines, defaultMaxLines),
	})
	if err != nil {
		return failure(err)
	}
	if in.NamesOnly {
		dropLines(page)
	}
	var files strings.Builder
	shortened := false
	for _, result := range page.Results {
		if !in.NamesOnly {
			files.WriteString("\n")
		}
		shortened = !writeResult(&files, result) || shortened
	}
	return answer(summary(page, shortened) + files.String())
}

// writeResult reports whether all the lines fitted. Every file is named even
// so, or the cursor would skip those that weren't.
func writeResult(out *strings.Builder, result api.Result) (whole bool) {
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
	covered := coverage{
		reasons: page.PartialReasons, damaged: page.Damaged, oversized: page.OversizedFiles,
		shards: page.Shards, lag: page.Lag, hint: page.Hint, suggestion: page.Suggestion, cursor: page.Cursor,
	}
	state := "Complete answer"
	switch {
	case covered.hasFault():
		state = "PARTIAL answer"
	case page.Cursor != "":
		state = "Best matches"
	case len(page.PartialReasons) > 0 || shortened:
		state = "All distinct files"
	}
	text := fmt.Sprintf("%s: %s, at snapshot %s.\n%s", state, english.Plural(len(page.Results), "file", ""), page.Snapshot, covered.notes())
	if shortened {
		text += "- The last files are listed without their lines, to save space. Ask for fewer files, lines or context.\n"
	}
	return text
}

func queryOf(written string, wholeWords bool) (string, error) {
	if wholeWords {
		return query.WholeWords(written)
	}
	return written, nil
}

// dropLines leaves only the names of a page's files.
func dropLines(page *api.SearchResponse) {
	page.PartialReasons = slices.DeleteFunc(page.PartialReasons, func(reason string) bool { return reason == api.ReasonLines })
	for i := range page.Results {
		page.Results[i].Lines = nil
	}
}
