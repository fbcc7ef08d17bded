package auth

import (
	"context"
	"crypto/sha512"
	"time"

	"github.com/spur-search/spur/internal/wire"
)

// SingleUse is a code that works once. Gateways store nothing, so it is a row in the catalog that says that it has been used.
type SingleUse struct {
	// Mark names that row. No token or cookie has a hash of this kind, so the row lets no one in.
	Mark TokenHash
	// Refusal is the answer to every use but the first.
	Refusal error

	expires time.Time
	life    time.Duration
}

// newSingleUse takes a text that only this code has, the code's end, and the longest that such a code lives.
func newSingleUse(text string, expires time.Time, life time.Duration, refusal error) *SingleUse {
	sum := sha512.Sum384([]byte(text))
	return &SingleUse{Mark: TokenHash(sum[:]), Refusal: refusal, expires: expires, life: life}
}

// Row records the use by a user, or by the admin if that is "". It is a session of no token, so it isn't listed, and real sessions don't displace it.
//
// A user can get codes without end, so all of their marks have one parent, which bounds their number. Only someone who has
// just used limits.Sessions newer codes as that user displaces a mark, and one more is worth nothing to them.
func (code *SingleUse) Row(user string) *wire.AddToken {
	parent := sha512.Sum512_256(code.Mark[:])
	if user != "" {
		parent = sha512.Sum512_256([]byte("used codes of " + user))
	}
	return &wire.AddToken{Hash: code.Mark[:], Parent: parent[:], ExpiresMs: code.expires.UnixMilli(), LifeMs: code.life.Milliseconds()}
}

// CheckUnused refuses a code whose use has been recorded.
func (r *Resolver) CheckUnused(ctx context.Context, code *SingleUse) error {
	used, err := r.Works(ctx, code.Mark)
	if used {
		return code.Refusal
	}
	return err
}
