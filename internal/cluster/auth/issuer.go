package auth

import (
	"strings"

	"github.com/spur-search/spur/api"
)

// PlainURL gives the usual ways of writing a host's or a provider's address one form.
func PlainURL(address string) string { return strings.ToLower(strings.TrimRight(address, "/")) }

// IssuerOf returns the provider whose ids name the users of a pass. It refuses a pass whose names would mean other people here.
func (r *Resolver) IssuerOf(pass api.PassRequest) (string, error) {
	p, host := r.cfg.Provider, PlainURL(pass.Host)
	switch {
	case p == nil && pass.Linked:
		return "", api.Errorf(api.CodeInvalidRequest, "Give the gateways --sign-in oidc, or leave out --link-provider.", "this gateway has no provider to link accounts to")
	case p == nil:
		return host, nil
	case host == "":
	case p.cfg.Kind == OIDC && !pass.Linked:
		return "", api.Errorf(api.CodeInvalidRequest, "Give 'spur sync' --link-provider, or have users sign in at the code host.",
			"users sign in at %s, which doesn't know them by the code host's ids", p.cfg.URL)
	case p.cfg.Kind != OIDC && pass.Linked:
		return "", api.Errorf(api.CodeInvalidRequest, "Leave out --link-provider.", "users sign in at the code host, which knows them by its own ids")
	case p.cfg.Kind != OIDC && host != p.issuer:
		return "", api.Errorf(api.CodeInvalidRequest, "Give 'spur sync' the address that the gateways have as --sign-in-url.",
			"users sign in at %s, so the permissions of %.200q may be those of other people", p.cfg.URL, host)
	}
	return p.issuer, nil
}
