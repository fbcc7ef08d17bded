package gateway

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"net/netip"
	"net/url"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"github.com/spur-search/spur/internal/base/limits"
)

// clockSkew is how far the code host's clock may be from ours.
const clockSkew = 30 * time.Second

// signatures leaves out the symmetric methods: a published key must not be able to sign.
var signatures = []string{"RS256", "RS384", "RS512", "PS256", "PS384", "PS512", "ES256", "ES384", "ES512", "EdDSA"}

// JWTVerifier checks tokens that the code host signs. Their subject is the user's name.
type JWTVerifier struct {
	keys   *keySet
	parser *jwt.Parser
}

// NewJWTVerifier follows the keys at jwksURL until ctx ends. If they can't be
// fetched it still succeeds, so that the code host's outage stops only its JWTs.
func NewJWTVerifier(ctx context.Context, jwksURL, issuer, audience string, log *slog.Logger) (*JWTVerifier, error) {
	if issuer == "" || audience == "" {
		return nil, errors.New("a JWKS URL needs an issuer and an audience, or a JWT made for any other service would pass")
	}
	if !private(jwksURL) {
		return nil, fmt.Errorf("the JWKS URL %q must be https, or http on loopback", jwksURL)
	}
	keys := followKeys(ctx, jwksURL, &http.Client{CheckRedirect: stayPrivate}, log)
	return &JWTVerifier{keys, jwt.NewParser(jwt.WithValidMethods(signatures), jwt.WithIssuer(issuer),
		jwt.WithAudience(audience), jwt.WithExpirationRequired(), jwt.WithLeeway(clockSkew))}, nil
}

// private reports whether no one on the network can change what address serves.
func private(address string) bool {
	u, err := url.Parse(address)
	if err != nil {
		return false
	}
	ip, _ := netip.ParseAddr(u.Hostname())
	return u.Scheme == "https" || u.Scheme == "http" && (ip.IsLoopback() || u.Hostname() == "localhost")
}

// stayPrivate follows a redirect only to an address that would have been accepted in the first place.
func stayPrivate(next *http.Request, via []*http.Request) error {
	const maxRedirects = 5
	if len(via) > maxRedirects || !private(next.URL.String()) {
		return http.ErrUseLastResponse
	}
	return nil
}

func (v *JWTVerifier) user(ctx context.Context, token string) (string, error) {
	var claims jwt.RegisteredClaims
	findKey := func(token *jwt.Token) (any, error) { return v.keys.find(ctx, token) }
	if _, err := v.parser.ParseWithClaims(token, &claims, findKey); err != nil {
		return "", err
	}
	return claims.Subject, limits.CheckName("its subject", claims.Subject)
}
