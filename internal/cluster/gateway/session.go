package gateway

import (
	"errors"
	"net/http"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/cluster/auth"
	"github.com/spur-search/spur/internal/cluster/catalog/state"
	"github.com/spur-search/spur/internal/wire"
)

func (s *Server) getSession(c *call) error {
	who, err := s.auth.Confirm(c.r.Context(), c.who)
	if err != nil {
		return err
	}
	return c.answer(describeSession(who))
}

func describeSession(who auth.Principal) api.Session {
	return api.Session{User: who.User, Admin: who.Role == auth.Admin, Push: who.PushOwners}
}

// signIn checks a token, and begins a session in place of any that the browser had.
func (s *Server) signIn(c *call) error {
	var req api.Token
	if err := c.decode(&req); err != nil {
		return err
	}
	session, err := s.auth.SessionOfToken(c.r.Context(), req.Token, s.started)
	if err != nil {
		return err
	}
	if session.Who.Role == auth.Pusher {
		return state.ErrPushOnly()
	}
	c.who = session.Who // The writes fail if the token ends meanwhile.
	if err := s.endSession(c); err != nil {
		return err
	}
	row := session.Row()
	if session.Once != nil {
		err = s.addOnce(c, session.Once, row)
	} else {
		_, err = s.write(c, addTokenCommand(row))
	}
	if err != nil {
		return err
	}
	c.w.Header().Set("Spur-Session", session.ID)
	c.setCookie(string(session.Cookie), int(row.LifeMs/1000))
	return c.answer(describeSession(session.Who))
}

// signOut keeps the cookie if it fails, so that it can be tried again.
func (s *Server) signOut(c *call) error {
	if err := s.endSession(c); err != nil {
		return err
	}
	c.clearCookie()
	return c.answer(api.Session{})
}

// endSession ends the session of the request's cookie, if there is one.
func (s *Server) endSession(c *call) error {
	cookie, err := c.r.Cookie(auth.CookieName)
	if errors.Is(err, http.ErrNoCookie) {
		return nil
	}
	hash := auth.Cookie(cookie.Value).Hash()
	// Anyone can send a cookie, and only a live one is worth an entry in the log.
	live, err := s.auth.Works(c.r.Context(), hash)
	if !live {
		return err
	}
	_, err = s.write(c, &wire.Command{Kind: &wire.Command_RevokeTokens{RevokeTokens: &wire.RevokeTokens{Hash: hash[:]}}})
	return err
}

func (c *call) clearCookie() { c.setCookie("", -1) }

func (c *call) setCookie(value string, seconds int) {
	http.SetCookie(c.w, &http.Cookie{
		Name: auth.CookieName, Value: value, Path: "/api/", MaxAge: seconds, HttpOnly: true, SameSite: http.SameSiteStrictMode,
		Secure: c.r.TLS != nil || c.r.Header.Get("X-Forwarded-Proto") == "https",
	})
}
