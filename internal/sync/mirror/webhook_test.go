package mirror_test

import (
	"bytes"
	"crypto/hmac"
	"crypto/sha256"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/sync/mirror"
	"github.com/spur-search/spur/test/tier"
)

const secret = "s3cret"

func sign(key, body string) string {
	mac := hmac.New(sha256.New, []byte(key))
	mac.Write([]byte(body))
	return fmt.Sprintf("%x", mac.Sum(nil))
}

// peekFor reports whether the request's body holds s, and leaves it to be read again.
func peekFor(r *http.Request, s string) bool {
	body, _ := io.ReadAll(r.Body)
	r.Body = io.NopCloser(bytes.NewReader(body))
	return bytes.Contains(body, []byte(s))
}

func post(m *mirror.Mirror, body string, headers ...string) int {
	r, w := httptest.NewRequest(http.MethodPost, "/", strings.NewReader(body)), httptest.NewRecorder()
	for i := 0; i < len(headers); i += 2 {
		r.Header.Set(headers[i], headers[i+1])
	}
	m.Webhooks(func() []byte { return []byte(secret) }).ServeHTTP(w, r)
	return w.Code
}

// deliver posts a webhook, and waits for the work that it starts.
func deliver(m *mirror.Mirror, body string, headers ...string) int {
	defer m.AwaitJobs()
	return post(m, body, headers...)
}

const githubPush = `{"ref": "refs/heads/main", "repository": {"full_name": "Acme/API"}}`

func TestPushWebhooks(t *testing.T) {
	tier.Integration(t)
	w := newWorld(t)
	repo := w.repo("acme/api", files{"a": "0"})
	w.repo("acme/not-api", files{"a": "0"})
	w.list("acme/api", "acme/not-api")
	m := w.open()
	form := "payload=" + url.QueryEscape(githubPush)
	for name, hook := range map[string]struct {
		body, header string
		value        func(key string) string
	}{
		"GitHub":      {githubPush, "X-Hub-Signature-256", func(key string) string { return "sha256=" + sign(key, githubPush) }},
		"GitHub form": {form, "X-Hub-Signature-256", func(key string) string { return "sha256=" + sign(key, form) }},
		"Gitea":       {githubPush, "X-Gitea-Signature", func(key string) string { return sign(key, githubPush) }},
		"GitLab":      {`{"object_kind": "push", "project": {"path_with_namespace": "acme/api"}}`, "X-Gitlab-Token", func(key string) string { return key }},
	} {
		repo.Commit(files{"a": name})
		require.Equal(t, http.StatusUnauthorized, deliver(m, hook.body), name)
		for _, wrong := range []string{"", "wrong"} {
			require.Equal(t, http.StatusUnauthorized, deliver(m, hook.body, hook.header, hook.value(wrong)), name)
		}
		require.NotEqual(t, files{"a": name}, w.spur.Files("acme/api"))
		require.Equal(t, http.StatusOK, deliver(m, hook.body, hook.header, hook.value(secret)), name)
		require.Equal(t, files{"a": name}, w.spur.Files("acme/api"))
	}
	require.Nil(t, w.spur.Files("acme/not-api"))
	require.Equal(t, http.StatusOK, deliver(m, `{"zen": "A ping"}`, "X-Gitlab-Token", secret))
	require.Equal(t, http.StatusBadRequest, deliver(m, `{`, "X-Gitlab-Token", secret))
	require.Equal(t, http.StatusRequestEntityTooLarge, deliver(m, strings.Repeat(" ", 25<<20+1), "X-Gitlab-Token", secret))
}

func TestWebhookDuringAPushIsNotLost(t *testing.T) {
	w := newWorld(t)
	repo := w.repo("acme/api", files{"a": "1"})
	w.list("acme/api")
	m := w.open()
	w.spur.BeforePush = sync.OnceFunc(func() {
		repo.Commit(files{"a": "2"})
		post(m, githubPush, "X-Gitea-Signature", sign(secret, githubPush))
	})
	require.NoError(t, m.Once())
	require.Equal(t, files{"a": "2"}, w.spur.Files("acme/api"))
}

