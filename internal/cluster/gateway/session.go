package gateway

import (
	"crypto/rand"
	"crypto/sha256"
	"crypto/sha512"
	"encoding/hex"
	"errors"
	"net/http"
	"strings"
	"time"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/cluster/catalog/state"
	"github.com/spur-search/spur/internal/wire"
)

const (
	cookieName = "spur_session"
	// sessionLife is the longest that a browser stays signed in. Its token may end sooner.
	sessionLife = 30 * 24 * time.Hour
)

// sessionCookie is "SECRET", "SECRET.admin.SEAL" or "SECRET.key.FINGERPRINT". It holds no token, so
// a copy is worth nothing once the session has ended. The catalog has a row for the hash of the
// whole text, and ends that with a token of its own. The last two forms let a gateway end it with
// the admin token, or with the key that signed a JWT.
//
// A browser sends a cookie to every port of a host, so a cookie reads only together with its session's
// id, which the page keeps where no other origin can see it. SECRET ends with the lock of that id.
type sessionCookie string

// noSession is the id of a page that isn't signed in.
const noSession = "none"

func lockOf(id string) string {
	sum := sha256.Sum256([]byte("spur session id\x00" + id))
	return "-" + hex.EncodeToString(sum[:16])
}

func (cookie sessionCookie) opensWith(id string) bool {
	secret, _, _ := strings.Cut(string(cookie), ".")
	return strings.HasSuffix(secret, lockOf(id))
}

const (
	byAdmin = "admin"
	byKey   = "key"
)

// hash is of another kind than a token's, so that a cookie and a bearer token can't stand for each other.
func (cookie sessionCookie) hash() []byte {
	sum := sha512.Sum512_256([]byte(cookie))
	return sum[:]
}

// sessionCredentials checks what the catalog can't. It leaves a user's row to the request's own call to the catalog.
func (s *Server) sessionCredentials(c *call, cookie sessionCookie) (*wire.Credentials, error) {
	secret, rest, _ := strings.Cut(string(cookie), ".")
	kind, proof, _ := strings.Cut(rest, ".")
	row := &wire.Credentials{TokenHash: cookie.hash()}
	switch {
	case kind == "":
		return row, nil
	case kind == byKey && s.cfg.JWT != nil:
		published, err := s.cfg.JWT.keys.holds(c.r.Context(), proof)
		if err != nil {
			return nil, errKeysUnavailable()
		}
		if published {
			return row, nil
		}
	case kind == byAdmin && s.cfg.Admin.sealed(proof, secret):
		if _, err := s.whoIs(c, row); err != nil {
			return nil, err
		}
		return &wire.Credentials{Admin: true}, nil
	}
	return nil, api.Errorf(api.CodeUnauthenticated, "Sign in again.", "the session has ended")
}

func (s *Server) getSession(c *call) error {
	session, err := s.whoIs(c, c.caller)
	if err != nil {
		return err
	}
	return c.answer(session)
}

// session returns the cookie of the session that a request names, or "" if it is no one's. A browser's tabs share
// one cookie, so a request for any other session is refused: a tab that says "ada" could otherwise be answered as no one.
func (c *call) session() (sessionCookie, error) {
	id := c.r.URL.Query().Get("session")
	cookies := c.r.CookiesNamed(cookieName)
	if id == noSession || id == "" && len(cookies) == 0 {
		return "", nil
	}
	for _, sent := range cookies {
		if cookie := sessionCookie(sent.Value); cookie.opensWith(id) {
			return cookie, nil
		}
	}
	if id == "" {
		return "", api.Errorf(api.CodeUnauthenticated, "Pass the Spur-Session header of the sign-in as ?session=.", "a cookie alone reads nothing")
	}
	return "", api.Errorf(api.CodeUnauthenticated, "Load the page again.", "you have signed out, or signed in anew, since the page was loaded")
}

// signIn checks a token, and begins a session in place of any that the browser had.
func (s *Server) signIn(c *call) error {
	var req api.Token
	if err := c.decode(&req); err != nil {
		return err
	}
	link, verified, err := s.identifySigner(c, req.Token)
	if err != nil {
		return err
	}
	session, err := s.whoIs(c, c.caller)
	if err != nil {
		return err
	}
	if len(session.Push) > 0 {
		return state.ErrPushOnly()
	}
	if err := s.endSession(c); err != nil {
		return err
	}
	id := rand.Text()
	secret := rand.Text() + lockOf(id)
	cookie := sessionCookie(secret)
	row := &wire.AddToken{User: session.User, Parent: c.tokenHash[:], ExpiresMs: c.began.Add(sessionLife).UnixMilli(), LifeMs: sessionLife.Milliseconds()}
	switch {
	case session.Admin:
		cookie = sessionCookie(secret + "." + byAdmin + "." + adminSeal(c.tokenHash, secret))
	case verified != nil:
		cookie = sessionCookie(secret + "." + byKey + "." + s.cfg.JWT.keys.signerOf(verified.token))
		row.ExpiresMs = min(row.ExpiresMs, verified.expires.UnixMilli())
	}
	row.Hash = cookie.hash()
	add := &wire.Command{Kind: &wire.Command_AddToken{AddToken: row}}
	if link != nil {
		err = s.addOnce(c, link, add)
	} else {
		_, err = s.write(c, add)
	}
	if err != nil {
		return err
	}
	c.w.Header().Set("Spur-Session", id)
	c.setCookie(string(cookie), int(sessionLife.Seconds()))
	return c.answer(session)
}

// identifySigner is identifyToken for a sign-in, which also takes the code of a link.
func (s *Server) identifySigner(c *call, token string) (link *signInLink, verified *verifiedJWT, err error) {
	if strings.HasPrefix(token, linkPrefix) {
		link, err = s.identifyLink(c, token)
	} else {
		verified, err = s.identifyToken(c, token)
	}
	return link, verified, err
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
	cookie, err := c.r.Cookie(cookieName)
	if errors.Is(err, http.ErrNoCookie) {
		return nil
	}
	hash := sessionCookie(cookie.Value).hash()
	// Anyone can send a cookie, and only a live one is worth an entry in the log.
	_, err = s.whoIs(c, &wire.Credentials{TokenHash: hash})
	if api.HasCode(err, api.CodeUnauthenticated) {
		return nil
	}
	if err != nil {
		return err
	}
	_, err = s.write(c, &wire.Command{Kind: &wire.Command_RevokeTokens{RevokeTokens: &wire.RevokeTokens{Hash: hash}}})
	return err
}

func (c *call) clearCookie() { c.setCookie("", -1) }

func (c *call) setCookie(value string, seconds int) {
	http.SetCookie(c.w, &http.Cookie{
		Name: cookieName, Value: value, Path: "/api/", MaxAge: seconds, HttpOnly: true, SameSite: http.SameSiteStrictMode,
		Secure: c.r.TLS != nil || c.r.Header.Get("X-Forwarded-Proto") == "https",
	})
}
