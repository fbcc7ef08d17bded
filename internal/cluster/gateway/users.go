package gateway

import (
	"cmp"
	"crypto/rand"
	"crypto/sha256"
	"time"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/limits"
	"github.com/spur-search/spur/internal/wire"
)

const (
	// tokenPrefix lets secret scanners recognise a leaked token.
	tokenPrefix = "spur_"
	// defaultTokenSeconds is short, because a token that is meant to last should say so.
	defaultTokenSeconds = 3600
)

func checkUser(name string) error { return limits.CheckName("a user's name", name) }

func (s *Server) createToken(c *call) error {
	var req api.TokenRequest
	if err := c.decode(&req); err != nil {
		return err
	}
	if err := checkUser(req.User); err != nil {
		return err
	}
	seconds, longest := cmp.Or(req.TTLSeconds, defaultTokenSeconds), int64(limits.TokenLife/time.Second)
	if seconds < 0 || seconds > longest {
		return api.Errorf(api.CodeInvalidRequest, "Leave it out for one hour.", "ttl_seconds must be between 1 and %d", longest)
	}
	token := tokenPrefix + rand.Text()
	hash := sha256.Sum256([]byte(token))
	add := &wire.AddToken{Hash: hash[:], User: req.User, ExpiresMs: time.Now().UnixMilli() + 1000*seconds}
	return s.submit(c, &wire.Command{Kind: &wire.Command_AddToken{AddToken: add}}, api.Token{Token: token})
}

func (s *Server) revokeTokens(c *call) error {
	var req api.RevokeRequest
	if err := c.decode(&req); err != nil {
		return err
	}
	if (req.Token == "") == (req.User == "") {
		return api.Errorf(api.CodeInvalidRequest, `Send {"token": …} to end one token, or {"user": …} to end all of a user's.`, "give either token or user")
	}
	revoke := &wire.RevokeTokens{User: req.User}
	if req.Token != "" {
		hash := sha256.Sum256([]byte(req.Token))
		revoke.Hash = hash[:]
	} else if err := checkUser(req.User); err != nil {
		return err
	}
	return s.submit(c, &wire.Command{Kind: &wire.Command_RevokeTokens{RevokeTokens: revoke}}, nothing)
}
