package git

import (
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

func unsetenv(t *testing.T, names ...string) {
	for _, name := range names {
		t.Setenv(name, "") // That restores it.
		require.NoError(t, os.Unsetenv(name))
	}
}

func TestATransportHasTheProxyThatGitHas(t *testing.T) {
	const plain, secure, none = "http://git.example/o/r", "https://git.example/o/r", "<nil>"
	for _, test := range []struct{ remote, settings, variable, value, want string }{
		{plain, "", "http_proxy", "a:1", "http://a:1"},
		{plain, "", "HTTP_PROXY", "a:1", none},
		{plain, "", "ALL_PROXY", "socks5://a:1", "socks5://a:1"},
		{secure, "", "http_proxy", "a:1", none},
		{secure, "", "HTTPS_PROXY", "a:1", "http://a:1"},
		{secure, "[http]\nproxy = b:2", "https_proxy", "a:1", "http://b:2"},
		{secure, "[http]\nproxy = b:2", "no_proxy", "git.example", none},
		{secure, "[http]\nproxy = b:2", "no_proxy", "other.example .git.example", none},
		{plain, "[http \"http://git.example\"]\nproxy =", "http_proxy", "a:1", none},
		{plain, "[http \"http://other.example\"]\nproxy = b:2", "http_proxy", "a:1", "http://a:1"},
	} {
		unsetenv(t, "http_proxy", "HTTP_PROXY", "https_proxy", "HTTPS_PROXY", "all_proxy", "ALL_PROXY", "no_proxy", "NO_PROXY")
		t.Setenv(test.variable, test.value)
		transport := withHome(t, map[string]string{"gitconfig": test.settings}).TransportFor(t.Context(), test.remote)
		proxy, err := transport.(*http.Transport).Proxy(httptest.NewRequest(http.MethodGet, test.remote, nil))
		require.NoError(t, err)
		require.Equal(t, test.want, fmt.Sprint(proxy), test)
	}
}

func TestATransportHasTheCertificatesThatGitHas(t *testing.T) {
	unsetenv(t, "GIT_SSL_CAINFO", "GIT_SSL_CAPATH", "GIT_SSL_CERT", "GIT_SSL_KEY", "GIT_SSL_NO_VERIFY")
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(rw http.ResponseWriter, r *http.Request) {
		if len(r.TLS.PeerCertificates) == 0 {
			rw.WriteHeader(http.StatusForbidden)
		}
	}))
	server.TLS = &tls.Config{ClientAuth: tls.RequestClientCert}
	server.StartTLS()
	defer server.Close()
	key, err := x509.MarshalPKCS8PrivateKey(server.TLS.Certificates[0].PrivateKey)
	require.NoError(t, err)
	home := t.TempDir()
	t.Setenv("HOME", home)
	require.NoError(t, os.WriteFile(home+"/cert", pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw}), 0o600))
	require.NoError(t, os.WriteFile(home+"/key", pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key}), 0o600))

	const distrusted = 0
	for settings, want := range map[string]int{
		"":                   distrusted,
		"sslVerify":          distrusted,
		"sslVerify = false":  http.StatusForbidden,
		"sslCAInfo = ~/cert": http.StatusForbidden,
		"sslCAPath = ~/":     http.StatusForbidden,
		"sslVerify = false\npinnedPubkey = sha256//x":          distrusted,
		"[http \"https://other.example\"]\nsslVerify = false":  distrusted,
		"sslCAInfo = ~/cert\nsslCert = ~/cert\nsslKey = ~/key": http.StatusOK,
	} {
		client := http.Client{Transport: withHome(t, map[string]string{"gitconfig": "[http]\n" + settings}).TransportFor(t.Context(), server.URL)}
		status := distrusted
		if response, err := client.Get(server.URL); err == nil {
			status = response.StatusCode
			response.Body.Close()
		}
		require.Equal(t, want, status, settings)
	}
}

func TestAnEmptyVariableTurnsTheProxyOff(t *testing.T) {
	unsetenv(t, "no_proxy", "NO_PROXY")
	t.Setenv("all_proxy", "a:1")
	t.Setenv("http_proxy", "")
	proxy, err := httpSettings{}.proxy(false)(httptest.NewRequest(http.MethodGet, "http://git.example/", nil))
	require.NoError(t, err)
	require.Nil(t, proxy)
}

func TestAnUntrustedHostsErrorNamesGitsSetting(t *testing.T) {
	unsetenv(t, "GIT_SSL_CAINFO", "GIT_SSL_CAPATH", "GIT_SSL_NO_VERIFY")
	server := httptest.NewTLSServer(http.NotFoundHandler())
	defer server.Close()
	repo := withHome(t, nil)
	repo.Protocols = "https"
	_, err := repo.RunRemote(t.Context(), "ls-remote", server.URL)
	require.ErrorContains(t, err, "GIT_SSL_CAINFO")
}
