package gitpush_test

import (
	"context"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/sync/gitpush"
	"github.com/spur-search/spur/internal/sync/pushtest"
	"github.com/spur-search/spur/test/knownbug"
)

func TestAnOlderJobsPublicFlagDoesNotReopenAClosedOrigin(t *testing.T) {
	knownbug.Expect(t, "an older spur push --public reopens a repository whose origin has closed", "a private commit is public")
	h := newHostedClone(t)
	h.publish()
	h.isClosed.Store(true)
	require.True(t, h.pull(files{"key": "secret"}).TurnedPrivate)

	// An older push ends with this request, which may be refused.
	_, _ = h.server.Client.PatchRepoAt(t.Context(), "o/r", h.server.Repo("o/r").Version, api.RepoPatch{Public: new(true)})
	pushByPath(t, h.server, h.Dir)
	require.False(t, h.server.Repo("o/r").Public && h.server.Readable("o/r")["key"] != "", "a private commit is public")
}

// cloneBySSH is a clone at o/r whose origin answers by ssh. Its host's web server hides the branch `hidden` from strangers.
type cloneBySSH struct {
	withRefs
	upstream pushtest.Dir
	// isSilent has the web server drop each connection.
	isSilent atomic.Bool
}

// newCloneBySSH changes the process's settings, so its test can't be parallel.
func newCloneBySSH(t *testing.T) *cloneBySSH {
	root := t.TempDir()
	c := &cloneBySSH{upstream: pushtest.Init(t, filepath.Join(root, "acme/api"))}
	c.upstream.Commit(files{"a": "1"})
	web := httptest.NewServer(pushtest.Backend(t, root, "GIT_CONFIG_COUNT=1", "GIT_CONFIG_KEY_0=uploadpack.hideRefs", "GIT_CONFIG_VALUE_0=refs/heads/hidden"))
	t.Cleanup(web.Close)
	usual := http.DefaultTransport
	t.Cleanup(func() { http.DefaultTransport = usual })
	http.DefaultTransport = &http.Transport{DisableKeepAlives: true, DialTLSContext: func(ctx context.Context, network, _ string) (net.Conn, error) {
		if c.isSilent.Load() {
			return nil, io.ErrUnexpectedEOF
		}
		return new(net.Dialer).DialContext(ctx, network, web.Listener.Addr().String())
	}}
	t.Setenv("GIT_SSH_VARIANT", "simple")
	t.Setenv("GIT_SSH_COMMAND", "git upload-pack '"+c.upstream.Path+"' #")

	c.withRefs = withRefs{Dir: pushtest.Folder(t, filepath.Join(t.TempDir(), "o/r"), nil), t: t, server: pushtest.NewServer(t)}
	c.options.Public = new(true)
	c.Git("clone", c.upstream.Path, ".")
	c.Git("remote", "set-url", "origin", "git@git.invalid:acme/api")
	return c
}

func TestASilentWebServerClosesNoCloneAfterAnUpgrade(t *testing.T) {
	knownbug.Expect(t, "a dropped connection at the first check after an upgrade turns a clone private", "its origin never closed")
	c := newCloneBySSH(t)
	c.pushes(commits{})
	require.Equal(t, api.CloneOrigin{}, c.server.Repo("o/r").CloneOrigin, "strangers can fetch the origin")
	c.server.ForgetEvidence("o/r")
	for _, isSilent := range []bool{true, false} {
		c.isSilent.Store(isSilent)
		pushByPath(t, c.server, c.Dir)
	}
	require.True(t, c.server.Repo("o/r").Public, "its origin never closed")
}

func TestASilentWebServerPublishesNoHiddenBranch(t *testing.T) {
	knownbug.Expect(t, "a dropped connection publishes a branch that is hidden from strangers", "the hidden branch is public")
	c := newCloneBySSH(t)
	runScript(c.upstream, "git switch -c hidden; c key; git switch main")
	c.Git("fetch", c.upstream.Path, "hidden:hidden")
	c.options.Refs = gitpush.Selecting(t, "*", "")
	c.isSilent.Store(true)
	_, _ = c.try() // It may wait for an answer.
	isPublic := c.server.Readable("o/r:refs/heads/hidden") != nil && c.server.Repo("o/r").Public
	require.False(t, isPublic, "the hidden branch is public")
}

func TestAPurgedSecretLeavesThoughTheWebServerIsSilent(t *testing.T) {
	knownbug.Expect(t, "a purged secret stays public while its ssh origin's web server is silent", "the origin has purged it")
	c := newCloneBySSH(t)
	c.upstream.Commit(files{"key": "secret"})
	c.Git("pull", c.upstream.Path)
	c.pushes(commits{})
	require.Contains(t, c.server.Readable("o/r"), "key")

	c.isSilent.Store(true)
	c.upstream.Git("reset", "--hard", "HEAD~")
	c.Git("reset", "--hard", "HEAD~")
	pushByPath(t, c.server, c.Dir)
	require.NotContains(t, c.server.Readable("o/r"), "key", "the origin has purged it")
}
