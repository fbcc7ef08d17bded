package git

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/net/http/httpproxy"
)

// TransportFor reaches an HTTP remote's host as git does: through its proxy, with its authorities and its client certificate.
// It keeps no connection open. A file that can't be used is left out, so a host that needs it isn't reached.
func (r Repo) TransportFor(ctx context.Context, remote string) http.RoundTripper {
	settings, isSecure := r.httpSettings(ctx, remote), strings.HasPrefix(remote, "https:")
	transport := &http.Transport{Proxy: settings.proxy(isSecure), DisableKeepAlives: true}
	if isSecure {
		transport.TLSClientConfig = settings.tls()
	}
	return transport
}

// httpSettings are git's for one URL, by names in lower case such as http.proxy.
type httpSettings map[string]string

func (r Repo) httpSettings(ctx context.Context, remote string) httpSettings {
	listing, _ := r.Run(ctx, "config", "-z", "--get-urlmatch", "http", remote) // It fails if there are none.
	settings := httpSettings{}
	for entry := range strings.SplitSeq(listing, "\x00") {
		name, value, hasValue := strings.Cut(entry, "\n")
		if !hasValue {
			value = "true"
		}
		settings[name] = value
	}
	return settings
}

// proxy reads the variables that git does. Go's own choice has HTTP_PROXY, which would see a login that git doesn't send it.
func (s httpSettings) proxy(isSecure bool) func(*http.Request) (*url.URL, error) {
	address, isSet := s["http.proxy"]
	switch {
	case isSet:
	case isSecure:
		address = firstSet("https_proxy", "HTTPS_PROXY", "all_proxy", "ALL_PROXY")
	default:
		address = firstSet("http_proxy", "all_proxy", "ALL_PROXY")
	}
	config := httpproxy.Config{HTTPProxy: address, HTTPSProxy: address}
	for host := range strings.FieldsSeq(strings.ReplaceAll(firstSet("no_proxy", "NO_PROXY"), ",", " ")) {
		config.NoProxy += strings.TrimPrefix(host, ".") + "," // To git, .example covers example too.
	}
	return func(request *http.Request) (*url.URL, error) { return config.ProxyFunc()(request.URL) }
}

// firstSet counts an empty variable as set.
func firstSet(variables ...string) string {
	for _, name := range variables {
		if value, isSet := os.LookupEnv(name); isSet {
			return value
		}
	}
	return ""
}

func (s httpSettings) tls() *tls.Config {
	config := &tls.Config{RootCAs: s.authorities(), InsecureSkipVerify: s.trustsAnyHost()}
	certificate := s.path("GIT_SSL_CERT", "http.sslcert")
	if pair, err := tls.LoadX509KeyPair(certificate, cmp.Or(s.path("GIT_SSL_KEY", "http.sslkey"), certificate)); err == nil {
		config.Certificates = []tls.Certificate{pair}
	}
	return config
}

// trustsAnyHost is false if a key is pinned, which git checks even when it checks no certificate.
func (s httpSettings) trustsAnyHost() bool {
	_, isOff := os.LookupEnv("GIT_SSL_NO_VERIFY")
	if verify, isSet := s["http.sslverify"]; isSet && slices.Contains([]string{"false", "no", "off", "0"}, strings.ToLower(verify)) {
		isOff = true
	}
	return isOff && s["http.pinnedpubkey"] == ""
}

// authorities adds git's to the system's.
func (s httpSettings) authorities() *x509.CertPool {
	pool, err := x509.SystemCertPool()
	if err != nil {
		pool = x509.NewCertPool()
	}
	files, folder := []string{s.path("GIT_SSL_CAINFO", "http.sslcainfo")}, s.path("GIT_SSL_CAPATH", "http.sslcapath")
	entries, _ := os.ReadDir(folder) // Mostly none is set.
	for _, entry := range entries {
		files = append(files, filepath.Join(folder, entry.Name()))
	}
	for _, name := range files {
		if text, err := os.ReadFile(name); err == nil {
			pool.AppendCertsFromPEM(text)
		}
	}
	return pool
}

// path returns a setting that a variable overrides, or "".
func (s httpSettings) path(variable, name string) string {
	path := s[name]
	if inHome, ok := strings.CutPrefix(path, "~/"); ok {
		path = filepath.Join(os.Getenv("HOME"), inHome)
	}
	return cmp.Or(os.Getenv(variable), path)
}
