package mirror_test

import (
	"net/http"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/client"
	"github.com/spur-search/spur/internal/sync/gitpush"
	"github.com/spur-search/spur/internal/sync/pushtest"
	"github.com/spur-search/spur/test/tier"
)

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
	tier.Integration(t)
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

// hideFromStrangers has the host list some refs only after a login. With isOld, it speaks git's first protocol.
func (w *world) hideFromStrangers(refs string, isOld bool) {
	hiding := pushtest.Backend(w.t, w.host.Path, "GIT_CONFIG_PARAMETERS='transfer.hideRefs="+refs+"'")
	w.answerWith(func(rw http.ResponseWriter, r *http.Request) {
		if r.UserAgent() != "git/spur" {
			w.backend.ServeHTTP(rw, r)
			return
		}
		if isOld {
			r.Header.Del("Git-Protocol")
		}
		hiding.ServeHTTP(rw, r)
	})
}

func TestWhatAHostComesToHideLeavesThePublic(t *testing.T) {
	tier.Integration(t)
	for name, isOld := range map[string]bool{"first protocol": true, "second protocol": false} {
		t.Run(name, func(t *testing.T) {
			w, repo := mirroredWithBranch(t)
			repo.Git("branch", "open")
			w.config.Public = true
			w.pass()
			require.Len(t, w.spur.Refs("o/r"), 2)

			w.hideFromStrangers("refs/heads/dev", isOld)
			w.pass()
			require.Equal(t, commits{"refs/heads/open": repo.Git("rev-parse", "open")}, w.spur.Refs("o/r"))
			require.True(t, w.isPublic("o/r"))

			w.hideFromStrangers("HEAD", isOld)
			w.pass()
			require.False(t, w.isPublic("o/r"))
			require.Len(t, w.spur.Refs("o/r"), 2)
		})
	}
}

func TestAWebhookKeepsPrivateWhatNoPassHasListedYet(t *testing.T) {
	w := newWorld(t)
	w.repo("o/first", files{"a": "first"})
	w.config.Sources, w.config.Public = []string{w.host.Path}, true
	m := w.open()
	require.NoError(t, m.Once())
	for _, said := range []string{
		`"O/Secret", "private": true`, `"o/secret", "private": false, "html_url": "https://other.example/o/secret"`,
		`"o/opened", "private": true`, `"o/opened", "private": false`,
	} {
		body := `{"action": "created", "repository": {"full_name": ` + said + `}}`
		require.Equal(t, http.StatusOK, deliver(m, body, "X-Gitea-Event", "repository", "X-Gitea-Signature", sign(secret, body)))
	}
	m.Close()
	w.repo("o/secret", files{"a": "secret"})
	w.repo("o/opened", files{"a": "opened"})
	w.pass()
	require.False(t, w.isPublic("o/secret"))
	require.False(t, w.isPublic("o/opened"), "the events may have come out of order")
}

func TestABusyBranchIsIndexedAsItWasListed(t *testing.T) {
	tier.Integration(t)
	w, repo := mirroredWithBranch(t)
	w.pass()
	commitOn(repo, "dev", files{"a": "clean"})
	w.answerWith(func(rw http.ResponseWriter, r *http.Request) {
		if strings.HasSuffix(r.URL.Path, "/info/refs") {
			repo.Git("update-ref", "refs/heads/dev", repo.Git("commit-tree", "-p", "dev", "-m", "More", "dev^{tree}"))
		}
		w.backend.ServeHTTP(rw, r)
	})
	w.pass()
	require.Equal(t, files{"a": "clean"}, w.spur.Files("o/r:refs/heads/dev"))
}

func TestABadRefStopsNoNewOneAndCostsNoClone(t *testing.T) {
	w, repo := mirroredWithBranch(t)
	commitOn(repo, "broken", files{"lost": "content"})
	good := commitOn(repo, "dev", files{"a": "2"})
	object := repo.Git("rev-parse", "broken:lost")
	require.NoError(t, os.Remove(repo.Join(".git/objects/"+object[:2]+"/"+object[2:])))
	require.Error(t, w.once())
	require.Equal(t, commits{"refs/heads/dev": good}, w.spur.Refs("o/r"))
	require.Contains(t, w.log(), "refs/heads/broken can't be fetched")
	require.Contains(t, w.log(), "the rest is in step", "so it holds up no grant")
	w.onlyClone()
}

func TestARefThatKeepsAnOlderCommitFailsEveryPass(t *testing.T) {
	w, repo := mirroredWithBranch(t)
	w.spur.MaxRefFiles = 1
	m := w.open()
	require.NoError(t, m.Once())
	commitOn(repo, "dev", files{"b": "2"})
	require.Error(t, m.Once())
	require.Error(t, m.Once())
}

func TestAListedFolderKeepsItsBranchesUnderReaders(t *testing.T) {
	w, repo := mirroredWithBranch(t)
	w.home.Write(files{"urls": "file://" + repo.Path})
	w.pass()
	w.spur.Share("o/r")
	tip := commitOn(repo, "dev", files{"a": "2"})
	w.pass()
	require.Equal(t, commits{"refs/heads/dev": tip}, w.spur.Refs("o/r"))
}

func TestAnotherProjectAtAURLGetsNoneOfTheOldRefs(t *testing.T) {
	w, repo := mirroredWithBranch(t)
	w.pass()
	w.config.Refs = gitpush.Selection{}
	require.NoError(t, os.RemoveAll(repo.Path))
	w.repo("o/r", files{"a": "other"})
	w.syncsTo("o/r", files{"a": "other"})
	require.Empty(t, w.spur.Refs("o/r"))
}

func TestAMirrorGetsItsBranchesNameWithNoNewCommit(t *testing.T) {
	w := newWorld(t)
	repo := w.repo("o/r", files{"a": "1"})
	repo.Git("switch", "--detach")
	w.list("o/r")
	w.pass()
	require.Empty(t, w.spur.Repo("o/r").Branch, "as an earlier release left it")
	repo.Git("switch", "main")
	w.pass()
	require.Equal(t, "main", w.spur.Repo("o/r").Branch)
}

func TestAWikiIsAsPrivateAsItsRepository(t *testing.T) {
	w := newWorld(t)
	w.repo("o/early.wiki", files{"a": "early"})
	w.config.Sources, w.config.Public = []string{w.host.Path}, true
	m := w.open()
	require.NoError(t, m.Once())
	for _, path := range []string{"o/early", "o/late"} {
		w.tell(m, `{"repository": {"full_name": "`+path+`", "private": true}}`)
	}
	w.repo("o/late.wiki", files{"a": "late"})
	require.NoError(t, m.Once())
	require.False(t, w.isPublic("o/early.wiki"))
	require.False(t, w.isPublic("o/late.wiki"))
}

func TestWhatLeavesItsListLosesItsRefsThoughItHasNoBranch(t *testing.T) {
	w, _ := mirroredWithBranch(t)
	w.repo("o/stays", files{"a": "1"})
	w.pass()
	w.spur.Share("o/r")
	noBranch := api.PushHeader{Repo: "o/r", Commit: strings.Repeat("0", 40), Full: true}
	_, err := w.spur.Client.Push(t.Context(), client.Push{Header: noBranch})
	require.NoError(t, err)
	w.list("o/stays")
	w.pass()
	require.Empty(t, w.spur.Refs("o/r"))
}
