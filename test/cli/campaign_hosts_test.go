//go:build integration

package cli_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/sync/pushtest"
)

type hostKind string

const (
	byURL    hostKind = "list"
	inFolder hostKind = "folder"
	onGitea  hostKind = "acme"
)

// mirrored is a repository on one of the hosts, and what the server may have of it.
type mirrored struct {
	// id stays through moves. Its only reader has that name.
	id, name string
	at       hostKind
	// paths are all the names that it has had.
	paths  []string
	work   pushtest.Dir
	head   string
	closed bool
	// chosen says that the admin has made it public since it last closed.
	chosen bool
	// deleted says that the admin has deleted it from the server, and hasn't made it public since.
	deleted, deletedAtBackup, everDeleted bool
	indexedAs                             string
}

// hosts are git's own HTTP server with a list of its URLs, a folder of bare repositories, and a Gitea.
type hosts struct {
	site
	gitea realGitea
	org   orgSync
	// served is the folder behind listURL.
	folder, served, listURL string
	// closedPaths are those at listURL that need a login.
	closedPaths sync.Map

	live     []*mirrored
	byCommit map[string]*mirrored
	names    int
}

func startHosts(t *testing.T) *hosts {
	h := &hosts{folder: t.TempDir(), served: t.TempDir(), byCommit: map[string]*mirrored{}}
	h.gitea, h.org = startGitea(t)
	h.site = h.org.site
	git := pushtest.Backend(t, h.served)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		path, _, _ := strings.Cut(r.URL.Path, ".git/")
		if _, closed := h.closedPaths.Load(path); closed && r.Header.Get("Authorization") == "" {
			w.Header().Set("WWW-Authenticate", `Basic realm="git"`)
			w.WriteHeader(http.StatusUnauthorized)
			return
		}
		git.ServeHTTP(w, r)
	}))
	t.Cleanup(server.Close)
	h.listURL = strings.Replace(server.URL, "//", "//bot:t0ken@", 1)
	return h
}

// fresh returns a name that nothing has had.
func (h *hosts) fresh(prefix string) string {
	h.names++
	return fmt.Sprint(prefix, h.names)
}

func (r *mirrored) path() string { return "/" + string(r.at) + "/" + r.name }

// remoteOf is where a repository's author pushes.
func (h *hosts) remoteOf(r *mirrored) string {
	roots := map[hostKind]string{byURL: h.served, inFolder: h.folder, onGitea: strings.Replace(h.gitea.URL, "//", "//boss:"+h.gitea.Token+"@", 1)}
	return roots[r.at] + r.path() + ".git"
}

// writeList also tells the list's host what is closed.
func (h *hosts) writeList() {
	var urls strings.Builder
	h.closedPaths.Clear()
	for _, r := range h.live {
		if r.at == byURL {
			fmt.Fprintf(&urls, "%s%s.git\n", h.listURL, r.path())
		}
		if r.closed {
			h.closedPaths.Store(r.path(), true)
		}
	}
	h.home.Write(files{"urls": urls.String()})
}

func (h *hosts) create(at hostKind, name string, closed bool) {
	r := &mirrored{id: h.fresh("id"), name: name, paths: []string{name}, at: at, closed: closed && at != inFolder}
	r.work = pushtest.Init(h.t, filepath.Join(h.t.TempDir(), "work"))
	h.t.Logf("%s is made as %s; closed: %t", r.id, r.path(), r.closed)
	if at == onGitea {
		h.gitea.call("POST /orgs/acme/repos", `{"name": %q, "private": %t}`, name, closed)
	} else {
		pushtest.Init(h.t, h.remoteOf(r), "--bare")
	}
	h.live = append(h.live, r)
	r.work.Commit(files{"id": r.id})
	h.commit(r)
	h.writeList()
}

func (h *hosts) publish(r *mirrored) {
	r.head = r.work.Git("rev-parse", "HEAD")
	h.byCommit[r.head] = r
	r.work.Git("push", "--force", h.remoteOf(r), "main")
	h.t.Logf("%s is at %.8s", r.path(), r.head)
}

func (h *hosts) commit(r *mirrored) {
	r.work.Commit(files{"f": h.fresh("word")})
	h.publish(r)
}

func (h *hosts) forcePush(r *mirrored) {
	r.work.Git("reset", "--hard", "HEAD~")
	h.commit(r)
}

func (h *hosts) setClosed(r *mirrored, closed bool) {
	h.t.Logf("%s is closed: %t", r.path(), closed)
	r.closed, r.chosen = closed, r.chosen && !closed
	if r.at == onGitea {
		h.gitea.setPrivate(r.name, closed)
	}
	h.writeList()
}

func (h *hosts) move(r *mirrored, to string) {
	h.t.Logf("%s moves to %s", r.path(), to)
	from, old := r.name, h.remoteOf(r)
	r.name, r.paths = to, append(r.paths, to)
	if r.at == onGitea {
		h.gitea.rename(from, to)
	} else {
		require.NoError(h.t, os.Rename(old, h.remoteOf(r)))
	}
	h.writeList()
}

// remove leaves the list as it is, since a create follows.
func (h *hosts) remove(r *mirrored) {
	h.t.Logf("%s is removed", r.path())
	h.live = slices.DeleteFunc(h.live, func(other *mirrored) bool { return other == r })
	if r.at == onGitea {
		h.gitea.remove(r.name)
	} else {
		require.NoError(h.t, os.RemoveAll(h.remoteOf(r)))
	}
}

// isPathTaken reports whether another repository has a path that this one had.
func (h *hosts) isPathTaken(gone *mirrored) bool {
	return slices.ContainsFunc(h.live, func(r *mirrored) bool { return r.at == gone.at && slices.Contains(gone.paths, r.name) })
}
