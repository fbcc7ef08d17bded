package forge

import (
	"context"
	"crypto/rsa"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"github.com/spur-search/spur/internal/base/secret"
)

const (
	// appProofLife is under GitHub's limit of ten minutes, and appClockSkew is the allowance that it advises.
	appProofLife, appClockSkew = 5 * time.Minute, time.Minute
	// renewBefore is how much of its hour an installation's token has left at least, when a fetch begins with it.
	renewBefore = 20 * time.Minute
)

// app is a GitHub App. It proves itself with its key, and so gets a token for each organisation that has installed it.
type app struct {
	id      int64
	keyFile string

	mu sync.Mutex
	// tokens are by their organisations' names, in lower case.
	tokens map[string]installationToken
}

type installationToken struct {
	Token       string            `json:"token" need:"true"`
	Expires     time.Time         `json:"expires_at" need:"true"`
	Permissions map[string]string `json:"permissions"`
}

// NewAppAccount returns the account of a GitHub App.
func NewAppAccount(id int64, keyFile string) (*Account, error) {
	account := newAccount(keyFile, nil)
	account.app = &app{id: id, keyFile: keyFile, tokens: map[string]installationToken{}}
	_, err := account.app.key()
	return account, err
}

// key reads the file each time, so that it can be replaced.
func (a *app) key() (*rsa.PrivateKey, error) {
	text, err := secret.Read(a.keyFile)
	if err != nil {
		return nil, err
	}
	key, err := jwt.ParseRSAPrivateKeyFromPEM([]byte(text))
	if err != nil {
		return nil, fmt.Errorf("%s doesn't hold a GitHub App's private key, in PEM", a.keyFile)
	}
	return key, nil
}

// proof is the token with which the App speaks for itself.
func (a *app) proof(context.Context) (string, error) {
	key, err := a.key()
	if err != nil {
		return "", err
	}
	now := time.Now()
	return jwt.NewWithClaims(jwt.SigningMethodRS256, jwt.RegisteredClaims{
		Issuer: strconv.FormatInt(a.id, 10), IssuedAt: jwt.NewNumericDate(now.Add(-appClockSkew)), ExpiresAt: jwt.NewNumericDate(now.Add(appProofLife)),
	}).SignedString(key)
}

// forget drops a token that GitHub has refused, as it does once the App has been installed anew.
func (a *app) forget(token string) {
	a.mu.Lock()
	defer a.mu.Unlock()
	maps.DeleteFunc(a.tokens, func(_ string, kept installationToken) bool { return kept.Token == token })
}

// asApp is the API as the App itself calls it.
func (o *Org) asApp() rest {
	api := o.rest("", nil)
	api.client = &http.Client{Transport: o.transport(o.account.app.proof, "")}
	return api
}

// tokenOfInstallation returns the App's token for an organisation.
func (o *Org) tokenOfInstallation(ctx context.Context, owner string) (_ string, err error) {
	a := o.account.app
	a.mu.Lock()
	token := a.tokens[strings.ToLower(owner)]
	a.mu.Unlock()
	if time.Until(token.Expires) < renewBefore {
		token, err = o.renewInstallation(ctx, owner)
	}
	return token.Token, err
}

// errNotInstalled is also all that an App learns of an organisation that has been deleted.
var errNotInstalled = errors.New("the App isn't installed")

func (o *Org) renewInstallation(ctx context.Context, owner string) (token installationToken, _ error) {
	installation, _, err := get[identified](ctx, o.asApp(), "orgs/"+url.PathEscape(owner)+"/installation")
	if hasStatus(err, http.StatusNotFound) {
		return token, fmt.Errorf("%w in %s", errNotInstalled, owner)
	}
	if err != nil {
		return token, err
	}
	answer, _, err := o.asApp().call(ctx, http.MethodPost, fmt.Sprintf("app/installations/%d/access_tokens", installation.ID), nil)
	if err == nil {
		err = decodeWhole(answer, &token)
	}
	if err != nil {
		return token, fmt.Errorf("the App gets no token for %s: %w", owner, err)
	}
	a := o.account.app
	a.mu.Lock()
	defer a.mu.Unlock()
	a.tokens[strings.ToLower(owner)] = token
	return token, nil
}

// listInstalled returns the organisations that have installed the App.
func (o *Org) listInstalled(ctx context.Context) (owners []string, _ error) {
	installations, err := list[struct {
		Account   struct{ Login, Type string }
		Suspended *time.Time `json:"suspended_at"`
	}](ctx, o.asApp(), "app/installations")
	for _, installation := range installations {
		if installation.Account.Type == "Organization" && installation.Suspended == nil {
			owners = append(owners, installation.Account.Login)
		}
	}
	return owners, err
}
