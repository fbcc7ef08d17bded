package gateway

import (
	"cmp"
	"slices"
	"time"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/base/limits"
	"github.com/spur-search/spur/internal/cluster/auth"
	"github.com/spur-search/spur/internal/cluster/catalog/state/identity"
	"github.com/spur-search/spur/internal/wire"
)

// This file has the tokens that users make for themselves. Those are like the admin's tokens for them, and so can only read.

const (
	ownTokenDays, maxOwnTokenDays = 30, 90
	// listedOwnTokens is how many of a user's are enough to end their list.
	listedOwnTokens = 1000
)

// requireProviderSession refuses all but a browser whose user has signed in at the provider. If a token could lead to another, a leaked one would never end.
func (a *accounts) requireProviderSession(c *call) error {
	if _, err := a.auth.Confirm(c.r.Context(), c.who); err != nil {
		return err
	}
	const hint = "Sign in through the provider on Spur's web page, or ask the admin for a token."
	switch {
	case c.who.Role == auth.Anonymous:
		return api.Errorf(api.CodeUnauthenticated, hint, "this call needs a sign-in")
	case !c.who.SignedInAtProvider:
		return api.Errorf(api.CodeForbidden, hint, "only a user who has signed in through the provider can manage tokens")
	}
	return nil
}

// tokensOf returns those that read as a user. Of the thousands that only the admin could have made, it returns some, and says that there are more.
func (a *accounts) tokensOf(c *call, user string) (tokens []*wire.AddToken, more bool, err error) {
	ctx, cancel := c.briefly()
	defer cancel()
	// Sessions and expired tokens take up a page too, so even a few tokens may be spread over many.
	var after []byte
	for len(tokens) < listedOwnTokens {
		page, err := a.cfg.Catalog.ListTokens(ctx, &wire.ListTokensRequest{User: user, After: after})
		if err != nil {
			return nil, false, err
		}
		tokens = append(tokens, slices.DeleteFunc(page.Tokens, func(token *wire.AddToken) bool { return len(token.PushOwners) > 0 })...)
		if len(page.Next) == 0 {
			return tokens, false, nil
		}
		after = page.Next
	}
	return tokens, true, nil
}

// roomForTokens returns how many tokens of their own making the caller may have beside the admin's for them, unless they have no room left.
func (a *accounts) roomForTokens(c *call) (ownLimit uint32, _ error) {
	tokens, more, err := a.tokensOf(c, c.who.User)
	if more || len(tokens) >= limits.OwnTokens {
		return 0, identity.ErrTooManyTokens()
	}
	others := slices.DeleteFunc(tokens, func(token *wire.AddToken) bool { return token.OwnLimit > 0 })
	return uint32(limits.OwnTokens - len(others)), err
}

func (a *accounts) listOwnTokens(c *call) error {
	if err := a.requireProviderSession(c); err != nil {
		return err
	}
	tokens, _, err := a.tokensOf(c, c.who.User)
	if err != nil {
		return err
	}
	return c.answer(api.TokenList{Tokens: describeTokens(tokens)})
}

func (a *accounts) createOwnToken(c *call) error {
	var req api.OwnTokenRequest
	if err := cmp.Or(a.requireProviderSession(c), c.decode(&req)); err != nil {
		return err
	}
	if err := limits.CheckName("the token's label", req.Label); err != nil {
		return err
	}
	days := cmp.Or(req.Days, ownTokenDays)
	if days < 0 || days > maxOwnTokenDays {
		return api.Errorf(api.CodeInvalidRequest, "Ask the admin for a token that lasts longer.", "days must be between 1 and %d", maxOwnTokenDays)
	}
	room, err := a.roomForTokens(c)
	if err != nil {
		return err
	}
	token, row := newToken(tokenPrefix, c.who.User, time.Duration(days)*24*time.Hour)
	row.Label, row.OwnLimit = req.Label, room
	c.trail.made(row)
	return a.writer.submit(c, addTokenCommand(row), api.Token{Token: token})
}

// revokeOwnToken ends one of the caller's tokens. A token can end only itself.
func (a *accounts) revokeOwnToken(c *call) error {
	if c.who.Proof != auth.ByToken {
		if err := a.requireProviderSession(c); err != nil {
			return err
		}
	}
	revoke, err := a.revocationOf(c)
	if err != nil {
		return err
	}
	if revoke.User != "" {
		return api.Errorf(api.CodeInvalidRequest, `Send {"token": …} or {"id": …}.`, "only the admin can end all of a user's tokens")
	}
	if c.who.Proof == auth.ByToken && c.who.Token == auth.TokenHash(revoke.Hash) {
		// Only a live token is worth an entry in the log.
		owner, err := a.ownerOfSession(c, c.who.Token)
		if !owner.GetLive() {
			return cmp.Or[error](err, identity.ErrNoToken())
		}
		return a.revoke(c, revoke)
	}
	if c.who.Proof == auth.ByToken {
		return api.Errorf(api.CodeForbidden, "Revoke it on the page Tokens.", "a token can end only itself")
	}
	tokens, _, err := a.tokensOf(c, c.who.User)
	if err != nil {
		return err
	}
	if !slices.ContainsFunc(tokens, func(token *wire.AddToken) bool { return slices.Equal(token.Hash, revoke.Hash) }) {
		return c.answer(api.Revocation{})
	}
	return a.revoke(c, revoke)
}
