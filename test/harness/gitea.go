package harness

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/test/tier"
)

// giteaConfig keeps Gitea to loopback, and gives two repositories a page.
const giteaConfig = `WORK_PATH = %s
I_AM_BEING_UNSAFE_RUNNING_AS_ROOT = true
[server]
HTTP_ADDR = %s
HTTP_PORT = %s
ROOT_URL = http://%s/
DISABLE_SSH = true
OFFLINE_MODE = true
[database]
DB_TYPE = sqlite3
SQLITE_JOURNAL_MODE = WAL
SQLITE_TIMEOUT = 30000
[security]
INSTALL_LOCK = true
[api]
MAX_RESPONSE_ITEMS = 2
[webhook]
ALLOWED_HOST_LIST = loopback
[cron.update_checker]
ENABLED = false
[log]
LEVEL = Error
`

// Gitea is a real Gitea process, whose site admin is "boss".
type Gitea struct {
	// Token has all of the admin's rights.
	URL, Token string

	t      testing.TB
	dir    string
	server *exec.Cmd
	ended  chan struct{}
}

// StartGitea runs Gitea in a folder, or skips the test if there is none on PATH.
func StartGitea(t testing.TB, dir string) *Gitea {
	tier.Program(t, "gitea")
	address := FreeAddress(t)
	ip, port, _ := net.SplitHostPort(address)
	require.NoError(t, os.MkdirAll(dir, 0o700))
	require.NoError(t, os.WriteFile(filepath.Join(dir, "app.ini"), fmt.Appendf(nil, giteaConfig, dir, ip, port, address), 0o600))
	g := &Gitea{URL: "http://" + address, t: t, dir: dir}
	g.Run("migrate")
	g.Run("admin", "user", "create", "--admin", "--username=boss", "--random-password", "--email=boss@example.com", "--must-change-password=false")
	g.Token = g.NewToken("--username=boss", "--scopes=all")
	g.start()
	t.Cleanup(func() { <-g.ended }) // The test's context kills it.
	return g
}

func (g *Gitea) command(args ...string) *exec.Cmd {
	cmd := exec.CommandContext(g.t.Context(), "gitea", append([]string{"--config", filepath.Join(g.dir, "app.ini")}, args...)...)
	cmd.Dir, cmd.Env = g.dir, append(os.Environ(), "GITEA_WORK_DIR="+g.dir)
	return cmd
}

// Run runs one of Gitea's commands, and returns its output.
func (g *Gitea) Run(args ...string) string {
	out, err := g.command(args...).CombinedOutput()
	require.NoError(g.t, err, "%s", out)
	return string(out)
}

var giteaToken = regexp.MustCompile(`(?m)^[0-9a-f]{40}`)

// NewToken makes an access token. Gitea logs in the background, so a log line may come before it or after it.
func (g *Gitea) NewToken(flags ...string) string {
	out := g.Run(append([]string{"admin", "user", "generate-access-token", "--raw"}, flags...)...)
	token := giteaToken.FindString(out)
	require.NotEmpty(g.t, token, out)
	return token
}

// start runs the server again if it ends before it listens, as it does while another test has its port on all addresses.
func (g *Gitea) start() {
	output := g.launch()
	Eventually(g.t, "Gitea", func(ctx context.Context) error {
		select {
		case <-g.ended:
			g.t.Logf("Gitea ended at its start: %s", output)
			output = g.launch()
		default:
		}
		return dial(ctx, strings.TrimPrefix(g.URL, "http://"))
	})
}

// launch returns the server's output, which may be read once it has ended.
func (g *Gitea) launch() *bytes.Buffer {
	server, ended, output := g.command("web"), make(chan struct{}), new(bytes.Buffer)
	server.Stdout, server.Stderr, server.WaitDelay = output, output, time.Second
	require.NoError(g.t, server.Start())
	go func() {
		_ = server.Wait() // It is killed, or its output says why it ended.
		close(ended)
	}()
	g.server, g.ended = server, ended
	return output
}

// WhileStopped stops Gitea, calls change, and starts it again.
func (g *Gitea) WhileStopped(change func()) {
	require.NoError(g.t, g.server.Process.Kill())
	<-g.ended
	change()
	g.start()
}

// Call sends "METHOD /path" to the API as the admin, and returns the answer, which must be a success.
func (g *Gitea) Call(route, body string) []byte {
	g.t.Helper()
	method, path, _ := strings.Cut(route, " ")
	return sendJSON(g.t, http.DefaultClient, method, g.URL+"/api/v1"+path, body, http.Header{"Authorization": {"token " + g.Token}})
}

func sendJSON(t testing.TB, client *http.Client, method, url, body string, header http.Header) []byte {
	t.Helper()
	request, err := http.NewRequestWithContext(t.Context(), method, url, strings.NewReader(body))
	require.NoError(t, err)
	request.Header = header
	request.Header.Set("Content-Type", "application/json")
	response, err := client.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	answer, _ := io.ReadAll(response.Body)
	require.Less(t, response.StatusCode, 300, "%s %s: %s", method, url, answer)
	return answer
}

// AwaitPort waits until something listens at an address.
func AwaitPort(t testing.TB, address string) {
	Eventually(t, address, func(ctx context.Context) error { return dial(ctx, address) })
}

func dial(ctx context.Context, address string) error {
	conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
	if err != nil {
		return err
	}
	return conn.Close()
}
