package mirror_test

import (
	"encoding/pem"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/spur-search/spur/internal/sync/forge"
	"github.com/spur-search/spur/test/tier"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// serveAPI gives the host an API, and returns the count of its requests.
func (w *world) serveAPI(api http.HandlerFunc) *atomic.Int64 {
	asked := new(atomic.Int64)
	w.api.Store(new(http.HandlerFunc(func(rw http.ResponseWriter, r *http.Request) {
		asked.Add(1)
		api(rw, r)
	})))
	return asked
}

func givesID(id int) http.HandlerFunc {
	return func(rw http.ResponseWriter, _ *http.Request) { fmt.Fprintf(rw, `{"id": %d}`, id) }
}

func TestAHostIsNotAskedWhileNothingIsNew(t *testing.T) {
	w, _ := mirroredWithBranch(t)
	asked := w.serveAPI(givesID(1))
	w.pass()
	w.spur.Share("o/r")
	w.pass()
	require.EqualValues(t, 1, asked.Load())
}

func TestGitHubAndGitLabAreAskedWithTheHostsToken(t *testing.T) {
	tier.Integration(t)
	for address, path := range map[string]string{
		"/api/v3/repos/o/r": "o/r", "/api/v4/projects/o%2Fr": "o/r", "/api/v4/projects/o%2Fsub%2Fr": "o/sub/r", "/lab/api/v4/projects/o%2Fr": "lab/o/r",
	} {
		t.Run(address, func(t *testing.T) {
			w := newWorld(t)
			repo := w.repo(path, files{"a": "1"})
			w.list(path)
			w.useHostToken()
			serve := func(id int) {
				w.answerWith(func(rw http.ResponseWriter, r *http.Request) {
					switch {
					case r.RequestURI == address && r.Header.Get("Authorization") == "Bearer hosts-token":
						givesID(id)(rw, r)
					case strings.Contains(r.URL.Path, "/api/"):
						http.Error(rw, `{"message": "Not Found"}`, http.StatusNotFound)
					default:
						assert.Empty(t, r.Header.Get("Authorization"))
						w.backend.ServeHTTP(rw, r)
					}
				})
			}
			serve(1)
			w.pass()
			w.spur.Share(path)
			repo.Commit(files{"a": "2"})
			w.syncsTo(path, files{"a": "2"})
			serve(2)
			repo.Commit(files{"a": "the fork's"})
			require.Error(t, w.once())
			require.Equal(t, files{"a": "2"}, w.spur.Files(path))
		})
	}
}

func TestAnAPIIsFollowedToARenamedRepositoryOnItsOwnSiteOnly(t *testing.T) {
	w, repo := sharedWithID(t)
	w.useHostToken()
	elsewhere := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { assert.Fail(t, "another site is asked") }))
	defer elsewhere.Close()
	redirectTo := func(site string) {
		w.serveAPI(func(rw http.ResponseWriter, r *http.Request) {
			if r.URL.Path == "/api/v3/repositories/1" {
				givesID(1)(rw, r)
			} else {
				http.Redirect(rw, r, site+"/api/v3/repositories/1", http.StatusMovedPermanently)
			}
		})
	}
	repo.Commit(files{"a": "2"})
	redirectTo(elsewhere.URL)
	require.Error(t, w.once())
	redirectTo(w.url)
	w.syncsTo("o/r", files{"a": "2"})
}

func TestAURLWithNoOwnerKeepsNoNeighbourFromItsID(t *testing.T) {
	w, _ := mirroredWithBranch(t)
	w.repo("tool", files{"a": "tool"})
	w.giveIDs()
	w.list("tool")
	m := w.open()
	require.NoError(t, m.Once())
	w.list("tool", "o/r")
	require.NoError(t, m.Once())
	require.NotEmpty(t, w.spur.Repo("o/r").Origin.HostID)
}

func (w *world) useHostToken() {
	w.home.Write(files{"token": "hosts-token"})
	account, err := forge.NewAccount(w.home.Join("token"))
	require.NoError(w.t, err)
	w.config.HostAccount = account
}

