package mirror_test

import (
	"context"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/sync/gitpush"
	"github.com/spur-search/spur/internal/sync/mirror"
	"github.com/spur-search/spur/internal/sync/pushtest"
	"github.com/spur-search/spur/test/tier"
)

// withTwo has mirrored o/stays and o/leaves with --public.
func withTwo(t *testing.T) *world {
	w := newWorld(t)
	w.config.Public = true
	w.repo("o/stays", files{"a": "1"})
	w.repo("o/leaves", files{"b": "2"})
	w.list("o/stays", "o/leaves")
	w.pass()
	return w
}

// setRunner makes it look as if another machine had pushed the repositories.
func (w *world) setRunner(runner string, names ...string) {
	for _, name := range names {
		origin := w.spur.Repo(name).Origin
		origin.Runner = runner
		w.spur.Patch(name, api.RepoPatch{Origin: &origin})
	}
}

func TestWhatLeftIsWithdrawnWithoutItsRecord(t *testing.T) {
	tier.Integration(t)
	for name, before := range map[string]func(*world){
		"on this machine":           func(*world) {},
		"in a container's last run": func(w *world) { w.setRunner("0000aaaa", "o/stays", "o/leaves") },
	} {
		t.Run(name, func(t *testing.T) {
			w := withTwo(t)
			before(w)
			w.loseCache()
			w.list("o/stays")
			w.syncsTo("o/leaves", nil)
		})
	}
}

func TestWhatLeftAFolderIsWithdrawnWithoutItsRecord(t *testing.T) {
	w := newWorld(t)
	w.repo("o/stays", files{"a": "1"})
	leaves := w.repo("o/leaves", files{"b": "2"})
	w.config.Sources = []string{w.host.Path}
	w.pass()
	w.loseCache()
	require.NoError(t, os.RemoveAll(leaves.Path))
	w.syncsTo("o/leaves", nil)
}

func TestAListOfTheSamePathOnAnotherMachineIsLeftAlone(t *testing.T) {
	w := withTwo(t)
	w.setRunner("0000aaaa", "o/leaves")
	w.loseCache()
	w.list("o/stays")
	w.syncsTo("o/leaves", files{"b": "2"})
	require.True(t, w.isPublic("o/leaves"))
	require.Contains(t, w.log(), "from another machine")
}

func TestWhatAnEarlierReleaseLeftBehindIsOnlyHidden(t *testing.T) {
	w := withTwo(t)
	w.setRunner("", "o/stays", "o/leaves")
	w.loseCache()
	w.list("o/stays")
	require.Error(t, w.once())
	require.Equal(t, files{"b": "2"}, w.spur.Files("o/leaves"))
	require.False(t, w.isPublic("o/leaves"))
}

func TestAPassThatIsStoppedAfterItsPushForgetsNothing(t *testing.T) {
	w := withTwo(t)
	w.repo("o/oops", files{"c": "3"})
	w.list("o/stays", "o/leaves", "o/oops")
	ctx, stop := context.WithCancel(t.Context())
	m, err := mirror.Open(ctx, w.config)
	require.NoError(t, err)
	w.spur.LoseNext("POST /api/v1/push", stop)
	require.Error(t, m.Once())
	m.Close()
	require.NotEmpty(t, w.spur.Files("o/oops"))
	w.list("o/stays", "o/leaves")
	w.syncsTo("o/oops", nil)
}

func TestWhatARestoreBringsBackIsWithdrawnAgain(t *testing.T) {
	tier.Integration(t)
	for name, want := range map[string]files{"deleted": nil, "emptied": {}} {
		t.Run(name, func(t *testing.T) {
			w := withTwo(t)
			if want != nil {
				w.spur.Share("o/leaves")
			}
			restore := w.spur.Backup()
			w.list("o/stays")
			w.syncsTo("o/leaves", want)
			restore()
			w.syncsTo("o/leaves", want)
		})
	}
}

func TestTheAdminsSettingsOutlastAnAbsence(t *testing.T) {
	tier.Integration(t)
	for name, patch := range map[string]api.RepoPatch{"public": {Public: new(true)}, "links": {WebURL: new(api.WebURL("https://code.example/{path}"))}} {
		t.Run(name, func(t *testing.T) {
			w, _ := withLogin(t, false)
			w.repo("o/other", files{"b": "2"})
			w.spur.Patch("o/r", patch)
			before := w.spur.Repo("o/r")
			w.list("o/other")
			w.syncsTo("o/r", files{})
			w.list("o/other", "o/r")
			w.syncsTo("o/r", files{"a": "1"})
			after := w.spur.Repo("o/r")
			require.Equal(t, []any{before.Public, before.WebURL}, []any{after.Public, after.WebURL})
		})
	}
}

