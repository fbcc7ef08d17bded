package state

import (
	"cmp"
	"slices"
	"time"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/base/limits"
	"github.com/spur-search/spur/internal/wire"
)

// tokenGrace keeps an expired token's row, so that a leader whose clock is
// wrong by less than this deletes no live token.
const tokenGrace = 24 * time.Hour

func tokenKeys(token *wire.AddToken) []key {
	keys := []key{
		in(tableToken).raw(token.Hash),
		in(tableUserToken).text(token.User).raw(token.Hash),
		in(tableExpiry).epoch(uint64(cmp.Or(token.SpentMs, token.ExpiresMs))).raw(token.Hash),
	}
	if isSession(token) {
		keys = append(keys, sessionsOf(token.Parent).epoch(token.Epoch).raw(token.Hash))
	}
	if token.OwnLimit > 0 {
		keys = append(keys, ownTokensOf(token.User).raw(token.Hash))
	}
	return keys
}

// ownTokensOf lists the tokens that a user has made, apart from their sessions, which may be a hundred times as many.
func ownTokensOf(user string) key { return in(tableOwnToken).text(user) }

// admitToken adds a token, unless its user has made too many. Only here can requests that overlap be counted.
func (t *txn) admitToken(token *wire.AddToken) *api.Error {
	if token.OwnLimit > 0 && t.countOwnTokens(token.User) >= token.OwnLimit {
		return ErrTooManyTokens()
	}
	t.addToken(token)
	return nil
}

func (t *txn) countOwnTokens(user string) (count uint32) {
	for _, hash := range t.under(ownTokensOf(user)) {
		if t.liveToken(hash, time.UnixMilli(t.batch.TimeMs)) != nil {
			count++
		}
	}
	return count
}

// ErrTooManyTokens refuses a user one more token of their own.
func ErrTooManyTokens() *api.Error {
	return api.Errorf(api.CodeTooLarge, "Revoke some on the page Tokens.", "a user may have at most %d tokens", limits.OwnTokens)
}

func (t *txn) addToken(token *wire.AddToken) {
	token.Epoch = t.meta.Epoch
	if token.LifeMs > 0 {
		token.SpentMs = logTime(t.meta) + token.LifeMs
	}
	if isSession(token) {
		t.admitSession(token)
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
		for _, session := range t.sessions(hash) {
			t.dropToken(session)
		}
	}
}

// revokeTokens spares a user's tokens that were added after askedAt, unless that is 0.
func (t *txn) revokeTokens(c *wire.RevokeTokens, askedAt uint64, result *wire.Result) {
	end := func(hash []byte) {
		token := t.liveToken(hash, time.UnixMilli(t.batch.TimeMs))
		if token != nil && !isSession(token) {
			result.TokensEnded++
		}
		t.dropToken(hash)
	}
	if len(c.Hash) > 0 {
		end(c.Hash)
		return
	}
	for _, hash := range t.under(in(tableUserToken).text(c.User)) {
		token := &wire.AddToken{}
		t.get(in(tableToken).raw(hash), token)
		if askedAt == 0 || token.Epoch <= askedAt {
			end(slices.Clone(hash))
		}
	}
}

// maxExpired keeps an entry to a few milliseconds when many tokens expire together.
const maxExpired = 100

// expireTokens drops up to limit of the tokens that had long expired at a time.
func (t *txn) expireTokens(atMs int64, limit int) {
	before := max(0, atMs-tokenGrace.Milliseconds())
	expired := 0
	for _, hash := range t.between(in(tableExpiry), in(tableExpiry).epoch(uint64(before))) {
		if expired == limit {
			return
		}
		expired++
		t.dropToken(slices.Clone(hash))
	}
}

// ListTokens returns the unexpired ones of the next tokens, in the order of their hashes.
func (v *View) ListTokens(req *wire.ListTokensRequest, at time.Time) *wire.ListTokensResponse {
	table := in(tableToken)
	if req.User != "" {
		table = in(tableUserToken).text(req.User)
	}
	first := table
	if len(req.After) > 0 {
		first = table.raw(req.After).end()
	}
	resp := &wire.ListTokensResponse{}
	read := 0
	for k := range v.between(first, table.end()) {
		hash := k[len(table):]
		if token := v.liveToken(hash, at); token != nil && !isSession(token) {
			resp.Tokens = append(resp.Tokens, token)
		}
		read++
		if read == maxListed {
			resp.Next = slices.Clone(hash)
			break
		}
	}
	return resp
}

