package gateway

import (
	"cmp"
	"fmt"
	"net/http"
	"slices"
	"strings"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/base/limits"
)

// revisionParams are the names by which code hosts' APIs choose a revision.
var revisionParams = []string{"ref", "rev", "revision", "branch", "tag", "sha", "commit"}

// deletionParams are all that any DELETE takes.
var deletionParams = []string{"forget", "session"}

// checkParams refuses the unknown parameters that it would be harmful to ignore. One that names a revision would get another
// revision's text. And whatever one means on a deletion, it means less than deleting everything.
func (c *call) checkParams(route route) error {
	if c.r.URL.RawQuery == "" {
		return nil
	}
	for name := range c.r.URL.Query() {
		switch {
		case route.load == webPage && name == "commit":
			// The page's links record the commit that they were made at, and the page says so if it shows another.
		case slices.Contains(revisionParams, strings.ToLower(name)):
			return api.Errorf(api.CodeInvalidRequest, c.revisionHint(name), "a URL's parameter can't choose a branch, a tag or a commit, as %q would", name)
		case c.r.Method == http.MethodDelete && !slices.Contains(deletionParams, name):
			return api.Errorf(api.CodeInvalidRequest, "Check the parameters against docs/api.md. Nothing was deleted.", "a deletion takes no %.40q", name)
		}
	}
	return nil
}

// revisionHint shows the long names that one of revisionParams may have meant.
func (c *call) revisionHint(param string) string {
	query := c.r.URL.Query()
	repo, _ := api.SplitLongName(cmp.Or(query.Get("repo"), c.r.PathValue("name")))
	if limits.CheckRepoName(repo) != nil {
		repo = "owner/name"
	}
	ref := query.Get(param)
	if api.CheckRef(api.BranchPrefix+ref) != nil {
		ref = "NAME"
	}
	names := api.LongName(repo, api.BranchPrefix+ref) + " or " + api.LongName(repo, api.TagPrefix+ref)
	if api.CheckRef(ref) == nil {
		names = api.LongName(repo, ref)
	}
	return fmt.Sprintf("Put the ref in the repository's name, as %s. In a query, write ref:%s. Only snapshot= chooses an earlier commit.", names, ref)
}

// refuseConditions is for a push, which would otherwise overwrite what its sender meant to guard.
func (c *call) refuseConditions() error {
	for _, name := range []string{"If-Match", "If-None-Match"} {
		if c.r.Header.Get(name) != "" {
			return api.Errorf(api.CodeInvalidRequest, `Give "base" in the first line: the last acknowledged commit, or "" for none.`, "a push takes no %s", name)
		}
	}
	return nil
}
