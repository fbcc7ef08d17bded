package mirror_test

import (
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/client"
	"github.com/spur-search/spur/internal/sync/gitpush"
	"github.com/spur-search/spur/internal/sync/pushtest"
	"github.com/spur-search/spur/test/tier"
)

type commits = map[string]string

// newWorldOfRefs lists acme/api, which has one commit, and selects all refs.
func newWorldOfRefs(t *testing.T) (w *world, repo pushtest.Dir, first string) {
	w = newWorld(t)
	require.NoError(t, w.config.Refs.AddBranches("*"))
	require.NoError(t, w.config.Refs.AddTags("*"))
	repo = w.repo("acme/api", nil)
	w.list("acme/api")
	return w, repo, repo.Commit(files{"a": "1", "b": "2"})
}

func (w *world) syncsRefs(want commits) {
	w.t.Helper()
	err := w.once()
	require.NoError(w.t, err, w.log())
	require.Equal(w.t, want, w.spur.Refs("acme/api"))
}

// beforeFetches calls do before the host answers each request for objects.
func (w *world) beforeFetches(do func()) {
	w.answerWith(func(rw http.ResponseWriter, r *http.Request) {
		isStrangers := r.UserAgent() == "git/spur" // That one asks for an empty pack.
		isFetch := r.Header.Get("Content-Encoding") == "gzip" || (r.ContentLength > 0 && peekFor(r, "command=fetch"))
		if isFetch && !isStrangers {
			do()
		}
		w.backend.ServeHTTP(rw, r)
	})
}

func (w *world) onlyClone() pushtest.Dir {
	clones, err := filepath.Glob(filepath.Join(w.config.Data, "*", "*.git"))
	require.NoError(w.t, err)
	require.Len(w.t, clones, 1)
	return pushtest.Folder(w.t, clones[0], nil)
}

func commitOn(repo pushtest.Dir, branch string, content files) string {
	repo.Git("switch", "-C", branch)
	commit := repo.Commit(content)
	repo.Git("switch", "main")
	return commit
}

func TestMirrorsRefsThroughTheirLives(t *testing.T) {
	tier.Integration(t)
	for _, source := range []string{"a URL", "a folder"} {
		t.Run(source, func(t *testing.T) {
			w, repo, first := newWorldOfRefs(t)
			w.config.TrustSources = true
			if source == "a folder" {
				w.config.Sources = []string{w.host.Path}
			}
			w.syncsRefs(commits{"refs/heads/fix": commitOn(repo, "fix", files{"b": "fixed"})})
			w.spur.Share("acme/api")
			forced := commitOn(repo, "fix", files{"b": "forced"})
			w.syncsRefs(commits{"refs/heads/fix": forced})
			require.Equal(t, files{"a": "1", "b": "forced"}, w.spur.Files("acme/api:refs/heads/fix"))
			require.Contains(t, w.log(), forced+" files=1 ", "only the difference is sent")

			repo.Git("branch", "-m", "fix", "fix/a")
			w.syncsRefs(commits{"refs/heads/fix/a": forced})
			repo.Git("switch", "fix/a")
			w.syncsRefs(commits{"refs/heads/main": first})
			require.Equal(t, "fix/a", w.spur.Repo("acme/api").Branch)
		})
	}
}

func TestAPassWithNoChangedRefFetchesAndPushesNothing(t *testing.T) {
	tier.Integration(t)
	w, repo, _ := newWorldOfRefs(t)
	want := repo.MakeAwkwardRefs()
	w.syncsRefs(want)
	w.beforeFetches(func() { t.Error("it fetches") })
	w.spur.BeforePush = func() { t.Error("it pushes") }
	w.syncsRefs(want)
}

func TestARefusedRefIsSentAndNamedOnce(t *testing.T) {
	w, repo, first := newWorldOfRefs(t)
	w.spur.MaxRefFiles = 2
	repo.Git("tag", "v1.9")
	repo.Git("tag", "v1.10")
	m := w.open()
	require.NoError(t, m.Once(), "a limit doesn't fail the repository")
	w.spur.BeforePush = func() { t.Error("it pushes again") }
	require.NoError(t, m.Once())
	require.Equal(t, commits{"refs/tags/v1.10": first}, w.spur.Refs("acme/api"))
	require.Equal(t, 1, strings.Count(w.log(), "refs/tags/v1.9"), w.log())
}

func TestAFailedListingDeletesNoRef(t *testing.T) {
	w, repo, first := newWorldOfRefs(t)
	repo.Git("tag", "v1")
	want := commits{"refs/tags/v1": first}
	w.syncsRefs(want)
	for name, fault := range map[string]http.HandlerFunc{"404": http.NotFound, "bare 200": func(http.ResponseWriter, *http.Request) {}} {
		w.answerWith(fault)
		require.Error(t, w.once(), name)
		require.Equal(t, want, w.spur.Refs("acme/api"), name)
	}
}

func TestATagThatIsLostOnThisMachineStays(t *testing.T) {
	for _, prefix := range []string{"", "file://"} {
		t.Run(prefix, func(t *testing.T) {
			w, repo, first := newWorldOfRefs(t)
			w.config.Sources = []string{prefix + repo.Path}
			repo.Git("tag", "v1")
			w.syncsRefs(commits{"refs/tags/v1": first})
			repo.Write(files{".git/refs/tags/v1": ""})
			require.Error(t, w.once())
			require.Len(t, w.spur.Refs("acme/api"), 1)
		})
	}
}

