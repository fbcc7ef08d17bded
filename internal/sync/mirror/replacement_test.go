package mirror_test

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/sync/gitpush"
	"github.com/spur-search/spur/internal/sync/pushtest"
	"github.com/spur-search/spur/test/tier"
)

// ways are how a mirror may reach the host's repositories.
var ways = map[string]func(w *world, names ...string){
	"a URL": (*world).list,
	"a URL whose host gives only branches": func(w *world, names ...string) {
		w.answerWith(func(rw http.ResponseWriter, r *http.Request) {
			r.Header.Del("Git-Protocol")
			w.backend.ServeHTTP(rw, r)
		})
		w.list(names...)
	},
	"a folder": func(w *world, _ ...string) { w.config.Sources = []string{w.host.Path} },
}

// commitMany makes more commits than a clone keeps.
func commitMany(repo pushtest.Dir) {
	for range 12 {
		repo.Git("commit", "--allow-empty", "--message=More")
	}
}

// eachWay runs a test once ann has been given o/r, which has two commits. Its URL is trusted, so only the history protects it.
func eachWay(t *testing.T, test func(*testing.T, *world, pushtest.Dir)) {
	for name, reach := range ways {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			repo := w.repo("o/r", files{"a": "0"})
			repo.Commit(files{"a": "1"})
			reach(w, "o/r")
			w.config.TrustSources = w.config.Sources[0] != w.host.Path
			w.pass()
			w.spur.Share("o/r")
			test(t, w, repo)
		})
	}
}

func TestAFolderThatOnlyBorrowsTheIndexedCommitGetsNoReaders(t *testing.T) {
	w, other := newWorld(t), pushtest.Init(t, t.TempDir())
	other.Commit(files{"a": "secret"})
	repo, cache := w.repo("o/r", files{"a": "1"}), filepath.Join(t.TempDir(), "cache")
	w.config.Sources = []string{w.host.Path}
	w.pass()
	w.spur.Share("o/r")
	require.NoError(t, os.Rename(repo.Path, cache))
	other.Git("clone", "--reference", cache, "file://"+other.Path, repo.Path)
	require.Error(t, w.once())
	require.Equal(t, files{"a": "1"}, w.spur.Files("o/r"))
}

func TestAFolderThatChecksOutAnotherProjectGetsNoReaders(t *testing.T) {
	w, other := newWorld(t), pushtest.Init(t, t.TempDir())
	other.Commit(files{"a": "secret"})
	repo := w.repo("o/r", files{"a": "1"})
	w.config.Sources = []string{w.host.Path}
	w.pass()
	w.spur.Share("o/r")
	repo.CheckOut(other)
	require.Error(t, w.once())
	require.Equal(t, files{"a": "1"}, w.spur.Files("o/r"))
}

func TestAForkInAFoldersPlaceGetsNoReaders(t *testing.T) {
	w, fork := newWorld(t), pushtest.Folder(t, t.TempDir(), nil)
	repo := w.repo("o/r", files{"a": "1"})
	w.config.Sources = []string{w.host.Path}
	w.pass()
	w.spur.Share("o/r")
	fork.Git("clone", repo.Path, ".")
	require.NoError(t, os.RemoveAll(repo.Path))
	fork.Git("clone", fork.Path, repo.Path)
	w.pass()
	repo.Commit(files{"a": "secret"})
	require.Error(t, w.once())
	require.Equal(t, files{"a": "1"}, w.spur.Files("o/r"))
	require.Contains(t, w.log(), "may be a fork")
}

func TestOnlyWhatPublicWouldPublishReplacesAPublicFolder(t *testing.T) {
	w := newWorld(t)
	open, closed := w.repo("o/open", files{"a": "1"}), w.repo("o/closed", files{"a": "secret"})
	w.config.Sources, w.config.Public = []string{w.host.Path}, true
	w.pass()
	w.setPublic("o/closed", false)

	require.NoError(t, os.RemoveAll(open.Path))
	w.repo("o/open", files{"a": "new to Spur"})
	w.syncsTo("o/open", files{"a": "new to Spur"})
	require.True(t, w.isPublic("o/open"))

	require.NoError(t, os.RemoveAll(open.Path))
	w.host.Git("clone", closed.Path, open.Path)
	require.Error(t, w.once())
	require.Equal(t, files{"a": "new to Spur"}, w.spur.Files("o/open"))
	require.Contains(t, w.log(), "--repo")
}