// liveToken returns nil for a token that is unknown, has expired, or was ended by a recovery or a reset of permissions.
func (v *View) liveToken(hash []byte, at time.Time) *wire.AddToken {
	token := &wire.AddToken{}
	if !v.get(in(tableToken).raw(hash), token) || at.UnixMilli() >= token.ExpiresMs || token.Epoch < v.meta.TokensFrom {
		return nil
	}
	if token.Epoch < v.meta.HostTokensFrom && isHostUser(token.User) {
		return nil
	}
	return token
}

// Identify says whose some tokens are.
func (v *View) Identify(req *wire.IdentifyRequest, at time.Time) *wire.IdentifyResponse {
	resp := &wire.IdentifyResponse{}
	for _, hash := range req.TokenHashes {
		token := v.liveToken(hash, at)
		owner := &wire.TokenOwner{Live: token != nil, User: token.GetUser(), Pushes: len(token.GetPushOwners()) > 0}
		owner.Unsure = token == nil && v.liveToken(hash, time.UnixMilli(0)) != nil // Only this clock has ended it.
		resp.Owners = append(resp.Owners, owner)
	}
	return resp
}

// identify says who presents the credentials.
func (v *View) identify(c *wire.Credentials, at time.Time) (caller, error) {
	if len(c.GetTokenHash()) == 0 {
		return caller{admin: c.GetAdmin(), user: c.GetUser()}, v.checkAccount(c.GetUser(), c.GetIssuer(), at)
	}
	token := v.liveToken(c.TokenHash, at)
	// If only this clock says that it has expired, another catalog may know better.
	if token == nil && c.NowMs != 0 && v.liveToken(c.TokenHash, time.UnixMilli(c.NowMs).Add(clocksDisagree)) != nil {
		return caller{}, api.Errorf(api.CodeUnavailable, "Set the machines' clocks.", "the token has expired by a catalog's clock, and not by the gateway's")
	}
	if token == nil {
		return caller{}, ErrNoToken()
	}
	return caller{user: token.User, pushOwners: token.PushOwners}, v.checkAccount(token.User, c.Issuer, at)
}

// ErrNoToken refuses a token that isn't live.
func ErrNoToken() *api.Error {
	return api.Errorf(api.CodeUnauthenticated, "Ask the code host for a new token, or sign in again.", "the token is unknown or has expired")
}

// checkToken judges a command by its token as it lands. A body may take long to arrive, and
// meanwhile the token may have ended, or the repository gone to another owner.
func (t *txn) checkToken(cmd *wire.Command) *api.Error {
	if len(cmd.ByToken) == 0 {
		return nil
	}
	token := t.liveToken(cmd.ByToken, time.UnixMilli(t.batch.TimeMs))
	if token == nil {
		return ErrNoToken()
	}
	accept := cmd.GetAccept()
	if accept == nil {
		return nil // Any other command finds its target by the name that the gateway has checked.
	}
	repo := t.Repo(accept.Repo, now)
	if repo != nil && !slices.Contains(token.PushOwners, OwnerOf(repo.Name)) {
		return api.Errorf(api.CodeForbidden, "Ask the admin where it is now.", "%s has moved to an owner that this token can't push to", accept.Name)
	}
	return nil
}

// authenticate is identify, for a caller who wants to read.
func (v *View) authenticate(c *wire.Credentials, at time.Time) (caller, error) {
	who, err := v.identify(c, at)
	if len(who.pushOwners) > 0 {
		return caller{}, ErrPushOnly()
	}
	return who, err
}

// ErrPushOnly refuses a token that can only push.
func ErrPushOnly() *api.Error {
	return api.Errorf(api.CodeForbidden, "Read with a user's token, and change settings with the admin's.", "this token can only push")
}
