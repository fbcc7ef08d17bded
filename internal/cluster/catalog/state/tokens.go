package state

import (
	"slices"
	"time"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/wire"
)

// tokenGrace keeps an expired token's row, so that a leader whose clock is
// wrong by less than this deletes no live token.
const tokenGrace = 24 * time.Hour

func tokenKeys(token *wire.AddToken) []key {
	return []key{
		in(tableToken).raw(token.Hash),
		in(tableUserToken).text(token.User).raw(token.Hash),
		in(tableExpiry).epoch(uint64(token.ExpiresMs)).raw(token.Hash),
	}
}

func (t *txn) addToken(token *wire.AddToken) {
	if t.since(2) {
		token.Epoch = t.meta.Epoch
	}
	keys := tokenKeys(token)
	t.put(keys[0], token)
	for _, index := range keys[1:] {
		t.set(index, token.Hash)
	}
}

func (t *txn) dropToken(hash []byte) {
	token := &wire.AddToken{}
	if t.get(in(tableToken).raw(hash), token) {
		for _, k := range tokenKeys(token) {
			t.delete(k)
		}
	}
}

// revokeTokens spares a user's tokens that were added after askedAt, unless that is 0.
func (t *txn) revokeTokens(c *wire.RevokeTokens, askedAt uint64) {
	if len(c.Hash) > 0 {
		t.dropToken(c.Hash)
		return
	}
	for _, hash := range t.under(in(tableUserToken).text(c.User)) {
		token := &wire.AddToken{}
		t.get(in(tableToken).raw(hash), token)
		if askedAt == 0 || token.Epoch <= askedAt {
			t.dropToken(slices.Clone(hash))
		}
	}
}

func (t *txn) expireTokens() {
	before := max(0, t.batch.TimeMs-tokenGrace.Milliseconds())
	for _, hash := range t.between(in(tableExpiry), in(tableExpiry).epoch(uint64(before))) {
		t.dropToken(slices.Clone(hash))
	}
}

func (v *View) authenticate(c *wire.Credentials, at time.Time) (caller, error) {
	if len(c.GetTokenHash()) == 0 {
		return caller{admin: c.GetAdmin(), user: c.GetUser()}, nil
	}
	token := &wire.AddToken{}
	if !v.get(in(tableToken).raw(c.TokenHash), token) || at.UnixMilli() >= token.ExpiresMs {
		return caller{}, api.Errorf(api.CodeUnauthenticated, "Ask the code host for a new token.", "the token is unknown or has expired")
	}
	return caller{user: token.User}, nil
}
