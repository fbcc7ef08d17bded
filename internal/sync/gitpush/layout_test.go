package gitpush_test

import (
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/client"
	"github.com/spur-search/spur/internal/sync/gitpush"
	"github.com/spur-search/spur/internal/sync/pushtest"
	"github.com/spur-search/spur/test/knownbug"
)

// firstFiles are enough for the folder to pass for the same when a few are added.
var firstFiles = files{"a": "1", "b": "1", "c": "1"}

// pushedFolder returns a plain folder that has been pushed as me/src.
func pushedFolder(t *testing.T) (*pushtest.Server, pushtest.Dir) {
	s, src := pushtest.NewServer(t), pushtest.Folder(t, filepath.Join(t.TempDir(), "me/src"), firstFiles)
	require.Equal(t, []string{"me/src"}, pushUnnamed(t, s, src.Path))
	return s, src
}

// dropLayout leaves pushedFolder's repository as an earlier release did.
func dropLayout(t *testing.T, s *pushtest.Server) {
	const name = "me/src"
	commit := s.Repo(name).AcknowledgedCommit
	earlier := api.PushHeader{Repo: name, Base: &commit, Commit: strings.TrimSuffix(commit, "+whole")}
	_, err := s.Client.Push(t.Context(), client.Push{Header: earlier})
	require.NoError(t, err)
}

func TestADividedFolderIsNotPushedWholeOnceItsRepositoriesHaveLeft(t *testing.T) {
	for _, circumstance := range []string{"none", "push token", "new machine name", "renamed", "damaged", "link"} {
		for _, given := range []string{".", ".."} {
			s, src := pushedFolder(t)
			name, clone := "me/src", pushtest.Init(t, t.TempDir())
			clone.Commit(files{"d": "2"})
			bringClone := os.Rename
			switch circumstance {
			case "push token":
				s.PushOnly = true
			case "new machine name":
				setSource(t, s, name, "file://before"+gitpush.FolderOf(gitpush.LocalPlace(src.Path)))
			case "renamed":
				s.Patch(name, api.RepoPatch{Name: new("me/renamed")})
				name = "me/renamed"
			case "damaged":
				s.Damage(name)
			case "link":
				bringClone = os.Symlink
			}
			before := s.Files(name)
			require.NoError(t, bringClone(clone.Path, src.Join("tool")))
			src.Write(files{".env": "secret", "payroll/pay": "secret"})
			require.Contains(t, pushUnnamed(t, s, src.Join(given)), "refused", "%s, %s", circumstance, given)

			require.NoError(t, os.RemoveAll(src.Join("tool")))
			require.Contains(t, pushUnnamed(t, s, src.Path), "refused", "%s, %s", circumstance, given)
			require.Equal(t, before, s.Files(name), "%s, %s", circumstance, given)
		}
	}
}

func TestAFolderThatAMachineWithANewNameCannotProveIsRefusedAndNotPassedOver(t *testing.T) {
	for _, pushOnly := range []bool{false, true} {
		for _, isEmpty := range []bool{false, true} {
			s, src := pushedFolder(t)
			setSource(t, s, "me/src", "file://before"+gitpush.FolderOf(gitpush.LocalPlace(src.Path)))
			s.PushOnly = pushOnly
			require.NoError(t, os.RemoveAll(src.Path))
			pushtest.Folder(t, src.Path, nil)
			pushtest.Init(t, src.Join("../tool"))
			if !isEmpty {
				pushtest.Init(t, src.Join("clone"))
			}
			require.Contains(t, pushUnnamed(t, s, src.Join("..")), "refused", "push token: %v, empty: %v", pushOnly, isEmpty)
			require.Equal(t, firstFiles, s.Files("me/src"))
		}
	}
}

