package auth

import (
	"regexp"
	"strings"

	"github.com/spur-search/spur/api"
)

// hostToken matches the personal and OAuth tokens of GitHub, GitLab and Gitea.
var hostToken = regexp.MustCompile(`^(gh[pous]_|github_pat_|glpat-|[0-9a-f]{40}$)`)

// Advise replaces the refusal of what is probably a code host's token by one that says how to get Spur's. It returns any other error as it is.
func (r *Resolver) Advise(err error, token string) error {
	if !api.HasCode(err, api.CodeUnauthenticated) || !hostToken.MatchString(strings.TrimSpace(token)) {
		return err
	}
	hint := "Ask Spur's admin for a token from 'spur token create'."
	if r.cfg.Provider != nil {
		hint = "Make one at " + r.cfg.Provider.PublicURL() + "/tokens."
	}
	return api.Errorf(api.CodeUnauthenticated, hint, "that looks like a code host's token, and Spur takes only its own")
}
