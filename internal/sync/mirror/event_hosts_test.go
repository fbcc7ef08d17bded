package mirror_test

import (
	"encoding/base64"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/sync/gitpush"
	"github.com/spur-search/spur/test/tier"
)

func TestAzureDevOpsServiceHooks(t *testing.T) {
	tier.Integration(t)
	w := newWorld(t)
	repo := w.repo("org/My Bank/_git/api", files{"a": "1"})
	w.list("org/My%20Bank/_git/api")
	w.config.Public, w.config.TrustSources = true, true
	m := w.open()
	require.NoError(t, m.Once())
	name := gitpush.Name("org", "My Bank", "api")
	send := func(password, body string) int {
		login := base64.StdEncoding.EncodeToString([]byte("anyone:" + password))
		return deliver(m, strings.ReplaceAll(body, "HOST", w.url), "Authorization", "Basic "+login)
	}
	push := func(visibility string) string {
		return `{"eventType": "git.push", "resource": {"repository":
			{"id": "278d-5c", "remoteUrl": "HOST/org/My%20Bank/_git/api", "project": {"name": "My Bank", "visibility": "` + visibility + `"}}}}`
	}

	repo.Commit(files{"a": "2"})
	for _, wrong := range []string{"", "wrong"} {
		require.Equal(t, http.StatusUnauthorized, send(wrong, push("unchanged")))
	}
	require.Equal(t, files{"a": "1"}, w.spur.Files(name))
	require.Equal(t, http.StatusOK, send(secret, push("unchanged")))
	require.Equal(t, files{"a": "2"}, w.spur.Files(name))
	require.True(t, w.isPublic(name))
	send(secret, push("private"))
	require.False(t, w.isPublic(name))

	const deletion = `{"eventType": "git.repo.deleted", "resource":
		{"repositoryId": "278d-5c", "repositoryName": "api", "project": {"name": "My Bank", "url": "HOST/org/_apis/projects/6ce9"}}}`
	send(secret, deletion)
	require.NotNil(t, w.spur.Files(name), "the remote still answers")
	require.NoError(t, os.RemoveAll(repo.Path))
	send(secret, deletion)
	require.Nil(t, w.spur.Files(name))
}

func TestGerritWebhooks(t *testing.T) {
	w := newWorld(t)
	repo := w.repo("a/tools/lint", files{"a": "0"})
	w.list("a/tools/lint")
	m := w.open()
	require.NoError(t, m.Once())
	send := func(token, body string) int {
		defer m.AwaitJobs()
		answer := httptest.NewRecorder()
		m.Webhooks(func() []byte { return []byte(secret) }).ServeHTTP(answer, httptest.NewRequest(http.MethodPost, "/?token="+token, strings.NewReader(body)))
		return answer.Code
	}
	for _, body := range []string{
		`{"type": "ref-updated", "refUpdate": {"project": "tools/lint", "refName": "refs/heads/main"}}`,
		`{"type": "project-head-updated", "projectName": "tools/lint"}`,
	} {
		repo.Commit(files{"a": body})
		require.Equal(t, http.StatusUnauthorized, send("wrong", body))
		require.Equal(t, http.StatusOK, send(secret, `{"type": "ref-updated", "refUpdate": {"project": "tools/lint", "refName": "refs/changes/01/1/meta"}}`))
		require.Equal(t, http.StatusOK, send(secret, `{"type": "comment-added", "project": "tools/lint"}`))
		require.NotEqual(t, files{"a": body}, w.spur.Files("a/tools/lint"))
		require.Equal(t, http.StatusOK, send(secret, body))
		require.Equal(t, files{"a": body}, w.spur.Files("a/tools/lint"))
	}
}

func TestBitbucketDataCenterUnderARootSaysPrivate(t *testing.T) {
	w := newWorld(t)
	w.repo("bitbucket/scm/pay/api", files{"a": "1"})
	w.list("bitbucket/scm/pay/api")
	w.config.Public = true
	m := w.open()
	require.NoError(t, m.Once())
	require.True(t, w.isPublic("pay/api"))
	w.tell(m, `{"repository": {"id": 4, "slug": "api", "public": false, "project": {"key": "PAY"}}}`)
	require.False(t, w.isPublic("pay/api"))
}
