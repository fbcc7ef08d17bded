package gateway

import (
	"context"
	"encoding/json"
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

// JWTConfig says which JWTs to accept.
type JWTConfig struct {
	KeysURL, Issuer, Audience string
	// UserClaim is the claim that holds the user's name.
	UserClaim string
}

// JWTVerifier checks tokens that the code host signs.
type JWTVerifier struct {
	keys      *keySet
	parser    *jwt.Parser
	userClaim string
}

// NewJWTVerifier follows the keys until ctx ends. If they can't be
// fetched it still succeeds, so that the code host's outage stops only its JWTs.
func NewJWTVerifier(ctx context.Context, cfg JWTConfig, log *slog.Logger) (*JWTVerifier, error) {
	if cfg.Issuer == "" || cfg.Audience == "" {
		return nil, errors.New("a JWKS URL needs an issuer and an audience, or a JWT made for any other service would pass")
	}
	if !private(cfg.KeysURL) {
		return nil, fmt.Errorf("the JWKS URL %q must be https, or http on loopback", cfg.KeysURL)
	}
	parser := jwt.NewParser(jwt.WithValidMethods(signatures), jwt.WithIssuer(cfg.Issuer), jwt.WithAudience(cfg.Audience),
		jwt.WithExpirationRequired(), jwt.WithLeeway(clockSkew), jwt.WithJSONNumber())
	keys := followKeys(ctx, cfg.KeysURL, &http.Client{CheckRedirect: stayPrivate}, log)
	return &JWTVerifier{keys: keys, parser: parser, userClaim: cfg.UserClaim}, nil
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

// verifiedJWT is a JWT that has passed every check.
type verifiedJWT struct {
	token   *jwt.Token
	user    string
	expires time.Time
}

func (v *JWTVerifier) verify(ctx context.Context, text string) (*verifiedJWT, error) {
	claims := jwt.MapClaims{}
	findKey := func(token *jwt.Token) (any, error) { return v.keys.find(ctx, token) }
	token, err := v.parser.ParseWithClaims(text, claims, findKey)
	if err != nil {
		return nil, err
	}
	expires, err := claims.GetExpirationTime()
	if err != nil {
		return nil, err
	}
	verified := &verifiedJWT{token: token, expires: expires.Add(clockSkew)}
	switch user := claims[v.userClaim].(type) {
	case string:
		verified.user = user
	case json.Number:
		verified.user = user.String()
	}
	return verified, limits.CheckName("its claim "+v.userClaim, verified.user)
}
