//go:build integration

package web_test

import (
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"crypto/x509"
	"encoding/base64"
	"encoding/pem"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/chromedp/cdproto/network"
	"github.com/chromedp/chromedp"
	"github.com/golang-jwt/jwt/v5"
	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/lab/checker/contract"
	"github.com/spur-search/spur/test/harness"
)

// codeHost publishes its key, and has a page that links to Spur.
type codeHost struct {
	*httptest.Server
	t   *testing.T
	key ed25519.PrivateKey
}

func newCodeHost(t *testing.T) codeHost {
	public, private, err := ed25519.GenerateKey(nil)
	require.NoError(t, err)
	mux := http.NewServeMux()
	mux.HandleFunc("/keys", func(w http.ResponseWriter, _ *http.Request) {
		fmt.Fprintf(w, `{"keys": [{"kty": "OKP", "crv": "Ed25519", "kid": "k", "x": %q}]}`, base64.RawURLEncoding.EncodeToString(public))
	})
	mux.HandleFunc("/", func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, `<!doctype html><a id="spur">Search</a>`) })
	host := codeHost{httptest.NewServer(mux), t, private}
	t.Cleanup(host.Close)
	return host
}

func (h codeHost) sign(user, audience string, life time.Duration) string {
	token := jwt.NewWithClaims(jwt.SigningMethodEdDSA, jwt.MapClaims{"iss": "host", "aud": audience, "sub": user, "exp": time.Now().Add(life).Unix()})
	token.Header["kid"] = "k"
	signed, err := token.SignedString(h.key)
	require.NoError(h.t, err)
	return signed
}

// writeCertificate saves the certificate of Go's test servers, and returns the hash by which a browser can trust it.
func writeCertificate(t *testing.T, certFile, keyFile string) string {
	server := httptest.NewTLSServer(nil)
	defer server.Close()
	key, err := x509.MarshalPKCS8PrivateKey(server.TLS.Certificates[0].PrivateKey)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(certFile, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw}), 0o600))
	require.NoError(t, os.WriteFile(keyFile, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key}), 0o600))
	sum := sha256.Sum256(server.Certificate().RawSubjectPublicKeyInfo)
	return base64.StdEncoding.EncodeToString(sum[:])
}

// startSecureGateway adds a gateway that serves HTTPS and takes the host's JWTs.
func startSecureGateway(t *testing.T, c *harness.Cluster, host codeHost) (site string, trust chromedp.ExecAllocatorOption) {
	w := harness.NewWorkshop(t)
	certFile, keyFile := filepath.Join(w.Dir, "cert"), filepath.Join(w.Dir, "key")
	trust = chromedp.Flag("ignore-certificate-errors-spki-list", writeCertificate(t, certFile, keyFile))
	address := harness.FreeAddress(t)
	w.Spawn("gateway", "gateway", "--http", address, "--listen", harness.FreeAddress(t), "--catalogs", c.Processes("catalog")[0].Addr,
		"--secret-file", filepath.Join(c.Dir, "cluster-secret"), "--admin-token-file", filepath.Join(c.Dir, "admin-token"), "--store", filepath.Join(c.Dir, "objects"),
		"--tls-cert-file", certFile, "--tls-key-file", keyFile, "--jwks-url", host.URL+"/keys", "--jwt-issuer", "host", "--jwt-audience", "spur")
	harness.Eventually(t, "the gateway", func(ctx context.Context) error {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
		if err != nil {
			return err
		}
		return conn.Close()
	})
	return "https://" + address, trust
}

func TestSignInWithAJWTOverHTTPS(t *testing.T) {
	chromium(t)
	host := newCodeHost(t)
	c := harness.Up(t, "--shards", "1", "--nodes", "1", "--replicas", "1")
	push(t, c, "acme/secret", "c1", contract.Settings{Readers: []string{"user:ada"}}, contract.File{Path: "key.txt", Content: "classified\n"})
	site, trust := startSecureGateway(t, c, host)
	b := newTab(t, site, trust)
	// followLink arrives from another site, which a SameSite cookie must survive.
	followLink := func(path string) {
		b.navigate(host.URL)
		b.expectCount("#spur", 1)
		b.eval(fmt.Sprintf(`document.getElementById("spur").href = %q`, site+path))
		b.click("#spur")
	}

	t.Log("The host's link signs in, and leaves the token nowhere that a script can read.")
	followLink(search("classified") + "#token=" + host.sign("ada", "spur", time.Hour))
	b.expectTexts(".user", "ada")
	b.expectTexts("mark", "classified")
	b.expect("location.hash + document.cookie", "")
	jar, err := chromedp.Call(b.ctx, network.GetCookies, network.GetCookiesParams{URLs: []string{site + "/api/"}})
	require.NoError(t, err)
	require.Len(t, jar.Cookies, 1)
	require.True(t, jar.Cookies[0].Secure && jar.Cookies[0].HTTPOnly)

	t.Log("A later link needs no token.")
	followLink("/file?repo=acme/secret&path=key.txt")
	b.expectSays(".file", "classified")

	t.Log("Another user's JWT, pasted, shows nothing of the first one's.")
	b.open("/signin")
	b.typeInto("#token", host.sign("bob", "spur", time.Hour)+"\r")
	b.expectTexts(".user", "bob")
	b.open(search("classified"))
	b.expectTexts(".empty h2", "No matches")

	t.Log("A JWT that has expired, is for another service or has a foreign signature is refused.")
	for _, token := range []string{host.sign("ada", "spur", -time.Hour), host.sign("ada", "wiki", time.Hour), newCodeHost(t).sign("ada", "spur", time.Hour)} {
		b.open("/signin")
		b.typeInto("#token", token+"\r")
		b.expectSays(".signin .notice", "JWT")
		b.expectTexts(".user", "bob")
	}
}
