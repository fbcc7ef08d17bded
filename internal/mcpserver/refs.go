package mcpserver

import (
	"context"
	"fmt"
	"strings"

	"github.com/dustin/go-humanize/english"
	"github.com/modelcontextprotocol/go-sdk/mcp"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/base/terminal"
)

const listRefsDescription = `List the branches and tags of a repository that are indexed, with their commits. Others may exist on the code host. ` +
	`To find which of them hold some code, call count with by=ref and a query that has ref:*.`

type listRefsInput struct {
	Repo string `json:"repo" jsonschema:"the repository's whole name"`
}

func (t tools) listRefs(ctx context.Context, _ *mcp.CallToolRequest, in listRefsInput) (*mcp.CallToolResult, any, error) {
	repo, _ := api.SplitLongName(in.Repo)
	list, err := t.client.Refs(ctx, repo, "")
	if err != nil {
		return failure(err)
	}
	var out strings.Builder
	fmt.Fprintf(&out, "%s indexed beside the default branch", english.Plural(len(list.Refs), "ref is", "refs are"))
	if list.Branch != "" {
		out.WriteString(", " + terminal.Safe(list.Branch))
	}
	out.WriteString(".\n")
	for i, ref := range list.Refs {
		if out.Len() > maxAnswer {
			fmt.Fprintf(&out, "- %d more are left out. To list some, call count with by=ref and a glob in ref:.\n", len(list.Refs)-i)
			break
		}
		fmt.Fprintln(&out, terminal.Safe(ref.Ref+" "+stateOf(ref)))
	}
	return answer(out.String())
}

func stateOf(ref api.Ref) string {
	switch {
	case ref.Damaged:
		return "(damaged)"
	case ref.IndexedCommit == "":
		return "(not indexed yet)"
	}
	return fmt.Sprintf("%.12s", ref.IndexedCommit)
}

// nameAt returns the name under which a repository's ref is read. The ref may be short, as in a query. With none, the name stays as it is.
func (t tools) nameAt(ctx context.Context, name, ref, snapshot string) (string, error) {
	repo, _ := api.SplitLongName(name)
	switch ref {
	case "":
		return name, nil
	case "HEAD":
		return repo, nil
	}
	list, err := t.client.Refs(ctx, repo, snapshot)
	if err != nil {
		return "", err
	}
	var found []string
	for _, listed := range list.Refs {
		if listed.Ref == ref {
			return listed.Name, nil
		}
		if api.ShortRef(listed.Ref) == ref {
			found = append(found, listed.Ref)
		}
	}
	switch {
	case len(found) == 1:
		return api.LongName(repo, found[0]), nil
	case len(found) > 1:
		return "", api.Errorf(api.CodeInvalidRequest, "Give "+strings.Join(found, " or ")+".", "%q is both a branch and a tag", ref)
	case list.Branch != "" && strings.TrimPrefix(ref, api.BranchPrefix) == list.Branch:
		return repo, nil
	}
	return "", api.Errorf(api.CodeNotFound, "Call list_refs for those that are.", "no branch or tag %.80q of %s is indexed", ref, repo)
}
