//go:build integration

package permissions_test

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"encoding/pem"
	"fmt"
	"html"
	"io"
	"net"
	"net/http"
	"net/http/cookiejar"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/test/harness"
	"github.com/spur-search/spur/test/tier"
)

// server is the machine of docs/company.md, in a folder.
type server struct {
	harness.Workshop
	t   testing.TB
	url string
	// names turns the page's paths and addresses into the test's.
	names   *strings.Replacer
	machine *harness.Spawned
}

func (m *server) write(name, text string) {
	require.NoError(m.t, os.WriteFile(filepath.Join(m.Dir, name), []byte(text), 0o600))
}

func (m *server) deployed(name string) string {
	text, err := os.ReadFile(filepath.Join("..", "..", "deploy", name))
	require.NoError(m.t, err)
	return m.names.Replace(string(text))
}

// startUnit does what systemd would with a unit and its file of settings.
func (m *server) startUnit(unit, settings string) *harness.Spawned {
	shop, values := m.Workshop, map[string]string{}
	for _, line := range regexp.MustCompile(`(?m)^(\w+)=(.*)$`).FindAllStringSubmatch(m.deployed(settings), -1) {
		shop.Env, values[line[1]] = append(shop.Env, line[0]), line[2]
	}
	command := regexp.MustCompile(`ExecStart=/usr/local/bin/spur (.*)`).FindStringSubmatch(m.deployed(unit))[1]
	return shop.Spawn(unit, strings.Fields(os.Expand(command, func(name string) string { return values[name] }))...)
}

func (m *server) run(args ...string) (string, error) {
	command := exec.CommandContext(m.t.Context(), harness.Binary(m.t), args...)
	command.Env = harness.Environment(append(m.Env, "SPUR_SERVER="+m.url, "SPUR_TOKEN_FILE="+filepath.Join(m.Dir, "admin-token")))
	out, err := command.CombinedOutput()
	if err != nil {
		err = fmt.Errorf("%w: %s", err, out)
	}
	return string(out), err
}

// browser has cookies, and trusts the server's certificate.
type browser struct {
	*http.Client
	t testing.TB
	// session is its sign-in's, and bearer a token to send in place of that.
	session, bearer string
}

func (m *server) newBrowser() *browser {
	text, err := os.ReadFile(filepath.Join(m.Dir, "cert.pem"))
	require.NoError(m.t, err)
	block, _ := pem.Decode(text)
	certificate, err := x509.ParseCertificate(block.Bytes)
	require.NoError(m.t, err)
	trusted := x509.NewCertPool()
	trusted.AddCert(certificate)
	jar, _ := cookiejar.New(nil) // It fails only for options.
	return &browser{Client: &http.Client{Jar: jar, Transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: trusted}}}, t: m.t}
}

// answer is what the last of a request's redirects gave.
type answer struct {
	url    *url.URL
	header http.Header
}

func (b *browser) send(method, address, contentType, body string) (answer, string) {
	request, err := http.NewRequestWithContext(b.t.Context(), method, address, strings.NewReader(body))
	require.NoError(b.t, err)
	request.Header.Set("Content-Type", contentType)
	if b.bearer != "" {
		request.Header.Set("Authorization", "Bearer "+b.bearer)
	}
	response, err := b.Do(request)
	require.NoError(b.t, err)
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	require.NoError(b.t, err)
	return answer{response.Request.URL, response.Header}, string(text)
}

var hiddenField = regexp.MustCompile(`<input type="hidden" name="(\w+)" value="([^"]*)"`)

func (b *browser) submit(address, page string, fields url.Values) (answer, string) {
	for _, field := range hiddenField.FindAllStringSubmatch(page, -1) {
		fields.Set(field[1], html.UnescapeString(field[2]))
	}
	return b.send(http.MethodPost, address, "application/x-www-form-urlencoded", fields.Encode())
}

// signIn does what the page and its user do, and returns Spur's answer.
func (b *browser) signIn(spurURL, giteaURL, user string) string {
	var begun api.SignInStart
	_, text := b.send(http.MethodPost, spurURL+"/api/v1/session/start", "", "")
	require.NoError(b.t, json.Unmarshal([]byte(text), &begun))
	// Gitea asks for neither the password nor consent a second time.
	back, page := b.send(http.MethodGet, begun.URL, "", "")
	if !back.url.Query().Has("code") {
		_, page = b.submit(giteaURL+"/user/login", page, url.Values{"user_name": {user}, "password": {password}})
		back, _ = b.submit(giteaURL+"/login/oauth/grant", page, url.Values{"granted": {"true"}})
	}
	query := back.url.Query()
	body, err := json.Marshal(api.SignInRequest{Code: query.Get("code"), State: query.Get("state"), Pending: begun.Pending})
	require.NoError(b.t, err)
	response, text := b.send(http.MethodPost, spurURL+"/api/v1/session", "application/json", string(body))
	b.session = response.header.Get("Spur-Session")
	return text
}

func (b *browser) search(spurURL string) string {
	_, text := b.send(http.MethodGet, spurURL+"/api/v1/search?q="+everyReadme+"&session="+b.session, "", "")
	return text
}