func TestOnlyItsNameEndsAFoldersDivision(t *testing.T) {
	s, src := pushedFolder(t)
	pushtest.Init(t, src.Join("tool")).Commit(files{"d": "2"})
	pushUnnamed(t, s, src.Path)
	require.NoError(t, os.RemoveAll(src.Join("tool")))
	src.Write(files{".env": "secret"})
	pushtest.Init(t, src.Path).Commit(nil)
	require.Equal(t, refused, pushUnnamed(t, s, src.Path), "as a git repository")

	require.NoError(t, os.RemoveAll(src.Join(".git")))
	push(t, s, "me/src", src.Path)
	src.Write(files{"a": "2"})
	require.Equal(t, []string{"me/src"}, pushUnnamed(t, s, src.Path))
	require.Equal(t, files{"a": "2", "b": "1", "c": "1", ".env": "secret"}, s.Files("me/src"))
}

func TestAPushThatADivisionOvertakesIsRefused(t *testing.T) {
	s, src := pushedFolder(t)
	src.Write(files{".env": "secret"})
	s.BeforeNextPush(func() {
		pushtest.Init(t, src.Join("tool"))
		pushUnnamed(t, s, src.Path)
	})
	require.Equal(t, refused, pushUnnamed(t, s, src.Path))
	require.Equal(t, firstFiles, s.Files("me/src"))
}

func TestADivisionByAnEarlierReleaseShowsInTheRepositoriesThatItPushed(t *testing.T) {
	for clone, want := range map[string]string{"deps/tool": "refused", ".deps/tool": "me/src", "../tool": "me/src"} {
		s, src := pushedFolder(t)
		dropLayout(t, s)
		pushtest.Init(t, src.Join(clone)).Commit(files{"d": "2"})
		push(t, s, "its/own", src.Join(clone))
		require.NoError(t, os.RemoveAll(src.Join(clone)))
		s.Share("me/src")
		src.Write(files{".env": "secret"})
		require.Equal(t, []string{want}, pushUnnamed(t, s, src.Path), clone)
	}
}

// afterAClone returns a folder that an earlier release pushed as me/src. A clone was pushed from under it, before or after that, and has left.
func afterAClone(t *testing.T) (*pushtest.Server, pushtest.Dir) {
	s, src := pushedFolder(t)
	dropLayout(t, s)
	pushtest.Init(t, src.Join("tool")).Commit(files{"d": "2"})
	push(t, s, "src/tool", src.Join("tool"))
	require.NoError(t, os.RemoveAll(src.Join("tool")))
	return s, src
}

func TestAnEarlierReleasesFolderStaysWholeIfItIsUnchanged(t *testing.T) {
	for _, pushOnly := range []bool{false, true} {
		s, src := afterAClone(t)
		s.Share("me/src")
		s.PushOnly = pushOnly
		require.Equal(t, []string{"me/src"}, pushUnnamed(t, s, src.Path))
		src.Write(files{"docs/new": "1"})
		require.Equal(t, []string{"me/src"}, pushUnnamed(t, s, src.Path))
		require.Contains(t, s.Files("me/src"), "docs/new")
	}
}

func TestAnEarlierReleasesFolderStaysWholeOnlyIfNoOneGains(t *testing.T) {
	for _, access := range []string{"private", "readers", "public", "--public"} {
		s, src := afterAClone(t)
		var options gitpush.Options
		switch access {
		case "readers":
			s.Share("me/src")
		case "public":
			s.Patch("me/src", api.RepoPatch{Public: new(true)})
		case "--public":
			options.Public = new(true)
		}
		src.Write(files{"docs/new": "1"})
		found, err := gitpush.DiscoverFor(t.Context(), s.Client, []string{src.Path})
		require.NoError(t, err)
		_, err = gitpush.Push(t.Context(), s.Client, found.Sources[0], options)
		if access == "private" {
			require.NoError(t, err)
			require.Contains(t, s.Files("me/src"), "docs/new")
			continue
		}
		require.ErrorContains(t, err, "keeps its old files", access)
		require.NoError(t, s.Client.DeleteRepo(t.Context(), "src/tool"))
		require.Contains(t, pushUnnamed(t, s, src.Path), "refused", "%s: the division is now marked", access)
		require.Equal(t, firstFiles, s.Files("me/src"), access)
	}
}