func TestARefThatChangesAfterItsListingIsNoFailure(t *testing.T) {
	tier.Integration(t)
	w, repo, _ := newWorldOfRefs(t)
	w.syncsRefs(commits{})
	newer := commitOn(repo, "dev", files{"a": "newer"})
	for _, c := range []struct {
		change []string
		want   commits
	}{
		{[]string{"branch", "-D", "dev"}, commits{}},
		{[]string{"branch", "-f", "dev", newer}, commits{"refs/heads/dev": newer}},
	} {
		commitOn(repo, "dev", files{"a": "older"})
		var done atomic.Bool
		w.beforeFetches(func() {
			if !done.Swap(true) {
				repo.Git(c.change...)
			}
		})
		w.syncsRefs(c.want)
	}
}

func TestARemoteThatHasClosedGetsNoPublicRef(t *testing.T) {
	w, repo, _ := newWorldOfRefs(t)
	w.config.Public = true
	w.config.Sources = []string{strings.Replace(w.url, "//", "//bot:password@", 1) + "/acme/api"}
	w.syncsRefs(commits{})
	require.True(t, w.spur.Repo("acme/api").Public)
	w.answerWith(func(rw http.ResponseWriter, r *http.Request) {
		if _, _, hasLogin := r.BasicAuth(); !hasLogin {
			rw.Header().Set("WWW-Authenticate", `Basic realm="git"`)
			rw.WriteHeader(http.StatusUnauthorized)
			return
		}
		w.backend.ServeHTTP(rw, r)
	})
	w.spur.BeforePush = func() { assert.False(t, w.spur.Repo("acme/api").Public) }
	w.syncsRefs(commits{"refs/heads/dev": commitOn(repo, "dev", files{"key": "secret"})})
}

func TestAnotherRepositoryAtTheURLGivesReadersNoRef(t *testing.T) {
	w, repo, first := newWorldOfRefs(t)
	repo.Git("tag", "v1")
	w.syncsRefs(commits{"refs/tags/v1": first})
	w.spur.Share("acme/api")
	require.NoError(t, os.RemoveAll(repo.Path))
	w.repo("acme/api", files{"key": "secret"}).Git("tag", "v2")
	require.Error(t, w.once())
	require.Equal(t, commits{"refs/tags/v1": first}, w.spur.Refs("acme/api"))

	w.config.Sources, w.config.Repo, w.config.Refs = []string{w.url + "/acme/api"}, "acme/api", gitpush.Selection{}
	w.syncsRefs(commits{})
}

func TestAURLThatMayBeAForkGivesASourcelessRepositoryNoRef(t *testing.T) {
	w, repo, first := newWorldOfRefs(t)
	_, err := w.spur.Client.Push(t.Context(), client.Push{Header: api.PushHeader{Repo: "acme/api", Commit: first, Full: true}})
	require.NoError(t, err)
	w.spur.Share("acme/api")
	commitOn(repo, "dev", files{"key": "secret"})
	require.Error(t, w.once())
	require.Contains(t, w.log(), "no record that it came from")
	require.Empty(t, w.spur.Refs("acme/api"))
}

func TestATakeOverPushesTheRefsAgain(t *testing.T) {
	w, repo, first := newWorldOfRefs(t)
	repo.Git("tag", "v1")
	w.syncsRefs(commits{"refs/tags/v1": first})
	require.NoError(t, os.Rename(repo.Path, w.host.Join("acme/moved")))
	w.config.Sources, w.config.Repo = []string{w.url + "/acme/moved"}, "acme/api"
	w.syncsRefs(commits{"refs/tags/v1": first})
}

func TestAnEmptiedMirrorLosesItsRefsFirst(t *testing.T) {
	w, repo, first := newWorldOfRefs(t)
	repo.Git("tag", "v1")
	w.syncsRefs(commits{"refs/tags/v1": first})
	w.spur.Patch("acme/api", api.RepoPatch{Stars: new(1)})
	w.repo("acme/web", nil)
	w.list("acme/web")
	w.spur.BeforePush = func() { assert.Empty(t, w.spur.Refs("acme/api")) }
	w.syncsRefs(commits{})
	require.Empty(t, w.spur.Files("acme/api"))
}

func TestACloneKeepsNoLostRefAndIsMended(t *testing.T) {
	tier.Integration(t)
	w, repo, _ := newWorldOfRefs(t)
	w.syncsRefs(commits{"refs/heads/old": commitOn(repo, "old", files{"a": "old"})})
	repo.Git("branch", "-D", "old")
	w.syncsRefs(commits{})
	require.Equal(t, "refs/heads/main", w.onlyClone().Git("for-each-ref", "--format=%(refname)"))

	w.onlyClone().Write(files{"shallow.lock": ""})
	dev := commitOn(repo, "dev", files{"a": "dev"})
	require.Error(t, w.once())
	w.syncsRefs(commits{"refs/heads/dev": dev})
}
