package gateway

import (
	"encoding/hex"
	"errors"
	"net/http"
	"time"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/cluster/audit"
	"github.com/spur-search/spur/internal/cluster/auth"
	"github.com/spur-search/spur/internal/cluster/catalog/state/identity"
	"github.com/spur-search/spur/internal/wire"
)

// accounts serves sign-ins, sessions and tokens, and the grants of tokens to programs.
type accounts struct {
	cfg  *Config
	auth *auth.Resolver
	// grants is nil unless users sign in at a provider.
	grants    *auth.Grants
	newTokens *tokenChecker
	writer    *writer
	started   time.Time
}

func (a *accounts) getSession(c *call) error {
	who, err := a.auth.Confirm(c.r.Context(), c.who)
	if err != nil {
		return err
	}
	return c.answer(a.describeSession(who))
}

func (a *accounts) describeSession(who auth.Principal) api.Session {
	session := api.Session{User: who.User, Name: who.Name, Admin: who.Role == auth.Admin, Push: who.PushOwners, SignInRequired: a.cfg.RequireSignIn}
	session.ByProvider = who.SignedInAtProvider
	if provider := a.cfg.Provider; provider != nil {
		session.SignIn = &api.SignInOffer{Provider: provider.Title(), PublicURL: provider.PublicURL()}
	}
	return session
}

func errNoProvider() error {
	return api.Errorf(api.CodeNotFound, "Ask Spur's admin for a token.", "this server has no provider to sign in at")
}

func (a *accounts) startSignIn(c *call) error {
	if a.cfg.Provider == nil {
		return errNoProvider()
	}
	c.endTurn() // A slow provider must hold up no search.
	begun, err := a.cfg.Provider.Begin(c.r.Context())
	if err != nil {
		return err
	}
	return c.answer(begun)
}

// checkSignIn returns the session that a request's token or code earns.
func (a *accounts) checkSignIn(c *call) (*auth.Session, error) {
	var req api.SignInRequest
	if err := c.decode(&req); err != nil {
		return nil, err
	}
	switch {
	case req == api.SignInRequest{Token: req.Token}:
		session, err := a.auth.SessionOfToken(c.r.Context(), req.Token, a.started)
		return session, a.auth.Advise(err, req.Token)
	case req.Token != "":
		return nil, api.Errorf(api.CodeInvalidRequest, "Send either token, or code, state and pending.", "the body has both a token and a provider's code")
	case a.cfg.Provider == nil:
		return nil, errNoProvider()
	}
	c.endTurn() // A slow provider must hold up no search.
	session, err := a.auth.SessionOfCode(c.r.Context(), req)
	if err != nil {
		return nil, err
	}
	// Every request would refuse someone who isn't on the roster. Refusing them now keeps strangers at a public host from adding rows.
	c.become(session.Who)
	_, err = a.auth.Confirm(c.r.Context(), c.who)
	return session, err
}

// become makes a request that came in as no one's that of whoever has signed in with it.
func (c *call) become(who auth.Principal) {
	who.Address = c.who.Address
	c.who = who
}

// signIn begins a session in place of any that the browser had.
func (a *accounts) signIn(c *call) error {
	session, err := a.checkSignIn(c)
	if err != nil {
		return err
	}
	if session.Who.Role == auth.Pusher {
		return identity.ErrPushOnly()
	}
	c.become(session.Who) // The writes fail if the token ends meanwhile.
	if err := c.checkAuditShare(); err != nil {
		return err
	}
	if err := a.endSession(c); err != nil {
		return err
	}
	row := session.Row()
	c.trail.made(row)
	if session.Once != nil {
		err = a.addOnce(c, session.Once, row)
	} else {
		_, err = a.writer.write(c, addTokenCommand(row))
	}
	if err != nil {
		return err
	}
	c.w.Header().Set("Spur-Session", session.ID)
	c.setCookie(string(session.Cookie), int(row.LifeMs/1000))
	return c.answer(a.describeSession(session.Who))
}

// signOut keeps the cookie if it fails, so that it can be tried again.
func (a *accounts) signOut(c *call) error {
	if err := a.endSession(c); err != nil {
		return err
	}
	c.clearCookie()
	return c.answer(api.Session{})
}

// endSession ends the session of the request's cookie, if there is one.
func (a *accounts) endSession(c *call) error {
	cookie, err := c.r.Cookie(auth.CookieName)
	if errors.Is(err, http.ErrNoCookie) {
		return nil
	}
	hash := auth.Cookie(cookie.Value).Hash()
	// Anyone can send a cookie, and only a live one is worth an entry in the log.
	owner, err := a.ownerOfSession(c, hash)
	if !owner.GetLive() {
		return err
	}
	c.trail.Token = &audit.Token{ID: hex.EncodeToString(hash[:]), User: owner.User}
	_, err = a.writer.write(c, &wire.Command{Kind: &wire.Command_RevokeTokens{RevokeTokens: &wire.RevokeTokens{Hash: hash[:]}}})
	return err
}

// ownerOfSession counts a session as live if it works, or would if its user were back on the roster, and the lease renewed.
func (a *accounts) ownerOfSession(c *call, hash auth.TokenHash) (*wire.TokenOwner, error) {
	who, err := a.auth.Confirm(c.r.Context(), auth.Principal{Role: auth.Unknown, Proof: auth.ByCookie, Token: hash})
	if !api.HasCode(err, api.CodeUnauthenticated) && !api.HasCode(err, wire.CodeLeaseEnded) {
		return &wire.TokenOwner{Live: err == nil, User: who.User}, err
	}
	ctx, cancel := c.briefly()
	defer cancel()
	return a.newTokens.ownerOf(ctx, hash[:])
}

func (c *call) clearCookie() { c.setCookie("", -1) }

func (c *call) setCookie(value string, seconds int) {
	http.SetCookie(c.w, &http.Cookie{
		Name: auth.CookieName, Value: value, Path: "/api/", MaxAge: seconds, HttpOnly: true, SameSite: http.SameSiteStrictMode,
		Secure: c.isSecure(),
	})
}

// isSecure reports whether the client has come by HTTPS.
func (c *call) isSecure() bool {
	return c.behindTLS || c.r.TLS != nil || c.r.Header.Get("X-Forwarded-Proto") == "https"
}

// site returns the URL at which the client has reached Spur. The door has checked its host.
func (c *call) site() string {
	if c.isSecure() {
		return "https://" + c.r.Host
	}
	return "http://" + c.r.Host
}
