package mirror_test

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/sync/gitpush"
	"github.com/spur-search/spur/internal/sync/mirror"
	"github.com/spur-search/spur/internal/sync/pushtest"
	"github.com/spur-search/spur/test/tier"
)

// giveIDs gives the host a Gitea's API. A repository's id is kept in its folder, so it stays through a rename, and a clone gets another.
func (w *world) giveIDs() {
	var mu sync.Mutex
	w.serveAPI(func(rw http.ResponseWriter, r *http.Request) {
		mu.Lock()
		defer mu.Unlock()
		file := w.host.Join(strings.TrimPrefix(r.URL.Path, "/api/v1/repos/") + "/.git/host-id")
		id, err := os.ReadFile(file)
		if err != nil {
			id = fmt.Append(nil, w.lastID.Add(1))
			err = os.WriteFile(file, id, 0o600)
		}
		if err != nil {
			http.Error(rw, `{"url": "/api/swagger"}`, http.StatusNotFound)
			return
		}
		fmt.Fprintf(rw, `{"id": %s}`, id)
	})
}

func (w *world) breakAPI() {
	w.serveAPI(func(rw http.ResponseWriter, _ *http.Request) { rw.WriteHeader(http.StatusServiceUnavailable) })
}

// trust is `spur repo set o/r --trust-source`.
func (w *world) trust() {
	origin := w.spur.Repo("o/r").Origin
	origin.Trusted = true
	w.spur.Patch("o/r", api.RepoPatch{Origin: &origin})
}

// nameOnce is `spur sync --once --repo NAME URL`.
func (w *world) nameOnce(name, path string) {
	usual := w.config
	w.config.Sources, w.config.Repo, w.config.IsService, w.config.Data = []string{w.url + "/" + path}, name, false, w.t.TempDir()
	w.pass()
	w.config = usual
}

// sharedWithID has mirrored o/r and its branch dev from a host that gives it the id 1, and has then given it to ann.
func sharedWithID(t *testing.T) (*world, pushtest.Dir) {
	w, repo := mirroredWithBranch(t)
	w.giveIDs()
	w.pass()
	w.spur.Share("o/r")
	return w, repo
}

// forkInPlace moves the original aside, and puts a clone of it at its path. The clone lacks the branch dev.
func (w *world) forkInPlace(repo pushtest.Dir) {
	require.NoError(w.t, os.Rename(repo.Path, w.home.Join("original")))
	w.home.Git("clone", "original", repo.Path)
}

// passWhileAbsent is a pass for which the host denies having any repository, as it also does to a login that has lost its right.
func (w *world) passWhileAbsent() {
	w.answerWith(http.NotFound)
	require.Error(w.t, w.once())
	w.openHost()
}

// requireWaits gives o/r a new commit and a new branch, and checks that its readers neither gain nor lose anything, and are told.
func (w *world) requireWaits(atURL pushtest.Dir, why string) {
	w.t.Helper()
	before, refs := w.spur.Files("o/r"), w.spur.Refs("o/r")
	commitOn(atURL, "private", files{"a": "a secret branch"})
	for range 2 {
		require.Error(w.t, w.once())
		require.Equal(w.t, before, w.spur.Files("o/r"))
		require.Equal(w.t, refs, w.spur.Refs("o/r"))
		atURL.Commit(files{"a": "secret"})
	}
	failing := w.spur.Report(w.config.Sources[0]).Failing
	require.Len(w.t, failing, 1)
	require.Contains(w.t, failing[0].Error, why)
	require.GreaterOrEqual(w.t, time.Since(failing[0].LastChecked), api.DefaultStaleAfter)
	require.NotEmpty(w.t, w.spur.Repo("o/r").Readers)
}

func (w *world) requireRefusedUntilNamed(fork pushtest.Dir) {
	w.t.Helper()
	w.requireWaits(fork, "spur sync --once --repo o/r URL")
	w.nameOnce("o/r", "o/r")
	fork.Commit(files{"a": "named"})
	w.syncsTo("o/r", files{"a": "named"})
}

