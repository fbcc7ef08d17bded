package gateway

import (
	"context"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
)

func TestAnotherSitesNameReadsNothingOnLoopback(t *testing.T) {
	c := start(t)
	const listTools = `{"jsonrpc": "2.0", "id": 1, "method": "tools/list"}`
	headers := func(host string) []string {
		return []string{"Host", host, "Origin", "http://" + host, "Content-Type", jsonType, "Accept", "application/json, text/event-stream"}
	}
	for line, body := range map[string]string{"GET search?q=abc": "", "GET readable": "", "POST /mcp": listTools, "GET /": ""} {
		c.refused(api.CodeForbidden, "", line, body, headers("rebound.example:7070")...)
		c.ok("", line, body, headers("localhost:7070")...)
	}
	c.ok("", "GET /readyz", "", "Host", "balancer.example")
	c.ok("", "GET /healthz", "", "Host", "balancer.example")
}

func TestWhichNamesAGatewayAnswersTo(t *testing.T) {
	const loopback, network = "127.0.0.1", "192.0.2.7"
	proxied := Config{TrustedProxies: []netip.Prefix{netip.MustParsePrefix("127.0.0.1/32")}}
	named := Config{Names: HostNames{Public: []string{"spur.search.svc", "Spur.example.com"}, Own: []string{"host1", ""}}, TrustedProxies: proxied.TrustedProxies}
	for _, c := range []struct {
		cfg              Config
		at               string
		answers, refuses []string
	}{
		{Config{}, loopback, []string{"127.0.0.1:7070", "[::1]:7070", "[::1]", "LOCALHOST.", "spur.localhost:1", ""},
			[]string{"other.example", "localhost.other.example", "127.0.0.1.other.example", "notlocalhost", ".", ":7070"}},
		{Config{}, network, []string{network}, []string{"other.example"}},
		{proxied, loopback, []string{loopback}, []string{"other.example"}},
		{named, loopback, []string{"spur.example.com", "spur.example.com.:443", "host1:7070", loopback}, []string{"other.example"}},
		{named, network, []string{"spur.example.com", network}, []string{"other.example", "a.spur.example.com"}},
	} {
		check := func(host string) error {
			ctx := context.WithValue(t.Context(), http.LocalAddrContextKey, &net.TCPAddr{IP: net.ParseIP(c.at)})
			r := httptest.NewRequestWithContext(ctx, http.MethodGet, "/", nil)
			r.Host, r.RemoteAddr = host, c.at+":1234"
			r.Header.Set("X-Forwarded-Host", "localhost") // A page can send this.
			return (&door{cfg: &c.cfg}).checkHost(r)
		}
		for _, host := range c.answers {
			require.NoError(t, check(host), host)
		}
		for _, host := range c.refuses {
			require.Error(t, check(host), host)
		}
	}
}

func TestAPublicURLIsAnOrigin(t *testing.T) {
	name, err := ParsePublicURL("https://spur.example.com:8443/")
	require.NoError(t, err)
	require.Equal(t, "spur.example.com", name)
	for _, wrong := range []string{"spur.example.com", "ftp://spur", "https://", "https://a/spur", "https://a?b", "https://u@a"} {
		_, err := ParsePublicURL(wrong)
		require.Error(t, err, wrong)
	}
}
