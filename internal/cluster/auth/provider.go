package auth

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"golang.org/x/oauth2"

	"github.com/spur-search/spur/api"
)

// The kinds of provider.
const (
	Gitea  = "gitea"
	GitHub = "github"
	GitLab = "gitlab"
	OIDC   = "oidc"
)

const (
	// CallbackPath is the page to which a provider sends users back.
	CallbackPath = "/signin/callback"
	// providerTimeout bounds each call to the provider. A sign-in makes up to four, and the page waits 30 s for it.
	providerTimeout = 7 * time.Second
	// providerConnections bounds what a flood of sign-ins, which anyone can send, costs the provider.
	providerConnections = 16
)

// ProviderConfig says where users sign in, and who Spur is there.
type ProviderConfig struct {
	Kind string
	// URL is the code host's, or the issuer of an OIDC provider.
	URL      string
	ClientID string
	// PublicURL is Spur's own.
	PublicURL string
}

// Check refuses settings under which a code or the client's secret could be overheard.
func (cfg ProviderConfig) Check() error {
	u, err := url.Parse(cfg.URL)
	switch {
	case !slices.Contains([]string{Gitea, GitHub, GitLab, OIDC}, cfg.Kind):
		return fmt.Errorf("--sign-in is %q, but must be gitea, github, gitlab or oidc", cfg.Kind)
	case err != nil || strings.Contains(cfg.URL, "@") || u.RawQuery != "" || u.Fragment != "":
		// It isn't shown, since it may hold a password.
		return errors.New("--sign-in-url must be the provider's plain address, such as https://git.example.com")
	case u.Host == "" || !private(cfg.URL):
		return fmt.Errorf("--sign-in-url is %q, but must be https, or http on loopback", cfg.URL)
	case cfg.ClientID == "":
		return errors.New("--sign-in needs --client-id")
	case cfg.PublicURL == "":
		return errors.New("--sign-in needs --public-url, to which the provider sends users back")
	case !private(cfg.PublicURL):
		return fmt.Errorf("--public-url is %q, but with --sign-in it must be https, or http on loopback", cfg.PublicURL)
	}
	return nil
}

// IsIssuer reports whether an issuer is the provider. Providers differ in whether theirs ends with a slash.
func (cfg ProviderConfig) IsIssuer(issuer string) bool {
	return strings.TrimSuffix(issuer, "/") == strings.TrimSuffix(cfg.URL, "/")
}

// UserPrefix comes before the provider's id of a user, in Spur's name for them.
func (cfg ProviderConfig) UserPrefix() string {
	if cfg.Kind == OIDC {
		return api.LinkedUserPrefix
	}
	return api.HostUserPrefix
}

// account is who a provider says has signed in.
type account struct {
	// id is never given to anyone else.
	id string
	// name is only for showing, and may be empty.
	name string
}

// protocol is what differs between providers.
type protocol interface {
	endpoint(context.Context) (oauth2.Endpoint, error)
	// account says whom a token was issued for, in the sign-in that has this nonce.
	account(ctx context.Context, token *oauth2.Token, nonce string) (account, error)
}

// Provider signs users in at a code host or an OIDC provider, by OAuth's authorization code with PKCE.
//
// Begin makes a state, a nonce and a verifier, and seals them under the cluster's secret. The tab keeps that text while the
// user is at the provider, and posts it back with the code. So gateways store nothing, any of them can finish what another
// began, and a code is worth something only to the tab that asked for it: another site can't sign a victim in as someone
// else, and a stolen code fits no other verifier. The place to which the user returns never leaves the tab, so there is no
// redirect that a link could aim.
//
// The provider's token is used to learn the user's id, and is then dropped. What follows is a session like any other, so no
// later request calls the provider. Whether the account may still come in is the catalog's to say, by its roster.
type Provider struct {
	cfg ProviderConfig
	// secret returns the client's, as its file has it now.
	secret   func() string
	title    string
	scopes   []string
	protocol protocol
	client   *http.Client
	signer   Signer
	log      *slog.Logger
	// fingerprint keeps one provider's user 17 from passing for another's.
	fingerprint string
	// issuer does the same in the catalog, which has permissions for the users of only one.
	issuer string
}

// NewProvider doesn't call the provider, so that its outage stops only new sign-ins.
func NewProvider(cfg ProviderConfig, secret func() string, signer Signer, log *slog.Logger) (*Provider, error) {
	if err := cfg.Check(); err != nil {
		return nil, err
	}
	cfg.URL, cfg.PublicURL = strings.TrimSuffix(cfg.URL, "/"), strings.TrimSuffix(cfg.PublicURL, "/")
	sum := sha256.Sum256([]byte(cfg.Kind + " " + cfg.URL))
	p := &Provider{cfg: cfg, secret: secret, client: newProviderClient(), signer: signer, log: log, fingerprint: hex.EncodeToString(sum[:8])}
	p.issuer, p.protocol = PlainURL(cfg.URL), &openID{cfg: cfg, client: p.client, log: log}
	switch cfg.Kind {
	case Gitea:
		// Gitea gives a token all of its user's rights, unless it names a scope of the API.
		p.title, p.scopes = "Gitea", []string{"openid", "read:user"}
	case GitLab:
		p.title, p.scopes = "GitLab", []string{"openid"}
	case GitHub:
		p.title, p.protocol = "GitHub", gitHub{cfg.URL, p.client}
	case OIDC:
		issuer, _ := url.Parse(cfg.URL) // Check has parsed it.
		p.title, p.scopes = issuer.Hostname(), []string{"openid", "profile"}
	}
	return p, nil
}

