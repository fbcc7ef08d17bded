package mcpserver

import (
	"cmp"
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
	names := namesOfRefs(repo, list)
	if name, isWhole := names[ref]; isWhole {
		return name, nil
	}
	branch, tag := names[api.BranchPrefix+ref], names[api.TagPrefix+ref]
	switch {
	case branch != "" && tag != "":
		return "", api.Errorf(api.CodeInvalidRequest, "Give "+api.BranchPrefix+ref+" or "+api.TagPrefix+ref+".", "%q is both a branch and a tag", ref)
	case branch != "" || tag != "":
		return cmp.Or(branch, tag), nil
	case snapshot != "":
		return "", api.Errorf(api.CodeNotFound, "It may since have been deleted, or have become the default branch. Try without the snapshot, or call list_refs.",
			"no branch or tag %.80q of %s can be read at that snapshot", ref, repo)
	}
	return "", api.Errorf(api.CodeNotFound, "Call list_refs for those that are.", "no branch or tag %.80q of %s is indexed", ref, repo)
}

// namesOfRefs maps each ref in full, the default branch's too, to the name under which it is read.
// A pushed ref takes the default branch's name, as in a query, but only once it is indexed.
func namesOfRefs(repo string, list *api.RefList) map[string]string {
	names := map[string]string{}
	if list.Branch != "" {
		names[api.BranchPrefix+list.Branch] = repo
	}
	for _, listed := range list.Refs {
		if names[listed.Ref] == "" || listed.IndexedCommit != "" {
			names[listed.Ref] = api.LongName(repo, listed.Ref)
		}
	}
	return names
}
