package api

import "time"

// TokenRequest is the body of POST /api/v1/tokens.
type TokenRequest struct {
	User       string `json:"user"`
	TTLSeconds int64  `json:"ttl_seconds,omitzero"`
	// Push makes a token that pushes to these owners' repositories, and can't search or read files.
	Push []string `json:"push,omitempty"`
}

// Token is a bearer token.
type Token struct {
	Token string `json:"token"`
}

// TokenInfo describes a token without giving it away.
type TokenInfo struct {
	// ID is the token's SHA-256, in hex.
	ID      string    `json:"id"`
	User    string    `json:"user"`
	Expires time.Time `json:"expires"`
	Push    []string  `json:"push,omitempty"`
	// Label is set if its user made it.
	Label string `json:"label,omitempty"`
}

// TokenList is a page of GET /api/v1/tokens. One that has a Cursor may be short, or empty.
type TokenList struct {
	Tokens []TokenInfo `json:"tokens"`
	Cursor string      `json:"cursor,omitempty"`
}

// RevokeRequest is the body of DELETE /api/v1/tokens. It gives one token or its ID, or a user for all of theirs.
type RevokeRequest struct {
	Token string `json:"token,omitempty"`
	ID    string `json:"id,omitempty"`
	User  string `json:"user,omitempty"`
}

// Revocation is the answer of DELETE /api/v1/tokens.
type Revocation struct {
	// Ended counts the tokens that worked until now. It is 0 for a repeat, and for a mistyped user or ID.
	Ended int `json:"ended"`
}
