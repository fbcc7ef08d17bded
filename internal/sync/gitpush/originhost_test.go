package gitpush_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/sync/gitpush"
	"github.com/spur-search/spur/internal/sync/pushtest"
)

// hostedClone is a clone at o/r of acme/api on a host that answers as a Gitea does. The clone has a login.
type hostedClone struct {
	withRefs
	upstream pushtest.Dir
	isClosed atomic.Bool
	// id is what the host's API gives, or 0 while that is down.
	id atomic.Int64
	// calls counts the requests to the host.
	calls atomic.Int64
}

func newHostedClone(t *testing.T) *hostedClone {
	t.Parallel()
	root := t.TempDir()
	h := &hostedClone{upstream: pushtest.Init(t, filepath.Join(root, "acme/api"))}
	h.upstream.Commit(files{"a": "1"})
	h.id.Store(1)
	backend := pushtest.Backend(t, root)
	forStrangers := pushtest.Backend(t, root, "GIT_CONFIG_COUNT=1", "GIT_CONFIG_KEY_0=include.path", "GIT_CONFIG_VALUE_0="+h.upstream.Join(".git/strangers"))
	host := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		h.calls.Add(1)
		_, _, hasLogin := r.BasicAuth()
		isAPI := strings.HasPrefix(r.URL.Path, "/api/")
		switch {
		case isAPI && h.id.Load() == 0:
			w.WriteHeader(http.StatusBadGateway)
		case isAPI && h.isClosed.Load() && !hasLogin:
			http.Error(w, `{"url": "/api/swagger"}`, http.StatusNotFound)
		case isAPI:
			fmt.Fprintf(w, `{"id": %d}`, h.id.Load())
		case h.isClosed.Load() && !hasLogin:
			w.Header().Set("WWW-Authenticate", "Basic")
			w.WriteHeader(http.StatusUnauthorized)
		case !hasLogin:
			forStrangers.ServeHTTP(w, r)
		default:
			backend.ServeHTTP(w, r)
		}
	}))
	t.Cleanup(host.Close)
	h.withRefs = withRefs{Dir: pushtest.Folder(t, filepath.Join(t.TempDir(), "o/r"), nil), t: t, server: pushtest.NewServer(t)}
	h.Git("clone", strings.Replace(host.URL, "//", "//ci:password@", 1)+"/acme/api", ".")
	return h
}

// pull gives the clone a new commit of its origin's, and pushes it.
func (h *hostedClone) pull(added files) gitpush.Result {
	h.upstream.Commit(added)
	h.Git("pull")
	return pushByPath(h.t, h.server, h.Dir)
}

func (h *hostedClone) publish() {
	h.options.Public = new(true)
	h.pushes(commits{})
}

func TestAPublicCloneTurnsPrivateWhenItsOriginDoes(t *testing.T) {
	h := newHostedClone(t)
	h.publish()
	h.isClosed.Store(true)
	h.server.BeforePush = func() { require.False(t, h.server.Repo("o/r").Public) }
	require.True(t, h.pull(files{"key": "secret"}).TurnedPrivate)
	require.False(t, h.server.Repo("o/r").Public)

	t.Log("A job's standing flag doesn't open it again, but the admin may.")
	h.server.BeforePush = nil
	h.server.Share("o/r")
	h.upstream.Commit(files{"key": "removed"})
	h.Git("pull")
	_, err := h.try()
	require.ErrorContains(t, err, "is private")
	require.Equal(t, "removed", h.server.Readable("o/r")["key"])
	require.False(t, h.server.Repo("o/r").Public)
	h.server.Patch("o/r", api.RepoPatch{Public: new(true)})
	for _, text := range []string{"2", "3"} {
		h.pull(files{"a": text})
		require.True(t, h.server.Repo("o/r").Public)
		require.Equal(t, text, h.server.Readable("o/r")["a"])
	}
}

