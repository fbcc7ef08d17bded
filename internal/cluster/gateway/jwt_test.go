package gateway

import (
	"crypto/ed25519"
	"encoding/base64"
	"fmt"
	"log/slog"
	"maps"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"
	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/cluster/auth"
	"github.com/spur-search/spur/test/tier"
)

// provider publishes one key unless it is down, and signs JWTs for u1.
type provider struct {
	t    *testing.T
	key  ed25519.PrivateKey
	url  string
	down atomic.Bool
}

func newProvider(t *testing.T) *provider {
	public, key, err := ed25519.GenerateKey(nil)
	require.NoError(t, err)
	p := &provider{t: t, key: key}
	host := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		if p.down.Load() {
			w.WriteHeader(http.StatusBadGateway)
			return
		}
		fmt.Fprintf(w, `{"keys": [{"kty": "OKP", "crv": "Ed25519", "kid": "k", "x": %q}]}`, base64.RawURLEncoding.EncodeToString(public))
	}))
	t.Cleanup(host.Close)
	p.url = host.URL
	return p
}

func (p *provider) verifier(userClaim string) (*auth.JWTVerifier, error) {
	return auth.NewJWTVerifier(p.t.Context(), auth.JWTConfig{KeysURL: p.url, Issuer: "host", Audience: "spur", UserClaim: userClaim}, slog.New(slog.DiscardHandler))
}

func (p *provider) startCluster() *cluster {
	verifier, err := p.verifier("sub")
	require.NoError(p.t, err)
	return start(p.t, func(cfg *Config) { cfg.JWT = verifier })
}

type fields = map[string]any

func (p *provider) sign(header, claims fields) string {
	all := jwt.MapClaims{"iss": "host", "aud": "spur", "sub": "u1", "exp": time.Now().Add(time.Hour).Unix()}
	maps.Copy(all, claims)
	token := jwt.NewWithClaims(jwt.SigningMethodEdDSA, all)
	token.Header["kid"] = "k"
	maps.Copy(token.Header, header)
	signed, err := token.SignedString(p.key)
	require.NoError(p.t, err)
	return signed
}

func TestAClaimThatCanPassToAnotherUserIsRefused(t *testing.T) {
	p := newProvider(t)
	for _, claim := range []string{"preferred_username", "email", "name", "nickname", "upn", "user_login", "cognito:username", "", "uid", "tid", "sid", "client_id", "OID"} {
		_, err := p.verifier(claim)
		require.ErrorContains(t, err, "Use sub", claim)
	}
	for _, claim := range []string{"sub", "oid", "user_id"} {
		_, err := p.verifier(claim)
		require.NoError(t, err)
	}
}

func TestAJWTForAnotherPurposeLetsNoOneIn(t *testing.T) {
	p := newProvider(t)
	c := p.startCluster()
	for _, token := range []string{
		p.sign(fields{"typ": "logout+jwt"}, nil),
		p.sign(fields{"typ": "application/secevent+jwt"}, nil),
		p.sign(nil, fields{"events": fields{"http://schemas.openid.net/event/backchannel-logout": fields{}}}),
		p.sign(fields{"crit": []string{"policy"}, "policy": "strict"}, nil),
		p.sign(fields{"crit": nil}, nil),
		p.sign(nil, fields{"cnf": fields{"jkt": "thumbprint"}}),
	} {
		c.refused(api.CodeUnauthenticated, token, "GET session", "")
		c.refused(api.CodeUnauthenticated, "", "POST session", `{"token": "`+token+`"}`)
	}
	for _, typ := range []string{"JWT", "at+jwt", "application/AT+JWT"} {
		c.ok(p.sign(fields{"typ": typ}, nil), "GET session", "")
	}
}

func TestNoOneIsSignedOutWhileTheKeysCantBeFetched(t *testing.T) {
	tier.Integration(t)
	p := newProvider(t)
	c := p.startCluster()
	token := p.sign(nil, nil)
	session, ofNewKey := c.signIn(token), p.sign(fields{"kid": "new"}, nil)
	startGateway := func() *cluster {
		verifier, err := p.verifier("sub")
		require.NoError(t, err)
		return c.anotherGateway(func(cfg *Config) { cfg.JWT = verifier })
	}

	p.down.Store(true)
	c.refused(api.CodeUnavailable, ofNewKey, "GET session", "")
	c.ok(token, "GET session", "")

	during := startGateway()
	during.refused(api.CodeUnavailable, token, "GET session", "")
	during.refused(api.CodeUnavailable, "", "POST session", `{"token": "`+token+`"}`)
	require.Empty(t, during.refused(api.CodeUnavailable, "", "GET session", "", session...).Cookies())
	during.refused(api.CodeUnauthenticated, "a.b.c", "GET session", "")

	p.down.Store(false)
	after := startGateway()
	after.ok("", "GET session", "", session...)
	after.refused(api.CodeUnauthenticated, ofNewKey, "GET session", "")
}
