package admit

import (
	"encoding/hex"

	"github.com/cespare/xxhash/v2"

	"github.com/spur-search/spur/internal/wire"
)

// Caller is whoever work belongs to. It carries no rights.
type Caller struct {
	Kind Kind
	Name string
	// Line, if set, names some of the caller's work that waits apart from the rest, with a share of its own.
	Line string
}

// Kind says what a Caller's name is.
type Kind int

const (
	// User is named as in a list of readers.
	User Kind = iota
	// Pusher is the user of tokens that can only push.
	Pusher
	// Admin has no name.
	Admin
	// Address stands for everyone there who has no valid token.
	Address
	// Token is named by the start of its hash.
	Token
)

var kindNames = [...]string{User: "user", Pusher: "pusher", Admin: "admin", Address: "address", Token: "token"}

// CallerOf returns whom a request's work belongs to. All tokens of one user have one share, if they come with the user's name.
func CallerOf(who *wire.Credentials) Caller {
	switch {
	case who.GetAdmin():
		return Caller{Kind: Admin}
	case who.GetUser() != "":
		return Caller{Kind: User, Name: who.User}
	case len(who.GetTokenHash()) == 0:
		return Caller{Kind: Address, Name: who.GetAddress()}
	}
	return CallerOfToken(who.TokenHash)
}

// CallerOfToken gives the token with a hash a share of its own.
func CallerOfToken(hash []byte) Caller {
	return Caller{Kind: Token, Name: hex.EncodeToString(hash[:min(8, len(hash))])}
}

// RefusedTokens owns the requests from an address whose tokens aren't valid. They use up nothing of its callers with no token.
func RefusedTokens(address string) Caller {
	return Caller{Kind: Address, Name: address, Line: "refused tokens"}
}

// InLine returns the caller with another Line.
func (c Caller) InLine(line string) Caller {
	c.Line = line
	return c
}

// Writes reports whether the caller is the admin or a pusher.
func (c Caller) Writes() bool { return c.Kind == Admin || c.Kind == Pusher }

func (c Caller) isAddress() bool { return c.Kind == Address }

// String is the caller as logs show it, such as "user:ann".
func (c Caller) String() string {
	text := kindNames[c.Kind]
	if c.Name != "" {
		text += ":" + c.Name
	}
	if c.Line != "" {
		text += " (" + c.Line + ")"
	}
	return text
}

// ID is the caller as shards know it, in wire.View.User.
func (c Caller) ID() uint64 { return xxhash.Sum64String(c.String()) }
