package mcpserver

import (
	"cmp"
	"context"
	"fmt"

	"github.com/modelcontextprotocol/go-sdk/mcp"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/base/terminal"
	"github.com/spur-search/spur/internal/present"
	"github.com/spur-search/spur/internal/search/query"
)

const searchDescription = `Search code with GitHub's code search syntax. Files come best first, and identical files are one result.

word  "two words"  /regex/   a literal or a Go (RE2) regex, in the content or the path; matched line by line; case is ignored
a b   a OR b   NOT a   ( )   combined on whole files
symbol:Name  symbol:/regex/   where a function, type, class or constant is defined; symbol:Type.name for a member
uses:Name   where code uses that exact name, as its callers do: not in comments, strings or its definitions
repo:owner/name  org:owner  lang:go,c  path:*.{ts,tsx}  path:/regex/  content:word  -is:vendored  -is:generated  -is:test  case:yes
repo:owner/pay-*  org:owner/subgroup  topic:payments   groups of repositories; list_repos shows their topics
ref:v1.2  ref:release/*  ref:*   indexed branches and tags; without it, only default branches are searched
after:2025-03-01  before:2025-04-01  sort:updated   by the date of the last commit that changed a file; sort:updated gives the newest first
type:diff   the lines that commits added (+) and removed (-), newest first, where history is on; narrow with select:commit.diff.added, select:commit.diff.removed or is:mainline
rev:at.time(2025-03-01)   the lines that matched one literal or regex at that date, where history is on

Examples: /func \w+Error\(/ lang:go     "connection refused" org:acme -path:test     repo:acme/api path:*.md

The first line says PARTIAL if something couldn't be searched. Only a "Complete answer" with no hint after that line shows that something doesn't exist.
A qualified name, a stack frame or a logged message also gets the results of the query that finds its source, marked SUGGESTED.`

// An agent's context is scarcer than a screen, and it waits more patiently than a person.
const (
	defaultLimit    = 20
	defaultMaxLines = 5
	timeoutMS       = api.MaxTimeoutMS
	// maxNames is the part of an answer that the files' names may take, and maxFollowed the part for a suggestion's results.
	maxNames    = maxAnswer / 2
	maxFollowed = maxAnswer / 4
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
	request := api.SearchRequest{
		Query: written, Context: in.Context, Cursor: in.Cursor, TimeoutMS: timeoutMS,
		Limit: cmp.Or(in.Limit, defaultLimit), MaxLines: cmp.Or(in.MaxLines, defaultMaxLines),
	}
	page, err := t.fittingPage(ctx, request)
	if err != nil {
		return failure(err)
	}
	own := listing{page: page, namesOnly: in.NamesOnly, continued: in.Cursor != ""}
	followed := present.Follow(ctx, t.client, request, page)
	if followed == nil {
		return answer(own.text(maxAnswer))
	}
	suggested := listing{page: followed.Page, namesOnly: in.NamesOnly}.text(maxFollowed)
	return answer(fmt.Sprintf("SUGGESTED query, which was run for you: %s\n%s\nAS TYPED\n%s",
		terminal.Safe(followed.Query), suggested, own.text(maxAnswer-len(suggested))))
}

// fittingPage asks again for fewer files until their names fit. Leaving some out would make the cursor skip them.
func (t tools) fittingPage(ctx context.Context, request api.SearchRequest) (*api.SearchResponse, error) {
	for {
		page, err := t.client.Search(ctx, request)
		if err != nil {
			return nil, err
		}
		fitting, size := 0, 0
		for _, result := range page.Results {
			size += len(names(result))
			if size > maxNames && fitting > 0 {
				break
			}
			fitting++
		}
		if fitting == len(page.Results) || fitting >= request.Limit {
			return page, nil
		}
		request.Limit = fitting
	}
}

func queryOf(written string, wholeWords bool) (string, error) {
	if wholeWords {
		return query.WholeWords(written)
	}
	return written, nil
}