func TestDeletionWebhooks(t *testing.T) {
	github := func(kind string) func(*mirror.Mirror, string) {
		return func(m *mirror.Mirror, site string) {
			body := fmt.Sprintf(`{"action": "deleted", "repository": {"full_name": "o/r", "html_url": "%s/o/r"}}`, site)
			deliver(m, body, "X-GitHub-Event", kind, "X-Hub-Signature-256", "sha256="+sign(secret, body))
		}
	}
	for name, announce := range map[string]func(m *mirror.Mirror, site string){
		"GitHub": github("repository"),
		"GitLab": func(m *mirror.Mirror, site string) {
			deliver(m, `{"event_name": "project_destroy", "path_with_namespace": "o/r"}`, "X-Gitlab-Instance", site, "X-Gitlab-Token", secret)
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			repo := w.repo("o/r", files{"a": "1"})
			w.list("o/r")
			m := w.open()
			require.NoError(t, m.Once())
			announce(m, w.url)
			require.NotNil(t, w.spur.Files("o/r"), "the remote still answers")

			require.NoError(t, os.RemoveAll(repo.Path))
			announce(m, "https://elsewhere.example")
			github("issue_comment")(m, w.url)
			require.NotNil(t, w.spur.Files("o/r"), "neither is news of this repository's deletion")
			announce(m, w.url)
			require.Nil(t, w.spur.Files("o/r"))
		})
	}
}

// afterNextAnswer calls then once the host has made its next list of refs, and before the mirror gets that.
func (w *world) afterNextAnswer(then func()) {
	then = sync.OnceFunc(then)
	w.answerWith(func(rw http.ResponseWriter, r *http.Request) {
		listsRefs := peekFor(r, "ls-refs")
		answer := httptest.NewRecorder()
		w.backend.ServeHTTP(answer, r)
		if listsRefs {
			then()
		}
		maps.Copy(rw.Header(), answer.Header())
		rw.WriteHeader(answer.Code)
		_, _ = answer.Body.WriteTo(rw)
	})
}

func (w *world) postGitLab(m *mirror.Mirror, eventName string) {
	body := fmt.Sprintf(`{"event_name": %q, "path_with_namespace": "o/r"}`, eventName)
	post(m, body, "X-Gitlab-Instance", w.url, "X-Gitlab-Token", secret)
}

func TestAFetchDoesNotDisproveAWebhookThatCameAfterIt(t *testing.T) {
	tier.Integration(t)
	for name, startFetch := range map[string]func(*world, *mirror.Mirror){
		"a deletion during a pass": func(_ *world, m *mirror.Mirror) {
			_ = m.Once() // What it leaves on the server is checked.
		},
		"a deletion while an old one is checked": func(w *world, m *mirror.Mirror) {
			w.postGitLab(m, "project_destroy")
			m.AwaitJobs()
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			repo := w.repo("o/r", files{"a": "1"})
			w.list("o/r")
			m := w.open()
			require.NoError(t, m.Once())
			w.afterNextAnswer(func() {
				assert.NoError(t, os.RemoveAll(repo.Path))
				w.postGitLab(m, "project_destroy")
			})
			startFetch(w, m)
			require.Nil(t, w.spur.Files("o/r"), w.log())
		})
	}
	t.Run("another repository takes the path", func(t *testing.T) {
		w := newWorld(t)
		repo := w.repo("o/r", files{"a": "1"})
		other := w.repo("o/other", files{"a": "for other readers"})
		w.list("o/r")
		w.giveIDs()
		m := w.open()
		require.NoError(t, m.Once())
		w.spur.Share("o/r")
		w.afterNextAnswer(func() {
			assert.NoError(t, os.RemoveAll(repo.Path))
			assert.NoError(t, os.Rename(other.Path, repo.Path))
			w.postGitLab(m, "project_create")
		})
		err := m.Once()
		require.Equal(t, files{"a": "1"}, w.spur.Files("o/r"), w.log())
		require.Error(t, err)
	})
}
