package mirror_test

import (
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/sync/gitpush"
	"github.com/spur-search/spur/internal/sync/mirror"
	"github.com/spur-search/spur/internal/sync/pushtest"
)

type roundTripper func(*http.Request) (*http.Response, error)

func (f roundTripper) RoundTrip(r *http.Request) (*http.Response, error) { return f(r) }

// bySSH has a script stand in for ssh to the host git.example. Its web server is the world's host, or with hasWeb unset, absent.
func bySSH(t *testing.T, hasWeb bool) (*world, pushtest.Dir) {
	w := newSerialWorld(t)
	w.config.Public = true
	script := w.home.Join("ssh")
	require.NoError(t, os.WriteFile(script, []byte("#!/bin/sh\ncd \""+w.host.Path+"\" && exec sh -c \"$2\"\n"), 0o700))
	t.Setenv("GIT_SSH", script)
	t.Setenv("GIT_SSH_VARIANT", "simple")
	network := http.DefaultTransport
	t.Cleanup(func() { http.DefaultTransport = network })
	http.DefaultTransport = roundTripper(func(r *http.Request) (*http.Response, error) {
		if r.URL.Host == "git.example" && !hasWeb {
			return nil, errors.New("connection refused")
		}
		if r.URL.Host == "git.example" {
			r = r.Clone(r.Context())
			r.URL = &url.URL{Scheme: "http", Host: strings.TrimPrefix(w.url, "http://"), Path: r.URL.Path, RawQuery: r.URL.RawQuery}
		}
		return network.RoundTrip(r)
	})
	return w, w.repo("acme/api.git", files{"a": "open"})
}

func (w *world) listBySSH() { w.home.Write(files{"urls": "git@git.example:acme/api.git"}) }

func TestWhatSyncOpenedClosesWithItsHostThoughItIsNowReachedBySSH(t *testing.T) {
	for name, hasWeb := range map[string]bool{"with no web server": false, "with a web server": true} {
		t.Run(name, func(t *testing.T) {
			w, repo := bySSH(t, hasWeb)
			w.list("acme/api.git")
			w.pass()
			w.home.Write(files{"urls": "git@git.example:acme/api.git acme/api"})
			w.pass()
			require.Equal(t, hasWeb, w.isPublic("acme/api"), "it stays open only if a stranger is seen to reach it")

			w.closeHost()
			repo.Commit(files{"a": "secret"})
			w.spur.BeforePush = func() { require.False(t, w.isPublic("acme/api")) }
			w.syncsTo("acme/api", files{"a": "secret"})
			require.False(t, w.isPublic("acme/api"))
		})
	}
}

func TestAPublicMirrorThatCannotBeCheckedGetsNoNewCommit(t *testing.T) {
	w, repo := bySSH(t, false)
	w.config.TrustSources = true
	w.listBySSH()
	w.pass()
	w.setPublic("acme/api", true)
	w.pass()
	repo.Commit(files{"a": "secret"})
	require.Error(t, w.once())
	require.Equal(t, files{"a": "open"}, w.spur.Files("acme/api"))
	require.True(t, w.isPublic("acme/api"))
	require.Contains(t, w.log(), "--public-unchecked")
}

func TestTheAdminMayOpenWhatOnlySSHReaches(t *testing.T) {
	w, repo := bySSH(t, false)
	w.config.TrustSources = true
	w.config.PublicUnchecked = true
	w.listBySSH()
	w.pass()
	require.False(t, w.isPublic("acme/api"))
	w.setPublic("acme/api", true)
	for _, text := range []string{"newer", "newest"} {
		repo.Commit(files{"a": text})
		w.syncsTo("acme/api", files{"a": text})
		require.True(t, w.isPublic("acme/api"))
		w.loseCache()
	}
}

// daemon serves the world's host by git's own protocol, and returns its URL.
func (w *world) daemon() string {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(w.t, err)
	w.t.Cleanup(func() { listener.Close() })
	go func() {
		for {
			conn, err := listener.AcceptTCP()
			if err != nil {
				return
			}
			socket, _ := conn.File()
			daemon := exec.Command("git", "daemon", "--inetd", "--log-destination=none", "--base-path="+w.host.Path)
			daemon.Stdin, daemon.Stdout = socket, socket
			_ = daemon.Run() // It fails when it refuses.
			socket.Close()
			conn.Close()
		}
	}()
	return "git://" + listener.Addr().String()
}

func TestWhatADaemonNoLongerExportsTurnsPrivate(t *testing.T) {
	w := newWorld(t)
	w.config.Public = true
	repo := w.repo("acme/api", files{"a": "open"})
	repo.Write(files{".git/git-daemon-export-ok": ""})
	w.home.Write(files{"urls": w.daemon() + "/acme/api"})
	w.pass()
	require.True(t, w.isPublic("acme/api"))

	require.NoError(t, os.Remove(repo.Join(".git/git-daemon-export-ok")))
	require.Error(t, w.once())
	require.False(t, w.isPublic("acme/api"))
}

func TestABranchMayHaveAnyUnicodeSpaceInItsName(t *testing.T) {
	for name, branch := range map[string]string{"inside": "機能\u3000一", "last": "next\u00a0", "line": "a\u2028b\u0085"} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			bare := pushtest.Init(t, w.host.Join("acme/api.git"), "--bare")
			work := pushtest.Init(t, w.home.Join("work"))
			work.Commit(files{"a": "1"})
			work.Git("push", bare.Path, "HEAD:refs/heads/"+branch)
			w.pushByHand(bare.Path, "by/hand")
			require.Equal(t, files{"a": "1"}, w.spur.Files("by/hand"))
			w.list("acme/api.git")
			w.syncsTo("acme/api", files{"a": "1"})
		})
	}
}

func TestWebhooksOfAHostWhoseSSHHangsHoldUpNoOther(t *testing.T) {
	w, _ := bySSH(t, false)
	w.config.Public = false
	started := pushtest.Folder(t, t.TempDir(), nil)
	require.NoError(t, os.WriteFile(w.home.Join("ssh"), []byte("#!/bin/sh\ntouch \""+started.Path+"/$$\"\nexec sleep 600\n"), 0o700))
	urls := w.url + "/acme/api.git\n"
	for i := range gitpush.Workers() {
		urls += fmt.Sprintf("git@git.example:hung/r%d\n", i)
	}
	w.home.Write(files{"urls": urls})
	m := w.open()
	for i := range gitpush.Workers() {
		post(m, fmt.Sprintf(`{"repository": {"full_name": "hung/r%d"}}`, i), "X-Gitlab-Token", secret)
	}
	// Each wait is well within the minute after which a hung listing is given up.
	require.Eventually(t, func() bool {
		hung, _ := os.ReadDir(started.Path)
		return len(hung) == mirror.SSHSlots
	}, 25*time.Second, 10*time.Millisecond)
	post(m, githubPush, "X-Gitlab-Token", secret)
	require.Eventually(t, func() bool { return w.spur.Files("acme/api") != nil }, 25*time.Second, 10*time.Millisecond)
}
