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
	"github.com/spur-search/spur/test/knownbug"
)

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

func TestAForkAtARenamedRepositorysOldURLGetsNoReaders(t *testing.T) {
	for name, isDeleted := range map[string]bool{"the original stays": false, "the original is deleted": true} {
		t.Run(name, func(t *testing.T) {
			w, atOldPath := mirroredWithBranch(t)
			w.pass()
			w.spur.Share("o/r")
			original := w.rename("o/moved", "o/r")
			w.pass()
			original.Git("clone", ".", atOldPath.Path)
			if isDeleted {
				require.NoError(t, os.RemoveAll(original.Path))
			}
			require.Error(t, w.once())
			require.Len(t, w.spur.Refs("o/r"), 1, "the fork lacks the branch")
			w.requireRefusedUntilNamed(atOldPath)
		})
	}
}

func (w *world) requireRefusedUntilNamed(fork pushtest.Dir) {
	before := w.spur.Files("o/r")
	fork.Commit(files{"a": "secret"})
	for range 2 {
		require.Error(w.t, w.once())
		require.Equal(w.t, before, w.spur.Files("o/r"))
	}
	require.Contains(w.t, w.spur.Repo("o/r").SyncError, "may be a fork")
	w.nameOnce("o/r", "o/r")
	fork.Commit(files{"a": "named"})
	w.syncsTo("o/r", files{"a": "named"})
}

func TestAURLIsFollowedThroughRenamesAndBack(t *testing.T) {
	w, _ := mirroredWithBranch(t)
	w.pass()
	w.spur.Share("o/r")
	former := []string{"o/r"}
	for _, path := range []string{"o/second", "o/third", "o/r"} {
		w.rename(path, former...).Commit(files{"a": path})
		w.syncsTo("o/r", files{"a": path})
		former = append([]string{path}, former...)
	}
}

