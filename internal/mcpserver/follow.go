package mcpserver

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/dustin/go-humanize/english"
	"github.com/modelcontextprotocol/go-sdk/mcp"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/base/terminal"
	"github.com/spur-search/spur/internal/present"
	"github.com/spur-search/spur/internal/search/query"
)

const (
	outlineDescription = `List the functions, methods, types and constants that a file defines, with their first and last lines. Call it before reading a long file.`
	followDescription  = `Go from a name in a file to its definition, and list its uses in that repository. ` +
		`Unlike a symbol: search, it weighs the file's imports and scopes to tell which of several namesakes is meant. ` +
		`No compiler is run, so the uses include those of namesakes.`
)

type outlineInput struct {
	fileInput
	StartLine int `json:"start_line,omitempty" jsonschema:"list only the definitions from this line on"`
}

func (t tools) outlineOf(ctx context.Context, in fileInput) (*api.Outline, place, error) {
	return askAbout(ctx, t, in, func(at place) (*api.Outline, error) { return t.client.Outline(ctx, at.repo, at.path, in.Snapshot) })
}

func (t tools) outline(ctx context.Context, _ *mcp.CallToolRequest, in outlineInput) (*mcp.CallToolResult, any, error) {
	outline, _, err := t.outlineOf(ctx, in.fileInput)
	if err != nil {
		return failure(err)
	}
	if len(outline.Symbols) == 0 {
		return answer("Spur finds no definitions in this file. It knows those of the common programming languages only. Call read_file.\n")
	}
	var out strings.Builder
	fmt.Fprintf(&out, "The file has %s, at snapshot %s.\n", english.Plural(len(outline.Symbols), "definition", ""), outline.Snapshot)
	for _, symbol := range outline.Symbols {
		if symbol.Line < in.StartLine {
			continue
		}
		if out.Len() > maxAnswer {
			out.WriteString(restOfOutline(symbol.Line, in.StartLine))
			break
		}
		fmt.Fprintf(&out, "%d-%d %s %s\n", symbol.Line, symbol.EndLine, symbol.Kind, quoteIfOdd(present.FullName(symbol)))
	}
	return answer(out.String())
}

// restOfOutline says how to go on from a line. One minified line may fill every answer that starts at it.
func restOfOutline(line, started int) string {
	if line == started {
		return fmt.Sprintf("The rest of line %d is left out; continue with start_line=%d.\n", line, line+1)
	}
	return fmt.Sprintf("The outline goes on; continue with start_line=%d.\n", line)
}

type followInput struct {
	fileInput
	Name string `json:"name" jsonschema:"as the code has it, such as total, or cart.total to tell it from another on its line"`
	Line int    `json:"line,omitempty" jsonschema:"the line that has the name; default the first that does"`
}

// usingFiles keeps the uses of a common name from burying its definition.
const usingFiles = 10

func (t tools) followName(ctx context.Context, _ *mcp.CallToolRequest, in followInput) (*mcp.CallToolResult, any, error) {
	if in.Name == "" {
		return failure(errors.New("name is empty"))
	}
	list, at, err := askAbout(ctx, t, in.fileInput, func(at place) (*api.DefinitionList, error) {
		return t.client.Definitions(ctx, at.repo, at.path, in.Snapshot, api.Click{Line: in.Line, Name: in.Name, TimeoutMS: timeoutMS})
	})
	if err != nil {
		return failure(err)
	}
	if list.Name == "" {
		return failure(present.NoSuchName(in.Name, in.Line))
	}
	return answer(definitionsText(list) + "\n" + t.usesText(ctx, at.repo, list))
}

func definitionsText(list *api.DefinitionList) string {
	covered := present.OfDefinitions(list)
	state := english.Plural(len(list.Definitions), "candidate", "") + ", the likeliest first"
	if list.Sure {
		state = "sure"
	} else if len(list.Definitions) == 0 {
		state = "none found"
	}
	if words := warnings(covered); words != "" {
		state = words + " answer, " + state
	}
	var out strings.Builder
	fmt.Fprintf(&out, "DEFINITION of %s: %s, at snapshot %s.\n%s", quoteIfOdd(list.Name), state, list.Snapshot, notes(covered))
	if !list.Sure && len(list.Definitions) > 0 {
		out.WriteString("- The first is the best match, but it isn't sure. Check it against the use.\n")
	}
	if present.MayHaveOthers(list) {
		out.WriteString("- There may be others. Search with symbol: for all of them.\n")
	}
	for _, definition := range list.Definitions {
		fmt.Fprintf(&out, "%s%d:%s\n", nameOf(definition.Location), definition.Line, definition.Text)
	}
	return out.String()
}

// usesText lists a name's uses in a repository or a ref. If that fails it says so, since the definitions are still worth having.
func (t tools) usesText(ctx context.Context, longName string, list *api.DefinitionList) string {
	repo, ref := api.SplitLongName(longName)
	written := query.UsesTerm(list.Name) + " repo:" + repo
	if ref != "" {
		written += " ref:" + query.Quote(ref)
	}
	heading := fmt.Sprintf("USES, as search gives them for: %s\n", terminal.Safe(written))
	request := api.SearchRequest{Query: written, Snapshot: list.Snapshot, Limit: usingFiles, MaxLines: defaultMaxLines, TimeoutMS: timeoutMS}
	page, err := t.fittingPage(ctx, request)
	if api.HasCode(err, api.CodeSnapshotExpired) { // as when the repository has been renamed since
		heading += "- They are of the newest commit, since that snapshot can't be searched any more.\n"
		request.Snapshot = ""
		page, err = t.fittingPage(ctx, request)
	}
	if err != nil {
		return fmt.Sprintf("%sThat search FAILED: %s\n", heading, terminal.Safe(err.Error()))
	}
	page.Hint, page.Suggestion, page.SuggestionSure = "", "", false // Those are for a query that someone typed.
	return heading + listing{page: page}.text(maxAnswer/2)
}