func TestTheHostsTokenGoesToOneSite(t *testing.T) {
	w, _ := mirroredWithBranch(t)
	w.repo("o/other", files{"a": "other"})
	other := httptest.NewServer(http.HandlerFunc(func(rw http.ResponseWriter, r *http.Request) {
		assert.Empty(t, r.Header.Get("Authorization"))
		w.backend.ServeHTTP(rw, r)
	}))
	defer other.Close()
	w.useHostToken()
	m := w.open()
	w.home.Write(files{"urls": w.url + "/o/r\n" + other.URL + "/o/other"})
	require.NoError(t, m.Once())
	require.Equal(t, files{"a": "other"}, w.spur.Files("o/other"))
	m.Close()
	require.ErrorContains(t, w.once(), "one token would go to both")
}

func TestAHostThatGivesNoIDIsAskedOnceAndGetsNoLogin(t *testing.T) {
	w, repo := withLogin(t, false)
	asked := w.serveAPI(func(rw http.ResponseWriter, r *http.Request) {
		assert.Empty(t, r.Header.Get("Authorization"))
		http.Error(rw, `{"message": "Sign in"}`, http.StatusUnauthorized)
	})
	m := w.open()
	for i := range 3 {
		repo.Commit(files{"a": fmt.Sprint(i)})
		require.NoError(t, m.Once())
	}
	require.EqualValues(t, 3, asked.Load(), "once as each kind of host")
}

func TestALoginFollowsNoRedirectOfAnAPI(t *testing.T) {
	w, _ := withLogin(t, false)
	asked := w.serveAPI(func(rw http.ResponseWriter, r *http.Request) {
		assert.NotEqual(t, "/api/elsewhere", r.URL.Path)
		if r.Header.Get("Authorization") == "" {
			http.Error(rw, `{"url": "/api/swagger"}`, http.StatusNotFound)
			return
		}
		http.Redirect(rw, r, "/api/elsewhere", http.StatusFound)
	})
	w.pass()
	require.EqualValues(t, 4, asked.Load(), "as each kind of host, and as a Gitea with the login")
}

// requireForkIsTold gives git these files in its home. The host's API must then be heard to give o/r another id.
func (w *world) requireForkIsTold(home files, serve func(id int)) {
	w.home.Write(home)
	w.t.Setenv("HOME", w.home.Path)
	w.t.Setenv("GIT_CONFIG_GLOBAL", w.home.Join("gitconfig"))
	repo := w.repo("o/r", files{"a": "1"})
	w.list("o/r")
	serve(1)
	w.pass()
	w.spur.Share("o/r")
	repo.Commit(files{"a": "2"})
	w.pass()

	serve(2)
	repo.Commit(files{"a": "the fork's"})
	_ = w.once()
	require.Equal(w.t, files{"a": "2"}, w.spur.Files("o/r"))
	require.Contains(w.t, w.spur.Repo("o/r").SyncError, "another id")
}

func TestAGiteaIsAskedWithTheLoginThatGitSends(t *testing.T) {
	tier.Integration(t)
	const login = "Basic Ym90OnNlY3JldA=="
	for name, home := range map[string]files{
		".netrc":           {".netrc": "machine 127.0.0.1 login bot password secret\n"},
		"http.extraHeader": {"gitconfig": "[http]\nextraHeader = AUTHORIZATION: " + login},
		"url.insteadOf":    {"gitconfig": "[url \"http://bot:secret@127.0.0.1\"]\ninsteadOf = http://127.0.0.1"},
	} {
		t.Run(name, func(t *testing.T) {
			w := newSerialWorld(t)
			w.requireForkIsTold(home, func(id int) {
				w.answerWith(func(rw http.ResponseWriter, r *http.Request) {
					isAPI, hasLogin := strings.HasPrefix(r.URL.Path, "/api/"), r.Header.Get("Authorization") == login
					switch {
					case isAPI && hasLogin:
						givesID(id)(rw, r)
					case isAPI:
						http.Error(rw, `{"url": "/api/swagger"}`, http.StatusNotFound)
					case hasLogin:
						w.backend.ServeHTTP(rw, r)
					default:
						refusals["401"](rw, r)
					}
				})
			})
			require.NotContains(t, w.log(), login)
		})
	}
}

func TestAGiteaIsAskedWithGitsOwnCertificates(t *testing.T) {
	tier.Integration(t)
	w := newSerialWorld(t)
	secure := httptest.NewTLSServer(w)
	t.Cleanup(secure.Close)
	w.url = secure.URL
	t.Setenv("GIT_SSL_CAINFO", w.home.Join("ca.pem"))
	authority := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: secure.Certificate().Raw})
	w.requireForkIsTold(files{"ca.pem": string(authority)}, func(id int) { w.serveAPI(givesID(id)) })
}