// takings are the ways in which a fork comes to the URL of o/r. Each is given the folder at that path.
var takings = map[string]func(*world, pushtest.Dir){
	"between two passes": (*world).forkInPlace,
	"after an absence":   func(w *world, repo pushtest.Dir) { w.passWhileAbsent(); w.forkInPlace(repo) },
	"first at the indexed commits": func(w *world, repo pushtest.Dir) {
		w.forkInPlace(repo)
		repo.Git("branch", "dev")
		_ = w.once()
	},
	"after a rename": func(w *world, repo pushtest.Dir) {
		original := w.rename("o/moved", "o/r")
		_ = w.once()
		original.Git("clone", ".", repo.Path)
	},
	"with new data": func(w *world, repo pushtest.Dir) { w.forkInPlace(repo); w.loseCache() },
	"seen by another source": func(w *world, repo pushtest.Dir) {
		w.forkInPlace(repo)
		w.config.Sources = []string{w.url + "/o/r"}
	},
	"seen by a service with --repo": func(w *world, repo pushtest.Dir) {
		w.forkInPlace(repo)
		w.config.Sources, w.config.Repo, w.config.IsService = []string{w.url + "/o/r"}, "o/r", true
	},
	"before a restore": func(w *world, repo pushtest.Dir) {
		restore := w.spur.Backup()
		repo.Commit(files{"a": "2"})
		_ = w.once()
		w.forkInPlace(repo)
		require.Error(w.t, w.once())
		restore()
	},
	"with webhooks of its own": func(w *world, repo pushtest.Dir) {
		w.forkInPlace(repo)
		w.tellOnce(eventOf(2, "project_create", ""), eventOf(2, "push", repo.Commit(nil)))
	},
}

func TestAForkThatTakesAURLGetsNoReaders(t *testing.T) {
	tier.Integration(t)
	for name, take := range takings {
		t.Run(name+", on a host with ids", func(t *testing.T) {
			w, repo := sharedWithID(t)
			take(w, repo)
			w.requireRefusedUntilNamed(repo)
		})
		t.Run(name+", on a plain server", func(t *testing.T) {
			w, repo := mirroredWithBranch(t)
			w.pass()
			w.spur.Share("o/r")
			take(w, repo)
			w.requireWaits(repo, "spur repo set o/r --trust-source")
		})
	}
}

func TestAForkGetsNoReadersWhileTheAPIFails(t *testing.T) {
	tier.Integration(t)
	for name, fail := range map[string]func(*world){
		"503":                  (*world).breakAPI,
		"404":                  func(w *world) { w.serveAPI(http.NotFound) },
		"with --trust-sources": func(w *world) { w.breakAPI(); w.config.TrustSources = true },
	} {
		t.Run(name, func(t *testing.T) {
			w, repo := sharedWithID(t)
			w.forkInPlace(repo)
			fail(w)
			w.requireWaits(repo, "waits for its host")
			w.giveIDs()
			w.requireRefusedUntilNamed(repo)
		})
	}
}

func TestASharedRepositoryGetsNoFirstIDWithoutTheAdminsWord(t *testing.T) {
	tier.Integration(t)
	w, repo := mirroredWithBranch(t)
	w.breakAPI()
	w.pass()
	w.spur.Share("o/r")
	w.forkInPlace(repo)
	w.giveIDs()
	w.requireWaits(repo, "needs your trust")

	w.config.TrustSources = true
	w.syncsTo("o/r", files{"a": "secret"})
	origin := w.spur.Repo("o/r").Origin
	require.NotEmpty(t, origin.HostID)
	require.False(t, origin.Trusted, "its host can be asked from now on")
}

func TestAForkThatIsFetchedBeforeTheOriginalReturnsGetsNoReaders(t *testing.T) {
	w, repo := sharedWithID(t)
	w.forkInPlace(repo)
	repo.Commit(files{"a": "secret"})
	putBack := sync.OnceFunc(func() {
		assert.NoError(t, os.RemoveAll(repo.Path))
		assert.NoError(t, os.Rename(w.home.Join("original"), repo.Path))
	})
	w.serveAPI(func(rw http.ResponseWriter, r *http.Request) {
		putBack()
		givesID(1)(rw, r)
	})
	w.spur.BeforeNextPush(func() { assert.Fail(t, "the fork's commit is pushed") })
	w.syncsTo("o/r", files{"a": "1"})
}