// newProviderClient follows no redirect, which could take the client's secret or a user's token to another site.
func newProviderClient() *http.Client {
	transport := http.DefaultTransport.(*http.Transport).Clone()
	transport.MaxConnsPerHost = providerConnections
	stay := func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }
	return &http.Client{Transport: transport, Timeout: providerTimeout, CheckRedirect: stay}
}

// fetchJSON reads a small document.
func fetchJSON(client *http.Client, req *http.Request, document any) error {
	const maxBytes = 1 << 20
	resp, err := client.Do(req)
	if err != nil {
		return err
	}
	defer resp.Body.Close()
	if resp.StatusCode != http.StatusOK {
		return fmt.Errorf("the answer has status %d", resp.StatusCode)
	}
	return json.NewDecoder(io.LimitReader(resp.Body, maxBytes)).Decode(document)
}

// Title is the provider's name, for the button that leads there.
func (p *Provider) Title() string { return p.title }

// PublicURL is Spur's own, with no slash at its end.
func (p *Provider) PublicURL() string { return p.cfg.PublicURL }

func (p *Provider) oauth(ctx context.Context) (*oauth2.Config, error) {
	endpoint, err := p.protocol.endpoint(ctx)
	if err != nil {
		p.log.Warn("the sign-in provider's settings can't be read", "url", p.cfg.URL, "error", fmt.Sprintf("%.300s", err))
		return nil, p.errUnavailable()
	}
	return &oauth2.Config{ClientID: p.cfg.ClientID, ClientSecret: p.secret(), Endpoint: endpoint, RedirectURL: p.cfg.PublicURL + CallbackPath, Scopes: p.scopes}, nil
}

func (p *Provider) errUnavailable() error {
	return api.Errorf(api.CodeUnavailable, "Try again shortly. The gateway's log has the cause.", "signing in through %s doesn't work at the moment", p.title)
}

// redeem trades a code for the account that it was given to.
func (p *Provider) redeem(ctx context.Context, code string, begun pending) (account, error) {
	config, err := p.oauth(ctx)
	if err != nil {
		return account{}, err
	}
	ctx = context.WithValue(ctx, oauth2.HTTPClient, p.client)
	token, err := config.Exchange(ctx, code, oauth2.VerifierOption(begun.Verifier))
	if err != nil {
		return account{}, p.explainExchange(err)
	}
	found, err := p.protocol.account(ctx, token, begun.Nonce)
	if err != nil {
		p.log.Warn("the sign-in provider's answer is refused", "error", fmt.Sprintf("%.300s", err))
		refusal := api.Errorf(api.CodeUnauthenticated, "Sign in again. If that fails too, the gateway's log has the cause.", "%s didn't prove who you are", p.title)
		refusal.BeginAgain = errors.Is(err, errOtherNonce)
		return account{}, refusal
	}
	return found, nil
}

// The errors of a token endpoint that blame the code, and those that blame Spur's settings. GitHub has names of its own.
var (
	codeErrors   = []string{"invalid_grant", "invalid_code", "bad_verification_code"}
	clientErrors = []string{"invalid_client", "unauthorized_client", "invalid_request", "invalid_scope", "unsupported_grant_type",
		"incorrect_client_credentials", "redirect_uri_mismatch", "unverified_user_email"}
)

// explainExchange repeats nothing that the provider wrote but a well-known name, since an error may quote the request, with its secrets.
func (p *Provider) explainExchange(err error) error {
	refusal, answered := errors.AsType[*oauth2.RetrieveError](err)
	if !answered {
		p.log.Warn("the sign-in provider gave no token", "error", err)
		return p.errUnavailable()
	}
	if slices.Contains(codeErrors, refusal.ErrorCode) {
		return errSignInEnded()
	}
	var name string
	if slices.Contains(clientErrors, refusal.ErrorCode) {
		name = refusal.ErrorCode
	}
	status := refusal.Response.StatusCode
	p.log.Warn("the sign-in provider refused a code", "status", status, "error", name)
	if status >= http.StatusInternalServerError || status == http.StatusTooManyRequests {
		return p.errUnavailable()
	}
	return api.Errorf(api.CodeUnauthenticated, "Sign in again. If that fails too, Spur's admin should check --client-id and --client-secret-file.",
		"%s refused the sign-in (%s)", p.title, cmp.Or(name, http.StatusText(status)))
}
