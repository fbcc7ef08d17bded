//go:build integration

package permissions_test

import (
	"bufio"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/test/harness"
)

// inTurn runs some steps one after the other, so that a busy machine slows all alike, and reports the median of each.
func inTurn(b *testing.B, steps map[string]func()) {
	times := map[string][]time.Duration{}
	for b.Loop() {
		for name, step := range steps {
			began := time.Now()
			step()
			times[name] = append(times[name], time.Since(began))
		}
	}
	for name, took := range times {
		slices.Sort(took)
		b.ReportMetric(took[len(took)/2].Seconds()*1000, name+"-ms")
	}
}

// BenchmarkSearches compares a session under the lease with a token of a user who has the same rights and no lease.
func BenchmarkSearches(b *testing.B) {
	g, m, sync := followPage(b)
	sync.Stop()
	ann, other := m.newBrowser(), m.newBrowser()
	ann.signIn(m.url, g.URL, "ann")
	_, err := m.run("team", "add", "host/team/2", "ci")
	require.NoError(b, err)
	token, err := m.run("token", "create", "ci")
	require.NoError(b, err)
	other.bearer = strings.TrimSpace(token)
	g.WhileStopped(func() {
		inTurn(b, map[string]func(){
			"session": func() { require.Contains(b, ann.search(m.url), "acme/api") },
			"token":   func() { require.Contains(b, other.search(m.url), "acme/api") },
		})
	})
}

// BenchmarkSignIn times what a user whom Gitea remembers waits for, apart from their own clicks.
func BenchmarkSignIn(b *testing.B) {
	g, m, sync := followPage(b)
	sync.Stop()
	ann := m.newBrowser()
	ann.signIn(m.url, g.URL, "ann")
	call := func(method, path, body string) string {
		_, text := ann.send(method, m.url+"/api/v1/"+path+"?session="+ann.session, "application/json", body)
		require.NotContains(b, text, `"error"`)
		return text
	}
	spur := func(args ...string) *exec.Cmd {
		command := exec.CommandContext(b.Context(), harness.Binary(b), args...)
		// With no PATH it finds no browser to open.
		command.Env = append([]string{"HOME=" + m.Dir}, m.Env...)
		return command
	}
	inTurn(b, map[string]func(){
		"sign-in":           func() { require.Contains(b, ann.signIn(m.url, g.URL, "ann"), "ann") },
		"list-tokens":       func() { call(http.MethodGet, "me/tokens", "") },
		"make+revoke-token": func() { call(http.MethodDelete, "me/tokens", call(http.MethodPost, "me/tokens", `{"label": "l"}`)) },
		"explain": func() {
			_, err := m.run("access", "explain", fmt.Sprint("host:", g.people["ann"].id), "acme/api")
			require.NoError(b, err)
		},
		"login": func() {
			login := spur("login", m.url)
			said, err := login.StderrPipe()
			require.NoError(b, err)
			require.NoError(b, login.Start())
			request, err := json.Marshal(api.ConsentRequest{Query: awaitLink(b, said).RawQuery, Allow: true})
			require.NoError(b, err)
			var consent api.Consent
			require.NoError(b, json.Unmarshal([]byte(call(http.MethodPost, "consent", string(request))), &consent))
			ann.send(http.MethodGet, consent.URL, "", "")
			require.NoError(b, login.Wait())
		},
	})
}

var consentLink = regexp.MustCompile(`https://\S+/oauth/authorize\S+`)

func awaitLink(b *testing.B, said io.Reader) *url.URL {
	lines := bufio.NewScanner(said)
	for !consentLink.MatchString(lines.Text()) {
		require.True(b, lines.Scan(), "spur login printed no link")
	}
	link, err := url.Parse(consentLink.FindString(lines.Text()))
	require.NoError(b, err)
	return link
}
