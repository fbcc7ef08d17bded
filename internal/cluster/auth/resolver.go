package auth

import (
	"context"
	"errors"
	"net/http"
	"strings"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/wire"
)

// TokenHint is the advice for a caller whose token is missing or refused.
const TokenHint = `Send a current token as "Authorization: Bearer TOKEN", or sign in again.`

// rememberedTokens is how many tokens' owners a gateway keeps, in about 15 MB.
const rememberedTokens = 100_000

// Catalog is the part of catalogclient.Client that says whether a token still works.
type Catalog interface {
	Begin(context.Context, *wire.BeginRequest) (*wire.BeginResponse, error)
}

// Config is what a Resolver checks callers against.
type Config struct {
	Catalog Catalog
	// CatalogTimeout bounds each call to Catalog.
	CatalogTimeout time.Duration
	Admin          *AdminTokens
	// JWT is nil unless the code host's JWTs are accepted.
	JWT *JWTVerifier
	// Provider is nil unless users sign in at one.
	Provider *Provider
}

// Resolver finds the Principal of a request. It is safe for concurrent use.
type Resolver struct {
	cfg    Config
	owners *lru.Cache[TokenHash, tokenOwner]
}

type tokenOwner struct {
	role Role
	user string
}

// NewResolver returns a Resolver that knows no token yet.
func NewResolver(cfg Config) *Resolver {
	owners, _ := lru.New[TokenHash, tokenOwner](rememberedTokens) // It fails only for a size under 1.
	return &Resolver{cfg: cfg, owners: owners}
}

// Resolve returns who a request from an address is from. If their Role is Unknown, Learn must follow.
// With an error it returns an Unknown who has the Proof that was refused.
func (r *Resolver) Resolve(req *http.Request, address string) (Principal, error) {
	who, err := r.resolve(req)
	who.Address = address
	if err != nil {
		who.Role = Unknown
	}
	return who, err
}

func (r *Resolver) resolve(req *http.Request) (Principal, error) {
	if header := req.Header["Authorization"]; len(header) > 0 {
		scheme, token, _ := strings.Cut(header[0], " ")
		// GitHub's clients call a bearer token "token".
		if !strings.EqualFold(scheme, "Bearer") && !strings.EqualFold(scheme, "token") {
			return Principal{}, api.Errorf(api.CodeUnauthenticated, TokenHint, "the Authorization header holds no bearer token")
		}
		who, _, err := r.ofToken(req.Context(), token)
		return who, err
	}
	// This refusal isn't by cookie, which would clear the other session's.
	cookie, err := cookieOf(req)
	if err != nil || cookie == "" {
		return Principal{}, err
	}
	return r.ofCookie(req.Context(), cookie)
}

// ofToken checks the admin token, and a JWT, which it also returns. Any other token is the catalog's to check.
func (r *Resolver) ofToken(ctx context.Context, token string) (Principal, *verifiedJWT, error) {
	token = strings.TrimSpace(token)
	hash := HashToken(token)
	switch {
	case r.cfg.Admin.Has(hash):
		return Principal{Role: Admin, Proof: ByAdminToken, Token: hash}, nil, nil
	case r.cfg.JWT == nil || strings.Count(token, ".") != 2:
		who := r.ofRow(ByToken, hash)
		who.OnlyMCP = strings.HasPrefix(token, MCPTokenPrefix)
		return who, nil, nil
	}
	verified, err := r.cfg.JWT.verify(ctx, token)
	if errors.Is(err, errStaleKeys) {
		return Principal{}, nil, errKeysUnavailable()
	}
	if err != nil {
		return Principal{}, nil, api.Errorf(api.CodeUnauthenticated, TokenHint, "the JWT is refused: %.200s", err.Error())
	}
	who := Principal{Role: Reader, User: verified.user, Proof: ByJWT, Token: hash, Expires: verified.expires}
	if r.cfg.Provider != nil {
		who.User, who.Issuer = r.cfg.Provider.cfg.UserPrefix()+who.User, r.cfg.Provider.issuer
	}
	return who, verified, nil
}

// ErrOnlyMCP refuses such a token anywhere else.
func ErrOnlyMCP() error {
	return api.Errorf(api.CodeUnauthenticated, "Use a token from 'spur login', or from the page Tokens.", "this token works only at /mcp")
}

// errKeysUnavailable is no 401, which would make a client drop a token or a cookie that may well be good.
func errKeysUnavailable() error {
	return api.Errorf(api.CodeUnavailable, "Try again shortly. There is no need to sign in again.", "the sign-in can't be checked, since %s", errStaleKeys.Error())
}

// ofRow returns the owner of a token or a session that the catalog keeps, as far as that is remembered.
func (r *Resolver) ofRow(proof Proof, hash TokenHash) Principal {
	owner, known := r.owners.Get(hash)
	if !known {
		owner.role = Unknown
	}
	return Principal{Role: owner.role, User: owner.user, Proof: proof, Token: hash}
}

// Learn completes an Unknown with the owner that the catalog found for their token, and remembers that.
func (r *Resolver) Learn(who Principal, found *wire.TokenOwner) Principal {
	who.Role, who.User = Reader, found.User
	if found.Pushes {
		who.Role = Pusher
	}
	r.owners.Add(who.Token, tokenOwner{who.Role, who.User})
	return who
}

// Forget undoes Learn, for a token that has been refused.
func (r *Resolver) Forget(who Principal) { r.owners.Remove(who.Token) }

// Confirm has the catalog check a principal's token and account, for a request that wouldn't otherwise ask it. It fills in all that the catalog knows.
func (r *Resolver) Confirm(ctx context.Context, who Principal) (Principal, error) {
	needsRoster := strings.HasPrefix(who.User, api.HostUserPrefix)
	if who.Role == Admin || !who.hasRow() && !needsRoster {
		return who, nil
	}
	ctx, cancel := context.WithTimeout(ctx, r.cfg.CatalogTimeout)
	defer cancel()
	begun, err := r.cfg.Catalog.Begin(ctx, &wire.BeginRequest{Credentials: who.Credentials()})
	if err != nil {
		return who, err
	}
	who.Role, who.User = Reader, begun.User
	if len(begun.PushOwners) > 0 {
		who.Role, who.PushOwners = Pusher, begun.PushOwners
	}
	return who, nil
}

// Works reports whether the catalog accepts the token or the session with a hash.
func (r *Resolver) Works(ctx context.Context, hash TokenHash) (bool, error) {
	_, err := r.Confirm(ctx, Principal{Role: Unknown, Proof: ByToken, Token: hash})
	if api.HasCode(err, api.CodeUnauthenticated) {
		return false, nil
	}
	return err == nil, err
}

// ConfirmAdmin refuses a write whose admin token was withdrawn while the body arrived. A session, which changes only watches, has no such token.
func (r *Resolver) ConfirmAdmin(who Principal) error {
	if who.Role == Admin && who.Proof != ByCookie && !r.cfg.Admin.Has(who.Token) {
		return api.Errorf(api.CodeUnauthenticated, TokenHint, "the admin token was withdrawn during this request")
	}
	return nil
}

// Recheck fails if the proof that a request came with would no longer pass Resolve.
func (r *Resolver) Recheck(req *http.Request, who Principal) error {
	if who.Proof == ByAdminToken {
		return r.ConfirmAdmin(who)
	}
	_, err := r.resolve(req)
	return err
}
