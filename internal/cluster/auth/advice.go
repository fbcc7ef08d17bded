package auth

import (
	"fmt"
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
	return api.Errorf(api.CodeUnauthenticated, r.HowToGetToken(), "that looks like a code host's token, and Spur takes only its own")
}

// HowToGetToken is the hint for someone who has none.
func (r *Resolver) HowToGetToken() string {
	if r.cfg.Provider == nil {
		return "Ask Spur's admin for a token from 'spur token create'."
	}
	return fmt.Sprintf("Run 'spur login %[1]s', or make a token at %[1]s/tokens.", r.cfg.Provider.PublicURL())
}
