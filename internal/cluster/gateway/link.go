package gateway

import (
	"context"
	"crypto/rand"
	"crypto/sha512"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/wire"
)

const (
	linkPrefix = "spurlink_"
	// linkLife lets someone come back to a long first indexing.
	linkLife = time.Hour
)

// LinkCode returns a code that signs one browser in as the admin, and can do nothing else. A link
// ends up in logs and in a browser's history, so it must not hold the token. The code is "spurlink_EXPIRY-RANDOM.SEAL".
func LinkCode(adminToken string, now time.Time) string {
	terms := fmt.Sprintf("%s%d-%s", linkPrefix, now.Add(linkLife).UnixMilli(), rand.Text())
	return terms + "." + adminSeal(hashToken(adminToken), terms)
}

// signInLink is a code that has been checked.
type signInLink struct {
	// used names the row that says that the code has been used. No token or cookie has a hash of this kind, so the row lets no one in.
	used      []byte
	expiresMs int64
}

// identifyLink sets c.caller, as the admin token that made the code would.
func (s *Server) identifyLink(c *call, code string) (*signInLink, error) {
	terms, seal, _ := strings.Cut(code, ".")
	expiry, _, _ := strings.Cut(strings.TrimPrefix(terms, linkPrefix), "-")
	expiresMs, err := strconv.ParseInt(expiry, 10, 64)
	tokenHash, sealed := s.cfg.Admin.sealer(seal, terms)
	// The row that says that a code is used can be lost in a recovery or a rollback, both of which restart `spur up` and its gateway.
	madeInThisRun := expiresMs >= s.started.Add(linkLife).UnixMilli()
	if err != nil || !sealed || !madeInThisRun || c.began.UnixMilli() >= expiresMs {
		return nil, errLinkEnded()
	}
	sum := sha512.Sum384([]byte(terms))
	link := &signInLink{used: sum[:len(tokenHash)], expiresMs: expiresMs}
	if err := s.checkUnused(c, link); err != nil {
		return nil, err
	}
	c.caller, c.tokenHash = &wire.Credentials{Admin: true}, tokenHash
	return link, nil
}

func errLinkEnded() error {
	return api.Errorf(api.CodeUnauthenticated, "Sign in with the admin token.",
		"this link has been used, has expired or is from before a restart, and the admin token is in the file admin-token of the data folder")
}

func (s *Server) checkUnused(c *call, link *signInLink) error {
	_, err := s.whoIs(c, &wire.Credentials{TokenHash: link.used})
	switch {
	case err == nil:
		return errLinkEnded()
	case api.HasCode(err, api.CodeUnauthenticated):
		return nil
	}
	return err
}

// addOnce adds a session, unless the link has given one. Uses that overlap all find it unused, so their commands
// have one id, and the log runs only the first. It keeps that id as long as a snapshot, which outlasts a write.
func (s *Server) addOnce(c *call, link *signInLink, add *wire.Command) error {
	add.Id = link.used
	if _, err := s.writeAfter(c, add, func(context.Context) error { return s.checkUnused(c, link) }); err != nil {
		return err
	}
	_, err := s.whoIs(c, &wire.Credentials{TokenHash: add.GetAddToken().Hash})
	if api.HasCode(err, api.CodeUnauthenticated) {
		return errLinkEnded()
	}
	if err != nil {
		return err
	}
	return s.useUp(c, link)
}

// useUp records that a code has been used. The row is a session of no token, so it isn't listed, and other sessions don't displace it.
func (s *Server) useUp(c *call, link *signInLink) error {
	parent := sha512.Sum512_256(link.used)
	row := &wire.AddToken{Hash: link.used, Parent: parent[:], ExpiresMs: link.expiresMs, LifeMs: linkLife.Milliseconds()}
	_, err := s.write(c, &wire.Command{Kind: &wire.Command_AddToken{AddToken: row}})
	return err
}
