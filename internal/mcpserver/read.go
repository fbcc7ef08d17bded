package mcpserver

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/modelcontextprotocol/go-sdk/mcp"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/present"
)

const readDescription = `Read numbered lines of a file that search found. The last line of the answer says whether the file goes on. ` +
	`With symbol, read just that function, method or type, which is far shorter.`

// defaultLines holds most source files whole.
const defaultLines = 500

// fileInput is how every tool names a file.
type fileInput struct {
	Repo     string `json:"repo" jsonschema:"the repository's whole name, as search gives it after repo=; it may have more than two parts"`
	Path     string `json:"path" jsonschema:"the file's path in the repository"`
	Ref      string `json:"ref,omitempty" jsonschema:"an indexed branch or tag; default the one that repo names after a colon, or else the default branch"`
	Snapshot string `json:"snapshot,omitempty" jsonschema:"from an answer in the last 5 minutes, to see the same commit; default the newest"`
}

// place is a file as the API names it.
type place struct{ repo, path string }

// askAbout makes a call about the file that a tool was given.
func askAbout[T any](ctx context.Context, t tools, in fileInput, ask func(place) (T, error)) (answer T, at place, err error) {
	at.repo, err = t.nameAt(ctx, in.Repo, in.Ref, in.Snapshot)
	if err != nil {
		return answer, at, err
	}
	answer, err = openPath(in.Path, func(name string) (T, error) {
		at.path = name
		return ask(at)
	})
	return answer, at, err
}

type readInput struct {
	fileInput
	StartLine int    `json:"start_line,omitempty" jsonschema:"the first line to return, counting from 1; default 1"`
	EndLine   int    `json:"end_line,omitempty" jsonschema:"the last line to return; default 499 after start_line"`
	Symbol    string `json:"symbol,omitempty" jsonschema:"in place of lines, a name that the file defines, as total or Cart.total"`
}

func (t tools) readFile(ctx context.Context, _ *mcp.CallToolRequest, in readInput) (*mcp.CallToolResult, any, error) {
	if in.Symbol != "" {
		return t.readSymbol(ctx, in)
	}
	first := cmp.Or(in.StartLine, 1)
	last := cmp.Or(in.EndLine, first+defaultLines-1)
	if first < 1 || last < first {
		return failure(errors.New("start_line must be 1 or more, and end_line no less than start_line"))
	}
	// No answer holds more lines than bytes. One line more than is shown tells whether the file goes on.
	last = first + min(last-first, maxAnswer)
	file, _, err := askAbout(ctx, t, in.fileInput, func(at place) (io.ReadCloser, error) {
		return t.client.FileLines(ctx, at.repo, at.path, in.Snapshot, api.FileRange{StartLine: first, EndLine: last + 1})
	})
	if err != nil {
		return failure(err)
	}
	defer file.Close()
	lines := present.NewLineReader(file)
	defer lines.Finish()
	text, err := excerpt(lines, first, last)
	if err != nil {
		return failure(err)
	}
	return answer(text)
}

// excerpt numbers a file's lines, which it is given from first on.
func excerpt(lines present.LineReader, first, last int) (string, error) {
	var out strings.Builder
	for number := first; ; number++ {
		line, err := lines.Next()
		switch {
		case errors.Is(err, io.EOF) && number == 1:
			return "The file is empty, or a symbolic link.\n", nil
		case errors.Is(err, io.EOF) && number == first:
			return fmt.Sprintf("The file ends before line %d.\n", first), nil
		case errors.Is(err, io.EOF):
			return out.String() + fmt.Sprintf("The file ends at line %d.\n", number-1), nil
		case err != nil:
			return "", err
		case number > last || out.Len() > maxAnswer:
			return out.String() + fmt.Sprintf("The file goes on; continue with start_line=%d.\n", number), nil
		default:
			fmt.Fprintf(&out, "%d:%s\n", number, line)
		}
	}
}

// maxOverloads bounds the reads of one call. Few names have more definitions in one file.
const maxOverloads = 10

// readSymbol gives the lines of each definition of a name in a file, all at one snapshot.
func (t tools) readSymbol(ctx context.Context, in readInput) (*mcp.CallToolResult, any, error) {
	if in.StartLine != 0 || in.EndLine != 0 {
		return failure(errors.New("give either symbol, or start_line and end_line"))
	}
	outline, at, err := t.outlineOf(ctx, in.fileInput)
	if err != nil {
		return failure(err)
	}
	extents := present.Extents(outline, in.Symbol)
	if len(extents) == 0 {
		return failure(api.Errorf(api.CodeNotFound, "Call outline for what it defines, or follow_name for a name that it only uses.",
			"%.200q has no definition of %.80q", at.path, in.Symbol))
	}
	var out strings.Builder
	add := func(number int, text string) bool {
		if out.Len() > maxAnswer {
			fmt.Fprintf(&out, "The definition goes on; continue with start_line=%d in place of symbol.\n", number)
			return false
		}
		fmt.Fprintf(&out, "%d:%s\n", number, text)
		return true
	}
	for i, extent := range extents {
		if i == maxOverloads || out.Len() > maxAnswer {
			fmt.Fprintf(&out, "The file has %d more of this name, from line %d on. Call outline for their lines.\n", len(extents)-i, extent.Line)
			break
		}
		fmt.Fprintf(&out, "%s %s, to line %d:\n", extent.Kind, quoteIfOdd(present.FullName(extent.Symbol)), extent.EndLine)
		if err := extent.Read(ctx, t.client, at.repo, at.path, outline.Snapshot, add); err != nil {
			return failure(err)
		}
	}
	return answer(out.String())
}
