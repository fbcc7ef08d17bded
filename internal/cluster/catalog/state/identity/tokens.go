package identity

import (
	"cmp"
	"slices"
	"time"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/base/limits"
	"github.com/spur-search/spur/internal/cluster/catalog/state/fold"
	"github.com/spur-search/spur/internal/cluster/catalog/state/rows"
	"github.com/spur-search/spur/internal/wire"
)

// TokenGrace keeps an expired token's row, so that a leader whose clock is
// wrong by less than this deletes no live token.
const TokenGrace = 24 * time.Hour

func tokenKeys(token *wire.AddToken) []rows.Key {
	keys := []rows.Key{
		rows.In(rows.TableToken).Raw(token.Hash),
		rows.In(rows.TableUserToken).Text(token.User).Raw(token.Hash),
		rows.In(rows.TableExpiry).Epoch(uint64(cmp.Or(token.SpentMs, token.ExpiresMs))).Raw(token.Hash),
	}
	if isSession(token) {
		keys = append(keys, sessionsOf(token.Parent).Epoch(token.Epoch).Raw(token.Hash))
	}
	if token.OwnLimit > 0 {
		keys = append(keys, ownTokensOf(token.User).Raw(token.Hash))
	}
	return keys
}

// ownTokensOf lists the tokens that a user has made, apart from their sessions, which may be a hundred times as many.
func ownTokensOf(user string) rows.Key { return rows.In(rows.TableOwnToken).Text(user) }

// AddToken adds a token, unless its user has made too many. Only here can requests that overlap be counted.
func (t *Txn) AddToken(token *wire.AddToken) *api.Error {
	if token.OwnLimit > 0 && t.countOwnTokens(token.User) >= token.OwnLimit {
		return ErrTooManyTokens()
	}
	t.storeToken(token)
	return nil
}

func (t *Txn) countOwnTokens(user string) (count uint32) {
	for _, hash := range t.rows.Under(ownTokensOf(user)) {
		if t.LiveToken(hash) != nil {
			count++
		}
	}
	return count
}

// ErrTooManyTokens refuses a user one more token of their own.
func ErrTooManyTokens() *api.Error {
	return api.Errorf(api.CodeTooLarge, "Revoke some on the page Tokens.", "a user may have at most %d tokens", limits.OwnTokens)
}

func (t *Txn) storeToken(token *wire.AddToken) {
	token.Epoch = t.meta.Epoch
	if token.LifeMs > 0 {
		token.SpentMs = t.meta.LogTimeMs() + token.LifeMs
	}
	if isSession(token) {
		t.admitSession(token)
	}
	keys := tokenKeys(token)
	t.rows.Put(keys[0], token)
	for _, index := range keys[1:] {
		t.rows.Set(index, token.Hash)
	}
}

func (t *Txn) dropToken(hash []byte) {
	token := &wire.AddToken{}
	if t.rows.Get(rows.In(rows.TableToken).Raw(hash), token) {
		for _, k := range tokenKeys(token) {
			t.rows.Delete(k)
		}
		for _, session := range t.sessions(hash) {
			t.dropToken(session)
		}
	}
}

// RevokeTokens ends one token, or all tokens of a user. It spares the user's tokens that were added after the epoch
// askedAt, unless askedAt is 0.
func (t *Txn) RevokeTokens(c *wire.RevokeTokens, askedAt uint64, result *wire.Result) {
	end := func(hash []byte) {
		token := t.LiveToken(hash)
		if token != nil && !isSession(token) {
			result.TokensEnded++
		}
		t.dropToken(hash)
	}
	if len(c.Hash) > 0 {
		end(c.Hash)
		return
	}
	for _, hash := range t.rows.Under(rows.In(rows.TableUserToken).Text(c.User)) {
		token := &wire.AddToken{}
		t.rows.Get(rows.In(rows.TableToken).Raw(hash), token)
		if askedAt == 0 || token.Epoch <= askedAt {
			end(slices.Clone(hash))
		}
	}
}

// MaxExpired keeps an entry to a few milliseconds when many tokens expire together.
const MaxExpired = 100

// ExpireTokens drops up to limit of the tokens that had long expired at a time.
func (t *Txn) ExpireTokens(atMs int64, limit int) {
	before := max(0, atMs-TokenGrace.Milliseconds())
	expired := 0
	for _, hash := range t.rows.Between(rows.In(rows.TableExpiry), rows.In(rows.TableExpiry).Epoch(uint64(before))) {
		if expired == limit {
			return
		}
		expired++
		t.dropToken(slices.Clone(hash))
	}
}

// ListTokens returns the next page of live tokens, in the order of their hashes. It leaves out sessions.
func (v *View) ListTokens(req *wire.ListTokensRequest, at time.Time) *wire.ListTokensResponse {
	table := rows.In(rows.TableToken)
	if req.User != "" {
		table = rows.In(rows.TableUserToken).Text(req.User)
	}
	first := table
	if len(req.After) > 0 {
		first = table.Raw(req.After).End()
	}
	resp := &wire.ListTokensResponse{}
	read := 0
	for k := range v.rows.Between(first, table.End()) {
		hash := k[len(table):]
		if token := v.workingToken(hash, at); token != nil && !isSession(token) {
			resp.Tokens = append(resp.Tokens, token)
		}
		read++
		if read == fold.MaxListed {
			resp.Next = slices.Clone(hash)
			break
		}
	}
	return resp
}

