package gateway

import (
	"bufio"
	"cmp"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/base/limits"
	"github.com/spur-search/spur/internal/cluster/admit"
	"github.com/spur-search/spur/internal/cluster/searcher"
	"github.com/spur-search/spur/internal/wire"
	"github.com/spur-search/spur/test/tier"
)

// requestLine returns a method and a path that a route serves.
func requestLine(r route) string {
	line := strings.NewReplacer("{name...}", "o/r", "{name}", "m0").Replace(r.pattern) + "?q=word&repo=o/r"
	if strings.HasPrefix(line, "/") {
		return "POST " + line
	}
	return line
}

// begin sends the start of a request on a connection of its own, and reads nothing.
func (c *cluster) begin(token, line string, length int, body string) net.Conn {
	return c.beginWith(token, line, fmt.Sprint("Content-Length: ", length), body)
}

// beginWith takes the header that says how the body ends.
func (c *cluster) beginWith(token, line, framing, body string) net.Conn {
	conn, err := net.Dial("tcp", strings.TrimPrefix(c.url, "http://"))
	require.NoError(c, err)
	c.Cleanup(func() { conn.Close() })
	require.NoError(c, conn.SetDeadline(time.Now().Add(patience)))
	headers := "Host: localhost\r\nContent-Type: application/json\r\nAccept: application/json, text/event-stream\r\n"
	if token != "" {
		headers += "Authorization: Bearer " + token + "\r\n"
	}
	_, err = fmt.Fprintf(conn, "%s HTTP/1.1\r\n%s%s\r\n\r\n%s", line, headers, framing, body)
	require.NoError(c, err)
	return conn
}

// exchange sends a whole request, which the API's description needn't know.
func (c *cluster) exchange(token, line, body string) (status int, answer string) {
	return c.answerOn(c.begin(token, line, len(body), body))
}

func (c *cluster) answerOn(conn net.Conn) (status int, answer string) {
	resp, err := http.ReadResponse(bufio.NewReader(conn), nil)
	require.NoError(c, err)
	defer resp.Body.Close()
	text, err := io.ReadAll(resp.Body)
	require.NoError(c, err)
	return resp.StatusCode, string(text)
}

func (c *cluster) pushPublic(files map[string]string) {
	var lines []string
	for path, content := range files {
		line, err := json.Marshal(api.PushLine{Path: path, Content: &content})
		require.NoError(c, err)
		lines = append(lines, string(line))
	}
	c.ok(root, "PUT repos/o/r", `{"public": true}`)
	c.push("c1", lines...)
}

func TestEveryRouteClosesARequestWhoseBodyStalls(t *testing.T) {
	tier.Integration(t)
	c := start(t, func(cfg *Config) { cfg.StallTime = time.Second })
	lines := []string{"POST /api/v1/../unclean", "POST /assets/../redirected"}
	for _, r := range c.server.served {
		lines = append(lines, requestLine(r))
	}
	stalled := map[string]net.Conn{}
	for _, line := range lines {
		for _, token := range []string{"", "made-up", root} {
			for _, length := range []int{2, 2 * smallBody} {
				stalled[fmt.Sprint(line, " of ", length, " bytes by ", token)] = c.begin(token, line, length, "{")
			}
		}
	}
	for name, conn := range stalled {
		answer, err := io.ReadAll(conn)
		require.NotErrorIs(t, err, os.ErrDeadlineExceeded, name)
		require.NotContains(t, string(answer), "HTTP/1.1 200", "%s: no handler may run before the body has come", name)
	}
}

func TestBodiesTakeBoundedMemoryAndStalledOnesGiveWay(t *testing.T) {
	tier.Integration(t)
	c := start(t)
	padded := func(bytes int) string { return `{"query": "word"` + strings.Repeat(" ", bytes-17) + "}" }
	c.refused(api.CodeTooLarge, "", "POST search", padded(limits.ReadRequestBytes+1))
	// Each user takes half of what the others leave.
	room := c.server.door.readersRoom
	for user := 0; room.State().Memory+limits.ReadRequestBytes*bodyGrowth <= roomBytes; user++ {
		before := room.State().Memory
		c.begin(c.token(fmt.Sprint("u", user)), "POST /api/v1/search", limits.ReadRequestBytes, padded(2*freeBodyBytes))
		c.eventually(func() bool { return room.State().Memory > before })
	}
	require.Zero(t, c.cfg.Queue.State().Memory, "searches keep all of theirs")
	c.ok(c.token("other"), "POST search", padded(limits.ReadRequestBytes))
}

func TestStalledDownloadsGiveWayToASearch(t *testing.T) {
	tier.Integration(t)
	c := start(t)
	c.pushPublic(map[string]string{"large": strings.Repeat(strings.Repeat("x", 999)+"\n", 20_000), "small": "word\n"})
	download := c.begin(c.token("slow"), "GET /api/v1/file?repo=o/r&path=large", 0, "")
	resp, err := http.ReadResponse(bufio.NewReader(download), nil)
	require.NoError(t, err)
	defer resp.Body.Close()
	// Others take all the rest, to the last byte.
	for size, user := int64(admit.Memory/2), 0; size > 0; user++ {
		ticket, err := c.cfg.Queue.Enter(endedContext(t), admit.Caller{Name: fmt.Sprint(user)}, admit.Need{Work: time.Microsecond, Memory: min(size, 1<<19)})
		if err != nil {
			size /= 2
			continue
		}
		ticket.Settle(0)
		defer ticket.Leave()
	}
	c.ok(c.token("other"), "GET search?q=word&timeout_ms=10000", "")
	_, err = io.ReadAll(resp.Body)
	require.Error(t, err, "the download is broken off")
}

