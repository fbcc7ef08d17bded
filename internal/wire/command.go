package wire

import "crypto/rand"

// NewCommandID returns a fresh Command.Id, by which the catalog recognises a retry.
func NewCommandID() []byte { return []byte(rand.Text()) }
