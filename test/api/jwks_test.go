//go:build integration

package api_test

import (
	"crypto/ed25519"
	"encoding/base64"
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"
	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/lab/checker/contract"
	"github.com/spur-search/spur/test/harness"
)

// signingKey returns a new key as a JWK, and a token that it has signed.
func signingKey(t *testing.T, id string) (jwk, token string) {
	public, private, err := ed25519.GenerateKey(nil)
	require.NoError(t, err)
	unsigned := jwt.NewWithClaims(jwt.SigningMethodEdDSA, jwt.MapClaims{"iss": "host", "aud": "spur", "sub": "u1", "exp": time.Now().Add(time.Hour).Unix()})
	unsigned.Header["kid"] = id
	token, err = unsigned.SignedString(private)
	require.NoError(t, err)
	return fmt.Sprintf(`{"kty": "OKP", "crv": "Ed25519", "kid": %q, "x": %q}`, id, base64.RawURLEncoding.EncodeToString(public)), token
}

func TestABadKeyInTheJWKSHoldsNoOtherInPlace(t *testing.T) {
	t.Parallel()
	oldKey, oldToken := signingKey(t, "old")
	newKey, newToken := signingKey(t, "new")
	var served atomic.Value
	served.Store(oldKey)
	host := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { fmt.Fprintf(w, `{"keys": [%s]}`, served.Load()) }))
	defer host.Close()
	cluster := harness.Up(t, "--shards", "1", "--nodes", "1", "--replicas", "1", "--jwks-url", host.URL, "--jwt-issuer", "host", "--jwt-audience", "spur")
	search := func(token string) error {
		return errorOf(cluster.Admin.As(token).Search(t.Context(), contract.Search{Query: "needle"}))
	}
	require.NoError(t, search(oldToken))

	served.Store(`{"kty": "RSA", "kid": "bad", "n": "!", "e": "AQAB"}, {"kty": 7}, ` + newKey)
	require.NoError(t, search(newToken))
	require.Equal(t, http.StatusUnauthorized, contract.StatusOf(search(oldToken)))
}
