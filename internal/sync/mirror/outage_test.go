package mirror_test

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestARepositoryThatWillReopenGetsNoUncheckedRef(t *testing.T) {
	w, repo := mirroredWithBranch(t)
	w.config.Public = true
	w.pass()
	before := w.spur.Refs("o/r")
	w.answerWith(http.NotFound)
	require.Error(t, w.once())
	commitOn(repo, "security", files{"a": "secret"})
	w.answerWith(func(rw http.ResponseWriter, r *http.Request) {
		if r.UserAgent() != "git/spur" {
			w.backend.ServeHTTP(rw, r)
		} else {
			rw.WriteHeader(http.StatusServiceUnavailable)
		}
	})
	err := w.once()
	require.Equal(t, before, w.spur.Refs("o/r"))
	require.Error(t, err)
	w.openHost()
	w.pass()
	require.True(t, w.spur.Repo("o/r").Public)
	require.Contains(t, w.spur.Refs("o/r"), "refs/heads/security")
}