func TestACloneThatWasPublishedWithAClosedOriginStaysPublic(t *testing.T) {
	h := newHostedClone(t)
	h.isClosed.Store(true)
	h.publish()
	h.pull(files{"a": "2"})
	require.True(t, h.server.Repo("o/r").Public)
	require.Equal(t, files{"a": "2"}, h.server.Readable("o/r"))
}

func TestAForkAtAClonesOriginVouchesForNothingThoughItIsPulled(t *testing.T) {
	h := newHostedClone(t)
	h.isClosed.Store(true)
	pushByPath(t, h.server, h.Dir)
	h.server.Share("o/r")
	h.pull(files{"a": "2"})

	for id, why := range map[int64]string{0: "doesn't answer", 2: "another id"} {
		h.id.Store(id)
		require.Contains(t, h.pull(files{"key": "secret"}).Stale, why)
		require.Equal(t, files{"a": "2"}, h.server.Readable("o/r"))
	}
	h.id.Store(2)
	push(t, h.server, "o/r", h.Path)
	require.Empty(t, h.pull(files{"a": "3"}).Stale)
	require.Equal(t, "3", h.server.Readable("o/r")["a"])
}

func TestATreelessCloneDoesNotCallItsOriginForEachCommit(t *testing.T) {
	const commitCount = 30
	h := newHostedClone(t)
	h.upstream.Git("config", "uploadpack.allowFilter", "true")
	runScript(h.upstream, fmt.Sprintf("for i in $(seq %d); do c f$i; done", commitCount))
	address := h.Git("remote", "get-url", "origin")
	h.Dir = pushtest.Folder(t, filepath.Join(t.TempDir(), "o/r"), nil)
	h.Git("clone", "--filter=tree:0", address, ".")
	h.calls.Store(0)
	h.options.Public = new(true)
	h.pushes(commits{})
	require.Len(t, h.server.Readable("o/r"), commitCount+1)
	require.Less(t, h.calls.Load(), int64(commitCount))
}

func TestAnOriginsIDIsStoredThoughTheCloneHasNoNewCommit(t *testing.T) {
	h := newHostedClone(t)
	h.isClosed.Store(true)
	push(t, h.server, "o/r", h.Path)
	h.server.Share("o/r")
	pushByPath(t, h.server, h.Dir)
	h.id.Store(2)
	require.Contains(t, h.pull(files{"key": "secret"}).Stale, "another id")
	require.Equal(t, files{"a": "1"}, h.server.Readable("o/r"))
}

func TestARefThatIsHiddenFromStrangersIsWithheldAndNotDeleted(t *testing.T) {
	h := newHostedClone(t)
	h.Git("config", "http.extraHeader", "Authorization: Basic Y2k6cGFzc3dvcmQ=")
	h.upstream.Git("branch", "rel")
	h.Git("fetch", "origin", "rel:rel")
	h.options = gitpush.Options{Public: new(true), Refs: gitpush.Selecting(t, "rel", "")}
	indexed := commits{"refs/heads/rel": h.Git("rev-parse", "rel")}
	h.pushes(indexed)
	h.Git("branch", "-D", "rel")
	h.upstream.Git("config", "--file", h.upstream.Join(".git/strangers"), "uploadpack.hideRefs", "refs/heads/rel")
	h.pushes(indexed)
	require.Nil(t, h.server.Readable("o/r:refs/heads/rel"))
}

func TestACloneWithAClosedOriginIsPublishedThoughAnEarlierTryHadToWait(t *testing.T) {
	h := newHostedClone(t)
	h.isClosed.Store(true)
	h.upstream.Git("config", "receive.denyCurrentBranch", "updateInstead")
	h.Commit(files{"a": "2"})
	pushByPath(t, h.server, h.Dir)
	h.options.Public = new(true)
	_, err := h.try()
	require.ErrorContains(t, err, "'git push'")

	h.Git("push", h.upstream.Path, "main")
	h.publish()
	h.pull(files{"a": "3"})
	require.True(t, h.server.Repo("o/r").Public)
	require.Equal(t, files{"a": "3"}, h.server.Readable("o/r"))
}
