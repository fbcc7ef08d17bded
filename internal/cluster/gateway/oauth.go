package gateway

import (
	"cmp"
	"net/http"
	"net/url"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/cluster/auth"
)

const (
	resourceMetadataPath = "/.well-known/oauth-protected-resource/mcp"
	// grantedTokenLife is how often a program sends its user to consent again, since nothing refreshes its token.
	grantedTokenLife = 30 * 24 * time.Hour
)

// oauthRoutes returns those of auth.Grants. Standards give their paths and forms, so they aren't part of Spur's API. /oauth/authorize is the web page's.
func (a *accounts) oauthRoutes() []route {
	return []route{
		{"GET " + resourceMetadataPath, open, brief, a.describeResource},
		{"GET /.well-known/oauth-authorization-server", open, brief, a.describeIssuer},
		{"POST /oauth/register", open, brief, a.registerClient},
		{"POST /oauth/token", open, brief, a.redeemCode},
	}
}

func (a *accounts) describeResource(c *call) error {
	return c.answer(map[string]any{
		"resource": a.grants.MCPResource(), "resource_name": "Spur",
		"authorization_servers": []string{a.grants.Issuer()}, "bearer_methods_supported": []string{"header"},
	})
}

func (a *accounts) describeIssuer(c *call) error {
	issuer := a.grants.Issuer()
	return c.answer(map[string]any{
		"issuer":                                issuer,
		"authorization_endpoint":                issuer + "/oauth/authorize",
		"token_endpoint":                        issuer + "/oauth/token",
		"registration_endpoint":                 issuer + "/oauth/register",
		"response_types_supported":              []string{"code"},
		"grant_types_supported":                 []string{"authorization_code"},
		"code_challenge_methods_supported":      []string{"S256"},
		"token_endpoint_auth_methods_supported": []string{"none"},
		// A client that has a document prefers it to registering, and would be refused if none is listed.
		"client_id_metadata_document_supported":          len(a.cfg.Clients.Documents) > 0,
		"authorization_response_iss_parameter_supported": true,
	})
}

func (a *accounts) registerClient(c *call) error {
	var asked auth.Client
	// Clients send many more fields, which a server is to ignore.
	if json.Unmarshal(c.body, &asked) != nil {
		return &auth.OAuthError{Code: "invalid_client_metadata", Description: "the body must be a JSON object with client_name and redirect_uris"}
	}
	id, client, err := a.grants.Register(asked)
	if err != nil {
		return err
	}
	return c.sendJSON(http.StatusCreated, map[string]any{
		"client_id": id, "client_name": client.Name, "redirect_uris": client.Redirects,
		"token_endpoint_auth_method": "none", "grant_types": []string{"authorization_code"}, "response_types": []string{"code"},
	})
}

// consent describes a program's request to the page, and takes the user's answer.
func (a *accounts) consent(c *call) error {
	var req api.ConsentRequest
	if err := cmp.Or(a.requireProviderSession(c), c.decode(&req)); err != nil {
		return err
	}
	params, err := url.ParseQuery(req.Query)
	if err != nil {
		return api.Errorf(api.CodeInvalidRequest, "Begin again from the program.", "the program's link is malformed")
	}
	c.endTurn() // A client's document may be slow to come.
	grant, err := a.grants.Ask(c.r.Context(), params)
	if err != nil {
		return err
	}
	answer := api.Consent{Client: grant.ClientName, Redirect: grant.Redirect, URL: a.grants.Deny(*grant)}
	if !req.Allow {
		return c.answer(answer)
	}
	// The program would get this refusal too, but its user might never see it there.
	if _, err := a.roomForTokens(c); err != nil {
		return err
	}
	answer.URL = a.grants.Allow(*grant, c.who)
	return c.answer(answer)
}

func (a *accounts) redeemCode(c *call) error {
	params, err := url.ParseQuery(string(c.body))
	if err != nil {
		return &auth.OAuthError{Code: "invalid_request", Description: "the body must be a form"}
	}
	grant, code, err := a.grants.Redeem(params)
	if err != nil {
		return err
	}
	c.who = grant.Giver(c.who.Address)
	if err := c.checkAuditShare(); err != nil {
		return err
	}
	works, err := a.auth.Works(c.r.Context(), c.who.Token)
	if !works {
		return cmp.Or(err, code.Refusal)
	}
	room, err := a.roomForTokens(c)
	if err != nil {
		return err
	}
	prefix := tokenPrefix
	if grant.Resource == a.grants.MCPResource() {
		prefix = auth.MCPTokenPrefix
	}
	token, row := newToken(prefix, grant.User, grantedTokenLife)
	row.Label, row.OwnLimit = grant.ClientName, room
	c.trail.made(row)
	if err := a.addOnce(c, code, row); err != nil {
		return err
	}
	return c.answer(map[string]any{"access_token": token, "token_type": "Bearer", "expires_in": int(grantedTokenLife.Seconds())})
}