// TokenAt returns nil for a token that is unknown, has expired, or was ended by a recovery or a reset of permissions.
func (v *View) TokenAt(hash []byte, at time.Time) *wire.AddToken {
	token := &wire.AddToken{}
	if !v.rows.Get(rows.In(rows.TableToken).Raw(hash), token) || at.UnixMilli() >= token.ExpiresMs || !v.KeepsTokensOf(token.User, token.Epoch) {
		return nil
	}
	return token
}

// workingToken is TokenAt for a request. A token also ends once the log has aged by its life, whatever any clock has said.
func (v *View) workingToken(hash []byte, at time.Time) *wire.AddToken {
	token := v.TokenAt(hash, at)
	if token.GetSpentMs() != 0 && v.meta.LogTimeMs() >= token.SpentMs {
		return nil
	}
	return token
}

// DateToken is the leader's part in a new token, which may be nil.
//
// A token's life runs by the log's age. That stands still in an outage, so the token also has a date at which it ends.
// The date is the later of the gateway's and the leader's, so that no one wrong clock makes a token that is dead at once.
func DateToken(token *wire.AddToken, now time.Time) {
	if token.GetLatestEndMs() != 0 {
		token.ExpiresMs = min(max(token.ExpiresMs, now.UnixMilli()+token.LifeMs), token.LatestEndMs)
		token.LatestEndMs = 0
	}
}

// KeepsTokensOf reports whether no recovery and no reset of permissions has ended the tokens that a user got at an epoch.
func (v *View) KeepsTokensOf(user string, epoch uint64) bool {
	return epoch >= v.meta.TokensFrom && v.IsSameUser(user, epoch)
}

// IsSameUser reports whether a name still means whom it did at an epoch. After a reset of permissions, a host's ids may be another host's.
func (v *View) IsSameUser(user string, epoch uint64) bool {
	return epoch >= v.meta.HostTokensFrom || !isHostUser(user)
}

// Identify says whose some tokens are.
func (v *View) Identify(req *wire.IdentifyRequest, at time.Time) *wire.IdentifyResponse {
	resp := &wire.IdentifyResponse{}
	for _, hash := range req.TokenHashes {
		token := v.workingToken(hash, at)
		owner := &wire.TokenOwner{Live: token != nil, User: token.GetUser(), Pushes: len(token.GetPushOwners()) > 0}
		owner.Unsure = token == nil && v.workingToken(hash, time.UnixMilli(0)) != nil // Only this clock has ended it.
		resp.Owners = append(resp.Owners, owner)
	}
	return resp
}

// CallerOf says who presents the credentials.
func (v *View) CallerOf(c *wire.Credentials, at time.Time) (Caller, error) {
	if len(c.GetTokenHash()) == 0 {
		return Caller{Admin: c.GetAdmin(), User: c.GetUser()}, v.checkAccount(c.GetUser(), c.GetIssuer(), at)
	}
	token := v.workingToken(c.TokenHash, at)
	// If only this clock says that it has expired, another catalog may know better.
	if token == nil && c.NowMs != 0 && v.workingToken(c.TokenHash, time.UnixMilli(c.NowMs).Add(clocksDisagree)) != nil {
		return Caller{}, api.Errorf(api.CodeUnavailable, "Set the machines' clocks.", "the token has expired by a catalog's clock, and not by the gateway's")
	}
	if token == nil {
		return Caller{}, ErrNoToken()
	}
	return Caller{User: token.User, PushOwners: token.PushOwners}, v.checkAccount(token.User, c.Issuer, at)
}

// ErrNoToken refuses a token that isn't live.
func ErrNoToken() *api.Error {
	return api.Errorf(api.CodeUnauthenticated, "Ask the code host for a new token, or sign in again.", "the token is unknown or has expired")
}

// Authenticate is identify, for a caller who wants to read.
func (v *View) Authenticate(c *wire.Credentials, at time.Time) (Caller, error) {
	who, err := v.CallerOf(c, at)
	if len(who.PushOwners) > 0 {
		return Caller{}, ErrPushOnly()
	}
	return who, err
}

// ErrPushOnly refuses a token that can only push.
func ErrPushOnly() *api.Error {
	return api.Errorf(api.CodeForbidden, "Read with a user's token, and change settings with the admin's.", "this token can only push")
}

// LiveToken returns a token if it is live at the time of the entry, and otherwise nil.
func (t *Txn) LiveToken(hash []byte) *wire.AddToken {
	return t.TokenAt(hash, time.UnixMilli(t.entry.Batch.TimeMs))
}

// clocksDisagree is more than a request may take from a gateway to a catalog.
const clocksDisagree = 10 * time.Minute
