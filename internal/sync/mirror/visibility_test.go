package mirror_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/test/tier"
)

// refusals are the ways in which a host turns away someone who has no login.
var refusals = map[string]http.HandlerFunc{
	"401": func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("WWW-Authenticate", `Basic realm="git"`)
		w.WriteHeader(http.StatusUnauthorized)
	},
	"403":        func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusForbidden) },
	"404":        http.NotFound,
	"a page":     func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, "<html>Sign in</html>") },
	"a redirect": func(w http.ResponseWriter, r *http.Request) { http.Redirect(w, r, "/login", http.StatusFound) },
}

// answerStrangers serves git to those with a login. It asks git for one, and gives Spur's own request this answer.
func (w *world) answerStrangers(answer http.HandlerFunc) {
	w.answerWith(func(rw http.ResponseWriter, r *http.Request) {
		switch {
		case r.Header.Get("Authorization") != "":
			w.backend.ServeHTTP(rw, r)
		case r.UserAgent() == "git/spur":
			answer(rw, r)
		default:
			refusals["401"](rw, r)
		}
	})
}

func (w *world) listWithLogin(name string) {
	w.home.Write(files{"urls": strings.Replace(w.url, "://", "://bot:t0ken@", 1) + "/" + name})
}

func TestOnlyWhatAnyoneCanFetchStartsPublic(t *testing.T) {
	tier.Integration(t)
	for name, refusal := range refusals {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			w.config.TrustSources = true
			w.config.Public = true
			w.repo("o/r", files{"a": "internal"})
			w.listWithLogin("o/r")
			w.answerStrangers(refusal)
			w.syncsTo("o/r", files{"a": "internal"})
			require.False(t, w.isPublic("o/r"))

			require.NoError(t, w.spur.Client.PatchRepo(t.Context(), "o/r", api.RepoPatch{Public: new(true)}))
			require.NoError(t, w.once())
			require.True(t, w.isPublic("o/r"), "the admin has chosen")
		})
	}
}

func TestARemoteThatClosesTurnsPrivateBeforeItsNextCommit(t *testing.T) {
	tier.Integration(t)
	for name, refusal := range refusals {
		t.Run(name, func(t *testing.T) {
			w, repo, m := publicWorld(t)
			w.listWithLogin("o/r")
			w.answerStrangers(refusal)
			repo.Commit(files{"a": "secret"})
			wasPublic := true
			w.spur.BeforePush = func() { wasPublic = w.isPublic("o/r") }
			require.NoError(t, m.Once())
			require.Equal(t, files{"a": "secret"}, w.spur.Files("o/r"))
			require.False(t, wasPublic)

			w.answerWith(w.backend.ServeHTTP)
			require.NoError(t, m.Once())
			require.False(t, w.isPublic("o/r"))
		})
	}
}

func TestNoVerdictHoldsBackACommitAndHidesNothing(t *testing.T) {
	w, repo, m := publicWorld(t)
	w.listWithLogin("o/r")
	w.answerStrangers(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusTooManyRequests) })
	repo.Commit(files{"a": "2"})
	require.Error(t, m.Once())
	require.Equal(t, files{"a": "1"}, w.spur.Files("o/r"))
	require.True(t, w.isPublic("o/r"))
}

func TestOnlyAnOutageIsUndone(t *testing.T) {
	tier.Integration(t)
	for name, c := range map[string]struct {
		refusal                  string
		commits, edits, isPublic bool
	}{
		"an outage":                {refusal: "404", isPublic: true},
		"a login was asked for":    {refusal: "401"},
		"another commit came back": {refusal: "404", commits: true},
		"the admin had a say":      {refusal: "404", edits: true},
	} {
		t.Run(name, func(t *testing.T) {
			w, repo, m := publicWorld(t)
			w.answerWith(refusals[c.refusal])
			require.Error(t, m.Once())
			require.False(t, w.isPublic("o/r"))
			if c.commits {
				repo.Commit(files{"a": "2"})
			}
			if c.edits {
				w.trust()
				require.NoError(t, w.spur.Client.PatchRepo(t.Context(), "o/r", api.RepoPatch{Readers: &[]string{"user:ann"}}))
			}
			w.answerWith(w.backend.ServeHTTP)
			require.NoError(t, m.Once())
			require.Equal(t, c.isPublic, w.isPublic("o/r"))
		})
	}
}