func TestAGrantDuringTheUploadGetsNoUnconfirmedCommit(t *testing.T) {
	w, repo := mirroredWithBranch(t)
	w.pass()
	w.forkInPlace(repo)
	repo.Commit(files{"a": "secret"})
	w.spur.BeforeNextPush(func() { w.spur.Share("o/r") })
	require.Error(t, w.once())
	require.Equal(t, files{"a": "1"}, w.spur.Files("o/r"))
	require.Len(t, w.spur.Refs("o/r"), 1)
}

func TestAnOriginalIsFollowedWhateverHasHappenedAroundIt(t *testing.T) {
	tier.Integration(t)
	for name, happen := range map[string]func(*world, pushtest.Dir){
		"it was absent": func(w *world, _ pushtest.Dir) { w.passWhileAbsent() },
		"another sync has lost its right": func(w *world, _ pushtest.Dir) {
			w.passWhileAbsent()
			w.config.Data = w.t.TempDir()
		},
		"the API has failed": func(w *world, repo pushtest.Dir) {
			w.breakAPI()
			w.requireWaits(repo, "waits for its host")
			w.giveIDs()
		},
		"a fork has come and gone": func(w *world, repo pushtest.Dir) {
			w.forkInPlace(repo)
			w.requireWaits(repo, "another id")
			require.NoError(w.t, os.RemoveAll(repo.Path))
			require.NoError(w.t, os.Rename(w.home.Join("original"), repo.Path))
		},
		"a former repository's webhook has come late": func(w *world, _ pushtest.Dir) {
			w.tellOnce(eventOf(1, "push", "first"), eventOf(7, "push", "never heard of"), eventOf(7, "project_create", ""))
		},
		"its history is rewritten": func(_ *world, repo pushtest.Dir) {
			repo.Git("checkout", "--orphan", "anew")
			repo.Git("branch", "-D", "main", "dev")
			repo.Prune()
		},
	} {
		t.Run(name, func(t *testing.T) {
			w, repo := sharedWithID(t)
			happen(w, repo)
			repo.Commit(files{"a": "later"})
			w.syncsTo("o/r", files{"a": "later"})
		})
	}
}

// rename moves a repository from the first of its former paths. As on a code host, each of those leads to it until another takes that.
func (w *world) rename(to string, former ...string) pushtest.Dir {
	require.NoError(w.t, os.Rename(w.host.Join(former[0]), w.host.Join(to)))
	w.answerWith(func(rw http.ResponseWriter, r *http.Request) {
		for _, from := range former {
			_, err := os.Stat(w.host.Join(from))
			rest, isUnder := strings.CutPrefix(r.RequestURI, "/"+from+"/")
			if isUnder && err != nil {
				http.Redirect(rw, r, "/"+to+"/"+rest, http.StatusMovedPermanently)
				return
			}
		}
		w.backend.ServeHTTP(rw, r)
	})
	return pushtest.Folder(w.t, w.host.Join(to), nil)
}

func TestACopyInAListedFoldersPlaceGetsNoReaders(t *testing.T) {
	w := newWorld(t)
	work := pushtest.Init(t, t.TempDir())
	hosted := w.repo("o/r", nil, "--bare")
	publish := func(text string) {
		work.Commit(files{"a": text})
		work.Git("push", hosted.Path, "main")
	}
	publish("1")
	w.home.Write(files{"urls": "file://" + hosted.Path})
	w.pass()
	w.spur.Share("o/r")

	require.NoError(t, os.Rename(hosted.Path, w.home.Join("original")))
	w.repo("o/r", nil, "--bare")
	publish("secret")
	require.Error(t, w.once())
	require.Equal(t, files{"a": "1"}, w.spur.Files("o/r"))

	// The user says that the host has only moved to another disk.
	source, err := gitpush.Open(hosted.Path)
	require.NoError(t, err)
	_, err = gitpush.Push(t.Context(), w.spur.Client, source, gitpush.Options{RefFate: api.RefFate{KeepRefs: true}})
	require.NoError(t, err)
	publish("2")
	w.syncsTo("o/r", files{"a": "2"})

	hosted.Git("remote", "add", "backup", t.TempDir())
	publish("3")
	w.syncsTo("o/r", files{"a": "3"})
}

