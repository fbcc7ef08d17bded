package rpc

import (
	"crypto/hmac"
	"crypto/sha256"
	"slices"
)

// Signer vouches for what a process hands to clients, so that any process of the cluster can believe it when it comes back.
type Signer struct{ secrets []string }

// NewSigner returns a Signer that signs with the first secret, and believes all.
func NewSigner(first string, others ...string) *Signer {
	return &Signer{append([]string{first}, others...)}
}

// Sign returns a message's signature.
func (s *Signer) Sign(message string) []byte { return sign(s.secrets[0], message) }

// Signed reports whether a signature is the message's.
func (s *Signer) Signed(message string, signature []byte) bool {
	return slices.ContainsFunc(s.secrets, func(secret string) bool { return hmac.Equal(signature, sign(secret, message)) })
}

func sign(secret, message string) []byte {
	mac := hmac.New(sha256.New, []byte(secret))
	mac.Write([]byte("spur signature 1\n" + message))
	return mac.Sum(nil)
}
