//go:build integration

package large

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/lab/checker/contract"
	"github.com/spur-search/spur/test/harness"
	"github.com/spur-search/spur/test/tier"
)

// nginxConfig has a plain proxy_pass. With no temporary file, nginx reads an answer only as fast as its client does.
const nginxConfig = `
daemon off;
master_process off;
pid nginx.pid;
events {}
http {
	access_log off;
	client_body_temp_path temp;
	proxy_temp_path temp;
	fastcgi_temp_path temp;
	uwsgi_temp_path temp;
	scgi_temp_path temp;
	proxy_max_temp_file_size 0;
	server {
		listen %s;
		location / { proxy_pass %s; }
	}
}
`

func startNginx(t *testing.T, gateway string) (address string) {
	tier.Program(t, "nginx")
	dir, address := t.TempDir(), harness.FreeAddress(t)
	config := filepath.Join(dir, "nginx.conf")
	require.NoError(t, os.WriteFile(config, fmt.Appendf(nil, nginxConfig, address, gateway), 0o600))
	nginx := exec.CommandContext(t.Context(), "nginx", "-p", dir, "-c", config, "-e", "error.log")
	require.NoError(t, nginx.Start())
	t.Cleanup(func() { _ = nginx.Wait() }) // The test's context kills it.
	harness.Eventually(t, "nginx to listen", func(context.Context) error {
		conn, err := net.Dial("tcp", address)
		if err != nil {
			return err
		}
		return conn.Close()
	})
	return address
}

// beginBy is begin, for any address and version of HTTP.
func beginBy(t *testing.T, address, version, path string) (finish func() ([]byte, error)) {
	conn, err := net.Dial("tcp", address)
	require.NoError(t, err)
	t.Cleanup(func() { conn.Close() })
	require.NoError(t, conn.SetDeadline(time.Now().Add(5*time.Minute)))
	_, err = fmt.Fprintf(conn, "GET /api/v1/%s %s\r\nHost: localhost\r\n\r\n", path, version)
	require.NoError(t, err)
	resp, err := http.ReadResponse(bufio.NewReader(conn), nil) //nolint:bodyclose // The cleanup closes it.
	require.NoError(t, err)
	require.Equal(t, http.StatusOK, resp.StatusCode)
	return func() ([]byte, error) { return io.ReadAll(resp.Body) }
}

func TestAnAnswerThatIsCutShortIsAnErrorToItsClient(t *testing.T) {
	var text strings.Builder
	for i := range lossLines {
		text.WriteString(lossLine(i+1) + "\n")
	}
	const file, export, page = "file?repo=o/a&path=f", "export?q=word", "search?max_lines=10000&context=8&timeout_ms=10000&q=word"
	for _, way := range []string{"HTTP/1.0", "nginx"} {
		t.Run(way, func(t *testing.T) {
			c := harness.Up(t, "--shards", "1", "--nodes", "1", "--replicas", "1")
			push(t, c.Admin, contract.File{Path: "f", Content: text.String()})
			address, version := strings.TrimPrefix(c.URL, "http://"), way
			if way == "nginx" {
				address, version = startNginx(t, c.URL), "HTTP/1.1"
			}
			whole, err := beginBy(t, address, version, file)()
			require.NoError(t, err)
			require.True(t, string(whole) == text.String(), "a whole answer ends as usual")

			requireCut := func(path string, finish func() ([]byte, error)) {
				_, err := finish()
				require.Error(t, err, path)
				require.NotErrorIs(t, err, os.ErrDeadlineExceeded, path)
			}
			begun := map[string]func() ([]byte, error){}
			for _, path := range []string{file, export, page} {
				begun[path] = beginBy(t, address, version, path)
			}
			gateway := c.Processes("gateway")[0]
			gateway.Kill(t)
			for path, finish := range begun {
				requireCut(path, finish)
			}

			c.AwaitRestart(gateway)
			harness.Eventually(t, "the new gateway to serve", func(ctx context.Context) error {
				_, err := c.Admin.Do(ctx, http.MethodGet, "/api/v1/"+file+"&end_line=1", nil, nil)
				return err
			})
			finish := beginBy(t, address, version, file)
			// The shard can't come back without the catalog.
			c.Processes("catalog")[0].Pause(t)
			c.Processes("shard")[0].Kill(t)
			requireCut(file, finish)
			c.Processes("catalog")[0].Resume(t)
		})
	}
}

func TestALongTextGoesWithItsLengthOverHTTP10(t *testing.T) {
	const line = "some line of text\n"
	text := strings.Repeat(line, 300_000)
	c := harness.Up(t, "--shards", "1", "--nodes", "1", "--replicas", "1")
	push(t, c.Admin, contract.File{Path: "f", Content: text})
	conn, err := net.Dial("tcp", strings.TrimPrefix(c.URL, "http://"))
	require.NoError(t, err)
	defer conn.Close()
	_, err = fmt.Fprint(conn, "GET /api/v1/file?repo=o/a&path=f&start_line=2 HTTP/1.0\r\nHost: localhost\r\n\r\n")
	require.NoError(t, err)
	resp, err := http.ReadResponse(bufio.NewReader(conn), nil)
	require.NoError(t, err)
	defer resp.Body.Close()
	require.EqualValues(t, len(text)-len(line), resp.ContentLength)
}