func TestAURLIsFollowedThroughRenamesAndBack(t *testing.T) {
	tier.Integration(t)
	w, _ := sharedWithID(t)
	former := []string{"o/r"}
	for _, path := range []string{"o/second", "o/third", "o/r"} {
		w.rename(path, former...).Commit(files{"a": path})
		w.syncsTo("o/r", files{"a": path})
		former = append([]string{path}, former...)
	}
}

func TestAPublicRepositoryWithNoReadersTakesTheIDOfWhatItFollows(t *testing.T) {
	tier.Integration(t)
	w, repo := mirroredWithBranch(t)
	w.config.Public = true
	w.giveIDs()
	w.pass()
	w.forkInPlace(repo)
	repo.Commit(files{"a": "2"})
	w.syncsTo("o/r", files{"a": "2"})
	w.spur.Patch("o/r", api.RepoPatch{Public: new(false), Readers: &[]string{"user:ann"}})
	repo.Commit(files{"a": "3"})
	w.syncsTo("o/r", files{"a": "3"})
}

func TestALaterReaderGetsNoForkThatAPrivateMirrorHasFollowed(t *testing.T) {
	tier.Integration(t)
	w, repo := mirroredWithBranch(t)
	w.giveIDs()
	w.pass()
	w.forkInPlace(repo)
	repo.Commit(files{"a": "secret"})
	w.syncsTo("o/r", files{"a": "secret"})
	w.spur.Share("o/r")
	require.Nil(t, w.spur.Readable("o/r"))
	require.Error(t, w.once())
	require.Nil(t, w.spur.Readable("o/r"))

	w.nameOnce("o/r", "o/r")
	require.NotNil(t, w.spur.Readable("o/r"))
}

func TestAPublicForkGivesItsIDToNoRepositoryWithReaders(t *testing.T) {
	tier.Integration(t)
	w, repo := mirroredWithBranch(t)
	w.config.Public = true
	w.pass()
	w.spur.Share("o/r")
	w.forkInPlace(repo)
	w.giveIDs()
	repo.Commit(files{"a": "anyone can fetch this"})
	w.syncsTo("o/r", files{"a": "anyone can fetch this"})
	w.setPublic("o/r", false)
	w.requireWaits(repo, "needs your trust")
}

func eventOf(id int, name, commit string) string {
	return fmt.Sprintf(`{"event_name": %q, "after": %q, "project_id": %d, "path_with_namespace": "o/r"}`, name, commit, id)
}

// tellOnce starts a sync, which makes a pass, takes some webhooks and ends.
func (w *world) tellOnce(events ...string) {
	m := w.open()
	defer m.Close()
	_ = m.Once()
	for _, event := range events {
		w.tell(m, event)
	}
}

func TestNoWebhookOfTheOriginalVouchesForAFork(t *testing.T) {
	tier.Integration(t)
	for name, fail := range map[string]func(*world){"the API answers": func(*world) {}, "the API fails": (*world).breakAPI} {
		t.Run(name, func(t *testing.T) {
			w, repo := sharedWithID(t)
			w.tellOnce(eventOf(1, "push", "first"))
			w.passWhileAbsent()
			w.forkInPlace(repo)
			fail(w)
			w.tellOnce(eventOf(1, "push", "first"), eventOf(1, "project_update", ""), eventOf(1, "push", repo.Commit(files{"a": "secret"})))
			require.Equal(t, files{"a": "1"}, w.spur.Files("o/r"))
		})
	}
}

func TestADeletedRepositoryLeavesTheIndexThoughAForkHasItsCommit(t *testing.T) {
	w, repo := sharedWithID(t)
	w.forkInPlace(repo)
	repo.Commit(files{"a": "secret"})
	w.tellOnce(eventOf(1, "project_destroy", ""))
	require.Empty(t, w.spur.Repo("o/r").Readers)
}

