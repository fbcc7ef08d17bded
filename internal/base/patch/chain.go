package patch

import (
	"crypto/sha256"
	"encoding/hex"
)

// Chain is a hash of a mainline's commit ids, in order. The server keeps that of the commits which it was sent, so a
// pusher can tell from git's whether every earlier pusher told the truth about parents. The zero Chain has no commit.
type Chain [16]byte

// Then returns the chain with one more commit.
func (c Chain) Then(id string) Chain {
	sum := sha256.Sum256(append(c[:], id...))
	return Chain(sum[:len(c)])
}

func (c Chain) String() string { return hex.EncodeToString(c[:]) }
