//go:build integration

package permissions_test

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/sync/forge/forgetest"
	"github.com/spur-search/spur/internal/sync/pushtest"
)

type mock interface {
	http.Handler
	sync.Locker
	CanRead(user, repo int64) bool
	Path(repo int64) string
}

// serveMock serves a mock's API beside git repositories at some paths, and returns its URL.
func serveMock(t *testing.T, host mock, paths []string) string {
	root := pushtest.Folder(t, t.TempDir(), nil)
	for _, path := range paths {
		pushtest.Init(t, root.Join(path+".git")).Commit(pushtest.Files{readme: path})
	}
	git := pushtest.Backend(t, root.Path)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch _, token, _ := r.BasicAuth(); {
		case strings.HasPrefix(r.URL.Path, "/api/"):
			host.ServeHTTP(w, r)
		case token == forgetest.Token:
			git.ServeHTTP(w, r)
		default:
			w.Header().Set("WWW-Authenticate", `Basic realm="mock"`)
			w.WriteHeader(http.StatusUnauthorized)
		}
	}))
	t.Cleanup(server.Close)
	return server.URL
}

func TestEachUserOfAMockReadsWhatItsDocumentationSays(t *testing.T) {
	t.Parallel()
	size, rng := forgetest.Size{Users: 10, Groups: 5, Repos: 8}, rand.New(rand.NewPCG(3, 0))
	hub, ownLab, cloudLab := forgetest.RandomGitHub(rng, size), forgetest.RandomGitLab(rng, size), forgetest.RandomGitLab(rng, size)
	hub.PageSize, ownLab.PageSize, ownLab.IsAdmin, hub.BasePermission = 3, 3, true, "read"
	for name, c := range map[string]struct {
		kind, path string
		host       mock
		narrow     func()
	}{
		"Enterprise Server": {"github", "", hub, func() { hub.BasePermission = "none" }},
		"own GitLab":        {"gitlab", "", ownLab, func() { ownLab.Groups[0].Members = nil }},
		"GitLab.com":        {"gitlab", "/acme", cloudLab, func() { cloudLab.Groups[0].Members = map[int64]forgetest.Role{1: {Level: 50}} }},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var all []string
			for id := range int64(size.Repos) {
				all = append(all, c.host.Path(id+1))
			}
			slices.Sort(all)
			s := startSpur(t, c.kind, serveMock(t, c.host, all)+c.path, forgetest.Token)
			pairs := func() (count int) {
				s.once()
				for user := range int64(size.Users) {
					var want []string
					for repo := range int64(size.Repos) {
						if c.host.CanRead(user+1, repo+1) {
							want = append(want, c.host.Path(repo+1))
						}
					}
					slices.Sort(want)
					s.requireReads(s.tokenOf(user+1), all, want, fmt.Sprint("user ", user+1))
					count += len(want)
				}
				return count
			}
			before := pairs()
			c.host.Lock()
			c.narrow()
			c.host.Unlock()
			require.Less(t, pairs(), before)
			versions := s.versions()
			s.once()
			require.Equal(t, versions, s.versions(), "a pass with nothing new writes nothing")
		})
	}
}
