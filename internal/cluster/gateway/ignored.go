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

// intake is what a route reads of a request, besides its path. A caller who sends more means something else than the route would do.
type intake struct {
	body bool
	// params are those of a route that isn't a GET. Each also takes the session's id.
	params []string
	// conditions are If-Match and If-None-Match.
	conditions bool
}

// intakes has the routes that differ from what intakeOf says of their method. A test holds both to api/openapi.yaml.
var intakes = map[string]intake{
	"POST /api/v1/push":               {body: true, params: []string{"wait"}},
	"PUT /api/v1/repos/{name...}":     {body: true, conditions: true},
	"PATCH /api/v1/repos/{name...}":   {body: true, conditions: true},
	"DELETE /api/v1/repos/{name...}":  {params: []string{"forget"}, conditions: true},
	"PUT /api/v1/teams/{name...}":     {body: true, conditions: true},
	"PATCH /api/v1/teams/{name...}":   {body: true, conditions: true},
	"DELETE /api/v1/tokens":           {body: true},
	"DELETE /api/v1/me/tokens":        {body: true},
	"POST /api/v1/permissions/finish": {},
	"POST /api/v1/session/start":      {},
	"POST /api/v1/upgrade/finish":     {},
	"POST /api/v1/etcd/move":          {},
}

func intakeOf(pattern string) intake {
	if listed, isListed := intakes[pattern]; isListed {
		return listed
	}
	method, _, _ := strings.Cut(pattern, " ")
	return intake{body: method != http.MethodGet && method != http.MethodDelete}
}

// checkNothingIgnored refuses a request of which its route would pass over a part. Whatever that part means on a deletion, it means less than
// deleting everything. Only a GET may have unknown parameters, which links gather, and headers that ask for a cached copy.
func (c *call) checkNothingIgnored(route route) error {
	if err := c.checkNoRevision(route); err != nil {
		return err
	}
	method, path, _ := strings.Cut(route.pattern, " ")
	if !strings.HasPrefix(path, "/api/v1/") {
		return nil
	}
	const hint = "Check the request against docs/api.md. Nothing was changed."
	takes := intakeOf(route.pattern)
	if !takes.body && c.decode(&struct{}{}) != nil {
		return api.Errorf(api.CodeInvalidRequest, hint, "this %s takes no body", method)
	}
	if method == http.MethodGet {
		return nil
	}
	params := c.params()
	for name := range params.Values {
		if name != "session" && !slices.Contains(takes.params, name) {
			return api.Errorf(api.CodeInvalidRequest, hint, "this %s takes no %.40q in its URL", method, name)
		}
	}
	if params.err != nil || takes.conditions {
		return params.err
	}
	for _, name := range []string{"If-Match", "If-None-Match"} {
		if c.r.Header.Get(name) != "" {
			return api.Errorf(api.CodeInvalidRequest, `Only repositories and teams have versions. A push gives "base" in its first line: the last acknowledged commit, or "" for none.`,
				"this %s takes no %s", method, name)
		}
	}
	return nil
}

// checkNoRevision refuses a parameter that names a revision, since the request would get another revision's text.
func (c *call) checkNoRevision(route route) error {
	if c.r.URL.RawQuery == "" {
		return nil
	}
	for name := range c.r.URL.Query() {
		// The page's links record the commit that they were made at, and the page says so if it shows another.
		isPagesOwn := route.load == webPage && name == "commit"
		if !isPagesOwn && slices.Contains(revisionParams, strings.ToLower(name)) {
			return api.Errorf(api.CodeInvalidRequest, c.revisionHint(name), "a URL's parameter can't choose a branch, a tag or a commit, as %q would", name)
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
