package admit

import (
	"encoding/hex"
	"strings"

	"github.com/cespare/xxhash/v2"
	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/spur-search/spur/internal/wire"
)

// Caller names whoever work belongs to: "admin", "user:NAME", "pusher:NAME" or "address:IP". It carries no rights.
type Caller string

const (
	admin         = "admin"
	addressPrefix = "address:"
	userPrefix    = "user:"
	pusherPrefix  = "pusher:"
)

// RefusedTokens owns the requests from an address whose tokens aren't valid. They use up nothing of its callers with no token.
func RefusedTokens(address string) Caller {
	return Caller(addressPrefix + address + " (refused tokens)")
}

// Writes reports whether the caller is the admin, or was last seen with a token that can push.
func (c Caller) Writes() bool { return c == admin || strings.HasPrefix(string(c), pusherPrefix) }

func (c Caller) isAddress() bool { return strings.HasPrefix(string(c), addressPrefix) }

// ID is the caller as shards know it, in wire.View.User.
func (c Caller) ID() uint64 { return xxhash.Sum64String(string(c)) }

// names holds the callers of recent tokens by the tokens' hashes, so that a request can wait before it has cost the catalog anything.
type names = lru.Cache[string, Caller]

func newNames() *names {
	cache, _ := lru.New[string, Caller](100_000) // It fails only for a size under 1.
	return cache
}

// Caller returns whom a request's work belongs to. A token is a caller of its own until Learn names its user.
func (q *Queue) Caller(who *wire.Credentials) Caller {
	switch {
	case who.GetAdmin():
		return admin
	case who.GetUser() != "":
		return Caller(userPrefix + who.User)
	case len(who.GetTokenHash()) == 0:
		return Caller(addressPrefix + who.GetAddress())
	}
	if known, ok := q.names.Get(string(who.TokenHash)); ok {
		return known
	}
	return Caller("token:" + hex.EncodeToString(who.TokenHash[:min(8, len(who.TokenHash))]))
}

// Knows reports whether Caller can say whose a request is. Otherwise it must not queue yet, or each of a user's tokens would have a share.
func (q *Queue) Knows(who *wire.Credentials) bool {
	return len(who.GetTokenHash()) == 0 || q.names.Contains(string(who.TokenHash))
}

// Learn notes whom the catalog found for a request's token.
func (q *Queue) Learn(who *wire.Credentials, found *wire.TokenOwner) {
	prefix := userPrefix
	if found.Pushes {
		prefix = pusherPrefix
	}
	q.names.Add(string(who.TokenHash), Caller(prefix+found.User))
}

// Forget undoes Learn, for a token that has been refused.
func (q *Queue) Forget(who *wire.Credentials) {
	q.names.Remove(string(who.GetTokenHash()))
}
