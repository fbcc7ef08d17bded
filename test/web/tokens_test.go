//go:build integration

package web_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/cluster/auth"
	"github.com/spur-search/spur/internal/cluster/auth/authtest"
	"github.com/spur-search/spur/test/harness"
)

// startWithMock returns a cluster whose provider lets in a user who reads acme/secret.
func startWithMock(t *testing.T, more ...string) (*harness.Cluster, *tab) {
	chromium(t)
	c := harness.NewCluster(t)
	startWithProvider(t, c, auth.GitLab, authtest.NewHost(t, auth.GitLab, c.URL).URL, authtest.ClientID, authtest.ClientSecret, more...)
	enrol(t, c, "host:17")
	return c, newTab(t, c.URL)
}

func TestAUserMakesAndRevokesATokenOnItsPage(t *testing.T) {
	auditLog := filepath.Join(t.TempDir(), "audit.jsonl")
	c, b := startWithMock(t, "--audit-log", auditLog)
	b.open("/tokens")
	b.click(".provider")
	b.expectSays(".tokens", "You have no tokens")
	b.expectCount(`#account a[href="/tokens"]`, 1)
	b.typeInto("#label", "<i>laptop\r")
	b.expectTexts(".tokens td:first-child", "<i>laptop")
	b.screenshot("tokens")
	token := b.eval(textsOf(".new-token"))
	require.Contains(t, harness.Run(t, token, "search", "--server", c.URL, "classified").Stdout, "acme/secret")

	b.reload()
	b.click(".tokens td button")
	b.expectSays(".tokens", "You have no tokens")
	require.Contains(t, harness.Run(t, token, "search", "--server", c.URL, "classified").Stderr, "unknown or has expired")

	recorded, err := os.ReadFile(auditLog)
	require.NoError(t, err)
	for _, action := range []string{"sign_in", "create_token", "search"} {
		require.Contains(t, string(recorded), `"action":"`+action+`","status":200,"outcome":"ok","user":"host:17"`)
	}
	require.NotContains(t, string(recorded), token)
}

func TestTheStatusTellsOfAnUnwritableAuditLog(t *testing.T) {
	t.Parallel()
	folder := t.TempDir()
	c, b := startWithMock(t, "--audit-log", filepath.Join(folder, "audit.jsonl"))
	b.searchAs(c.AdminToken)
	require.NoError(t, os.Rename(folder, filepath.Join(t.TempDir(), "gone")))
	b.open(search("classified"))
	b.expectSays(".notice.error", "audit log can't be written")
	b.open("/status")
	b.expectSays(".notice.warning", "The audit log can't be written")
	require.Contains(t, harness.Run(t, c.AdminToken, "status", "--server", c.URL).Stdout, "can't write its audit log")
}
