package mirror_test

import (
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// serveAPI gives the host an API, and returns the count of its requests.
func (w *world) serveAPI(api http.HandlerFunc) *atomic.Int64 {
	asked := new(atomic.Int64)
	w.answerWith(func(rw http.ResponseWriter, r *http.Request) {
		if !strings.HasPrefix(r.URL.Path, "/api/") {
			w.backend.ServeHTTP(rw, r)
			return
		}
		asked.Add(1)
		api(rw, r)
	})
	return asked
}

func givesID(id int) http.HandlerFunc {
	return func(rw http.ResponseWriter, _ *http.Request) { fmt.Fprintf(rw, `{"id": %d}`, id) }
}

func TestAFailingAPIStopsNoMirrorAndEndsNoRefusal(t *testing.T) {
	w, repo := mirroredWithBranch(t)
	asked := w.serveAPI(givesID(1))
	w.pass()
	w.spur.Share("o/r")
	w.pass()
	require.EqualValues(t, 1, asked.Load(), "nothing is new")

	w.serveAPI(func(rw http.ResponseWriter, _ *http.Request) { rw.WriteHeader(http.StatusBadGateway) })
	repo.Commit(files{"a": "2"})
	w.syncsTo("o/r", files{"a": "2"})

	w.serveAPI(givesID(2))
	commitOn(repo, "private", files{"a": "the fork's"})
	require.Error(t, w.once())
	require.Len(t, w.spur.Refs("o/r"), 1)
	w.serveAPI(http.NotFound)
	w.requireRefusedUntilNamed(repo)
}

func TestAHostThatIsNoGiteaIsAskedOnceAndGetsNoLogin(t *testing.T) {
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
	require.EqualValues(t, 1, asked.Load())
}

func TestALoginFollowsNoRedirectOfAnAPI(t *testing.T) {
	w, _ := withLogin(t, false)
	asked := w.serveAPI(func(rw http.ResponseWriter, r *http.Request) {
		if r.Header.Get("Authorization") == "" {
			http.Error(rw, `{"url": "/api/swagger"}`, http.StatusNotFound)
			return
		}
		http.Redirect(rw, r, "/api/elsewhere", http.StatusFound)
	})
	w.pass()
	require.EqualValues(t, 2, asked.Load())
}
