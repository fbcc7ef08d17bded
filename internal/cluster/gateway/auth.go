package gateway

import (
	"errors"
	"strings"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/cluster/catalog/state"
	"github.com/spur-search/spur/internal/wire"
)

const tokenHint = `Send a current token as "Authorization: Bearer TOKEN", or sign in again.`

// authorize refuses a caller that the route isn't for.
func (s *Server) authorize(c *call, who audience) error {
	// A bearer token is never sent by a browser on its own. All else may be another site's doing.
	if (who == open || c.byCookie) && s.origins.Check(c.r) != nil {
		return api.Errorf(api.CodeForbidden, "Call the API from Spur's own page, or with a bearer token.", "the request comes from another site")
	}
	switch {
	case who == open || who == readers:
		return nil
	case c.caller.Admin && (who == adminReader || !c.byCookie):
		return nil
	case c.caller.Admin:
		return api.Errorf(api.CodeForbidden, "Send the admin token as a bearer token.", "a session can only read")
	}
	session, err := s.whoIs(c, c.caller)
	if err != nil {
		return err
	}
	if len(session.Push) > 0 {
		if who != pushers || c.byCookie {
			return state.ErrPushOnly()
		}
		c.pushOwners = session.Push
		return nil
	}
	if session.User == "" {
		return api.Errorf(api.CodeUnauthenticated, tokenHint, "this call needs the admin token")
	}
	return api.Errorf(api.CodeForbidden, "Ask the code host's admin to do it.", "only the admin may make this call")
}

func (s *Server) identify(c *call) (err error) {
	if header := c.r.Header["Authorization"]; len(header) > 0 {
		scheme, token, _ := strings.Cut(header[0], " ")
		if !strings.EqualFold(scheme, "Bearer") {
			return api.Errorf(api.CodeUnauthenticated, tokenHint, "the Authorization header holds no bearer token")
		}
		_, err = s.identifyToken(c, token)
		return err
	}
	// This refusal isn't by cookie, which would clear the other session's.
	cookie, err := c.session()
	if err != nil {
		return err
	}
	if cookie != "" {
		c.byCookie = true
		c.caller, err = s.sessionCredentials(c, cookie)
		return err
	}
	c.caller = &wire.Credentials{Address: addressOf(c.r, s.cfg.TrustedProxies)}
	return nil
}

// identifyToken sets c.caller. It checks the admin token, and a JWT, which it returns. Any other token is the catalog's to check.
func (s *Server) identifyToken(c *call, token string) (*verifiedJWT, error) {
	token = strings.TrimSpace(token)
	c.tokenHash = hashToken(token)
	switch {
	case s.cfg.Admin.has(c.tokenHash):
		c.caller = &wire.Credentials{Admin: true}
		return nil, nil
	case s.cfg.JWT == nil || strings.Count(token, ".") != 2:
		c.caller = &wire.Credentials{TokenHash: c.tokenHash[:]}
		return nil, nil
	}
	verified, err := s.cfg.JWT.verify(c.r.Context(), token)
	if errors.Is(err, errStaleKeys) {
		return nil, errKeysUnavailable()
	}
	if err != nil {
		return nil, api.Errorf(api.CodeUnauthenticated, tokenHint, "the JWT is refused: %.200s", err.Error())
	}
	c.caller = &wire.Credentials{User: verified.user}
	return verified, nil
}

// errKeysUnavailable is no 401, which would make a client drop a token or a cookie that may well be good.
func errKeysUnavailable() error {
	return api.Errorf(api.CodeUnavailable, "Try again shortly. There is no need to sign in again.", "the sign-in can't be checked, since %s", errStaleKeys.Error())
}

// confirmAdmin refuses a write whose admin token was withdrawn while the body arrived.
func (s *Server) confirmAdmin(c *call) error {
	if c.caller.GetAdmin() && !s.cfg.Admin.has(c.tokenHash) {
		return api.Errorf(api.CodeUnauthenticated, tokenHint, "the admin token was withdrawn during this request")
	}
	return nil
}

// whoIs has the catalog check a user's token, for a request that wouldn't otherwise ask it.
func (s *Server) whoIs(c *call, caller *wire.Credentials) (*api.Session, error) {
	if caller.TokenHash == nil {
		return &api.Session{User: caller.User, Admin: caller.Admin}, nil
	}
	ctx, cancel := c.briefly()
	defer cancel()
	begun, err := s.cfg.Catalog.Begin(ctx, &wire.BeginRequest{Credentials: caller})
	return &api.Session{User: begun.GetUser(), Push: begun.GetPushOwners()}, err
}