// followPage returns once ann may read acme/api, of a Gitea that also has bob and acme/payroll.
func followPage(t testing.TB) (_ *gitea, _ *server, sync *harness.Spawned) {
	tier.Program(t, "openssl")
	g := startGitea(t)
	g.addUsers("ann", "bob")
	g.addOrg("acme", "boss", "private")
	g.addRepo("acme/api", true)
	g.addRepo("acme/payroll", true)
	g.addTeam("acme", "eng", "read", code, []string{"api"}, "ann", "bob")

	address := harness.FreeAddress(t)
	host, _, _ := net.SplitHostPort(address)
	m := &server{Workshop: harness.NewWorkshop(t), t: t, url: "https://" + address}
	m.Env = []string{"SSL_CERT_FILE=" + filepath.Join(m.Dir, "cert.pem")}
	m.write("secret", strings.Repeat("a1", 32))
	m.write("admin-token", strings.Repeat("b2", 32))
	openssl := exec.CommandContext(t.Context(), "openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes", "-subj", "/CN=spur",
		"-addext", "subjectAltName=IP:"+host, "-keyout", "key.pem", "-out", "cert.pem")
	openssl.Dir = m.Dir
	require.NoError(t, openssl.Run())
	app := g.registerApp(m.url)
	m.write("client-secret", app.ClientSecret)
	m.write("host-token", g.adminToken(syncScopes))
	m.names = strings.NewReplacer("/etc/spur/", m.Dir+"/", "/var/lib/", m.Dir+"/", "https://spur.example.com", m.url, "https://git.example.com", g.URL,
		"127.0.0.1", host, "=:443", "="+address, "SPUR_CLIENT_ID=", "SPUR_CLIENT_ID="+app.ClientID)
	return g, m, m.startServices(g)
}

// startServices returns once ann may read acme/api.
func (m *server) startServices(g *gitea) (sync *harness.Spawned) {
	m.machine = m.startUnit("spur.service", "company.env")
	// A sync that found no server would try again in a minute.
	harness.Eventually(m.t, "the server", func(context.Context) error {
		_, err := m.run("status")
		return err
	})
	sync = m.startUnit("spur-sync.service", "sync.env")
	harness.Eventually(m.t, "ann's access", func(context.Context) error {
		_, err := m.run("access", "explain", fmt.Sprint("host:", g.people["ann"].id), "acme/api")
		return err
	})
	return sync
}

func TestACompanyFollowsItsPage(t *testing.T) {
	t.Parallel()
	g, m, sync := followPage(t)
	status, err := m.run("status")
	require.NoError(t, err)
	require.Contains(t, status, "the lease ends in")

	ann := m.newBrowser()
	require.Contains(t, ann.search(m.url), api.CodeUnauthenticated)
	require.Contains(t, ann.signIn(m.url, g.URL, "ann"), `"name":"ann"`)
	harness.Eventually(t, "ann's search", func(context.Context) error { return unless(strings.Contains(ann.search(m.url), "acme/api")) })
	require.NotContains(t, ann.search(m.url), "payroll")
	_, err = m.run("backup", "--data", filepath.Join(m.Dir, "spur"), "--to", filepath.Join(m.Dir, "backup"))
	require.NoError(t, err)

	t.Log("A new account is told to wait for its permissions, and a disabled one loses its session for good.")
	g.addUsers("cy")
	require.Contains(t, m.newBrowser().signIn(m.url, g.URL, "cy"), "once all its permissions have been copied")
	sync.Stop()
	ann.Jar = frozenJar{ann.Jar}
	once := []string{"sync", "--once", "--permissions", "--data", filepath.Join(m.Dir, "spur-sync"), "--gitea", g.URL, "--host-token-file", filepath.Join(m.Dir, "host-token")}
	for _, isActive := range []bool{false, false, true} {
		g.editUser("ann", "active", isActive)
		_, err = m.run(once...)
		require.NoError(t, err)
		require.Contains(t, ann.search(m.url), api.CodeUnauthenticated)
	}
}

func TestACompanyRecoversAsItsPageSays(t *testing.T) {
	t.Parallel()
	g, m, sync := followPage(t)
	data, backup := filepath.Join(m.Dir, "spur"), filepath.Join(m.Dir, "backup")
	_, err := m.run("backup", "--data", data, "--to", backup)
	require.NoError(t, err)
	sync.Stop()
	m.machine.Stop()
	require.NoError(t, os.RemoveAll(data))

	t.Log("Without the machine's settings the store goes elsewhere, and the machine says so.")
	recovery := []string{"recover", "--data", data, "--from", backup, "--accept-loss"}
	_, err = m.run(recovery...)
	require.NoError(t, err)
	refused := m.startUnit("spur.service", "company.env")
	harness.Eventually(t, "the refusal", func(context.Context) error { return unless(strings.Contains(refused.Output(), "give that as --store")) })
	refused.Crash()

	withSettings := *m
	withSettings.Env = regexp.MustCompile(`(?m)^SPUR_.*$`).FindAllString(m.deployed("company.env"), -1)
	_, err = withSettings.run(recovery...)
	require.NoError(t, err)
	m.startServices(g)
	ann := m.newBrowser()
	ann.signIn(m.url, g.URL, "ann")
	harness.Eventually(t, "ann's search", func(context.Context) error { return unless(strings.Contains(ann.search(m.url), "acme/api")) })
}

// frozenJar keeps a cookie that the server clears, as someone with a copy would.
type frozenJar struct{ http.CookieJar }

func (frozenJar) SetCookies(*url.URL, []*http.Cookie) {}