func TestAnotherRepositoryAtAnOldPathGetsNoReaders(t *testing.T) {
	tier.Integration(t)
	for name, c := range map[string]struct {
		before func(*world)
		kept   files
	}{
		"at once":              {func(*world) {}, files{"a": "1"}},
		"without the record":   {(*world).loseCache, files{"a": "1"}},
		"after it began empty": {func(w *world) { _ = w.once(); w.loseCache() }, files{}},
	} {
		t.Run(name, func(t *testing.T) {
			eachWay(t, func(t *testing.T, w *world, repo pushtest.Dir) {
				require.NoError(t, os.RemoveAll(repo.Path))
				repo = w.repo("o/r", nil)
				c.before(w)
				kept := c.kept
				if w.config.Sources[0] == w.host.Path {
					kept = files{"a": "1"} // An empty work tree shows that it is another, so it empties nothing.
				}
				repo.Commit(files{"a": "secret"})
				for range 2 {
					require.Error(t, w.once())
					require.Equal(t, kept, w.spur.Files("o/r"))
				}
				require.Contains(t, w.log(), "--repo")
			})
		})
	}
}

func TestAnOrdinaryForcePushIsFollowed(t *testing.T) {
	tier.Integration(t)
	eachWay(t, func(_ *testing.T, w *world, repo pushtest.Dir) {
		follows := func(content string) {
			repo.Commit(files{"a": content})
			repo.Prune()
			w.syncsTo("o/r", files{"a": content})
		}
		repo.Git("reset", "--hard", "HEAD~")
		follows("amended")
		commitMany(repo)
		follows("far ahead")
		commitMany(repo)
		follows("further")
		repo.Git("reset", "--hard", "HEAD~27")
		follows("far back")
		w.loseCache()
		commitMany(repo)
		follows("without the record")
	})
}

func TestTheHookGivesAnEmptiedRepositorysReadersToNoOther(t *testing.T) {
	w := newWorld(t)
	repo := w.repo("o/r", files{"a": "1"})
	w.repo("o/stays", files{"b": "2"})
	w.config.Sources = []string{w.host.Path}
	w.pass()
	w.spur.Share("o/r")
	require.NoError(t, os.RemoveAll(repo.Path))
	w.syncsTo("o/r", files{})

	source, err := gitpush.Open(w.repo("o/r", files{"a": "secret"}).Path)
	require.NoError(t, err)
	w.spur.PushOnly = true
	_, err = gitpush.Push(t.Context(), w.spur.Client, source, gitpush.Options{})
	require.True(t, api.HasCode(err, api.CodeHasReaders), err)
}

func TestAPrivateRepositoryThatMovesAndGrowsStaysPrivate(t *testing.T) {
	tier.Integration(t)
	for name, reach := range ways {
		for _, link := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ", leaving a link: ", link), func(t *testing.T) {
				w := newWorld(t)
				w.config.Public = true
				repo := w.repo("o/old", files{"a": "secret"})
				reach(w, "o/old")
				w.pass()
				w.setPublic("o/old", false)
				commitMany(repo)
				require.NoError(t, os.Rename(repo.Path, w.host.Join("o/new")))
				w.repo("o/unrelated", files{"b": "2"})
				listed := []string{"o/new", "o/unrelated"}
				if link {
					require.NoError(t, os.Symlink("new", repo.Path))
					listed = append(listed, "o/old")
				}
				reach(w, listed...)
				_ = w.once() // In a folder, the link is refused as another source.
				require.False(t, w.isPublic("o/new"))
				require.True(t, w.isPublic("o/unrelated"))
			})
		}
	}
}

// sshWorld has a repository notes.git in the home folders of ann and bob, and a script in place of ssh. It isn't parallel.
func sshWorld(t *testing.T) (w *world, list func(accounts ...string)) {
	w = newSerialWorld(t)
	for _, account := range []string{"ann", "bob"} {
		w.repo(account+"/notes.git", files{"a": account})
	}
	script := w.home.Join("ssh")
	require.NoError(t, os.WriteFile(script, []byte("#!/bin/sh\ncd \""+w.host.Path+"/${1%%@*}\" && exec sh -c \"$2\"\n"), 0o700))
	t.Setenv("GIT_SSH", script)
	t.Setenv("GIT_SSH_VARIANT", "simple")
	return w, func(accounts ...string) {
		w.home.Write(files{"urls": strings.Join(accounts, "@host.example:notes.git\n") + "@host.example:notes.git\n"})
	}
}

func TestTwoSSHAccountsAreTwoSources(t *testing.T) {
	w, list := sshWorld(t)
	list("ann")
	w.syncsTo("host.example/notes", files{"a": "ann"})
	for _, accounts := range [][]string{{"ann", "bob"}, {"bob", "ann"}} {
		list(accounts...)
		require.Error(t, w.once())
		require.Equal(t, files{"a": "ann"}, w.spur.Files("host.example/notes"))
	}
	require.Contains(t, w.log(), "would both be")
}

