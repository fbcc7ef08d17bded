package auth

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"slices"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/coreos/go-oidc/v3/oidc"
	"golang.org/x/oauth2"
	"golang.org/x/sync/singleflight"

	"github.com/spur-search/spur/internal/base/limits"
)

// openID is the protocol of Gitea, GitLab and every OIDC provider.
type openID struct {
	cfg     ProviderConfig
	client  *http.Client
	log     *slog.Logger
	last    atomic.Pointer[discovery]
	fetches singleflight.Group
}

// discovery is a provider's settings, with its keys once they have been needed.
type discovery struct {
	provider *oidc.Provider
	verifier *oidc.IDTokenVerifier
	endpoint oauth2.Endpoint
	at       time.Time
}

// discover keeps the provider's settings and keys no longer than a JWKS is kept. Those who ask at once share one fetch.
func (o *openID) discover(ctx context.Context) (*discovery, error) {
	if last := o.last.Load(); last != nil && time.Since(last.at) < keysEvery {
		return last, nil
	}
	found, err, _ := o.fetches.Do("", func() (any, error) { return o.fetch(context.WithoutCancel(ctx)) })
	if err != nil {
		return nil, err
	}
	o.last.Store(found.(*discovery))
	return found.(*discovery), nil
}

func (o *openID) fetch(ctx context.Context) (*discovery, error) {
	ctx = oidc.ClientContext(ctx, o.client)
	provider, err := oidc.NewProvider(ctx, o.cfg.URL)
	if other, differs := errors.AsType[*oidc.IssuerMismatchError](err); differs && o.cfg.IsIssuer(other.Discovered) {
		provider, err = oidc.NewProvider(ctx, other.Discovered)
	}
	if err != nil {
		return nil, err
	}
	var settings struct {
		Issuer      string   `json:"issuer"`
		Algorithms  []string `json:"id_token_signing_alg_values_supported"`
		KeysURL     string   `json:"jwks_uri"`
		AuthMethods []string `json:"token_endpoint_auth_methods_supported"`
	}
	if err := provider.Claims(&settings); err != nil {
		return nil, err
	}
	endpoint := provider.Endpoint()
	for _, address := range []string{endpoint.AuthURL, endpoint.TokenURL, settings.KeysURL, cmp.Or(provider.UserInfoEndpoint(), o.cfg.URL)} {
		if !private(address) {
			return nil, fmt.Errorf("its endpoint %q must be https, or http on loopback", address)
		}
	}
	// Left to itself, the library would try both ways, and so use a code twice.
	endpoint.AuthStyle = oauth2.AuthStyleInHeader
	if len(settings.AuthMethods) > 0 && !slices.Contains(settings.AuthMethods, "client_secret_basic") {
		endpoint.AuthStyle = oauth2.AuthStyleInParams
	}
	algorithms := slices.DeleteFunc(settings.Algorithms, func(name string) bool { return !slices.Contains(signatures, name) })
	verifier := oidc.NewVerifier(settings.Issuer, newKeySet(settings.KeysURL, o.client, o.log), &oidc.Config{ClientID: o.cfg.ClientID, SupportedSigningAlgs: algorithms})
	return &discovery{provider, verifier, endpoint, time.Now()}, nil
}

func (o *openID) endpoint(ctx context.Context) (oauth2.Endpoint, error) {
	found, err := o.discover(ctx)
	if err != nil {
		return oauth2.Endpoint{}, err
	}
	return found.endpoint, nil
}

// profile is the claims that may name a user.
type profile struct {
	Username string `json:"preferred_username"`
	Nickname string `json:"nickname"`
	Name     string `json:"name"`
}

func (p profile) name() string { return cmp.Or(p.Username, p.Nickname, p.Name) }

func (o *openID) account(ctx context.Context, token *oauth2.Token, nonce string) (account, error) {
	found, err := o.discover(ctx)
	if err != nil {
		return account{}, err
	}
	text, _ := token.Extra("id_token").(string)
	identity, err := found.verifier.Verify(ctx, text)
	if err != nil {
		return account{}, err
	}
	if err := o.checkIdentity(identity, nonce); err != nil {
		return account{}, err
	}
	// A name is only shown, so a sign-in goes on without one.
	var names profile
	_ = identity.Claims(&names)
	if names.name() == "" {
		info, err := found.provider.UserInfo(ctx, oauth2.StaticTokenSource(token))
		if err == nil && info.Subject == identity.Subject {
			_ = info.Claims(&names)
		}
	}
	return account{id: identity.Subject, name: names.name()}, nil
}

// errOtherNonce needs no attack: Gitea keeps only the last nonce of each user, so one tab's sign-in spoils another's.
var errOtherNonce = errors.New("the identity token is of another sign-in")

// checkIdentity makes the checks that the library leaves to its caller.
func (o *openID) checkIdentity(identity *oidc.IDToken, nonce string) error {
	var claims struct {
		Party string `json:"azp"`
	}
	if err := identity.Claims(&claims); err != nil {
		return err
	}
	_, notNumber := strconv.ParseUint(identity.Subject, 10, 64)
	switch {
	case identity.Nonce != nonce:
		return errOtherNonce
	case claims.Party != "" && claims.Party != o.cfg.ClientID:
		return errors.New("the identity token was issued to another client")
	case identity.Subject == "":
		return errors.New("the identity token has no subject")
	case o.cfg.Kind != OIDC && notNumber != nil:
		return errors.New("the identity token's subject isn't a number, as a code host's is: use --sign-in oidc")
	}
	return limits.CheckName("the user", o.cfg.UserPrefix()+identity.Subject)
}
