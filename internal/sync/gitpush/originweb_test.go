package gitpush_test

import (
	"context"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/sync/gitpush"
	"github.com/spur-search/spur/internal/sync/pushtest"
)

func TestAnOlderJobsPublicFlagDoesNotReopenAClosedOrigin(t *testing.T) {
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
	// isSilent has the web server drop each connection, and isAbsent says that there is none.
	isSilent, isAbsent atomic.Bool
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
		if c.isAbsent.Load() {
			return nil, syscall.ECONNREFUSED
		}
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

func TestAnSSHHostWithNoWebServerHasItsRefsPublished(t *testing.T) {
	c := newCloneBySSH(t)
	c.isAbsent.Store(true)
	c.upstream.Git("tag", "v1")
	c.Git("fetch", "--tags")
	c.options.Refs = gitpush.Selecting(t, "", "*")
	c.pushes(commits{"refs/tags/v1": c.Git("rev-parse", "v1")})
	require.NotNil(t, c.server.Readable("o/r:refs/tags/v1"))
}

func TestAWebServerThatIsGoneHoldsUpItsCloneUntilThatIsPublishedByName(t *testing.T) {
	c := newCloneBySSH(t)
	c.pushes(commits{})
	c.isAbsent.Store(true)
	pull := func(text string) gitpush.Result {
		c.upstream.Commit(files{"a": text})
		c.Git("pull")
		return pushByPath(t, c.server, c.Dir)
	}
	require.Contains(t, pull("2").Stale, "--public --repo")
	require.Equal(t, files{"a": "1"}, c.server.Readable("o/r"))
	_, err := tryPush(t, c.server, "o/r", c.Path, c.options)
	require.NoError(t, err)
	require.Empty(t, pull("3").Stale)
	require.Equal(t, files{"a": "3"}, c.server.Readable("o/r"))
}

func TestAPurgedSecretLeavesThoughItsHostGivesNoID(t *testing.T) {
	h := newHostedClone(t)
	h.isClosed.Store(true)
	pushByPath(t, h.server, h.Dir)
	h.server.Share("o/r")
	h.pull(files{"key": "secret"})
	require.Contains(t, h.server.Readable("o/r"), "key")

	h.id.Store(0)
	h.upstream.Git("reset", "--hard", "HEAD~")
	h.Git("reset", "--hard", "HEAD~")
	require.True(t, pushByPath(t, h.server, h.Dir).IsWithheld)
	require.Nil(t, h.server.Readable("o/r"))
}
