// Package auth decides who a request is from. It checks all that a gateway can check alone: the admin's tokens, JWTs, the
// form of a session's cookie, and a sign-in at a provider. It decides nothing about what anyone may read.
package auth

import (
	"crypto/sha256"
	"strings"
	"time"

	"github.com/spur-search/spur/internal/wire"
)

// Principal is who a request is from, and how that was shown. The zero value is an anonymous caller.
//
// A gateway resolves it once, before the request's handler runs, and handlers look at nothing else to learn who is asking.
//
// It is no proof that a token still works. Whose a token is never changes, so a gateway remembers that, and a request can wait
// in its user's line before it has cost the catalog anything. Whether the token has ended is the catalog's to say, and it
// does so in the call that the request makes anyway, to which Credentials are passed. So a revocation holds at once, and
// costs a search no call of its own. A handler that passes Credentials to no such call must use Resolver.Confirm.
type Principal struct {
	Role Role
	// User is empty for the admin and for an anonymous caller.
	User string
	// Name is what the provider called the user at their sign-in. It is only for showing.
	Name string
	// PushOwners are those to whom a Pusher may push. Resolver.Confirm sets them.
	PushOwners []string
	// Address is where the request came from. It gives no rights.
	Address string

	Proof Proof
	// Token is the hash of the bearer token or of the cookie.
	Token TokenHash
	// SignedInAtProvider says that the session began with a sign-in there, and not with a token.
	SignedInAtProvider bool
	// Issuer is the provider that has vouched for the user, by a sign-in or a JWT.
	Issuer string
	// Expires is when a JWT does.
	Expires time.Time
	// OnlyMCP says that the token was granted for /mcp alone.
	OnlyMCP bool
}

// Role is what kind of caller a Principal is.
type Role int

const (
	// Anonymous has sent no token and no cookie.
	Anonymous Role = iota
	// Unknown has sent a token that this gateway has yet to ask the catalog about. No handler sees one.
	Unknown
	// Reader is a user, who reads what the catalog allows.
	Reader
	// Pusher has a token that can only push.
	Pusher
	// Admin reads everything.
	Admin
)

// Proof is what a Principal has shown.
type Proof int

const (
	// NoProof is an anonymous caller's.
	NoProof Proof = iota
	// ByAdminToken is a line of the gateway's file of admin tokens.
	ByAdminToken
	// ByJWT is a token that the code host has signed.
	ByJWT
	// ByToken is a token that Spur has issued.
	ByToken
	// ByCookie is a browser's session.
	ByCookie
	// ByCode is what the provider gave a user who is signing in.
	ByCode
	// ByFeed is the key in the URL of a watch's feed, which reads nothing else.
	ByFeed
)

// TokenHash names a token or a session without giving it away.
type TokenHash [sha256.Size]byte

// HashToken leaves out the line end that a token from a file has.
func HashToken(token string) TokenHash { return sha256.Sum256([]byte(strings.TrimSpace(token))) }

// hasRow reports whether the catalog keeps the principal's token.
func (p Principal) hasRow() bool { return p.Proof == ByToken || p.Proof == ByCookie }

// Credentials returns the principal as the catalog and the searcher take it.
func (p Principal) Credentials() *wire.Credentials {
	hash := p.Token
	switch {
	case p.Role == Admin:
		return &wire.Credentials{Admin: true}
	case p.Role == Anonymous:
		return &wire.Credentials{Address: p.Address}
	case !p.hasRow():
		return &wire.Credentials{User: p.User, Issuer: p.Issuer}
	case p.Role == Reader, p.Role == Unknown:
		return &wire.Credentials{TokenHash: hash[:], User: p.User, Issuer: p.Issuer, NowMs: time.Now().UnixMilli()}
	}
	// A pusher's searches are all refused, and mustn't use up the share of a user of the same name.
	return &wire.Credentials{TokenHash: hash[:], NowMs: time.Now().UnixMilli()}
}

// Writes reports whether the principal may change anything. A session can only read, even the admin's.
func (p Principal) Writes() bool {
	return (p.Role == Admin || p.Role == Pusher) && p.Proof != ByCookie && p.Proof != ByFeed
}