func TestEveryRouteChargesACallerWhoCannotWrite(t *testing.T) {
	c := start(t)
	c.pushPublic(map[string]string{"f": "word\n"})
	for _, r := range c.server.served {
		for _, token := range []string{"", "made-up"} {
			before := c.cfg.Queue.State().Charged
			c.exchange(token, requestLine(r), `{"query": "word"}`)
			if r.load != probe {
				c.eventually(func() bool { return c.cfg.Queue.State().Charged > before })
			}
		}
	}
	status, _ := c.exchange("made-up", "GET /api/v1/search?q=/(/", "")
	require.Equal(t, http.StatusUnauthorized, status, "the token is checked before the query is parsed")
}

// callerNoting says whom the queue takes each search for, as it arrives.
type callerNoting struct {
	Searcher
	callers chan admit.Caller
}

func (n callerNoting) Search(ctx context.Context, who *wire.Credentials, req *api.SearchRequest, out searcher.PageOutput) (*api.SearchResponse, error) {
	n.callers <- admit.CallerOf(who)
	return n.Searcher.Search(ctx, who, req, out)
}

func TestATokenIsItsUsersFromItsFirstRequest(t *testing.T) {
	callers := make(chan admit.Caller, 1)
	c := start(t, func(cfg *Config) { cfg.Searcher = callerNoting{cfg.Searcher, callers} })
	c.ok(c.token("ann"), "GET search?q=word", "")
	require.Equal(t, admit.Caller{Kind: admit.User, Name: "ann"}, <-callers)
}

func toolCallOf(id int, arguments string) string {
	return fmt.Sprintf(`{"jsonrpc": "2.0", "id": %d, "method": "tools/call", "params": {"name": "search", "arguments": %s}}`, id, arguments)
}

func TestAToolCallReadsOnlyASmallPage(t *testing.T) {
	c := start(t)
	files := map[string]string{}
	for i := range 30 {
		files[fmt.Sprint(i)] = strings.Repeat(fmt.Sprintf("word %30d\n", i), 400)
	}
	c.pushPublic(files)
	call := toolCallOf(1, `{"query": "word", "limit": 1000, "max_lines": 10000, "context": 100}`)
	status, answer := c.exchange("", "POST /mcp", call)
	require.Equal(t, http.StatusOK, status)
	// Each result takes 3 MB with its context.
	require.Contains(t, answer, "Best matches: 1 file")
	require.Contains(t, answer, "cursor=")

	batch := func(size int) string {
		var calls []string
		for id := range size {
			calls = append(calls, toolCallOf(id, `{"query": "word"}`))
		}
		return "[" + strings.Join(calls, ",") + "]"
	}
	for _, rest := range []string{" x", "[]"} {
		status, _ = c.exchange("", "POST /mcp", batch(100)+rest)
		require.Equal(t, http.StatusBadRequest, status, rest)
	}
	_, answer = c.exchange("", "POST /mcp", batch(16))
	require.Equal(t, 16, strings.Count(answer, "Best matches: 20 files"))
	status, _ = c.exchange("", "POST /mcp", batch(17))
	require.Equal(t, http.StatusRequestEntityTooLarge, status)
}

func TestToolCallsAtOnceEachActForTheirOwnCaller(t *testing.T) {
	c := start(t)
	c.push("c1", `{"path": "f", "content": "secret word"}`)
	var callers sync.WaitGroup
	for i := range 200 {
		token := []string{"", root}[i%2]
		conn := c.begin(token, "POST /mcp", len(toolCallOf(1, `{"query": "word"}`)), toolCallOf(1, `{"query": "word"}`))
		callers.Go(func() {
			resp, err := http.ReadResponse(bufio.NewReader(conn), nil)
			if !assert.NoError(t, err) {
				return
			}
			defer resp.Body.Close()
			answer, _ := io.ReadAll(resp.Body)
			assert.Contains(t, string(answer), "Complete answer")
			assert.Equal(t, token == root, strings.Contains(string(answer), "secret"), cmp.Or(token, "no token"))
		})
	}
	callers.Wait()
}

// endedContext makes a ticket's wait end at once.
func endedContext(t *testing.T) context.Context {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	return ctx
}

func TestAFolderIsListedWholeUpToItsLimitHoweverLongItsNames(t *testing.T) {
	c := start(t)
	files, want := map[string]string{}, []string{}
	for i := range limits.FolderEntries {
		// Some part ends with a file, and some with a folder.
		name, inside := fmt.Sprintf("%04d%400s", i, ""), []string{"", "/a", "/a/b"}[i%3]
		files["full/"+name+inside], files["over/"+name+inside] = "word", "word"
		want = append(want, name)
	}
	files["over/z"] = "word"
	c.pushPublic(files)
	for folder, truncated := range map[string]bool{"full": false, "over": true} {
		listed := as[api.Tree](c, c.ok("", "GET tree?repo=o/r&path="+folder, ""))
		var names []string
		for _, entry := range listed.Entries {
			names = append(names, entry.Name)
		}
		require.True(t, slices.Equal(want, names), "%d names", len(names))
		require.Equal(t, truncated, listed.Truncated)
	}
}
