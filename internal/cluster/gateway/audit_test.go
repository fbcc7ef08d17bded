package gateway

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/cluster/audit"
)

// audited is a cluster with an audit log, whose repository o/r has two files that u1 reads.
type audited struct {
	*cluster
	path string
}

func startAudited(t *testing.T, changes ...func(*Config)) audited {
	path := filepath.Join(t.TempDir(), "audit.jsonl")
	log, err := audit.Open(path)
	require.NoError(t, err)
	c := start(t, append(changes, func(cfg *Config) { cfg.Audit = log })...)
	c.ok(root, "PUT repos/o/r", `{"readers": ["user:u1"]}`)
	c.push("c1", `{"path": "a", "content": "abc classified"}`, `{"path": "b", "content": "abc 2"}`)
	return audited{c, path}
}

func (c audited) text() string {
	text, err := os.ReadFile(c.path)
	require.NoError(c, err)
	return string(text)
}

// find waits for a line, since a change or a refusal is recorded after its answer.
func (c audited) find(wanted func(audit.Entry) bool) (found audit.Entry) {
	c.Helper()
	c.eventually(func() bool {
		for line := range strings.Lines(c.text()) {
			found = audit.Entry{}
			if json.Unmarshal([]byte(line), &found) == nil && wanted(found) {
				return true
			}
		}
		return false
	})
	return found
}

func (c audited) entryOf(r reply) audit.Entry {
	c.Helper()
	return c.find(func(e audit.Entry) bool {
		return e.Request == r.Header.Get("X-Request-Id") && e.Outcome != outcomeBegun
	})
}

var mcpHeaders = []string{"Content-Type", "application/json", "Accept", "application/json, text/event-stream"}

func TestTheAuditLogSaysWhoReadWhat(t *testing.T) {
	c := startAudited(t)
	token := c.token("u1")
	id := as[api.TokenList](c.cluster, c.ok(root, "GET tokens", "")).Tokens[0].ID
	two := new(int64(2))
	for line, want := range map[string]audit.Entry{
		"GET search?q=abc":         {Action: "search", Detail: audit.Detail{Query: "abc", Results: two}},
		"GET export?q=abc":         {Action: "export", Detail: audit.Detail{Query: "abc", Results: two}},
		"GET count?q=abc":          {Action: "count", Detail: audit.Detail{Query: "abc", Results: two}},
		"GET file?repo=o/r&path=a": {Action: "read_file", Detail: audit.Detail{Repo: "o/r", Path: "a"}},
		"GET tree?repo=o/r":        {Action: "list_folder", Detail: audit.Detail{Repo: "o/r"}},
		"GET readable":             {Action: "list_repos", Detail: audit.Detail{Results: new(int64(1))}},
	} {
		got := c.entryOf(c.ok(token, line, ""))
		want.Time, want.Request, want.Status, want.Outcome = got.Time, got.Request, 200, "ok"
		want.User, want.TokenID, want.Address = "u1", id, "127.0.0.1"
		require.Equal(t, want, got)
	}
	c.ok(token, "POST /mcp", toolCallOf(1, `{"query": "classi"}`), mcpHeaders...)
	require.Equal(t, id, c.find(func(e audit.Entry) bool { return e.MCP && e.Query == "classi" }).TokenID)

	session := c.signIn(token)
	signIn := c.find(func(e audit.Entry) bool { return e.Action == "sign_in" })
	require.Equal(t, []string{id, signIn.Token.ID}, []string{signIn.TokenID, c.entryOf(c.ok("", "GET search?q=abc", "", session...)).TokenID})
	require.Equal(t, &audit.Token{ID: signIn.Token.ID, User: "u1"}, c.entryOf(c.ok("", "DELETE session", "", session...)).Token)
	admins := c.entryOf(c.ok(root, "GET search?q=abc", ""))
	require.Equal(t, []any{true, ""}, []any{admins.Admin, admins.TokenID})

	for want, r := range map[string]reply{
		"search 401 ":               c.call("a-wrong-token", "GET search?q=abc", ""),
		"sign_in 401 ":              c.call("", "POST session", `{"token": "a-wrong-token"}`),
		"GET /api/v1/status 403 u1": c.call(token, "GET status", ""),
		"read_file 404 u2":          c.call(c.token("u2"), "GET file?repo=o/r&path=a", ""),
	} {
		got := c.entryOf(r)
		require.Equal(t, want, fmt.Sprintf("%s %d %s", got.Action, got.Status, got.User))
	}
	for _, secret := range []string{root, token, "a-wrong-token", strings.SplitN(session[1], "=", 2)[1], session[3], "classified"} {
		require.NotContains(t, c.text(), secret)
	}
}