func TestAServiceTakesNoRepositoryBackFromItsNewURL(t *testing.T) {
	tier.Integration(t)
	for name, hasNewData := range map[string]bool{"after a restart": false, "with new data": true} {
		t.Run(name, func(t *testing.T) {
			w, repo := mirroredWithBranch(t)
			w.config.Sources, w.config.Repo, w.config.TrustSources = []string{w.url + "/o/r"}, "o/r", true
			w.pass()
			w.spur.Share("o/r")
			w.config.IsService = true
			service := w.open()
			w.host.Git("clone", "--mirror", "o/r", "o/moved")
			w.nameOnce("o/r", "o/moved")
			repo.Git("branch", "-D", "dev")
			repo.Commit(files{"a": "secret"})
			require.Error(t, service.Once())
			service.Close()
			if hasNewData {
				w.loseCache()
			}
			require.Error(t, w.once())
			require.Equal(t, files{"a": "1"}, w.spur.Files("o/r"))
			require.Len(t, w.spur.Refs("o/r"), 1)
			require.Contains(t, w.log(), "--once --repo")
		})
	}
}

func TestNamingAMirrorEndsItsRefusalThoughOnlyARefIsGone(t *testing.T) {
	tier.Integration(t)
	w, repo := sharedWithID(t)
	w.forkInPlace(repo)
	service := w.open()
	require.Error(t, service.Once())
	w.nameOnce("o/r", "o/r")
	repo.Commit(files{"a": "2"})
	require.NoError(t, service.Once(), w.log())
	require.Equal(t, files{"a": "2"}, w.spur.Files("o/r"))
}

func TestANewURLInAListKeepsTheReadersOfTheSameID(t *testing.T) {
	w, _ := sharedWithID(t)
	w.host.Git("clone", "o/r", "o/fork")
	pushtest.Folder(t, w.host.Join("o/fork"), nil).Commit(files{"a": "secret"})
	w.rename("o/moved", "o/r").Commit(files{"a": "2"})
	w.trust()
	w.list("o/moved o/r")
	w.syncsTo("o/r", files{"a": "2"})
	require.False(t, w.spur.Repo("o/r").Origin.Trusted, "that was for the old URL")
	w.list("o/fork o/r")
	require.Error(t, w.once())
	require.Equal(t, files{"a": "2"}, w.spur.Files("o/r"))
}

func TestTrustLastsUntilTheRepositoryMoves(t *testing.T) {
	tier.Integration(t)
	for name, trust := range map[string]func(*world){
		"repo set": (*world).trust,
		"sync": func(w *world) {
			w.config.TrustSources = true
			w.pass()
			w.config.TrustSources = false
		},
	} {
		t.Run(name, func(t *testing.T) {
			w, repo := mirroredWithBranch(t)
			w.pass()
			w.spur.Share("o/r")
			require.True(t, mirror.NeedsTrust(new(w.spur.Repo("o/r"))))
			require.Error(t, w.once(), "it is reported before anything is new")
			trust(w)
			w.loseCache()
			w.passWhileAbsent()
			repo.Commit(files{"a": "2"})
			w.syncsTo("o/r", files{"a": "2"})

			w.host.Git("clone", "o/r", "o/moved")
			w.nameOnce("o/r", "o/moved")
			w.list("o/moved o/r")
			w.requireWaits(pushtest.Folder(t, w.host.Join("o/moved"), nil), "needs your trust")
		})
	}
}

func TestTrustOverrulesNoOtherID(t *testing.T) {
	tier.Integration(t)
	w, repo := sharedWithID(t)
	w.trust()
	w.breakAPI()
	repo.Commit(files{"a": "2"})
	w.syncsTo("o/r", files{"a": "2"})
	w.giveIDs()
	w.forkInPlace(repo)
	w.requireRefusedUntilNamed(repo)
}

func TestAnEarlierReleasesDoubtLastsUntilTheRepositoryIsNamed(t *testing.T) {
	tier.Integration(t)
	w, repo := sharedWithID(t)
	origin := w.spur.Repo("o/r").Origin
	origin.Doubted, origin.Trusted = repo.Git("rev-parse", "HEAD"), true
	w.spur.Patch("o/r", api.RepoPatch{Origin: &origin})
	w.config.TrustSources = true
	w.requireRefusedUntilNamed(repo)
}

