package gateway

import (
	"net/http"
	"slices"
	"strings"

	"github.com/spur-search/spur/api"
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
			return api.Errorf(api.CodeInvalidRequest, "Leave it out to mean the whole repository, at its indexed commit. Only snapshot= chooses an earlier one.",
				"a URL can't choose a branch, a tag or a commit, as %q would", name)
		case c.r.Method == http.MethodDelete && !slices.Contains(deletionParams, name):
			return api.Errorf(api.CodeInvalidRequest, "Check the parameters against docs/api.md. Nothing was deleted.", "a deletion takes no %.40q", name)
		}
	}
	return nil
}