func TestARenamedRepositoryIsFollowed(t *testing.T) {
	tier.Integration(t)
	for name, then := range map[string]func(*world){"with its record": func(*world) {}, "without": (*world).loseCache} {
		t.Run(name, func(t *testing.T) {
			w, repo := withLogin(t, true)
			w.spur.Patch("o/r", api.RepoPatch{Name: new("p/renamed")})
			then(w)
			w.closeHost()
			w.keepsSecret(repo, "p/renamed")
			require.Nil(t, w.spur.Files("o/r"))
		})
	}
	t.Run("by a webhook before the next pass", func(t *testing.T) {
		w, repo, m := publicWorld(t)
		w.spur.Patch("o/r", api.RepoPatch{Name: new("p/renamed")})
		repo.Commit(files{"a": "2"})
		w.tell(m, `{"repository": {"full_name": "o/r", "private": true}}`)
		require.Equal(t, files{"a": "2"}, w.spur.Files("p/renamed"))
		require.False(t, w.isPublic("p/renamed"))
		require.Nil(t, w.spur.Files("o/r"))
	})
}

func TestARepositoryThatTheUserNamedIsNotPublishedAsANewOne(t *testing.T) {
	w := newWorld(t)
	w.pushByHand(w.repo("o/r", files{"a": "1"}).Path, "private/name")
	w.config.Sources, w.config.Public = []string{w.host.Path}, true
	w.syncsTo("o/r", nil)
	require.False(t, w.isPublic("private/name"))
}

// pushByHand is `spur push --repo`.
func (w *world) pushByHand(path, name string) {
	source, err := gitpush.Open(path)
	require.NoError(w.t, err)
	source.NameAs(name)
	_, err = gitpush.Push(w.t.Context(), w.spur.Client, source, gitpush.Options{})
	require.NoError(w.t, err)
}

func TestASlowPassPutsNoOlderCommitBack(t *testing.T) {
	w := newWorld(t)
	repo := w.repo("o/r", files{"a": "1"})
	w.config.Sources = []string{"file://" + repo.Path}
	w.pass()
	repo.Commit(files{"a": "secret"})
	w.spur.BeforeNextPush(func() {
		repo.Commit(files{"a": "removed"})
		w.pushByHand(repo.Path, "o/r")
	})
	w.spur.Loses = func(*http.Request) bool {
		assert.NotEqual(t, files{"a": "secret"}, w.spur.Files("o/r"))
		return false
	}
	w.syncsTo("o/r", files{"a": "removed"})
}

func TestAPassUndoesWhatWasUndoneDuringItsUpload(t *testing.T) {
	for _, scheme := range []string{"file://", ""} {
		t.Run(scheme, func(t *testing.T) {
			w := newWorld(t)
			repo := w.repo("o/r", files{"a": "1"})
			w.config.Sources = []string{scheme + repo.Path}
			w.pass()
			repo.Commit(files{"a": "secret"})
			w.spur.BeforeNextPush(func() { repo.Git("reset", "--hard", "HEAD~") })
			w.syncsTo("o/r", files{"a": "1"})
		})
	}
}

func TestWhatTheAdminDeletedIsNotNewUnderAnotherArgument(t *testing.T) {
	w := withTwo(t)
	require.NoError(t, w.spur.Client.DeleteRepo(t.Context(), "o/leaves"))
	w.config.Sources = []string{w.url + "/o/leaves"}
	w.pass()
	require.False(t, w.isPublic("o/leaves"))

	w.spur = pushtest.NewServer(t)
	w.config.Client = w.spur.Client
	w.pass()
	require.True(t, w.isPublic("o/leaves"), "it is new to another cluster")
}

func TestWhatAnotherSourceStillHasIsNotWithdrawn(t *testing.T) {
	w := newWorld(t)
	w.config.Public = true
	repo := w.repo("o/r", files{"a": "1"})
	other := w.repo("o/other", files{"b": "2"})
	w.home.Write(files{"urls": repo.Path + "\n" + other.Path})
	w.pass()
	w.config.Sources = append(w.config.Sources, w.host.Path)
	w.pass()
	w.home.Write(files{"urls": other.Path})
	w.syncsTo("o/r", files{"a": "1"})
	require.True(t, w.isPublic("o/r"))
	require.NotContains(t, w.log(), "deleted")
}

