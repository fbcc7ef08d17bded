package gateway

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/netip"
	"net/url"
	"time"

	"github.com/MicahParks/keyfunc/v3"
	"github.com/golang-jwt/jwt/v5"
	"golang.org/x/time/rate"

	"github.com/spur-search/spur/internal/limits"
)

const (
	// clockSkew is how far the code host's clock may be from ours.
	clockSkew = 30 * time.Second
	// keysEvery is how soon a withdrawn key stops working.
	keysEvery = 5 * time.Minute
	// unknownKeyEvery is how often an unknown key id, which anyone can send, may cause a fetch.
	unknownKeyEvery = 10 * time.Second
	keysTimeout     = 5 * time.Second
)

// signatures leaves out the symmetric methods: a published key must not be able to sign.
var signatures = []string{"RS256", "RS384", "RS512", "PS256", "PS384", "PS512", "ES256", "ES384", "ES512", "EdDSA"}

// JWTVerifier checks tokens that the code host signs. Their subject is the user's name.
type JWTVerifier struct {
	keys   keyfunc.Keyfunc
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
	keys, err := keyfunc.NewDefaultOverrideCtx(ctx, []string{jwksURL}, keyfunc.Override{
		HTTPTimeout:       keysTimeout,
		RefreshInterval:   keysEvery,
		RefreshUnknownKID: rate.NewLimiter(rate.Every(unknownKeyEvery), 1),
		RateLimitWaitMax:  keysTimeout,
		RefreshErrorHandlerFunc: func(string) func(context.Context, error) {
			return func(_ context.Context, err error) { log.Warn("can't fetch the JWKS", "error", err) }
		},
	})
	if err != nil {
		return nil, fmt.Errorf("following the JWKS: %w", err)
	}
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

func (v *JWTVerifier) user(ctx context.Context, token string) (string, error) {
	var claims jwt.RegisteredClaims
	if _, err := v.parser.ParseWithClaims(token, &claims, v.keys.KeyfuncCtx(ctx)); err != nil {
		return "", err
	}
	return claims.Subject, limits.CheckName("its subject", claims.Subject)
}
