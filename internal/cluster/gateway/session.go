package gateway

import (
	"crypto/sha256"
	"encoding/hex"
	"net/http"
	"strings"
	"time"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/cluster/catalog/state"
)

const (
	cookieName = "spur_session"
	// sessionLife is the longest that a browser stays signed in. Its token may end sooner.
	sessionLife = 30 * 24 * time.Hour
	// cookieBytes is what browsers keep of a cookie. They drop a longer one silently.
	cookieBytes = 4000
)

func (s *Server) getSession(c *call) error {
	session, err := s.whoIs(c, c.caller)
	if err != nil {
		return err
	}
	c.w.Header().Set("Spur-Session", c.sessionID())
	return c.answer(session)
}

// sessionID names the request's cookie without giving it away. It is "none" if there is no cookie.
func (c *call) sessionID() string {
	cookie, err := c.r.Cookie(cookieName)
	if err != nil {
		return "none"
	}
	sum := sha256.Sum256([]byte("spur session id\x00" + cookie.Value))
	return hex.EncodeToString(sum[:8])
}

// checkSession refuses a request whose session parameter names another session than its cookie.
// A browser's tabs share one cookie, so a tab that says "ada" could otherwise be answered as no one.
func (c *call) checkSession() error {
	if expected := c.r.URL.Query().Get("session"); expected != "" && expected != c.sessionID() {
		return api.Errorf(api.CodeUnauthenticated, "Load the page again.", "you have signed out, or signed in anew, since the page was loaded")
	}
	return nil
}

// signIn checks a token and puts it in a cookie. The token is checked again on every request.
func (s *Server) signIn(c *call) error {
	var req api.Token
	if err := c.decode(&req); err != nil {
		return err
	}
	value := strings.TrimSpace(req.Token)
	if len(value) > cookieBytes {
		return api.Errorf(api.CodeTooLarge, "Use a JWT with fewer claims.", "a cookie holds a token of at most %d bytes", cookieBytes)
	}
	caller, err := s.credentials(c.r, value)
	if err != nil {
		return err
	}
	session, err := s.whoIs(c, caller)
	if err != nil {
		return err
	}
	if len(session.Push) > 0 {
		return state.ErrPushOnly()
	}
	if session.Admin {
		value = adminCookie(sha256.Sum256([]byte(value)), c.began.Add(sessionLife).Unix())
	}
	c.setCookie(value, int(sessionLife.Seconds()))
	return c.answer(session)
}

func (s *Server) signOut(c *call) error {
	c.clearCookie()
	return c.answer(api.Session{})
}

func (c *call) clearCookie() { c.setCookie("", -1) }

func (c *call) setCookie(value string, seconds int) {
	http.SetCookie(c.w, &http.Cookie{
		Name: cookieName, Value: value, Path: "/api/", MaxAge: seconds, HttpOnly: true, SameSite: http.SameSiteStrictMode,
		Secure: c.r.TLS != nil || c.r.Header.Get("X-Forwarded-Proto") == "https",
	})
}