func TestAnEarlierReleasesFolderThatWasNeverDividedStaysWhole(t *testing.T) {
	knownbug.Expect(t, "an earlier release's folder that others can read, and that has changed, needs --repo if a clone was ever pushed from under it")
	s, src := pushtest.NewServer(t), pushtest.Folder(t, filepath.Join(t.TempDir(), "me/src"), firstFiles)
	pushtest.Init(t, src.Join("tool")).Commit(files{"d": "2"})
	push(t, s, "src/tool", src.Join("tool"))
	require.NoError(t, os.RemoveAll(src.Join("tool")))
	pushUnnamed(t, s, src.Path)
	dropLayout(t, s)
	s.Share("me/src")
	src.Write(files{"a": "2"})
	require.Equal(t, []string{"me/src"}, pushUnnamed(t, s, src.Path))
}

func TestAFolderWhoseCloneLeftBeforeItHadARepositoryIsPushedWhole(t *testing.T) {
	s, src := pushtest.NewServer(t), pushtest.Folder(t, filepath.Join(t.TempDir(), "me/src"), firstFiles)
	pushtest.Init(t, src.Join("tool")).Commit(files{"d": "2"})
	require.Equal(t, []string{"src/tool"}, pushUnnamed(t, s, src.Path))
	require.NoError(t, os.RemoveAll(src.Join("tool")))
	for range 2 {
		require.Equal(t, []string{"me/src"}, pushUnnamed(t, s, src.Path))
	}
}

func TestADivisionThatTheServerHasLostStillHolds(t *testing.T) {
	losses := map[string]func(*testing.T, *pushtest.Server, pushtest.Dir){
		"restored": func(t *testing.T, s *pushtest.Server, src pushtest.Dir) {
			restore := s.Backup()
			require.Contains(t, pushUnnamed(t, s, src.Path), "refused")
			restore()
		},
		"push failed": func(t *testing.T, s *pushtest.Server, src pushtest.Dir) {
			_, err := gitpush.DiscoverFor(t.Context(), s.Client, []string{src.Path}) // It gets no further.
			require.NoError(t, err)
		},
		"by an earlier release, and its clone's repository deleted": func(t *testing.T, s *pushtest.Server, src pushtest.Dir) {
			dropLayout(t, s)
			push(t, s, "src/tool", src.Join("tool"))
			require.NoError(t, s.Client.DeleteRepo(t.Context(), "src/tool"))
		},
	}
	for name, lose := range losses {
		t.Run(name, func(t *testing.T) {
			knownbug.Expect(t, "a divided folder is pushed whole if the server has no record of that, and its clones have left")
			s, src := pushedFolder(t)
			s.Share("me/src")
			pushtest.Init(t, src.Join("tool")).Commit(files{"d": "2"})
			src.Write(files{".env": "secret"})
			lose(t, s, src)
			require.NoError(t, os.RemoveAll(src.Join("tool")))
			pushUnnamed(t, s, src.Path)
			require.Equal(t, firstFiles, s.Files("me/src"))
		})
	}
}

func TestADivisionByAnEarlierReleaseHoldsForATokenThatCanOnlyPush(t *testing.T) {
	s, src := afterAClone(t)
	src.Write(files{".env": "secret"})
	s.PushOnly = true
	require.Equal(t, refused, pushUnnamed(t, s, src.Path))
	require.Equal(t, firstFiles, s.Files("me/src"))
}

func TestOnePushByTheAdminLetsATokenThatCanOnlyPushGoOn(t *testing.T) {
	s, src := pushedFolder(t)
	dropLayout(t, s)
	s.Share("me/src")
	for i, want := range []string{"refused", "me/src", "me/src"} {
		src.Write(files{"a": "change " + strconv.Itoa(i)})
		s.PushOnly = i != 1
		require.Equal(t, []string{want}, pushUnnamed(t, s, src.Path), "push %d", i)
	}
}