func TestItsOwnClonesAreNotMirrored(t *testing.T) {
	w := newWorld(t)
	w.repo("o/r", files{"a": "1"})
	pushtest.Init(t, w.home.Join("p/local")).Commit(files{"b": "2"})
	w.list("o/r")
	w.config.Sources = append(w.config.Sources, w.home.Path)
	w.pass()
	w.pass()
	var names []string
	for repo, err := range w.spur.Client.Repos(t.Context()) {
		require.NoError(t, err)
		names = append(names, repo.Name)
	}
	require.Equal(t, []string{"o/r", "p/local"}, names)
}

func TestARenameToALinesNameGivesItNoReaders(t *testing.T) {
	tier.Integration(t)
	renameAside := func(w *world) { w.spur.Patch("o/api", api.RepoPatch{Name: new("o/legacy")}) }
	deleteIt := func(w *world) { require.NoError(w.t, w.spur.Client.DeleteRepo(w.t.Context(), "o/api")) }
	unlist := func(w *world) { w.list("o/api o/api") }
	for name, steps := range map[string][]func(*world){
		"renamed":                       {renameAside},
		"deleted":                       {deleteIt},
		"renamed, no records":           {renameAside, (*world).loseCache},
		"deleted, no records":           {deleteIt, (*world).loseCache},
		"deleted, unlisted":             {deleteIt, unlist},
		"deleted, unlisted, no records": {deleteIt, unlist, (*world).loseCache},
		"renamed, unlisted, no records": {renameAside, unlist, (*world).loseCache},
		"emptied, deleted, no records":  {unlist, (*world).pass, deleteIt, (*world).loseCache},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			w.repo("o/api", files{"a": "secret"})
			w.repo("o/next", files{"a": "ann's"})
			w.list("o/api o/api", "o/next")
			w.pass()
			w.spur.Share("o/next")
			for _, step := range steps {
				step(w)
			}
			w.spur.Patch("o/next", api.RepoPatch{Name: new("o/api")})
			for range 2 {
				_ = w.once() // A line whose name is taken is refused.
				require.NotEqual(t, "secret", w.spur.Files("o/api")["a"])
			}
		})
	}
}

func TestALineKeepsItsNewURL(t *testing.T) {
	w := newWorld(t)
	w.config.TrustSources = true
	for _, name := range []string{"first", "second", "third"} {
		w.repo("o/"+name, files{"a": name})
	}
	w.list("o/first o/r")
	w.pass()
	w.spur.Share("o/r")
	restore := w.spur.Backup()
	w.list("o/second o/r")
	w.pass()
	restore()
	w.syncsTo("o/r", files{"a": "second"})
	w.loseCache()
	w.list("o/third o/r")
	w.syncsTo("o/r", files{"a": "third"})
}

func TestANamedLineFollowsARenameWithoutItsRecord(t *testing.T) {
	w := newWorld(t)
	repo := w.repo("o/r", files{"a": "1"})
	w.list("o/r o/named")
	w.pass()
	w.spur.Patch("o/named", api.RepoPatch{Name: new("o/renamed")})
	w.loseCache()
	repo.Commit(files{"a": "2"})
	w.syncsTo("o/renamed", files{"a": "2"})
	require.Nil(t, w.spur.Files("o/named"))
}

func TestWhatIsRenamedWhileAwayReturnsUnderOneName(t *testing.T) {
	w := withTwo(t)
	w.spur.Share("o/leaves")
	w.list("o/stays")
	w.pass()
	w.spur.Patch("o/leaves", api.RepoPatch{Name: new("o/renamed")})
	w.pass()
	w.list("o/stays", "o/leaves")
	w.syncsTo("o/renamed", files{"b": "2"})
	require.Nil(t, w.spur.Files("o/leaves"))
}

