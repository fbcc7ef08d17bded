package harness

import (
	"crypto/rand"
	"crypto/rsa"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"net"
	"net/http"
	"net/http/cookiejar"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/test/tier"
)

// glewlwydConfig takes the address, the port, the work folder and the folder of the modules.
const glewlwydConfig = `bind_address="%[1]s"
port=%[2]s
external_url="http://%[1]s:%[2]s"
login_url="login.html"
api_prefix="api"
static_files_path="%[3]s/pages/"
static_files_mime_types=({extension=".html" mime_type="text/html" compress=0})
log_mode="console"
log_level="ERROR"
cookie_secure=0
user_module_path="%[4]s/user"
user_middleware_module_path="%[3]s/none"
client_module_path="%[4]s/client"
user_auth_scheme_module_path="%[4]s/scheme"
plugin_module_path="%[4]s/plugin"
hash_algorithm="SHA512"
database={type="sqlite3" path="%[3]s/glewlwyd.db"}
`

// glewlwydPlugin takes the issuer, the private key and the public one.
const glewlwydPlugin = `{"module": "oidc", "name": "oidc", "parameters": {"iss": %q, "key": %q, "cert": %q, "jwt-type": "rsa", "jwt-key-size": "256",
	"access-token-duration": 3600, "refresh-token-duration": 3600, "code-duration": 600, "refresh-token-rolling": false, "allow-non-oidc": false,
	"auth-type-code-enabled": true, "auth-type-token-enabled": false, "auth-type-id-token-enabled": true, "auth-type-none-enabled": false,
	"auth-type-password-enabled": false, "auth-type-client-enabled": false, "auth-type-refresh-enabled": false,
	"pkce-allowed": true, "pkce-required": true, "subject-type": "public", "name-claim": "mandatory"}}`

// Glewlwyd is a real OIDC provider. Its login page is blank, so a test makes that page's two calls itself.
type Glewlwyd struct {
	URL, Issuer string

	t     testing.TB
	admin *http.Client
}

// StartGlewlwyd runs Debian's build, or skips the test if that isn't on PATH.
func StartGlewlwyd(t testing.TB) *Glewlwyd {
	program, err := filepath.EvalSymlinks(tier.Program(t, "glewlwyd"))
	require.NoError(t, err)
	usr, dir, address := filepath.Dir(filepath.Dir(program)), t.TempDir(), FreeAddress(t)
	ip, port, _ := net.SplitHostPort(address)
	config := filepath.Join(dir, "glewlwyd.conf")
	require.NoError(t, os.WriteFile(config, fmt.Appendf(nil, glewlwydConfig, ip, port, dir, usr+"/lib/glewlwyd"), 0o600))
	require.NoError(t, os.Mkdir(dir+"/none", 0o700))
	require.NoError(t, os.Mkdir(dir+"/pages", 0o700))
	require.NoError(t, os.WriteFile(dir+"/pages/login.html", []byte(`<!doctype html><title>Glewlwyd</title><link rel="icon" href="data:,">`), 0o600))
	out, err := exec.CommandContext(t.Context(), "sqlite3", dir+"/glewlwyd.db", "PRAGMA synchronous=OFF", ".read "+usr+"/share/dbconfig-common/data/glewlwyd/install/sqlite3").CombinedOutput()
	require.NoError(t, err, "%s", out)

	server := exec.CommandContext(t.Context(), program, "--config-file="+config)
	server.Stdout, server.Stderr = t.Output(), t.Output()
	require.NoError(t, server.Start())
	t.Cleanup(func() { _ = server.Wait() }) // The test's context kills it.
	AwaitPort(t, address)

	jar, err := cookiejar.New(nil)
	require.NoError(t, err)
	g := &Glewlwyd{URL: "http://" + address, Issuer: "http://" + address + "/api/oidc", t: t, admin: &http.Client{Jar: jar}}
	// A new database has this account.
	g.Call("POST /auth/", `{"username": "admin", "password": "password"}`)
	private, public := newKeyPair(t)
	g.Call("POST /mod/plugin/", fmt.Sprintf(glewlwydPlugin, g.Issuer, private, public))
	return g
}

func newKeyPair(t testing.TB) (private, public []byte) {
	key, err := rsa.GenerateKey(rand.Reader, 2048)
	require.NoError(t, err)
	public, err = x509.MarshalPKIXPublicKey(key.Public())
	require.NoError(t, err)
	return pem.EncodeToMemory(&pem.Block{Type: "RSA PRIVATE KEY", Bytes: x509.MarshalPKCS1PrivateKey(key)}), pem.EncodeToMemory(&pem.Block{Type: "PUBLIC KEY", Bytes: public})
}

// Call sends "METHOD /path" to the API as the admin, and requires success.
func (g *Glewlwyd) Call(route, body string) {
	g.t.Helper()
	method, path, _ := strings.Cut(route, " ")
	sendJSON(g.t, g.admin, method, g.URL+"/api"+path, body, http.Header{})
}
