package auth

import (
	"log/slog"
	"net/http"
	"net/url"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/rpc"
)

func exampleConfig(kind string) ProviderConfig {
	return ProviderConfig{Kind: kind, URL: "https://git.example", ClientID: "spur", PublicURL: "https://spur.example"}
}

// exampleProvider reaches only the host that it returns, and no network.
func exampleProvider(t *testing.T, cfg ProviderConfig) (*Provider, *keyHost) {
	p, err := NewProvider(cfg, func() string { return "secret" }, rpc.NewSigner("cluster"), slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	host := &keyHost{}
	*p.client = http.Client{Transport: host}
	return p, host
}

func TestUnsafeSettingsOfAProviderAreRefused(t *testing.T) {
	for complaint, spoil := range map[string]func(*ProviderConfig){
		"gitea, github, gitlab or oidc": func(cfg *ProviderConfig) { cfg.Kind = "ldap" },
		"but must be https":             func(cfg *ProviderConfig) { cfg.URL = "http://git.example" },
		"plain address":                 func(cfg *ProviderConfig) { cfg.URL = "https://me:hunter2@git.example" },
		"needs --client-id":             func(cfg *ProviderConfig) { cfg.ClientID = "" },
		"needs --public-url":            func(cfg *ProviderConfig) { cfg.PublicURL = "" },
		"it must be https":              func(cfg *ProviderConfig) { cfg.PublicURL = "http://spur.example" },
	} {
		cfg := exampleConfig(Gitea)
		spoil(&cfg)
		require.ErrorContains(t, cfg.Check(), complaint)
		require.NotContains(t, cfg.Check().Error(), "hunter2")
	}
}

func TestWhichDiscoveryDocumentsAreBelieved(t *testing.T) {
	const sound = `{"issuer": "https://git.example", "authorization_endpoint": "https://git.example/a", "token_endpoint": "https://git.example/t", "jwks_uri": "https://git.example/k"}`
	for _, c := range []struct {
		from, to string
		believed bool
	}{
		{`"https://git.example"`, `"https://git.example/"`, true},
		{`"https://git.example"`, `"https://other.example"`, false},
		{"https://git.example/a", "javascript:alert(1)", false},
		{"https://git.example/t", "http://git.example/t", false},
		{"https://git.example/k", "http://git.example/k", false},
	} {
		p, host := exampleProvider(t, exampleConfig(OIDC))
		host.body.Store(strings.Replace(sound, c.from, c.to, 1))
		_, err := p.Begin(t.Context())
		require.Equal(t, c.believed, err == nil, c.to)
		host.body.Store(sound)
		_, err = p.Begin(t.Context())
		require.NoError(t, err, "a failure isn't remembered")
	}
}

func TestASignInEndsAfterTenMinutes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, _ := exampleProvider(t, exampleConfig(GitHub))
		begun, err := p.Begin(t.Context())
		require.NoError(t, err)
		address, err := url.Parse(begun.URL)
		require.NoError(t, err)
		time.Sleep(10*time.Minute + time.Second)
		_, err = NewResolver(Config{Provider: p}).SessionOfCode(t.Context(), api.SignInRequest{Code: "c", State: address.Query().Get("state"), Pending: begun.Pending})
		require.Equal(t, errSignInEnded(), err)
	})
}

func TestWhereGitHubsAPIIs(t *testing.T) {
	for site, want := range map[string]string{
		"https://github.com": "https://api.github.com", "https://acme.ghe.com": "https://api.acme.ghe.com", "https://git.example": "https://git.example/api/v3",
	} {
		require.Equal(t, want, gitHub{url: site}.apiURL())
	}
}
