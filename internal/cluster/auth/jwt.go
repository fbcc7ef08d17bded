package auth

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"net/netip"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"github.com/spur-search/spur/internal/base/limits"
	"github.com/spur-search/spur/internal/base/secret"
)

// clockSkew is how far the code host's clock may be from ours.
const clockSkew = 30 * time.Second

// signatures leaves out the symmetric methods: a published key must not be able to sign.
var signatures = []string{"RS256", "RS384", "RS512", "PS256", "PS384", "PS512", "ES256", "ES384", "ES512", "EdDSA"}

// userClaims hold an id that is one user's for ever: sub by OpenID Connect, oid at Entra ID, and user_id at GitLab and Firebase.
// A claim's name doesn't tell: uid may be a login name, and tid is a whole tenant's.
var userClaims = []string{"sub", "oid", "user_id"}

// JWTConfig says which JWTs to accept.
type JWTConfig struct {
	KeysURL, Issuer, Audience string
	// UserClaim is the claim that holds the user's id.
	UserClaim string
}

// Check refuses settings under which a JWT could pass for someone else's.
func (cfg JWTConfig) Check() error {
	switch {
	case cfg.Issuer == "" || cfg.Audience == "":
		return errors.New("a JWKS URL needs an issuer and an audience, or a JWT made for any other service would pass")
	case secret.HasMalformedLogin(cfg.KeysURL):
		return errors.New("the JWKS URL has a malformed login; " + secret.EscapeHint)
	case !private(cfg.KeysURL):
		return fmt.Errorf("the JWKS URL %q must be https, or http on loopback", cfg.KeysURL)
	case !slices.Contains(userClaims, cfg.UserClaim):
		return fmt.Errorf("the claim %q can't identify a user: whoever takes over a name or an address would read its former owner's code. "+
			"Use sub, oid or user_id, and name readers by that", cfg.UserClaim)
	}
	return nil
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
	if err := cfg.Check(); err != nil {
		return nil, err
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
	token, err := v.keys.parse(ctx, v.parser, text)
	if err != nil {
		return nil, err
	}
	claims := token.Claims.(jwt.MapClaims)
	if err := checkPurpose(token.Header, claims); err != nil {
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

// bearerTypes are the values of "typ" that identity and access tokens have, without "application/".
var bearerTypes = []string{"jwt", "jose", "at+jwt", "id_token+jwt"}

// checkPurpose refuses a JWT that wasn't signed to let its bearer in. A provider signs others with the same key, issuer and audience.
func checkPurpose(header map[string]any, claims jwt.MapClaims) error {
	if _, has := header["crit"]; has {
		return errors.New(`its "crit" header demands an extension, and Spur knows none`)
	}
	if typ, has := header["typ"]; has {
		name := strings.TrimPrefix(strings.ToLower(fmt.Sprint(typ)), "application/")
		if !slices.Contains(bearerTypes, name) {
			return fmt.Errorf("its type %.40q is that of neither an identity token nor an access token", name)
		}
	}
	// A logout token need not have a type of its own.
	if _, has := claims["events"]; has {
		return errors.New("it tells of an event, such as a logout")
	}
	if _, has := claims["cnf"]; has {
		return errors.New(`its "cnf" claim binds it to a key, which Spur can't check`)
	}
	return nil
}
