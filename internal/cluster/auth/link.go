package auth

import (
	"context"
	"crypto/rand"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/spur-search/spur/api"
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
	return terms + "." + adminSeal(HashToken(adminToken), terms)
}

// sessionOfLink returns the session that the admin token which made the code would get.
func (r *Resolver) sessionOfLink(ctx context.Context, code string, started time.Time) (*Session, error) {
	terms, seal, _ := strings.Cut(code, ".")
	expiry, _, _ := strings.Cut(strings.TrimPrefix(terms, linkPrefix), "-")
	expiresMs, err := strconv.ParseInt(expiry, 10, 64)
	token, sealed := r.cfg.Admin.sealer(seal, terms)
	// The row that says that a code is used can be lost in a recovery or a rollback, both of which restart `spur up` and its gateway.
	madeInThisRun := expiresMs >= started.Add(linkLife).UnixMilli()
	if err != nil || !sealed || !madeInThisRun || time.Now().UnixMilli() >= expiresMs {
		return nil, errLinkEnded()
	}
	session := newAdminSession(token)
	session.Once = newSingleUse(terms, time.UnixMilli(expiresMs), linkLife, errLinkEnded())
	return session, r.CheckUnused(ctx, session.Once)
}

func errLinkEnded() error {
	return api.Errorf(api.CodeUnauthenticated, "Sign in with the admin token.",
		"this link has been used, has expired or is from before a restart, and the admin token is in the file admin-token of the data folder")
}
