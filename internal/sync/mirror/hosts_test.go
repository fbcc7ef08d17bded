package mirror_test

import (
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/test/tier"
)

func askToWait(rw http.ResponseWriter, seconds string) {
	rw.Header().Set("Retry-After", seconds)
	rw.WriteHeader(http.StatusTooManyRequests)
}

func TestAHostThatAsksToWaitIsLeftAloneAndNoOther(t *testing.T) {
	w := newWorld(t)
	other := httptest.NewServer(w.backend)
	defer other.Close()
	w.repo("o/a", files{"f": "a"})
	elsewhere := w.repo("o/b", nil)
	w.home.Write(files{"urls": w.url + "/o/a\n" + other.URL + "/o/b"})
	var requests atomic.Int64
	w.answerWith(func(rw http.ResponseWriter, _ *http.Request) {
		requests.Add(1)
		askToWait(rw, "3600")
	})
	m := w.open()
	for _, text := range []string{"1", "2"} {
		elsewhere.Commit(files{"f": text})
		require.Error(t, m.Once())
		require.EqualValues(t, 1, requests.Load())
		require.Equal(t, files{"f": text}, w.spur.Files("o/b"))
	}
	require.Contains(t, w.log(), "rate limit")
}

func TestAShortWaitDoesNotFailThePass(t *testing.T) {
	tier.Integration(t)
	for name, agent := range map[string]func(string) bool{
		"for git":        func(agent string) bool { return agent != "git/spur" },
		"for a stranger": func(agent string) bool { return agent == "git/spur" },
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			w.config.Public = true
			w.repo("o/a", files{"f": "a"})
			w.list("o/a")
			var asked atomic.Bool
			w.answerWith(func(rw http.ResponseWriter, r *http.Request) {
				if agent(r.UserAgent()) && !asked.Swap(true) {
					askToWait(rw, "1")
					return
				}
				w.backend.ServeHTTP(rw, r)
			})
			w.syncsTo("o/a", files{"f": "a"})
		})
	}
}

func TestABitbucketRepositoryIsNamedAsOnItsHostUnlessItHasAName(t *testing.T) {
	w := newWorld(t)
	w.repo("scm/pay/old.git", files{"f": "old"})
	w.list("scm/pay/old.git scm/pay/old")
	w.pass()
	w.loseCache()
	w.repo("scm/pay/api.git", files{"f": "api"})
	w.repo("bitbucket/scm/pay/web.git", files{"f": "web"})
	w.list("scm/pay/old.git", "scm/pay/api.git", "bitbucket/scm/pay/web.git")
	w.syncsTo("pay/api", files{"f": "api"})
	require.Equal(t, []files{{"f": "web"}, {"f": "old"}, nil}, []files{w.spur.Files("pay/web"), w.spur.Files("scm/pay/old"), w.spur.Files("pay/old")})
}
