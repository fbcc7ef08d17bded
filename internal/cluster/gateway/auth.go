package gateway

import (
	"net/http"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/cluster/admit"
	"github.com/spur-search/spur/internal/cluster/auth"
	"github.com/spur-search/spur/internal/cluster/catalog/state/identity"
)

// endOwnToken is the route by which any token can end itself.
const endOwnToken = "DELETE /api/v1/me/tokens"

// authorize refuses a caller that the route isn't for.
func (d *door) authorize(c *call, route route) (err error) {
	allowed, atMCP := route.who, route.pattern == mcpPath
	// MCP refuses every request from another site's page. The check alone would let a GET pass.
	if atMCP && d.origins.Check(&http.Request{Method: http.MethodPost, Host: c.r.Host, URL: c.r.URL, Header: c.r.Header}) != nil {
		return api.Errorf(api.CodeForbidden, "Call /mcp from a program, which sends no Origin header.", "the request comes from another site")
	}
	// A bearer token is never sent by a browser on its own. All else may be another site's doing.
	if (allowed == open || c.who.Proof == auth.ByCookie) && d.origins.Check(c.r) != nil {
		return api.Errorf(api.CodeForbidden, "Call the API from Spur's own page, or with a bearer token.", "the request comes from another site")
	}
	if c.who.OnlyMCP && !atMCP && c.outer == nil && route.pattern != endOwnToken {
		return auth.ErrOnlyMCP()
	}
	// The tools pass on only a bearer token, so they would answer as to nobody.
	if route.load == toolCall && c.who.Proof == auth.ByCookie {
		c.who.Proof = auth.NoProof // The session is good, so the refusal must not clear its cookie.
		return api.Errorf(api.CodeUnauthenticated, d.auth.HowToGetToken(), "%.100s takes a bearer token, and no cookie", c.r.URL.Path)
	}
	// Only a 401 makes an agent offer its user a sign-in.
	needsUser := allowed == readers && d.cfg.RequireSignIn || atMCP && d.grants != nil
	if needsUser && c.who.Role == auth.Anonymous {
		return api.Errorf(api.CodeUnauthenticated, d.auth.HowToGetToken(), "this server answers only those who are signed in")
	}
	if allowed < adminReader {
		return nil
	}
	c.who, err = d.auth.Confirm(c.r.Context(), c.who)
	if err != nil {
		return err
	}
	switch c.who.Role {
	case auth.Admin:
		if allowed == adminReader || c.who.Writes() {
			return nil
		}
		return api.Errorf(api.CodeForbidden, "Send the admin token as a bearer token.", "a session can only read")
	case auth.Pusher:
		if allowed == pushers && c.who.Writes() {
			return nil
		}
		return identity.ErrPushOnly()
	case auth.Reader:
		return api.Errorf(api.CodeForbidden, "Ask the code host's admin to do it.", "only the admin may make this call")
	}
	return api.Errorf(api.CodeUnauthenticated, auth.TokenHint, "this call needs the admin token")
}

// accountOf returns whom a principal's work belongs to.
func accountOf(who auth.Principal) admit.Caller {
	if who.Role == auth.Pusher {
		return admit.Caller{Kind: admit.Pusher, Name: who.User}
	}
	return admit.CallerOf(who.Credentials())
}