func TestAForkThatLacksThePullRequestsGetsNoReaders(t *testing.T) {
	w, repo := mirroredWithBranch(t)
	for number := 1; number <= 4; number++ {
		repo.Git("update-ref", fmt.Sprintf("refs/pull/%d/head", number), "main")
	}
	w.pass()
	w.spur.Share("o/r")
	repo.Commit(files{"a": "2"})
	repo.Git("update-ref", "refs/pull/1/head", "main")
	repo.Git("update-ref", "-d", "refs/pull/4/head")
	w.syncsTo("o/r", files{"a": "2"})

	require.NoError(t, os.Rename(repo.Path, w.home.Join("original")))
	w.home.Git("clone", "original", repo.Path)
	repo.Git("update-ref", "refs/pull/1/head", "main")
	w.requireRefusedUntilNamed(repo)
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

func TestAForkAtAnAbsentURLDeletesNoRef(t *testing.T) {
	w, repo := mirroredWithBranch(t)
	w.pass()
	w.spur.Share("o/r")
	require.NoError(t, os.Rename(repo.Path, w.home.Join("original")))
	require.Error(t, w.once())
	w.home.Git("clone", "original", repo.Path)
	require.Error(t, w.once())
	require.Len(t, w.spur.Refs("o/r"), 1)
}

// withLostPullRequest returns a shared mirror whose only pull request is gone.
func withLostPullRequest(t *testing.T) (*world, pushtest.Dir) {
	w, repo := mirroredWithBranch(t)
	repo.Git("update-ref", "refs/pull/1/head", "main")
	w.pass()
	w.spur.Share("o/r")
	repo.Git("update-ref", "-d", "refs/pull/1/head")
	w.pass()
	return w, repo
}

func TestAForksOwnPullRequestsDoNotVouchForIt(t *testing.T) {
	w, repo := withLostPullRequest(t)
	repo.Git("update-ref", "refs/pull/1/head", "main")
	w.requireRefusedUntilNamed(repo)
}

func TestNamingAMirrorEndsTheDoubtThoughOnlyARefHasMoved(t *testing.T) {
	w, repo := withLostPullRequest(t)
	w.answerWith(http.NotFound)
	require.Error(t, w.once())
	w.openHost()
	commitOn(repo, "first", files{"a": "2"})
	require.Error(t, w.once())
	w.nameOnce("o/r", "o/r")
	commitOn(repo, "second", files{"a": "3"})
	w.pass()
	require.Len(t, w.spur.Refs("o/r"), 3)
}

func TestAnotherSourceInTheSameDataKnowsOfAFork(t *testing.T) {
	w, repo := withLostPullRequest(t)
	repo.Commit(files{"a": "refused"})
	require.Error(t, w.once())
	w.config.Sources = []string{w.url + "/o/r"}
	w.requireRefusedUntilNamed(repo)
}

func TestARefusedForkStaysRefusedByASyncWithNewData(t *testing.T) {
	w, atOldPath := mirroredWithBranch(t)
	w.pass()
	w.spur.Share("o/r")
	before := w.spur.Files("o/r")
	original := w.rename("o/moved", "o/r")
	w.pass()
	original.Git("clone", ".", atOldPath.Path)
	atOldPath.Commit(files{"a": "secret"})
	require.Error(t, w.once())

	w.loseCache()
	_ = w.once()
	require.Equal(t, before, w.spur.Files("o/r"))
	require.Len(t, w.spur.Refs("o/r"), 1, "the fork lacks the branch")
	w.requireRefusedUntilNamed(atOldPath)
}

func TestASyncWithNewDataKnowsThatAURLWasAbsent(t *testing.T) {
	w, repo := mirroredWithBranch(t)
	w.pass()
	w.spur.Share("o/r")
	require.NoError(t, os.Rename(repo.Path, w.home.Join("original")))
	require.Error(t, w.once())
	w.loseCache()
	w.home.Git("clone", "original", repo.Path)
	w.requireRefusedUntilNamed(repo)
}

func TestADoubtThatHasEndedStopsNoSyncWithNewData(t *testing.T) {
	for name, end := range map[string]func(*world, pushtest.Dir){
		"the fork leaves": func(w *world, fork pushtest.Dir) { require.NoError(w.t, os.RemoveAll(fork.Path)) },
		"no one reads it for a pass": func(w *world, _ pushtest.Dir) {
			w.loseCache()
			w.spur.Patch("o/r", api.RepoPatch{Readers: &[]string{}})
		},
	} {
		t.Run(name, func(t *testing.T) {
			w, fork := mirroredWithBranch(t)
			w.pass()
			w.spur.Share("o/r")
			atURL := w.rename("o/moved", "o/r")
			w.pass()
			atURL.Git("clone", ".", fork.Path)
			fork.Commit(files{"a": "the fork's"})
			require.Error(t, w.once())

			end(w, fork)
			w.pass()
			w.spur.Share("o/r")
			w.loseCache()
			if _, err := os.Stat(fork.Path); err == nil {
				atURL = fork
			}
			atURL.Commit(files{"a": "later"})
			w.syncsTo("o/r", files{"a": "later"})
		})
	}
}

// withRefusedFork has refused the commit that came to o/r after an absence.
func (w *world) withRefusedFork(repo pushtest.Dir) {
	w.pass()
	w.spur.Share("o/r")
	w.answerWith(http.NotFound)
	require.Error(w.t, w.once())
	w.openHost()
	repo.Commit(files{"a": "refused"})
	require.Error(w.t, w.once())
}

func TestAnOlderRecordOverrulesNoRefusal(t *testing.T) {
	for name, hadDoubt := range map[string]bool{"it has had no doubt": false, "its own doubt has ended": true} {
		t.Run(name, func(t *testing.T) {
			w, repo := mirroredWithBranch(t)
			older := w.config
			w.pass()
			if hadDoubt {
				w.withRefusedFork(repo)
				w.nameOnce("o/r", "o/r")
				w.config.Data = t.TempDir()
			}
			w.config.Sources = []string{w.url + "/o/r"}
			w.withRefusedFork(repo)
			w.config = older
			w.requireRefusedUntilNamed(repo)
		})
	}
}

func TestARestoreOverrulesNoRefusal(t *testing.T) {
	for name, isMoved := range map[string]bool{"at the same address": false, "at another": true} {
		t.Run(name, func(t *testing.T) {
			w, repo := mirroredWithBranch(t)
			w.pass()
			w.spur.Share("o/r")
			restore := w.spur.Backup()
			repo.Commit(files{"a": "2"})
			w.withRefusedFork(repo)
			restore()
			if isMoved { // A source's folder is named after the server's address.
				records, err := filepath.Glob(w.home.Join("data/*/*.json"))
				require.NoError(t, err)
				require.NoError(t, os.Rename(filepath.Dir(records[0]), w.home.Join("data/earlier")))
			}
			w.requireRefusedUntilNamed(repo)
		})
	}
}

func TestARestartOfASyncThatNamesItsRepositoryOverrulesNoRefusal(t *testing.T) {
	w, repo := mirroredWithBranch(t)
	w.withRefusedFork(repo)
	w.config.Sources, w.config.Repo = []string{w.url + "/o/r"}, "o/r"
	w.config.IsService = true
	require.Error(t, w.once())
	require.Equal(t, files{"a": "1"}, w.spur.Files("o/r"))
}

func TestASyncThatIsNotInStepStopsNoOther(t *testing.T) {
	for name, ranBefore := range map[string]bool{"it is new": false, "it is behind": true} {
		t.Run(name, func(t *testing.T) {
			w, repo := mirroredWithBranch(t)
			usual, other := w.config.Data, t.TempDir()
			if ranBefore {
				w.config.Data = other
				w.pass()
			}
			w.config.Data = usual
			repo.Commit(files{"a": "2"})
			w.pass()
			w.spur.Share("o/r")

			w.config.Data = other
			w.answerWith(http.NotFound) // Its login can't see the repository.
			require.Error(t, w.once())

			w.config.Data = usual
			w.openHost()
			repo.Commit(files{"a": "3"})
			w.syncsTo("o/r", files{"a": "3"})
		})
	}
}

func TestARestartedSyncTakesNoRepositoryBackFromItsNewURL(t *testing.T) {
	w, repo := mirroredWithBranch(t)
	w.config.Sources, w.config.Repo = []string{w.url + "/o/r"}, "o/r"
	w.pass()
	w.spur.Share("o/r")
	w.host.Git("clone", "--mirror", "o/r", "o/moved")
	w.nameOnce("o/r", "o/moved")
	repo.Commit(files{"a": "secret"})
	w.config.IsService = true
	require.Error(t, w.once())
	require.Equal(t, files{"a": "1"}, w.spur.Files("o/r"))
}

func TestNamingAMirrorEndsTheDoubtThoughOnlyARefIsGone(t *testing.T) {
	knownbug.Expect(t, "naming a mirror doesn't end another sync's doubt if only a ref was deleted")
	w, repo := mirroredWithBranch(t)
	w.pass()
	w.spur.Share("o/r")
	w.answerWith(http.NotFound)
	require.Error(t, w.once())
	w.openHost()
	repo.Git("branch", "-D", "dev")
	require.Error(t, w.once())
	w.nameOnce("o/r", "o/r")
	repo.Commit(files{"a": "2"})
	w.syncsTo("o/r", files{"a": "2"})
}

// withSyncThatLostItsRight has two syncs in step. weakPass is a pass of the one whose login can no longer see the repository.
func withSyncThatLostItsRight(t *testing.T) (w *world, repo pushtest.Dir, weakPass func()) {
	w, repo = mirroredWithBranch(t)
	weak, usual := w.config.Data, t.TempDir()
	w.pass()
	w.config.Data = usual
	w.pass()
	w.spur.Share("o/r")
	return w, repo, func() {
		w.config.Data = weak
		w.answerWith(http.NotFound)
		require.Error(t, w.once())
		w.config.Data = usual
		w.openHost()
	}
}

func TestASyncThatLosesItsRightStopsNoOther(t *testing.T) {
	knownbug.Expect(t, "a sync that loses its right on the host stops the others")
	w, repo, weakPass := withSyncThatLostItsRight(t)
	weakPass()
	repo.Commit(files{"a": "2"})
	w.syncsTo("o/r", files{"a": "2"})
}

func TestASyncThatWasOverruledStopsNoOtherAgain(t *testing.T) {
	w, repo, weakPass := withSyncThatLostItsRight(t)
	weakPass()
	repo.Commit(files{"a": "2"})
	w.nameOnce("o/r", "o/r")
	for _, text := range []string{"3", "4"} {
		weakPass()
		weakPass()
		repo.Commit(files{"a": text})
		w.syncsTo("o/r", files{"a": text})
	}
}

func TestAWeakRunAndItsRetryStopNoOtherSync(t *testing.T) {
	w, repo := mirroredWithBranch(t)
	w.pass()
	w.spur.Share("o/r")
	usual := w.config.Data
	w.config.Data = t.TempDir()
	w.answerWith(http.NotFound)
	require.Error(t, w.once())
	w.openHost()
	w.pass()
	w.pass()

	w.config.Data = usual
	repo.Commit(files{"a": "2"})
	w.syncsTo("o/r", files{"a": "2"})
	w.config.Data = t.TempDir()
	repo.Commit(files{"a": "3"})
	w.syncsTo("o/r", files{"a": "3"})
}

func TestASyncWithNewDataHeedsTheDoubtOfOneThatWasNotInStep(t *testing.T) {
	for name, isNew := range map[string]bool{"it was new": true, "it was behind": false} {
		t.Run(name, func(t *testing.T) {
			w, repo := mirroredWithBranch(t)
			w.pass()
			w.spur.Share("o/r")
			repo.Commit(files{"a": "2"})
			first := w.config.Data
			w.config.Data = t.TempDir()
			w.pass()
			w.config.Data = first
			if isNew {
				w.loseCache()
			}
			w.answerWith(http.NotFound)
			require.Error(t, w.once())

			w.openHost()
			w.config.Data = t.TempDir()
			w.pass() // A fork begins at its original's commit.
			w.requireRefusedUntilNamed(repo)
		})
	}
}

func TestASyncThatIsNotInStepWeakensNoDoubt(t *testing.T) {
	w, repo := mirroredWithBranch(t)
	w.pass()
	first := w.config.Data
	w.config.Data = t.TempDir()
	w.withRefusedFork(repo)
	w.config.Data = t.TempDir()
	w.answerWith(http.NotFound)
	require.Error(t, w.once())
	w.openHost()
	w.config.Data = first
	w.requireRefusedUntilNamed(repo)
}

func TestARunningSyncWithNewDataTakesNoRepositoryBackFromItsNewURL(t *testing.T) {
	w, repo := mirroredWithBranch(t)
	w.host.Git("clone", "--mirror", "o/r", "o/moved")
	w.withRefusedFork(repo)
	usual := w.config
	w.config.Sources, w.config.Repo, w.config.IsService, w.config.Data = []string{w.url + "/o/r"}, "o/r", true, t.TempDir()
	service := w.open()
	require.Error(t, service.Once())
	w.config = usual
	w.nameOnce("o/r", "o/moved")
	require.Error(t, service.Once())
	require.Equal(t, files{"a": "1"}, w.spur.Files("o/r"))
}

func TestASyncThatStartsWithNewDataTakesNoRepositoryBackFromItsNewURL(t *testing.T) {
	knownbug.Expect(t, "a sync that starts with --repo and new --data takes its repository back from a new URL")
	w, repo := mirroredWithBranch(t)
	w.host.Git("clone", "--mirror", "o/r", "o/moved")
	w.withRefusedFork(repo)
	w.nameOnce("o/r", "o/moved")
	w.config.Sources, w.config.Repo, w.config.IsService, w.config.Data = []string{w.url + "/o/r"}, "o/r", true, t.TempDir()
	_ = w.once()
	require.Equal(t, files{"a": "1"}, w.spur.Files("o/r"))
}

// TestAnOlderSyncHeedsTheDoubtOfANewOne has the inputs of TestASyncThatIsNotInStepStopsNoOther, since a weak login looks like an absence.
func TestAnOlderSyncHeedsTheDoubtOfANewOne(t *testing.T) {
	knownbug.Expect(t, "an older sync follows a fork that only a new one has seen signs of")
	w, repo := mirroredWithBranch(t)
	w.pass()
	w.spur.Share("o/r")
	usual := w.config.Data
	w.config.Data = t.TempDir()
	w.answerWith(http.NotFound)
	require.Error(t, w.once())
	w.openHost()
	w.config.Data = usual
	w.requireRefusedUntilNamed(repo)
}
