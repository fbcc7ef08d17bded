package mirror_test

import (
	"net/http"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/sync/pushtest"
	"github.com/spur-search/spur/test/knownbug"
)

func TestAForkAtAURLThatWasAbsentGetsNoReaders(t *testing.T) {
	knownbug.Expect(t, "a fork at a mirror's URL gets its readers")
	w := newWorld(t)
	repo := w.repo("o/r", files{"a": "1"})
	w.list("o/r")
	w.pass()
	w.spur.Share("o/r")
	fork := pushtest.Folder(t, t.TempDir(), nil)
	fork.Git("clone", repo.Path, ".")
	fork.Commit(files{"a": "secret"})
	require.NoError(t, os.RemoveAll(repo.Path))
	require.Error(t, w.once())
	fork.Git("clone", ".", repo.Path)
	_ = w.once()
	require.Equal(t, files{"a": "1"}, w.spur.Files("o/r"))
}

// mirroredWithBranch mirrors o/r and its branch dev by their URL.
func mirroredWithBranch(t *testing.T) (*world, pushtest.Dir) {
	w := newWorld(t)
	repo := w.repo("o/r", files{"a": "1"})
	repo.Git("branch", "dev")
	require.NoError(t, w.config.Refs.AddBranches("*"))
	w.list("o/r")
	return w, repo
}

func TestAPublicMirrorGetsOnlyAStrangersRefs(t *testing.T) {
	knownbug.Expect(t, "a public mirror gets branches that need a login")
	w, repo := mirroredWithBranch(t)
	w.config.Public = true
	forStrangers := pushtest.Folder(t, t.TempDir(), nil)
	forStrangers.Git("clone", "--bare", "--single-branch", repo.Path, "o/r.git")
	backend := pushtest.Backend(t, forStrangers.Path)
	w.answerWith(func(rw http.ResponseWriter, r *http.Request) {
		// Git's own requests stand for those with a login from its settings.
		if r.UserAgent() == "git/spur" {
			backend.ServeHTTP(rw, r)
		} else {
			w.backend.ServeHTTP(rw, r)
		}
	})
	w.pass()
	require.True(t, w.isPublic("o/r"))
	require.Empty(t, w.spur.Refs("o/r"))
}

func TestABusyMirrorFollowsItsRefs(t *testing.T) {
	knownbug.Expect(t, "a busy mirror never updates its refs")
	w, repo := mirroredWithBranch(t)
	w.pass()
	repo.Git("branch", "-D", "dev")
	w.answerWith(func(rw http.ResponseWriter, r *http.Request) {
		if strings.HasSuffix(r.URL.Path, "/info/refs") {
			repo.Commit(nil)
		}
		w.backend.ServeHTTP(rw, r)
	})
	w.pass()
	require.Empty(t, w.spur.Refs("o/r"))
}

func TestAFailedFetchStopsNoDeletion(t *testing.T) {
	knownbug.Expect(t, "one ref that can't be fetched stops all others")
	w, repo := mirroredWithBranch(t)
	w.pass()
	repo.Git("branch", "-D", "dev")
	repo.Git("switch", "-c", "broken")
	repo.Commit(files{"lost": "content"})
	repo.Git("switch", "main")
	object := repo.Git("rev-parse", "broken:lost")
	require.NoError(t, os.Remove(repo.Join(".git/objects/"+object[:2]+"/"+object[2:])))
	require.Error(t, w.once())
	require.Empty(t, w.spur.Refs("o/r"))
}
