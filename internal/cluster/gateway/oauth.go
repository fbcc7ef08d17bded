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

// oauthRoutes are those of auth.Grants. Standards give their paths and forms, so they aren't part of Spur's API. /oauth/authorize is the web page's.
var oauthRoutes = []route{
	{"GET " + resourceMetadataPath, open, brief, (*Server).describeResource},
	{"GET /.well-known/oauth-authorization-server", open, brief, (*Server).describeIssuer},
	{"POST /oauth/register", open, brief, (*Server).registerClient},
	{"POST /oauth/token", open, brief, (*Server).redeemCode},
}

func (s *Server) describeResource(c *call) error {
	return c.answer(map[string]any{
		"resource": s.grants.MCPResource(), "resource_name": "Spur",
		"authorization_servers": []string{s.grants.Issuer()}, "bearer_methods_supported": []string{"header"},
	})
}

func (s *Server) describeIssuer(c *call) error {
	issuer := s.grants.Issuer()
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
		"client_id_metadata_document_supported":          len(s.cfg.Clients.Documents) > 0,
		"authorization_response_iss_parameter_supported": true,
	})
}

func (s *Server) registerClient(c *call) error {
	var asked auth.Client
	// Clients send many more fields, which a server is to ignore.
	if json.Unmarshal(c.body, &asked) != nil {
		return &auth.OAuthError{Code: "invalid_client_metadata", Description: "the body must be a JSON object with client_name and redirect_uris"}
	}
	id, client, err := s.grants.Register(asked)
	if err != nil {
		return err
	}
	return c.sendJSON(http.StatusCreated, map[string]any{
		"client_id": id, "client_name": client.Name, "redirect_uris": client.Redirects,
		"token_endpoint_auth_method": "none", "grant_types": []string{"authorization_code"}, "response_types": []string{"code"},
	})
}

// consent describes a program's request to the page, and takes the user's answer.
func (s *Server) consent(c *call) error {
	var req api.ConsentRequest
	if err := cmp.Or(s.requireProviderSession(c), c.decode(&req)); err != nil {
		return err
	}
	params, err := url.ParseQuery(req.Query)
	if err != nil {
		return api.Errorf(api.CodeInvalidRequest, "Begin again from the program.", "the program's link is malformed")
	}
	c.endTurn() // A client's document may be slow to come.
	grant, err := s.grants.Ask(c.r.Context(), params)
	if err != nil {
		return err
	}
	answer := api.Consent{Client: grant.ClientName, Redirect: grant.Redirect, URL: s.grants.Deny(*grant)}
	if !req.Allow {
		return c.answer(answer)
	}
	// The program would get this refusal too, but its user might never see it there.
	if _, err := s.roomForTokens(c); err != nil {
		return err
	}
	answer.URL = s.grants.Allow(*grant, c.who)
	return c.answer(answer)
}

func (s *Server) redeemCode(c *call) error {
	params, err := url.ParseQuery(string(c.body))
	if err != nil {
		return &auth.OAuthError{Code: "invalid_request", Description: "the body must be a form"}
	}
	grant, code, err := s.grants.Redeem(params)
	if err != nil {
		return err
	}
	c.who = grant.Giver(c.who.Address)
	if err := c.checkAuditShare(); err != nil {
		return err
	}
	works, err := s.auth.Works(c.r.Context(), c.who.Token)
	if !works {
		return cmp.Or(err, code.Refusal)
	}
	room, err := s.roomForTokens(c)
	if err != nil {
		return err
	}
	prefix := tokenPrefix
	if grant.Resource == s.grants.MCPResource() {
		prefix = auth.MCPTokenPrefix
	}
	token, row := newToken(prefix, grant.User, grantedTokenLife)
	row.Label, row.OwnLimit = grant.ClientName, room
	c.trail.made(row)
	if err := s.addOnce(c, code, row); err != nil {
		return err
	}
	return c.answer(map[string]any{"access_token": token, "token_type": "Bearer", "expires_in": int(grantedTokenLife.Seconds())})
}