func TestAnSSHAccountKeepsWhatAnEarlierReleasePushed(t *testing.T) {
	w, list := sshWorld(t)
	w.config.TrustSources = true
	list("ann")
	w.pass()
	const name = "host.example/notes"
	accountless := strings.TrimPrefix(w.spur.Repo(name).Source, "ann@")
	w.spur.Patch(name, api.RepoPatch{Source: &accountless, Readers: &[]string{"user:ann"}})
	records, err := filepath.Glob(w.home.Join("data/*/*.json"))
	require.NoError(t, err)
	record := fmt.Sprintf(`{"format": 2, "key": %[1]q, "place": %[1]q, "name": %[1]q, "pushed": true}`, name)
	require.NoError(t, os.WriteFile(records[0], []byte(record), 0o600))

	list("bob")
	require.Error(t, w.once())
	list("ann")
	pushtest.Folder(t, w.host.Join("ann/notes.git"), nil).Commit(files{"a": "newer"})
	w.syncsTo(name, files{"a": "newer"})
	require.NotContains(t, w.log(), "emptied")
}

func TestAPrivateRepositoryOfAnotherPusherStaysPrivateWhenItMoves(t *testing.T) {
	w := newWorld(t)
	repo := pushtest.Init(t, t.TempDir())
	repo.Commit(files{"a": "secret"})
	w.pushByHand(repo.Path, "hr/pay")
	w.host.Git("clone", repo.Path, "oss/pay")
	w.repo("oss/unrelated", files{"b": "2"})
	w.config.Sources, w.config.Public = []string{w.host.Path}, true
	w.pass()
	require.False(t, w.isPublic("oss/pay"))
	require.True(t, w.isPublic("oss/unrelated"))
}

// hook pushes as the post-receive hook does.
func (w *world) hook(repo pushtest.Dir) error {
	source, err := gitpush.Open(repo.Path)
	require.NoError(w.t, err)
	_, err = gitpush.Push(w.t.Context(), w.spur.Client, source, gitpush.Options{})
	return err
}

// withOneAside has given o/r to ann, in a folder that is mirrored through a link, and has then moved it out of there.
func withOneAside(t *testing.T) *world {
	w := newWorld(t)
	repo := w.repo("o/r", files{"a": "1"})
	w.repo("o/stays", files{"b": "2"})
	require.NoError(t, os.Symlink(w.host.Path, w.home.Join("link")))
	w.config.Sources = []string{w.home.Join("link")}
	w.pass()
	w.spur.Share("o/r")
	require.NoError(t, os.Rename(repo.Path, w.home.Join("aside")))
	return w
}

// forgetSources leaves what a release did that kept no sources, once its marks have become records.
func (w *world) forgetSources() {
	w.spur.Patch("o/r", api.RepoPatch{Source: new("")})
	w.editRecords(func(fields map[string]any) {
		fields["adopt"], fields["place"], fields["commit"], fields["ancestor"] = true, "", "", ""
	})
}

// forgetNotes leaves what a release did that kept no notes.
func (w *world) forgetNotes() {
	origin := w.spur.Repo("o/r").Origin
	origin.Notes, origin.Runner = api.Notes{}, ""
	w.spur.Patch("o/r", api.RepoPatch{Origin: &origin})
}

func TestAnUpgradeGivesANewRepositoryNoReaders(t *testing.T) {
	tier.Integration(t)
	for name, steps := range map[string][]func(*world){
		"with no source":                     {(*world).forgetSources},
		"with no source, emptied since":      {(*world).forgetSources, (*world).pass},
		"emptied with no note":               {(*world).pass, (*world).forgetNotes},
		"emptied with no note, then a pass":  {(*world).pass, (*world).forgetNotes, (*world).pass},
		"emptied with no note and no record": {(*world).pass, (*world).forgetNotes, (*world).loseCache},
	} {
		t.Run(name, func(t *testing.T) {
			w := withOneAside(t)
			for _, step := range steps {
				step(w)
			}
			require.Error(t, w.hook(w.repo("o/r", files{"a": "secret"})))
			require.Error(t, w.once())
			require.NotEqual(t, "secret", w.spur.Files("o/r")["a"])
		})
	}
}

func TestWhatLeftAroundAnUpgradeCanReturn(t *testing.T) {
	for name, steps := range map[string][]func(*world){
		"with no source": {(*world).forgetSources, (*world).pass},
		"with no note":   {(*world).pass, (*world).forgetNotes, (*world).pass},
	} {
		t.Run(name, func(t *testing.T) {
			w := withOneAside(t)
			for _, step := range steps {
				step(w)
			}
			require.NoError(t, os.Rename(w.home.Join("aside"), w.host.Join("o/r")))
			require.NoError(t, w.hook(pushtest.Folder(t, w.host.Join("o/r"), nil)))
			w.syncsTo("o/r", files{"a": "1"})
		})
	}
}
