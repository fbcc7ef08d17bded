package gitpush_test

import (
	"errors"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/base/limits"
	"github.com/spur-search/spur/internal/sync/gitpush"
	"github.com/spur-search/spur/internal/sync/pushtest"
)

// pushUnnamed pushes as `spur push PATH...` does, and returns the names, or "refused".
func pushUnnamed(t *testing.T, s *pushtest.Server, paths ...string) (names []string) {
	t.Helper()
	found, err := gitpush.DiscoverFor(t.Context(), s.Client, paths, gitpush.Options{})
	require.NoError(t, err)
	for _, source := range found.Sources {
		result, err := gitpush.Push(t.Context(), s.Client, source, gitpush.Options{})
		if errors.Is(err, gitpush.ErrNoRest) {
			continue
		}
		if api.HasCode(err, api.CodeOtherSource) || api.HasCode(err, api.CodeHasReaders) {
			names = append(names, "refused")
			continue
		}
		require.NoError(t, err)
		names = append(names, result.Repo)
	}
	return names
}

func setSource(t *testing.T, s *pushtest.Server, name, source string) {
	require.NoError(t, s.Client.PatchRepo(t.Context(), name, api.RepoPatch{Source: &source}))
}

func TestASourceKeepsItsNameWhenAnotherWantsIt(t *testing.T) {
	s, root := pushtest.NewServer(t), pushtest.Folder(t, t.TempDir(), files{"p/svc/pay/f": "p", "q/svc/pay/f": "q"})
	first, second := root.Join("p/svc/pay"), root.Join("q/svc/pay")
	require.Equal(t, []string{"svc/pay"}, pushUnnamed(t, s, first))
	require.Equal(t, []string{"refused"}, pushUnnamed(t, s, second))
	both := pushUnnamed(t, s, first, second)
	require.Equal(t, "svc/pay", both[0])
	require.Equal(t, both[1:], pushUnnamed(t, s, second))
	require.Equal(t, files{"f": "p"}, s.Files("svc/pay"))
}

func TestTheSamePathOnAnotherMachine(t *testing.T) {
	s, root := pushtest.NewServer(t), pushtest.Folder(t, t.TempDir(), nil)
	repo, other := pushtest.Init(t, root.Join("o/r")), pushtest.Init(t, root.Join("o/other"))
	_, path, _ := strings.Cut(strings.TrimPrefix(gitpush.LocalPlace(repo.Path), "file://"), "/")
	repo.Commit(files{"f": "1"})
	other.Commit(files{"f": "other"})

	push(t, s, "o/r", other.Path)
	setSource(t, s, "o/r", "file://elsewhere/"+path)
	require.Equal(t, []string{"refused"}, pushUnnamed(t, s, repo.Path))

	push(t, s, "o/r", repo.Path)
	setSource(t, s, "o/r", "file://elsewhere/"+path)
	repo.Commit(files{"f": "2"})
	require.Equal(t, []string{"o/r"}, pushUnnamed(t, s, repo.Path), "it has the commit, so the machine only has a new name")
}

func TestNeitherARepositoryNorItsForkAdoptsTheirShortName(t *testing.T) {
	s, root := pushtest.NewServer(t), pushtest.Folder(t, t.TempDir(), nil)
	repo := pushtest.Init(t, root.Join("x/ops/deploy"))
	repo.Commit(files{"f": "1"})
	push(t, s, "ops/deploy", repo.Path)
	setSource(t, s, "ops/deploy", "")
	root.Git("clone", repo.Path, "a/ops/deploy")
	require.Equal(t, []string{"a/ops/deploy", "x/ops/deploy"}, pushUnnamed(t, s, root.Path))
}

func TestAPlainFolderKeepsAPrivateRepositoryWithoutItsSource(t *testing.T) {
	for _, hasNewMachineName := range []bool{false, true} {
		s, dir := pushedFolder(t)
		earlier := ""
		if hasNewMachineName {
			earlier = "file://before" + gitpush.FolderOf(gitpush.LocalPlace(dir.Path))
		}
		if hasNewMachineName {
			s.Patch("o/r", api.RepoPatch{Origin: &api.Origin{Place: earlier, Notes: s.Repo("o/r").Origin.Notes}})
		}
		setSource(t, s, "o/r", earlier)
		dir.Write(files{"a": "2"})
		require.Equal(t, []string{"o/r"}, pushUnnamed(t, s, dir.Path))
		require.Equal(t, gitpush.LocalPlace(dir.Path), s.Repo("o/r").Source)

		setSource(t, s, "o/r", earlier)
		s.Share("o/r")
		s.PushOnly = true
		dir.Write(files{"a": "3"})
		require.Equal(t, refused, pushUnnamed(t, s, dir.Path))
		require.Equal(t, earlier, s.Repo("o/r").Source)
	}
}

func TestAnotherMachinesFolderMustHaveMostOfTheFiles(t *testing.T) {
	s, dir := pushedFolder(t)
	setSource(t, s, "o/r", "file://alpha"+gitpush.FolderOf(gitpush.LocalPlace(dir.Path)))
	dir.Write(files{"a": "beta's", "b": "2"})
	require.Equal(t, refused, pushUnnamed(t, s, dir.Path))
	require.Equal(t, files{"a": "1"}, s.Files("o/r"))

	dir.Write(files{"a": "1"})
	require.Equal(t, []string{"o/r"}, pushUnnamed(t, s, dir.Path))
}

func TestLongPathsFitTheServersLimits(t *testing.T) {
	parts := strings.Split(strings.Repeat("folder/", 100)+"name", "/")
	other := append([]string{"folder"}, parts...)
	require.NoError(t, limits.CheckRepoName(gitpush.Name(parts...)))
	require.NotEqual(t, gitpush.Name(parts...), gitpush.Name(other...))

	require.NoError(t, limits.CheckSource(gitpush.LocalPlace("/\xe9/"+strings.Repeat("folder/", 1000))))
}
