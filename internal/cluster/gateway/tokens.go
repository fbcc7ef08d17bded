package gateway

import (
	"cmp"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"regexp"
	"strings"
	"time"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/base/limits"
	"github.com/spur-search/spur/internal/cluster/audit"
	"github.com/spur-search/spur/internal/cluster/auth"
	"github.com/spur-search/spur/internal/wire"
)

const (
	// tokenPrefix lets secret scanners recognise a leaked token.
	tokenPrefix = "spur_"
	// defaultTokenSeconds is short, because a token that is meant to last should say so.
	defaultTokenSeconds = 3600
)

// issuedToken matches what newToken makes.
var issuedToken = regexp.MustCompile(`^(` + tokenPrefix + `|` + auth.MCPTokenPrefix + `)[A-Z2-7]{26}$`)

func checkUser(name string) error { return limits.CheckName("a user's name", name) }

func checkOwner(name string) error {
	if strings.Contains(name, "/") || limits.CheckRepoName(name+"/x") != nil {
		return api.Errorf(api.CodeInvalidRequest, "Give the first part of its repositories' names, such as acme.", "%.80q is not an owner", name)
	}
	return nil
}

func (a *accounts) createToken(c *call) error {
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
	// An empty list must not pass for none, which would make a token that reads.
	if req.Push != nil && len(req.Push) == 0 {
		return api.Errorf(api.CodeInvalidRequest, "Name the owners, or leave push out for a token that reads.", "push is empty")
	}
	for i, owner := range req.Push {
		req.Push[i] = strings.ToLower(owner)
	}
	owners, err := nameSet(req.Push, "owners", limits.Readers, checkOwner)
	if err != nil {
		return err
	}
	token, add := newToken(tokenPrefix, req.User, time.Duration(seconds)*time.Second)
	add.PushOwners = owners
	c.trail.made(add)
	return a.writer.submit(c, addTokenCommand(add), api.Token{Token: token})
}

// newToken returns a token, and what the catalog keeps of it.
func newToken(prefix, user string, life time.Duration) (string, *wire.AddToken) {
	token := prefix + rand.Text()
	hash := auth.HashToken(token)
	return token, &wire.AddToken{Hash: hash[:], User: user, ExpiresMs: time.Now().Add(life).UnixMilli(), LifeMs: life.Milliseconds()}
}

// revocationOf reads which tokens a request wants ended.
func (a *accounts) revocationOf(c *call) (*wire.RevokeTokens, error) {
	var req api.RevokeRequest
	if err := c.decode(&req); err != nil {
		return nil, err
	}
	revoke := &wire.RevokeTokens{User: req.User}
	var err error
	switch req {
	case api.RevokeRequest{}:
		err = errRevokeWhich()
	case api.RevokeRequest{Token: req.Token}:
		revoke.Hash, err = a.revocableHash(req.Token)
	case api.RevokeRequest{ID: req.ID}:
		revoke.Hash, err = parseTokenID(req.ID)
	case api.RevokeRequest{User: req.User}:
		err = checkRevokedUser(req.User)
	default:
		err = errRevokeWhich()
	}
	return revoke, err
}

func (a *accounts) revokeTokens(c *call) error {
	revoke, err := a.revocationOf(c)
	if err != nil {
		return err
	}
	return a.revoke(c, revoke)
}

func (a *accounts) revoke(c *call, revoke *wire.RevokeTokens) error {
	c.trail.Token = &audit.Token{ID: hex.EncodeToString(revoke.Hash), User: revoke.User}
	result, err := a.writer.write(c, &wire.Command{Kind: &wire.Command_RevokeTokens{RevokeTokens: revoke}})
	if err != nil {
		return err
	}
	return c.answer(api.Revocation{Ended: int(result.TokensEnded)})
}

// revocableHash refuses any text that a revocation couldn't end, so that none passes for ended.
func (a *accounts) revocableHash(token string) ([]byte, error) {
	hash := auth.HashToken(token)
	if a.cfg.Admin.Has(hash) {
		return nil, api.Errorf(api.CodeInvalidRequest, "Replace it in each gateway's file of admin tokens.", "an admin token can't be revoked")
	}
	if !issuedToken.MatchString(strings.TrimSpace(token)) {
		return nil, api.Errorf(api.CodeInvalidRequest, "Give the whole token and nothing else. A JWT can't be revoked.", "that is not a token that Spur made")
	}
	return hash[:], nil
}

func checkRevokedUser(name string) error {
	if issuedToken.MatchString(strings.TrimSpace(name)) {
		return api.Errorf(api.CodeInvalidRequest, `Give the token's user or its id, or send it as {"token": …}.`, "that is a token, and not a user's name")
	}
	return checkUser(name)
}

func errRevokeWhich() error {
	return api.Errorf(api.CodeInvalidRequest, `Send {"token": …} or {"id": …} to end one token, or {"user": …} to end all of a user's.`, "give one of token, id and user")
}

func parseTokenID(id string) ([]byte, error) {
	hash, err := hex.DecodeString(id)
	if err != nil || len(hash) != sha256.Size {
		return nil, api.Errorf(api.CodeInvalidRequest, "Copy it whole from the list of tokens.", "%.80q is not a token's id", id)
	}
	return hash, nil
}

func (a *accounts) listTokens(c *call) (err error) {
	p := c.params()
	req := &wire.ListTokensRequest{User: p.Get("user")}
	if p.err != nil {
		return p.err
	}
	if p.Has("user") {
		if err := checkUser(req.User); err != nil {
			return err
		}
	}
	if cursor := p.Get("cursor"); cursor != "" {
		if req.After, err = parseTokenID(cursor); err != nil {
			return err
		}
	}
	ctx, cancel := c.briefly()
	defer cancel()
	page, err := a.cfg.Catalog.ListTokens(ctx, req)
	if err != nil {
		return err
	}
	return c.answer(api.TokenList{Tokens: describeTokens(page.Tokens), Cursor: hex.EncodeToString(page.Next)})
}

func describeTokens(rows []*wire.AddToken) (tokens []api.TokenInfo) {
	for _, row := range rows {
		tokens = append(tokens, api.TokenInfo{
			ID: hex.EncodeToString(row.Hash), User: row.User, Expires: time.UnixMilli(row.ExpiresMs).UTC(), Push: row.PushOwners, Label: row.Label,
		})
	}
	return tokens
}
