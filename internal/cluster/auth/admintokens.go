package auth

import (
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"crypto/subtle"
	"encoding/hex"
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/spur-search/spur/internal/base/secret"
	"github.com/spur-search/spur/internal/base/wait"
)

// reloadEvery is how soon a change to the file takes effect.
const reloadEvery = 2 * time.Second

// AdminTokens is a file with one admin token on each line. Every line counts,
// so a token is rotated by adding the new one and later removing the old.
type AdminTokens struct {
	path   string
	hashes atomic.Pointer[[]TokenHash]
}

// LoadAdminTokens reads the file at path, which must hold a token.
func LoadAdminTokens(path string) (*AdminTokens, error) {
	a := &AdminTokens{path: path}
	return a, a.Reload()
}

// Reload reads the file again. If that fails, the last tokens stay.
func (a *AdminTokens) Reload() error {
	tokens, err := secret.Tokens(a.path)
	if err != nil {
		return fmt.Errorf("reading the admin token: %w", secret.AdviseRandom(err))
	}
	var hashes []TokenHash
	for _, token := range tokens {
		hashes = append(hashes, HashToken(token))
	}
	a.hashes.Store(&hashes)
	return nil
}

// Watch follows the file until ctx ends. While it is unreadable, the last tokens stay.
func (a *AdminTokens) Watch(ctx context.Context, log *slog.Logger) {
	var last error
	for wait.Sleep(ctx, reloadEvery) {
		err := a.Reload()
		switch {
		case err != nil && last == nil:
			log.Warn("keeping the last admin tokens", "error", err)
		case errors.Is(err, secret.ErrNoToken) && errors.Is(last, secret.ErrNoToken):
			// A file that is being written is empty too, but not at two readings in a row.
			if ended := a.hashes.Swap(new([]TokenHash)); len(*ended) > 0 {
				log.Warn("no admin token works now", "error", err)
			}
		}
		last = err
	}
}

// Has reports whether a token is in the file.
func (a *AdminTokens) Has(hash TokenHash) bool {
	matches := 0
	for _, known := range *a.hashes.Load() {
		matches |= subtle.ConstantTimeCompare(known[:], hash[:])
	}
	return matches == 1
}

// adminSeal shows which admin token began a session, without giving that token away.
func adminSeal(tokenHash TokenHash, secret string) string {
	mac := hmac.New(sha256.New, tokenHash[:])
	mac.Write([]byte("spur admin session " + secret))
	return hex.EncodeToString(mac.Sum(nil))
}

// sealer returns the hash of the token whose adminSeal that is, if it is still in the file.
func (a *AdminTokens) sealer(seal, secret string) (hash TokenHash, ok bool) {
	for _, known := range *a.hashes.Load() {
		if hmac.Equal([]byte(seal), []byte(adminSeal(known, secret))) {
			return known, true
		}
	}
	return hash, false
}

func (a *AdminTokens) sealed(seal, secret string) bool {
	_, ok := a.sealer(seal, secret)
	return ok
}
