package auth

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"crypto/sha512"
	"encoding/hex"
	"net/http"
	"strings"
	"time"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/wire"
)

const (
	// CookieName is that of a session's cookie.
	CookieName = "spur_session"
	// sessionLife is the longest that a token keeps a browser signed in. The token may end sooner.
	sessionLife = 30 * 24 * time.Hour
	// noSession is the id of a page that isn't signed in.
	noSession = "none"
)

// Cookie is "SECRET", "SECRET.admin.SEAL", "SECRET.key.FINGERPRINT" or "SECRET.provider.FINGERPRINT.NAME".
// It holds no token, so a copy is worth nothing once the session has ended. The catalog has a row for the hash of the
// whole text, and ends that with a token of its own. The last three forms let a gateway end it with
// the admin token, with the key that signed a JWT, or with a change of provider.
//
// A browser sends a cookie to every port of a host, so a cookie reads only together with its session's
// id, which the page keeps where no other origin can see it. SECRET ends with the lock of that id.
type Cookie string

// The kinds of cookie that a gateway checks before the catalog does.
const (
	byAdmin    = "admin"
	byKey      = "key"
	byProvider = "provider"
)

// LockOf returns the end of the SECRET of a cookie that reads together with a session's id.
func LockOf(id string) string {
	sum := sha256.Sum256([]byte("spur session id\x00" + id))
	return "-" + hex.EncodeToString(sum[:16])
}

func (cookie Cookie) opensWith(id string) bool {
	secret, _, _ := strings.Cut(string(cookie), ".")
	return strings.HasSuffix(secret, LockOf(id))
}

// Hash is of another kind than a token's, so that a cookie and a bearer token can't stand for each other.
func (cookie Cookie) Hash() TokenHash { return sha512.Sum512_256([]byte(cookie)) }

// cookieOf returns the cookie of the session that a request names, or "" if it is no one's. A browser's tabs share
// one cookie, so a request for any other session is refused: a tab that says "ada" could otherwise be answered as no one.
func cookieOf(req *http.Request) (Cookie, error) {
	id := req.URL.Query().Get("session")
	cookies := req.CookiesNamed(CookieName)
	if id == noSession || id == "" && len(cookies) == 0 {
		return "", nil
	}
	for _, sent := range cookies {
		if cookie := Cookie(sent.Value); cookie.opensWith(id) {
			return cookie, nil
		}
	}
	if id == "" {
		return "", api.Errorf(api.CodeUnauthenticated, "Pass the Spur-Session header of the sign-in as ?session=.", "a cookie alone reads nothing")
	}
	return "", api.Errorf(api.CodeUnauthenticated, "Load the page again.", "you have signed out, or signed in anew, since the page was loaded")
}

// ofCookie checks what the catalog can't. It leaves a user's row to the request's own call to the catalog.
func (r *Resolver) ofCookie(ctx context.Context, cookie Cookie) (Principal, error) {
	secret, rest, _ := strings.Cut(string(cookie), ".")
	kind, proof, _ := strings.Cut(rest, ".")
	who := r.ofRow(ByCookie, cookie.Hash())
	var holds bool
	var err error
	switch {
	case kind == "":
		holds = true
	case kind == byKey && r.cfg.JWT != nil:
		holds, err = r.cfg.JWT.keys.holds(ctx, proof)
		if err != nil {
			return who, errKeysUnavailable()
		}
	case kind == byProvider && r.cfg.Provider != nil:
		// The row vouches for the whole text, and so for the name.
		fingerprint, encodedName, _ := strings.Cut(proof, ".")
		name, _ := sealEncoding.DecodeString(encodedName)
		who.Name, who.SignedInAtProvider, who.Issuer = string(name), true, r.cfg.Provider.issuer
		holds = fingerprint == r.cfg.Provider.fingerprint
	case kind == byAdmin && r.cfg.Admin.sealed(proof, secret):
		who.Role = Admin
		holds, err = r.Works(ctx, who.Token)
		if err != nil {
			return who, err
		}
	}
	if !holds {
		return who, api.Errorf(api.CodeUnauthenticated, "Sign in again.", "the session has ended")
	}
	return who, nil
}

// Session is a sign-in that has passed every check. It works once the catalog has its Row.
type Session struct {
	// Who has signed in, with the proof that they gave for that.
	Who    Principal
	ID     string
	Cookie Cookie
	// Once is set if that proof may give only one session.
	Once *SingleUse

	// parent is the token with which the session ends. The catalog keeps only so many sessions of one parent.
	parent  TokenHash
	life    time.Duration
	expires time.Time
	// latestEndMs is the end of the JWT that gave it, or zero.
	latestEndMs int64
}

func newSession(who Principal, parent TokenHash, life time.Duration) *Session {
	id := rand.Text()
	return &Session{Who: who, ID: id, Cookie: Cookie(rand.Text() + LockOf(id)), parent: parent, life: life, expires: time.Now().Add(life)}
}

func newAdminSession(token TokenHash) *Session {
	session := newSession(Principal{Role: Admin, Proof: ByAdminToken, Token: token}, token, sessionLife)
	session.bind(byAdmin, adminSeal(token, string(session.Cookie)))
	return session
}

// bind adds to the cookie what ofCookie checks.
func (s *Session) bind(kind, proof string) { s.Cookie += Cookie("." + kind + "." + proof) }

// Row returns what the catalog keeps of the session.
func (s *Session) Row() *wire.AddToken {
	hash := s.Cookie.Hash()
	return &wire.AddToken{
		Hash: hash[:], User: s.Who.User, Parent: s.parent[:], ExpiresMs: s.expires.UnixMilli(), LifeMs: s.life.Milliseconds(), LatestEndMs: s.latestEndMs,
	}
}

// SessionOfToken checks a token, a JWT or the code of a link, for a gateway that has run since started.
func (r *Resolver) SessionOfToken(ctx context.Context, token string, started time.Time) (*Session, error) {
	if strings.HasPrefix(token, linkPrefix) {
		return r.sessionOfLink(ctx, token, started)
	}
	who, verified, err := r.ofToken(ctx, token)
	if err != nil {
		return nil, err
	}
	if who.OnlyMCP {
		return nil, ErrOnlyMCP()
	}
	if who.Role == Admin {
		return newAdminSession(who.Token), nil
	}
	who, err = r.Confirm(ctx, who)
	if err != nil {
		return nil, err
	}
	session := newSession(who, who.Token, sessionLife)
	if verified == nil {
		return session, nil
	}
	session.bind(byKey, r.cfg.JWT.keys.signerOf(verified.token))
	session.latestEndMs = verified.expires.UnixMilli()
	if verified.expires.Before(session.expires) {
		session.expires = verified.expires
	}
	return session, nil
}