func (w *world) onlyRecord() (path, text string) {
	paths, err := filepath.Glob(w.home.Join("data/*/*.json"))
	require.NoError(w.t, err)
	content, err := os.ReadFile(paths[0])
	require.NoError(w.t, err)
	return paths[0], string(content)
}

// asBeforeIDs leaves the id of o/r only in its record, as 5d20ddae did.
func (w *world) asBeforeIDs() {
	origin := w.spur.Repo("o/r").Origin
	path, text := w.onlyRecord()
	cached := fmt.Sprintf(`{"id": "%s@-62135596800", "signs": {"pulls": 3}, "absent_at": "c0", `, origin.HostID)
	require.NoError(w.t, os.WriteFile(path, []byte(cached+text[1:]), 0o600))
	origin.HostID = ""
	w.spur.Patch("o/r", api.RepoPatch{Origin: &origin})
}

func TestAnUpgradeStoresTheCachedID(t *testing.T) {
	tier.Integration(t)
	t.Run("the original is followed", func(t *testing.T) {
		w, repo := sharedWithID(t)
		w.asBeforeIDs()
		w.passWhileAbsent()
		w.loseCache()
		repo.Commit(files{"a": "2"})
		w.syncsTo("o/r", files{"a": "2"})
	})
	t.Run("the record keeps it for a rollback, until another is named", func(t *testing.T) {
		w, repo := sharedWithID(t)
		w.asBeforeIDs()
		repo.Commit(files{"a": "2"})
		w.syncsTo("o/r", files{"a": "2"})
		_, text := w.onlyRecord()
		require.Contains(t, text, `"id":"1@`)
		w.forkInPlace(repo)
		w.requireRefusedUntilNamed(repo)
		_, text = w.onlyRecord()
		require.NotContains(t, text, `"id":"1@`)
	})
	t.Run("a private repository follows another, and keeps its id", func(t *testing.T) {
		w, repo := sharedWithID(t)
		w.asBeforeIDs()
		w.pass()
		w.spur.Patch("o/r", api.RepoPatch{Readers: &[]string{}})
		w.forkInPlace(repo)
		repo.Commit(files{"a": "2"})
		w.syncsTo("o/r", files{"a": "2"})
		require.Equal(t, "1", w.spur.Repo("o/r").Origin.HostID)
	})
	t.Run("a fork that came meanwhile is refused", func(t *testing.T) {
		w, repo := sharedWithID(t)
		w.asBeforeIDs()
		w.forkInPlace(repo)
		w.requireRefusedUntilNamed(repo)
	})
}

func TestAMirrorThatWaitsWithholdsWhatItsRemoteHasLost(t *testing.T) {
	tier.Integration(t)
	w, repo := mirroredWithBranch(t)
	secret := repo.Commit(files{"key": "secret"})
	w.pass()
	w.spur.Share("o/r")
	repo.Commit(files{"a": "2"})
	require.Error(t, w.once())
	require.NotNil(t, w.spur.Readable("o/r:refs/heads/dev"), "the remote has only moved on")

	repo.Git("branch", "-D", "dev")
	for _, commit := range []string{secret + "~", secret} {
		repo.Git("reset", "--hard", commit)
		require.Error(t, w.once())
		require.Equal(t, commit == secret, w.spur.Readable("o/r") != nil)
		require.Nil(t, w.spur.Readable("o/r:refs/heads/dev"))
	}
	require.Contains(t, w.spur.Files("o/r"), "key")
	require.Len(t, w.spur.Refs("o/r"), 1)
}

func TestAPassVouchesForWhatAnUpgradeLeavesWithNoEvidence(t *testing.T) {
	tier.Integration(t)
	w, _ := mirroredWithBranch(t)
	w.giveIDs()
	w.pass()
	w.spur.ForgetEvidence("o/r")
	w.spur.Share("o/r")
	w.breakAPI()
	require.Error(t, w.once())
	require.Nil(t, w.spur.Readable("o/r"))
	w.giveIDs()
	w.pass()
	require.NotNil(t, w.spur.Readable("o/r:refs/heads/dev"))
}