func TestWhatTheAdminDeletedStaysPrivateWithoutItsRecord(t *testing.T) {
	tier.Integration(t)
	for name, meanwhile := range map[string]func(*world) (returnsAs string){
		"under its name": func(*world) string { return "o/leaves" },
		"under another name": func(w *world) string {
			w.list("o/stays", "o/leaves o/named")
			return "o/named"
		},
		"at another URL": func(w *world) string {
			require.NoError(w.t, os.Rename(w.host.Join("o/leaves"), w.host.Join("o/moved")))
			w.list("o/stays", "o/moved")
			return "o/moved"
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := withTwo(t)
			require.NoError(t, w.spur.Client.DeleteRepo(t.Context(), "o/leaves"))
			w.loseCache()
			returnsAs := meanwhile(w)
			w.syncsTo(returnsAs, files{"b": "2"})
			require.False(t, w.isPublic(returnsAs))
		})
	}
}

func TestWhatTheAdminRenamedAndDeletedStaysPrivateWithoutItsRecord(t *testing.T) {
	w := withTwo(t)
	w.spur.Patch("o/leaves", api.RepoPatch{Name: new("o/renamed")})
	require.NoError(t, w.spur.Client.DeleteRepo(t.Context(), "o/renamed"))
	w.loseCache()
	w.pass()
	require.False(t, w.isPublic("o/leaves"))
}

func TestWhatOnlyLeftItsListIsPublicAgainWithoutItsRecord(t *testing.T) {
	w := withTwo(t)
	w.list("o/stays")
	w.syncsTo("o/leaves", nil)
	w.loseCache()
	w.list("o/stays", "o/leaves")
	w.pass()
	require.True(t, w.isPublic("o/leaves"))
}

func TestNothingStartsPublicInAPassThatCouldNotCompare(t *testing.T) {
	w := withTwo(t)
	w.spur.Patch("o/leaves", api.RepoPatch{Public: new(false)})
	w.host.Git("clone", w.host.Join("o/leaves"), w.host.Join("o/moved"))
	w.list("o/stays", "o/leaves", "o/moved")
	w.spur.PushOnly = true // It refuses its list.
	require.Error(t, w.once())
	require.Nil(t, w.spur.Files("o/moved"))
	w.spur.PushOnly = false
	w.syncsTo("o/moved", files{"b": "2"})
	require.False(t, w.isPublic("o/moved"))
}

func TestWhatClosesTurnsPrivateWhileAListIsAbsent(t *testing.T) {
	w := newWorld(t)
	w.repo("o/stays", files{"a": "1"})
	w.home.Write(files{"ann@corp": w.url + "/o/stays"})
	w.config.Sources, w.config.Public = []string{w.home.Join("ann@corp")}, true
	w.pass()
	require.NoError(t, os.Remove(w.home.Join("ann@corp")))
	w.answerWith(func(rw http.ResponseWriter, _ *http.Request) { rw.WriteHeader(http.StatusUnauthorized) })
	require.ErrorIs(t, w.once(), os.ErrNotExist)
	require.False(t, w.isPublic("o/stays"))
}

func TestWhatIsMadeAgainHasANameThatItsHookFinds(t *testing.T) {
	w := newWorld(t)
	w.repo("o/r", files{"a": "1"})
	w.config.Sources, w.config.Public = []string{w.host.Path}, true
	w.pass()
	w.spur.Patch("o/r", api.RepoPatch{Name: new("o/renamed")})
	w.pass()
	require.NoError(t, w.spur.Client.DeleteRepo(t.Context(), "o/renamed"))
	w.syncsTo("o/r", files{"a": "1"})
	require.False(t, w.isPublic("o/r"))
	require.Nil(t, w.spur.Files("o/renamed"))
}

func TestWhatClosesTurnsPrivateWhileARecordIsDamaged(t *testing.T) {
	tier.Integration(t)
	w := withTwo(t)
	records, err := filepath.Glob(w.home.Join("data/*/*.json"))
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(records[0], []byte("{"), 0o600))
	w.closeHost()
	require.ErrorContains(t, w.once(), "is damaged")
	require.False(t, w.isPublic("o/stays"))
	require.False(t, w.isPublic("o/leaves"))
}

func TestARepositoryInsideAnotherStartsPrivate(t *testing.T) {
	w := newWorld(t)
	w.repo("o/r", files{"a": "1"})
	w.repo("o/r/keys", files{"b": "2"})
	w.config.Sources, w.config.Public = []string{w.host.Path}, true
	w.pass()
	require.True(t, w.isPublic("o/r"))
	require.False(t, w.isPublic("o/r/keys"))
}

