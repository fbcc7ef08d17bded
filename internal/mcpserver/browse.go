package mcpserver

import (
	"cmp"
	"context"
	"fmt"
	"path"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/dustin/go-humanize/english"
	"github.com/modelcontextprotocol/go-sdk/mcp"

	"github.com/spur-search/spur/api"
)

const (
	listReposDescription  = `List the repositories that the user may read. To find which of them hold some code, call count with by=repo.`
	listFolderDescription = `List one folder of a repository. Folders come first, and end in /. To find files by name at any depth, search for path: with names_only.`
)

// reposPerPage is about 1,000 tokens.
const reposPerPage = 100

type listReposInput struct {
	Owner  string `json:"owner,omitempty" jsonschema:"list only this owner's, as acme for acme/api"`
	Cursor string `json:"cursor,omitempty" jsonschema:"from an earlier answer, to get the next ones"`
}

func (t tools) listRepos(ctx context.Context, _ *mcp.CallToolRequest, in listReposInput) (*mcp.CallToolResult, any, error) {
	page, err := t.client.ReadablePage(ctx, in.Owner, in.Cursor, reposPerPage)
	if err != nil {
		return failure(err)
	}
	var out strings.Builder
	fmt.Fprintf(&out, "%s.\n", english.Plural(len(page.Repos), "repository", "repositories"))
	if page.Cursor != "" {
		fmt.Fprintf(&out, "- There are more. Give an owner, or repeat with cursor=%s\n", page.Cursor)
	}
	for _, repo := range page.Repos {
		fmt.Fprintln(&out, strings.Join(append([]string{repo.Name}, traits(repo)...), " "))
	}
	return answer(out.String())
}

func traits(repo api.Repo) (traits []string) {
	for trait, holds := range map[string]bool{
		"(private)": !repo.Public, "(fork)": repo.Fork, "(archived)": repo.Archived,
		"(not indexed)": repo.IndexedCommit == "", "(damaged)": repo.Damaged,
	} {
		if holds {
			traits = append(traits, trait)
		}
	}
	slices.Sort(traits)
	for _, topic := range repo.Topics {
		traits = append(traits, "topic:"+topic)
	}
	return traits
}

type listFolderInput struct {
	Repo string `json:"repo" jsonschema:"the repository's whole name"`
	Path string `json:"path,omitempty" jsonschema:"the folder's path; default the top folder"`
	Ref  string `json:"ref,omitempty" jsonschema:"an indexed branch or tag; default the one that repo names after a colon, or else the default branch"`
}

func (t tools) listFolder(ctx context.Context, _ *mcp.CallToolRequest, in listFolderInput) (*mcp.CallToolResult, any, error) {
	repo, err := t.nameAt(ctx, in.Repo, in.Ref, "")
	if err != nil {
		return failure(err)
	}
	tree, err := openPath(in.Path, func(name string) (*api.Tree, error) { return t.client.Tree(ctx, repo, name, "") })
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
		name := api.DecodePath(entry.Name, entry.NameBase64)
		if entry.Type == api.EntryFolder {
			name += "/"
		}
		fmt.Fprintln(&names, quoteIfOdd(name))
		listed++
	}
	heading := english.Plural(listed, "entry", "entries") + ".\n"
	if tree.Truncated || listed < len(tree.Entries) {
		heading += "- There are more. Search for path: with names_only to find them.\n"
	}
	return answer(heading + names.String())
}

// openPath accepts /src, ./src and . as agents write them. What looks like an escape is taken for one only if nothing has that very name.
func openPath[T any](given string, open func(name string) (T, error)) (T, error) {
	name := path.Clean("/" + given)[1:]
	opened, err := open(name)
	if raw := withRawBytes(name); raw != name && api.HasCode(err, api.CodeNotFound) {
		return open(raw)
	}
	return opened, err
}

var highByte = regexp.MustCompile(`\\x[89a-f][0-9a-f]`)

// withRawBytes undoes the escapes by which answers show a path that isn't UTF-8, since JSON can't carry it. Any other path stays as it is.
func withRawBytes(name string) string {
	raw := highByte.ReplaceAllStringFunc(name, func(escape string) string {
		unquoted, _ := strconv.Unquote(`"` + escape + `"`) // The pattern admits only valid escapes.
		return unquoted
	})
	if utf8.ValidString(raw) {
		return name
	}
	return raw
}

// quoteIfOdd quotes a name that could pass for another line of the answer.
func quoteIfOdd(name string) string {
	quoted := strconv.Quote(name)
	if quoted[1:len(quoted)-1] != name || strings.Contains(name, " ") {
		return quoted
	}
	return name
}
