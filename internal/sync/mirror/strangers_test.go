package mirror_test

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/sync/pushtest"
	"github.com/spur-search/spur/test/tier"
)

// serveStrangers leaves git's own requests, which stand for those with a login, to the host.
func (w *world) serveStrangers(isOld bool, handler http.HandlerFunc) {
	w.answerWith(func(rw http.ResponseWriter, r *http.Request) {
		if r.UserAgent() != "git/spur" {
			w.backend.ServeHTTP(rw, r)
			return
		}
		if isOld {
			r.Header.Del("Git-Protocol")
		}
		handler(rw, r)
	})
}

var protocols = map[string]bool{"first protocol": true, "second protocol": false}

func TestAHostThatListsForStrangersButRefusesTheirFetchIsClosed(t *testing.T) {
	tier.Integration(t)
	for name, isOld := range protocols {
		t.Run(name, func(t *testing.T) {
			w, repo := mirroredWithBranch(t)
			w.config.Public = true
			w.serveStrangers(isOld, w.backend.ServeHTTP)
			w.pass()
			require.True(t, w.isPublic("o/r"))

			w.serveStrangers(isOld, func(rw http.ResponseWriter, r *http.Request) {
				if r.ContentLength > 0 && peekFor(r, "want ") {
					rw.WriteHeader(http.StatusUnauthorized)
					return
				}
				w.backend.ServeHTTP(rw, r)
			})
			repo.Commit(files{"a": "secret"})
			w.pass()
			require.False(t, w.isPublic("o/r"))
		})
	}
}

func TestAMirrorWithNoLoginClosesWhenItsFetchIsRefused(t *testing.T) {
	w, _ := mirroredWithBranch(t)
	w.config.Public = true
	w.pass()
	w.answerWith(func(rw http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodPost {
			rw.WriteHeader(http.StatusUnauthorized)
			return
		}
		w.backend.ServeHTTP(rw, r)
	})
	require.Error(t, w.once())
	require.False(t, w.isPublic("o/r"))
}

func TestThePublicGetsNoCommitThatOnlyALoginIsShown(t *testing.T) {
	tier.Integration(t)
	for name, isOld := range protocols {
		t.Run(name, func(t *testing.T) {
			w, repo := mirroredWithBranch(t)
			repo.Git("tag", "--annotate", "--message", "Release", "v1")
			require.NoError(t, w.config.Refs.AddTags("*"))
			w.config.Public = true
			forStrangers := pushtest.Folder(t, t.TempDir(), nil)
			forStrangers.Git("clone", "--bare", repo.Path, "o/r.git")
			w.serveStrangers(isOld, pushtest.Backend(t, forStrangers.Path).ServeHTTP)
			w.pass()
			before := w.spur.Refs("o/r")
			require.Len(t, before, 2)

			commitOn(repo, "dev", files{"a": "secret"})
			require.Error(t, w.once())
			require.Equal(t, before, w.spur.Refs("o/r"))

			require.NoError(t, w.spur.Client.ForgetRepoAt(t.Context(), "o/r", w.spur.Repo("o/r").Version))
			w.loseCache()
			w.pass()
			require.False(t, w.isPublic("o/r"))
		})
	}
}