func TestARepositoryUnderAPartOfAWorkTreeOrAGitignoreStartsPrivate(t *testing.T) {
	w := newWorld(t)
	w.repo("o/r", files{"a": "1"})
	w.repo("o/r/docs/theme", files{"b": "2"})
	for _, name := range []string{"site/keys", "site/given", "site/lib"} {
		w.repo(name, files{"c": name})
	}
	w.host.Write(files{"site/.gitignore": "keys\ngiven"})
	w.config.Sources, w.config.Public = []string{w.host.Join("o/r/docs"), w.host.Join("site"), w.host.Join("site/given")}, true
	w.pass()
	for name, isPublic := range map[string]bool{"docs/theme": false, "site/keys": false, "site/given": true, "site/lib": true} {
		require.Equal(t, isPublic, w.isPublic(name), name)
	}
}

func TestANestedRepositoryGoesStaleOnlyWithAWarning(t *testing.T) {
	w := newWorld(t)
	outer, inner := w.repo("o/r", files{"a": "1"}), w.repo("o/r/lib", files{"b": "1"})
	w.config.Sources = []string{w.host.Path}
	w.pass()
	outer.Commit(files{"a": "2"})
	inner.Commit(files{"b": "2"})
	w.syncsTo("o/r/lib", files{"b": "2"})

	outer.Git("update-index", "--force-remove", "lib")
	outer.Git("submodule", "add", "./lib", "lib")
	outer.Git("submodule", "absorbgitdirs")
	warningsAfterAPass := func() int {
		w.pass()
		log, err := os.ReadFile(w.home.Join("log"))
		require.NoError(t, err)
		return strings.Count(string(log), "isn't updated")
	}
	require.Equal(t, 1, warningsAfterAPass())
	require.NoError(t, w.spur.Client.DeleteRepo(t.Context(), "o/r/lib"))
	require.Equal(t, 1, warningsAfterAPass(), "deleting it ends them")
}

func TestANestedRepositoryWhosePathIsGivenStartsPublic(t *testing.T) {
	w := newWorld(t)
	w.repo("o/r", files{"a": "1"})
	w.repo("o/r/lib", files{"b": "2"})
	w.config.Sources, w.config.Public = []string{w.host.Path, w.host.Join("o/r/lib")}, true
	w.pass()
	require.True(t, w.isPublic("o/r/lib"))
}

func TestALinkToANestedRepositoryNeitherDoublesNorFreezesIt(t *testing.T) {
	w := newWorld(t)
	w.repo("o/r", files{"a": "1"})
	w.repo("o/r/first", files{"b": "1"})
	later := w.repo("o/r/later", files{"c": "1"})
	w.config.Sources = []string{w.host.Path}
	require.NoError(t, os.Symlink("r/first", w.host.Join("o/first")))
	w.pass()
	require.Equal(t, files{"b": "1"}, w.spur.Files("o/first"))
	require.Nil(t, w.spur.Files("o/r/first"))

	require.NoError(t, os.Symlink("r/later", w.host.Join("o/later")))
	later.Commit(files{"c": "2"})
	w.syncsTo("o/r/later", files{"c": "2"})
	w.loseCache()
	later.Commit(files{"c": "3"})
	w.syncsTo("o/r/later", files{"c": "3"})
}

func TestALinkBesideARepositoryDoesNotDoubleIt(t *testing.T) {
	w := newWorld(t)
	repo := w.repo("o/r", files{"a": "1"})
	w.config.Sources = []string{w.host.Path}
	require.NoError(t, os.Symlink("r", w.host.Join("o/current")))
	w.syncsTo("o/r", files{"a": "1"})
	w.loseCache()
	repo.Commit(files{"a": "2"})
	w.syncsTo("o/r", files{"a": "2"})
	require.Nil(t, w.spur.Files("o/current"))
}

func TestADoubleThatALinkHasMadeIsKeptInStep(t *testing.T) {
	w := newWorld(t)
	repo := w.repo("o/r", files{"a": "1"})
	w.config.Sources = []string{w.host.Path}
	require.NoError(t, os.Symlink("r", w.host.Join("o/current")))
	w.pass()
	earlier := w.spur.Repo("o/r").Origin
	w.pushByHand(repo.Path, "o/current")
	w.spur.Patch("o/current", api.RepoPatch{Origin: &earlier})
	w.loseCache()
	repo.Commit(files{"a": "2"})
	w.syncsTo("o/r", files{"a": "2"})
	require.Equal(t, files{"a": "2"}, w.spur.Files("o/current"))
}
