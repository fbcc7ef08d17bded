package mcpserver

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/modelcontextprotocol/go-sdk/mcp"

	"github.com/spur-search/spur/api"
)

const readDescription = `Read numbered lines of a file that search found. The last line of the answer says whether the file goes on.`

const (
	// defaultLines holds most source files whole.
	defaultLines = 500
	// maxLine keeps one minified line from filling the answer.
	maxLine = 4096
)

type readInput struct {
	Repo      string `json:"repo" jsonschema:"the repository's whole name, as search gives it after repo=; it may have more than two parts"`
	Path      string `json:"path" jsonschema:"the file's path in the repository"`
	Ref       string `json:"ref,omitempty" jsonschema:"an indexed branch or tag; default the one that repo names after a colon, or else the default branch"`
	StartLine int    `json:"start_line,omitempty" jsonschema:"the first line to return, counting from 1; default 1"`
	EndLine   int    `json:"end_line,omitempty" jsonschema:"the last line to return; default 499 after start_line"`
	Snapshot  string `json:"snapshot,omitempty" jsonschema:"from a search in the last 5 minutes, to read the file as that search saw it; default the newest"`
}

func (t tools) readFile(ctx context.Context, _ *mcp.CallToolRequest, in readInput) (*mcp.CallToolResult, any, error) {
	first := cmp.Or(in.StartLine, 1)
	last := cmp.Or(in.EndLine, first+defaultLines-1)
	if first < 1 || last < first {
		return failure(errors.New("start_line must be 1 or more, and end_line no less than start_line"))
	}
	// No answer holds more lines than bytes. One line more than is shown tells whether the file goes on.
	last = first + min(last-first, maxAnswer)
	repo, err := t.nameAt(ctx, in.Repo, in.Ref, in.Snapshot)
	if err != nil {
		return failure(err)
	}
	file, err := openPath(in.Path, func(name string) (io.ReadCloser, error) {
		return t.client.FileLines(ctx, repo, name, in.Snapshot, api.FileRange{StartLine: first, EndLine: last + 1})
	})
	if err != nil {
		return failure(err)
	}
	defer file.Close()
	text, err := excerpt(bufio.NewReaderSize(file, maxLine), first, last)
	if err != nil {
		return failure(err)
	}
	// The gateway would count a read that is left unfinished as a client that gave up.
	_, _ = io.Copy(io.Discard, file)
	return answer(text)
}

// excerpt numbers a file's lines, which it is given from first on.
func excerpt(file *bufio.Reader, first, last int) (string, error) {
	var out strings.Builder
	for number := first; ; number++ {
		line, err := nextLine(file)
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

// nextLine reads a whole line, and returns as much of it as the reader's buffer holds.
func nextLine(file *bufio.Reader) (string, error) {
	start, err := file.ReadSlice('\n')
	line := strings.TrimSuffix(string(start), "\n")
	if errors.Is(err, bufio.ErrBufferFull) {
		line = strings.ToValidUTF8(line, "") + "… [the rest of this line is left out]"
	}
	for errors.Is(err, bufio.ErrBufferFull) {
		_, err = file.ReadSlice('\n')
	}
	if errors.Is(err, io.EOF) && line != "" {
		return line, nil
	}
	return line, err
}
