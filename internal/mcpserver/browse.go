package mcpserver

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/dustin/go-humanize/english"
	"github.com/modelcontextprotocol/go-sdk/mcp"

	"github.com/spur-search/spur/api"
)

const (
	listFolderDescription = `List one folder of a repository. Folders come first, and end in /. To find files by name at any depth, search for path: with names_only.`
)

type listFolderInput struct {
	Repo string `json:"repo" jsonschema:"the repository's whole name"`
	Path string `json:"path,omitempty" jsonschema:"the folder's path; default the top folder"`
}

func (t tools) listFolder(ctx context.Context, _ *mcp.CallToolRequest, in listFolderInput) (*mcp.CallToolResult, any, error) {
	if in.Path == "." {
		in.Path = ""
	}
	tree, err := t.client.Tree(ctx, in.Repo, in.Path, "")
	if err != nil {
		return failure(err)
	}
	// "folder" sorts after "file".
	slices.SortStableFunc(tree.Entries, func(a, b api.TreeEntry) int { return cmp.Compare(b.Type, a.Type) })
	var names strings.Builder
	listed := 0
	for _, entry := range tree.Entries {
		if names.Len() > maxAnswer {
			break
		}
		if entry.Type == api.EntryFolder {
			entry.Name += "/"
		}
		fmt.Fprintln(&names, quoteIfOdd(entry.Name))
		listed++
	}
	heading := english.Plural(listed, "entry", "entries") + ".\n"
	if tree.Truncated || listed < len(tree.Entries) {
		heading += "- There are more. Search for path: with names_only to find them.\n"
	}
	return answer(heading + names.String())
}

// quoteIfOdd quotes a name that could pass for another line of the answer.
func quoteIfOdd(name string) string {
	quoted := strconv.Quote(name)
	if quoted[1:len(quoted)-1] != name || strings.Contains(name, " ") {
		return quoted
	}
	return name
}
