package mcpserver

import (
	"cmp"
	"context"
	"fmt"
	"strings"

	"github.com/dustin/go-humanize/english"
	"github.com/modelcontextprotocol/go-sdk/mcp"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/present"
)

const countDescription = `Count the files that match a query of search, in all or by repository, owner, language or ref. Each copy of a file counts. ` +
	`By ref, it also lists the selected branches and tags that have no match, so with ref:v* it tells which releases have some code. ` +
	`A number that would take too long is estimated, as "about N (LOW to HIGH)". With lines, it counts matching lines too. ` +
	`By month, it gives the trend of one literal or regex, where history is on: the matching lines at each month's end.`

const (
	defaultGroups = 30
	// defaultRefs holds all of one repository's, since those with no match come last and are half of the answer.
	defaultRefs = 300
	maxGroups   = 1000
)

type countInput struct {
	Query      string `json:"query" jsonschema:"the query"`
	By         string `json:"by,omitempty" jsonschema:"repo, org, language, ref or month; default the total alone"`
	Limit      int    `json:"limit,omitempty" jsonschema:"how many groups to list, largest first; default 30, or by ref 300; by month, the latest 1000; at most 1000"`
	Lines      bool   `json:"lines,omitempty" jsonschema:"count matching lines too; slower, and not by language"`
	WholeWords bool   `json:"whole_words,omitempty" jsonschema:"match literals and regexes only as whole words"`
}

func (t tools) count(ctx context.Context, _ *mcp.CallToolRequest, in countInput) (*mcp.CallToolResult, any, error) {
	query, err := queryOf(in.Query, in.WholeWords)
	if err != nil {
		return failure(err)
	}
	if in.By == api.ByRef {
		in.Limit = cmp.Or(in.Limit, defaultRefs)
	}
	if in.By == api.ByMonth {
		return t.trend(ctx, api.CountRequest{Query: query, By: in.By, Limit: min(in.Limit, maxGroups), TimeoutMS: timeoutMS})
	}
	request := api.CountRequest{Query: query, By: in.By, Limit: min(cmp.Or(in.Limit, defaultGroups), maxGroups), TimeoutMS: timeoutMS}
	if in.Lines {
		return t.countLines(ctx, request)
	}
	counted, err := t.client.Count(ctx, request)
	if err != nil {
		return failure(err)
	}
	var groups []string
	for _, group := range counted.Groups {
		groups = append(groups, fmt.Sprintf("%s: %s %s", cmp.Or(group.Name, "(no language)"), group.Tally, english.PluralWord(int(group.Files), "file", "")))
	}
	return answer(countText("Matching files: "+counted.String(), groups, present.OfCount(counted)))
}

func (t tools) trend(ctx context.Context, request api.CountRequest) (*mcp.CallToolResult, any, error) {
	counted, err := t.client.Count(ctx, request)
	if err != nil {
		return failure(err)
	}
	total := "No history has a matching line"
	var months []string
	for _, month := range counted.Groups {
		if *month.Added+*month.Removed > 0 {
			months = append(months, fmt.Sprintf("%s: %d (+%d -%d)", month.Name, *month.Lines, *month.Added, *month.Removed))
		}
		total = fmt.Sprintf("Matching lines now: %d. Below are those at the end of each month that added (+) or removed (-) any", *month.Lines)
	}
	return answer(countText(total, months, present.OfCount(counted)))
}

// countLines adds up as much of an export as comes within the timeout.
func (t tools) countLines(ctx context.Context, request api.CountRequest) (*mcp.CallToolResult, any, error) {
	if err := request.Normalize(); err != nil {
		return failure(err)
	}
	count, err := present.NewLineCount(request.By)
	if err != nil {
		return failure(err)
	}
	done, err := t.client.CountLinesPart(ctx, api.ExportRequest{Query: request.Query, TimeoutMS: request.TimeoutMS}, count.Add)
	if err != nil {
		return failure(err)
	}
	if done.Cursor != "" {
		done.Hint = "The true numbers are larger. Narrow the query, or count files alone."
	}
	tallies, covered := count.Largest(request.Limit, done)
	var groups []string
	for _, tally := range tallies {
		groups = append(groups, fmt.Sprintf("%s: %s in %s", tally.Name, english.Plural(tally.Lines, "line", ""), english.Plural(tally.Files, "file", "")))
	}
	total := fmt.Sprintf("Matching lines: %d, in %s", count.Total.Lines, english.Plural(count.Total.Files, "file", ""))
	return answer(countText(total, groups, covered))
}

func countText(total string, groups []string, covered present.Coverage) string {
	var list strings.Builder
	for _, group := range groups {
		if list.Len() > maxAnswer {
			covered = covered.Without(api.ReasonGroups)
			covered.Reasons = append(covered.Reasons, api.ReasonGroups)
			break
		}
		fmt.Fprintln(&list, group)
	}
	if words := warnings(covered); words != "" {
		total = words + " count. " + total
	}
	return total + ".\n" + notes(covered) + list.String()
}