func TestTheAuditLogSaysHowAccessChanged(t *testing.T) {
	c := startAudited(t)
	c.ok(root, "PUT teams/eng", `{"members": ["ann", "bob"]}`)
	for _, step := range []struct{ line, body, want string }{
		{"PATCH repos/o/r", `{"readers": ["user:*"]}`, `{"name": "o/r", "before": {"public": false, "readers": ["user:u1"]}, "after": {"public": false, "readers": ["user:*"]}}`},
		{"PUT repos/o/new", `{"public": true}`, `{"name": "o/new", "after": {"public": true}}`},
		{"POST push", `{"repo": "o/pushed", "commit": "c", "full": true, "files": 0, "settings": {"readers": ["user:*"]}}`,
			`{"name": "o/pushed", "after": {"public": false, "readers": ["user:*"]}}`},
		{"PATCH repos/o/new", `{"name": "o/newer"}`, `{"name": "o/new", "new_name": "o/newer", "before": {"public": true}, "after": {"public": true}}`},
		{"PUT teams/eng", `{"members": ["cy", "bob"]}`, `{"name": "eng", "added": ["cy"], "removed": ["ann"]}`},
		{"PATCH teams/eng", `{"remove": ["bob"]}`, `{"name": "eng", "removed": ["bob"]}`},
		{"DELETE tokens", `{"user": "u1"}`, `{"token": {"user": "u1"}}`},
	} {
		detail, err := json.Marshal(c.entryOf(c.ok(root, step.line, step.body)).Detail)
		require.NoError(t, err)
		require.JSONEq(t, step.want, string(detail))
	}
}

func TestWithoutItsAuditLogAGatewayDisclosesNothingButStillRemovesAccess(t *testing.T) {
	c := startAudited(t)
	token := c.token("u1")
	folder := filepath.Dir(c.path)
	require.NoError(t, os.Rename(folder, folder+".gone"))
	for _, line := range []string{"GET search?q=abc", "GET export?q=abc", "GET count?q=abc", "GET file?repo=o/r&path=a", "GET tree?repo=o/r", "GET readable"} {
		require.Empty(t, c.refused(api.CodeUnavailable, token, line, "").Header.Get("Spur-Commit"))
	}
	require.Empty(t, c.refused(api.CodeUnavailable, "", "POST session", `{"token": "`+token+`"}`).Cookies())
	require.NotContains(t, string(c.call(token, "POST /mcp", toolCallOf(1, `{"query": "abc"}`), mcpHeaders...).body), "classified")

	c.ok(root, "GET repos/o/r", "")
	c.ok(root, "PATCH repos/o/r", `{"readers": []}`)
	c.ok(root, "PUT teams/eng", "")
	c.ok(root, "DELETE tokens", `{"user": "u2"}`)
	c.eventually(func() bool { return strings.Contains(c.logs.String(), "a change is missing from the audit log") })

	require.NoError(t, os.Rename(folder+".gone", folder))
	require.Empty(t, as[api.SearchResponse](c.cluster, c.ok(token, "GET search?q=abc", "")).Results)
}

func TestTheGatewaysLogHasTheCauseOfASignInThatFailedOnItsSide(t *testing.T) {
	c := startAudited(t)
	token := c.token("u1")
	require.NoError(t, os.RemoveAll(filepath.Dir(c.path)))
	c.refused(api.CodeUnavailable, "", "POST session", `{"token": "`+token+`"}`)
	warning := regexp.MustCompile(`level=WARN.*/api/v1/session.*audit\.jsonl`)
	c.eventually(func() bool { return warning.MatchString(c.logs.String()) })
}

func TestRefusedStrangersCannotFillTheAuditLog(t *testing.T) {
	c := startAudited(t)
	token, strangers := c.token("u1"), &c.server.strangers
	strangers.limiter.SetLimit(rate.Every(time.Hour))
	strangers.limiter.SetBurst(1)
	require.Len(t, c.entryOf(c.call("", "DELETE repos/"+strings.Repeat("x", auditedText), "")).Name, strangersText)
	for _, line := range []string{"GET status", "POST session", "DELETE session"} {
		c.call("", line, "", "X-Request-Id", "flood")
	}
	c.eventually(func() bool { return strangers.skipped.Load() == 3 })
	require.NotContains(t, c.text(), "flood")

	// A user's refusal and a stranger's read still have their lines.
	require.Equal(t, "u1", c.entryOf(c.call(token, "GET status", "")).User)
	require.Equal(t, "abc", c.entryOf(c.ok("", "GET export?q=abc", "")).Query)
	strangers.limiter.SetLimit(rate.Inf)
	require.EqualValues(t, 3, c.entryOf(c.call("", "GET status", "")).Skipped)
}
