package auth

import (
	"context"
	"crypto/rand"
	"crypto/sha512"
	"time"

	"github.com/coreos/go-oidc/v3/oidc"
	"golang.org/x/oauth2"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/base/limits"
)

const (
	// pendingLife is how long a user may take at the provider.
	pendingLife = 10 * time.Minute
	// providerSessionLife is a working day, after which the provider has its say again.
	providerSessionLife = 12 * time.Hour

	pendingPurpose = "sign-in"
)

// pending is a sign-in whose user is at the provider.
type pending struct {
	State, Nonce, Verifier string
	Expires                time.Time
}

// Begin returns where a user signs in, and what their tab must keep meanwhile.
func (p *Provider) Begin(ctx context.Context) (*api.SignInStart, error) {
	config, err := p.oauth(ctx)
	if err != nil {
		return nil, err
	}
	begun := pending{State: rand.Text(), Nonce: rand.Text(), Verifier: oauth2.GenerateVerifier(), Expires: time.Now().Add(pendingLife)}
	address := config.AuthCodeURL(begun.State, oauth2.S256ChallengeOption(begun.Verifier), oidc.Nonce(begun.Nonce))
	return &api.SignInStart{URL: address, Pending: p.seal(pendingPurpose, begun)}, nil
}

func errSignInEnded() error {
	return api.Errorf(api.CodeUnauthenticated, "Sign in again.", "this sign-in has been used, has expired or was begun elsewhere")
}

// SessionOfCode finishes a sign-in that Provider.Begin began, on any gateway. Resolver.Confirm then says whether its user is on the roster.
func (r *Resolver) SessionOfCode(ctx context.Context, req api.SignInRequest) (*Session, error) {
	p := r.cfg.Provider
	var begun pending
	sealed := p.unseal(pendingPurpose, req.Pending, &begun)
	if !sealed || req.State != begun.State || req.Code == "" || time.Now().After(begun.Expires) {
		return nil, errSignInEnded()
	}
	once := newSingleUse(pendingPurpose+" "+begun.State, begun.Expires, pendingLife, errSignInEnded())
	if err := r.CheckUnused(ctx, once); err != nil {
		return nil, err
	}
	found, err := p.redeem(ctx, req.Code, begun)
	if err != nil {
		return nil, err
	}
	who := Principal{Role: Reader, User: p.cfg.UserPrefix() + found.id, Proof: ByCode, SignedInAtProvider: true, Issuer: p.issuer}
	if limits.CheckName("a name", found.name) == nil {
		who.Name = found.name
	}
	// All of a user's sign-ins have one parent, which bounds their number.
	parent := sha512.Sum512([]byte("sign-ins of " + who.User))
	session := newSession(who, TokenHash(parent[:]), providerSessionLife)
	session.bind(byProvider, p.fingerprint+"."+sealEncoding.EncodeToString([]byte(who.Name)))
	session.Once = once
	return session, nil
}
