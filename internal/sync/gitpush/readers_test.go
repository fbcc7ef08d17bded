package gitpush_test

import (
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

var refused = []string{"refused"}

// pushed returns a work tree that has been pushed as o/r.
func pushed(t *testing.T) (*pushtest.Server, pushtest.Dir) {
	s, repo := pushtest.NewServer(t), pushtest.Init(t, filepath.Join(t.TempDir(), "o/r"))
	repo.Commit(files{"a": "1"})
	require.Equal(t, []string{"o/r"}, pushUnnamed(t, s, repo.Path))
	return s, repo
}

// pushedFolder returns a plain folder that has been pushed as o/r.
func pushedFolder(t *testing.T) (*pushtest.Server, pushtest.Dir) {
	s, dir := pushtest.NewServer(t), pushtest.Folder(t, filepath.Join(t.TempDir(), "o/r"), files{"a": "1"})
	require.Equal(t, []string{"o/r"}, pushUnnamed(t, s, dir.Path))
	return s, dir
}

func TestWhatIsLeftOfARepositoryIsNoPlainFolder(t *testing.T) {
	work := pushtest.Init(t, t.TempDir())
	work.Commit(files{"a": "1"})
	for _, lost := range [][]string{{"refs"}, {"HEAD"}, {"objects"}, {"refs", "HEAD"}, {"refs", "HEAD", "objects"}} {
		s, bare := pushtest.NewServer(t), filepath.Join(t.TempDir(), "r.git")
		work.Git("clone", "--mirror", work.Path, bare)
		for _, part := range lost {
			require.NoError(t, os.RemoveAll(filepath.Join(bare, part)))
		}
		_, err := tryPush(t, s, "o/r", bare, gitpush.Options{})
		require.ErrorContains(t, err, "git", lost)
		push(t, s, "o/above", filepath.Dir(bare))
		require.Empty(t, s.Files("o/above"), lost)
	}

	s := pushtest.NewServer(t)
	alike := files{"config": "debug = true", "HEAD": "of a page", "objects/pack/a": "1"}
	push(t, s, "o/r", pushtest.Folder(t, t.TempDir(), alike).Path)
	require.Equal(t, alike, s.Files("o/r"))
}

func TestAWorkTreeWithoutItsGitFolderIsRefused(t *testing.T) {
	s, repo := pushed(t)
	repo.Write(files{"untracked": "secret"})
	require.NoError(t, os.RemoveAll(repo.Join(".git")))
	require.Equal(t, refused, pushUnnamed(t, s, repo.Path))
	require.Equal(t, files{"a": "1"}, s.Files("o/r"))
	push(t, s, "o/r", repo.Path)
	require.Len(t, s.Files("o/r"), 2, "with --repo")
}

func TestABrokenBranchIsNotPassedOver(t *testing.T) {
	for _, content := range []string{"", "\x00\x00\x00", "0000000000000000000000000000000000000000\n"} {
		s, repo := pushed(t)
		repo.Git("switch", "--create", "embargo")
		repo.Commit(files{"secret": "2"})
		repo.Git("symbolic-ref", "HEAD", "refs/heads/unborn")
		repo.Write(files{".git/refs/heads/main": content})
		_, err := tryPush(t, s, "o/r", repo.Path, gitpush.Options{})
		require.ErrorContains(t, err, "refs/heads/main")
		require.Equal(t, files{"a": "1"}, s.Files("o/r"))
	}
}

// pushWithPackedRefs pushes a repository with two branches, after damage to its packed-refs. A bare one keeps no logs.
func pushWithPackedRefs(t *testing.T, bare bool, damage func(string) string) error {
	s, repo := pushed(t)
	repo.Git("branch", "embargo")
	repo.Commit(files{"a": "2"})
	repo.Git("tag", "--annotate", "--message=First", "v1")
	repo.Git("pack-refs", "--all")
	if bare {
		require.NoError(t, os.RemoveAll(repo.Join(".git/logs")))
	}
	packed, err := os.ReadFile(repo.Join(".git/packed-refs"))
	require.NoError(t, err)
	repo.Write(files{".git/packed-refs": damage(string(packed))})
	_, err = tryPush(t, s, "o/r", repo.Path, gitpush.Options{})
	return err
}

func cutBeforeMain(packed string) string {
	before, _, _ := strings.Cut(packed, "embargo\n")
	return before + "embargo\n"
}

func TestADamagedPackedRefsGivesNoOtherBranch(t *testing.T) {
	require.ErrorContains(t, pushWithPackedRefs(t, false, cutBeforeMain), "refs/heads/main has been lost")
	for _, name := range []string{"sefs/heads/main", "refs/geads/main", "refs/xeads/main"} {
		err := pushWithPackedRefs(t, true, strings.NewReplacer("refs/heads/main", name).Replace)
		require.ErrorContains(t, err, "packed-refs is damaged")
	}
}

func TestABareRepositoryWhosePackedRefsIsCutGivesNoOtherBranch(t *testing.T) {
	s, work := pushtest.NewServer(t), pushtest.Init(t, t.TempDir())
	work.Commit(files{"a": "1"})
	work.Git("switch", "--create", "embargo")
	work.Commit(files{"secret": "2"})
	work.Git("switch", "main")
	bare := pushtest.Folder(t, filepath.Join(t.TempDir(), "o/r.git"), nil)
	work.Git("clone", "--mirror", work.Path, bare.Path)
	require.Equal(t, []string{"o/r"}, pushUnnamed(t, s, bare.Path))
	packed, err := os.ReadFile(bare.Join("packed-refs"))
	require.NoError(t, err)
	bare.Write(files{"packed-refs": cutBeforeMain(string(packed))})
	require.Equal(t, refused, pushUnnamed(t, s, bare.Path))
	require.Equal(t, files{"a": "1"}, s.Files("o/r"))

	bare.Git("symbolic-ref", "HEAD", "refs/heads/embargo")
	require.Equal(t, []string{"o/r"}, pushUnnamed(t, s, bare.Path))
}

func TestNotingTheBranchDropsNoLinks(t *testing.T) {
	const links = api.WebURL("https://host/o/r/{commit}/{path}")
	for _, pushOnly := range []bool{false, true} {
		s, work := pushtest.NewServer(t), pushtest.Init(t, t.TempDir())
		bare := pushtest.Init(t, filepath.Join(t.TempDir(), "o/r.git"), "--bare")
		// An earlier release pushed it.
		_, err := s.Client.CreateRepo(t.Context(), "o/r", api.RepoSettings{Source: new(gitpush.LocalPlace(bare.Path)), WebURL: new(links)})
		require.NoError(t, err)
		s.PushOnly = pushOnly
		work.Commit(files{"a": "1"})
		work.Git("push", bare.Path, "main")
		require.Equal(t, []string{"o/r"}, pushUnnamed(t, s, bare.Path))
		require.Equal(t, links, s.Repo("o/r").WebURL)
	}
}

func TestAForcePushIsFollowedOnABranchThatHeadNeverNamed(t *testing.T) {
	s, work := pushtest.NewServer(t), pushtest.Init(t, t.TempDir())
	bare := pushtest.Init(t, filepath.Join(t.TempDir(), "o/r.git"), "--bare")
	work.Commit(files{"a": "1"})
	for _, content := range []string{"2", "3"} {
		work.Write(files{"a": content})
		work.Git("commit", "--all", "--amend", "--no-edit")
		work.Git("push", "--force", bare.Path, "main:develop")
		require.Equal(t, []string{"o/r"}, pushUnnamed(t, s, bare.Path))
		require.Equal(t, files{"a": content}, s.Files("o/r"))
	}
}

// audiences are the ways in which others than the admin may read o/r.
var audiences = map[string]func(*pushtest.Server){
	"readers": func(s *pushtest.Server) { s.Share("o/r") },
	"public":  func(s *pushtest.Server) { s.Patch("o/r", api.RepoPatch{Public: new(true)}) },
	"readers that the token isn't shown": func(s *pushtest.Server) {
		s.Share("o/r")
		s.PushOnly = true
	},
}

func TestANewRepositoryInAnOldFolderGetsNoReaders(t *testing.T) {
	tier.Integration(t)
	replace := func(repo pushtest.Dir) {
		require.NoError(t, os.RemoveAll(repo.Path))
		pushtest.Init(t, repo.Path)
	}
	for name, open := range audiences {
		s, repo := pushed(t)
		repo.Commit(nil)
		pushUnnamed(t, s, repo.Path)
		open(s)
		repo.Write(files{"a": "amended"})
		repo.Git("commit", "--all", "--amend", "--no-edit")
		require.Equal(t, []string{"o/r"}, pushUnnamed(t, s, repo.Path), name)

		replace(repo)
		repo.Commit(files{"secret": "2"})
		require.Equal(t, refused, pushUnnamed(t, s, repo.Path), name)
		require.Equal(t, files{"a": "amended"}, s.Files("o/r"), name)

		replace(repo)
		require.Equal(t, refused, pushUnnamed(t, s, repo.Path), name)
		repo.Commit(files{"secret": "2"})
		require.Equal(t, refused, pushUnnamed(t, s, repo.Path), "%s, after it was seen empty", name)
	}

	s, repo := pushed(t)
	replace(repo)
	repo.Commit(files{"b": "2"})
	require.Equal(t, []string{"o/r"}, pushUnnamed(t, s, repo.Path), "no one gains")
}

func TestAForkGetsNoReadersOfARepositoryWithoutASource(t *testing.T) {
	for name, open := range audiences {
		s, original := pushed(t)
		setSource(t, s, "o/r", "")
		open(s)
		fork := pushtest.Folder(t, filepath.Join(t.TempDir(), "o/r"), nil)
		original.Git("clone", original.Path, fork.Path)
		pushUnnamed(t, s, fork.Path)
		require.Empty(t, s.Repo("o/r").Source, name)
		fork.Commit(files{"secret": "2"})
		require.Equal(t, refused, pushUnnamed(t, s, fork.Path), name)
		require.Equal(t, files{"a": "1"}, s.Files("o/r"), name)
	}
}

func TestAFolderFindsItsRepositoryUnderAnyName(t *testing.T) {
	s, repo := pushed(t)
	s.Patch("o/r", api.RepoPatch{Name: new("p/renamed")})
	require.Equal(t, []string{"p/renamed"}, pushUnnamed(t, s, repo.Path))
	require.Nil(t, s.Files("o/r"))

	push(t, s, "p/second", repo.Path)
	require.Equal(t, refused, pushUnnamed(t, s, repo.Path), "it may be either")
}

func TestAHookFindsItsRepositoryAfterARename(t *testing.T) {
	s, repo := pushed(t)
	s.PushOnly = true
	s.Patch("o/r", api.RepoPatch{Name: new("o/renamed")})
	require.Equal(t, []string{"o/renamed"}, pushUnnamed(t, s, repo.Path))

	s.Patch("o/renamed", api.RepoPatch{Name: new("o/again")})
	other := pushtest.Init(t, filepath.Join(t.TempDir(), "o/r"))
	other.Commit(files{"other": "1"})
	require.Equal(t, []string{"o/r"}, pushUnnamed(t, s, other.Path), "the old name is free for another")
	require.Equal(t, []string{"o/again"}, pushUnnamed(t, s, repo.Path))
}

// pushByHook pushes as a hook does whose spur.repo is o/r.
func pushByHook(t *testing.T, s *pushtest.Server, path string) error {
	source, err := gitpush.Open(path)
	require.NoError(t, err)
	source.NameAsHook("o/r")
	_, err = gitpush.Push(t.Context(), s.Client, source, gitpush.Options{})
	return err
}

func TestAHooksConfiguredNameTakesOverNothing(t *testing.T) {
	tier.Integration(t)
	for name, open := range audiences {
		s, repo := pushtest.NewServer(t), pushtest.Init(t, t.TempDir())
		repo.Commit(nil)
		repo.Commit(files{"a": "1"})
		require.NoError(t, pushByHook(t, s, repo.Path))
		open(s)
		repo.Write(files{"a": "2"})
		repo.Git("commit", "--all", "--amend", "--no-edit")
		require.NoError(t, pushByHook(t, s, repo.Path), "a force-push")

		fork := pushtest.Folder(t, t.TempDir(), nil)
		fork.Git("clone", repo.Path, ".")
		fork.Commit(files{"a": "secret"})
		require.ErrorContains(t, pushByHook(t, s, fork.Path), "comes from", name)
		require.Equal(t, files{"a": "2"}, s.Files("o/r"), name)

		require.NoError(t, os.RemoveAll(repo.Path))
		pushtest.Init(t, repo.Path).Commit(files{"b": "rewritten"})
		require.True(t, api.HasCode(pushByHook(t, s, repo.Path), api.CodeHasReaders), "the setting named the code that was there")

		push(t, s, "o/r", fork.Path)
		fork.Commit(files{"a": "3"})
		require.NoError(t, pushByHook(t, s, fork.Path), "once the name has been typed")
	}
}

func TestOnlyTheHooksConfiguredNameFollowsARename(t *testing.T) {
	s, repo := pushed(t)
	s.PushOnly = true
	hook := func() error { return pushByHook(t, s, repo.Path) }
	s.Patch("o/r", api.RepoPatch{Name: new("o/renamed")})
	repo.Commit(files{"a": "2"})
	require.NoError(t, hook())
	require.Nil(t, s.Files("o/r"))

	require.NoError(t, os.RemoveAll(repo.Path))
	pushtest.Init(t, repo.Path).Commit(files{"secret": "3"})
	require.ErrorContains(t, hook(), "another repository")
	push(t, s, "o/r", repo.Path)
	require.NoError(t, hook())
	require.Equal(t, files{"secret": "3"}, s.Files("o/r"))
	require.Equal(t, files{"a": "2"}, s.Files("o/renamed"))
}

func TestARenameDuringAnUploadIsFollowed(t *testing.T) {
	s, repo := pushed(t)
	repo.Commit(files{"a": "2"})
	s.BeforeNextPush(func() { s.Patch("o/r", api.RepoPatch{Name: new("o/renamed")}) })
	require.Equal(t, []string{"o/renamed"}, pushUnnamed(t, s, repo.Path))
	require.Equal(t, files{"a": "2"}, s.Files("o/renamed"))
	require.Nil(t, s.Files("o/r"))
}

func TestAGitRepositoryInAPlainFoldersPlaceGetsNoReaders(t *testing.T) {
	for name, open := range audiences {
		s, dir := pushtest.NewServer(t), pushtest.Folder(t, filepath.Join(t.TempDir(), "o/r"), files{"guide": "1"})
		pushUnnamed(t, s, dir.Path)
		open(s)
		require.NoError(t, os.RemoveAll(dir.Path))
		pushtest.Init(t, dir.Path)
		require.Equal(t, refused, pushUnnamed(t, s, dir.Path), "%s, while it is empty", name)
		dir.Commit(files{"secret": "2"})
		require.Equal(t, refused, pushUnnamed(t, s, dir.Path), name)
		require.Equal(t, files{"guide": "1"}, s.Files("o/r"), name)
	}

	s, dir := pushtest.NewServer(t), pushtest.Folder(t, filepath.Join(t.TempDir(), "o/r"), files{"guide": "1"})
	pushUnnamed(t, s, dir.Path)
	s.Share("o/r")
	repo := pushtest.Init(t, dir.Path)
	require.Equal(t, refused, pushUnnamed(t, s, dir.Path), "emptied, it would pass for any repository's")
	repo.Commit(files{"guide": "2"})
	require.Equal(t, refused, pushUnnamed(t, s, dir.Path), "the same paths prove nothing")
	push(t, s, "o/r", dir.Path)
	repo.Commit(files{"guide": "3"})
	require.Equal(t, []string{"o/r"}, pushUnnamed(t, s, dir.Path), "once it has been named")
}

func TestACloneIsComparedWithAPlainFolderByWhatItWouldSend(t *testing.T) {
	for name, open := range audiences {
		for _, onDisk := range []files{nil, {"README": "changed"}} {
			s, dir := pushtest.NewServer(t), pushtest.Folder(t, filepath.Join(t.TempDir(), "o/r"), files{"README": "1"})
			pushUnnamed(t, s, dir.Path)
			open(s)
			other := pushtest.Init(t, t.TempDir())
			other.Commit(files{"README": "2", "svc/a": "secret", "svc/b": "secret"})
			require.NoError(t, os.Rename(other.Join(".git"), dir.Join(".git"))) // A sparse checkout looks the same.
			dir.Write(onDisk)
			require.Equal(t, refused, pushUnnamed(t, s, dir.Path), name)
			require.Equal(t, files{"README": "1"}, s.Files("o/r"), name)
		}
	}
}

func TestAnUnchangedFolderIsFollowedIntoGitByATokenThatCanOnlyPush(t *testing.T) {
	for _, add := range []string{".", "a", "--dry-run"} {
		s, dir := pushtest.NewServer(t), pushtest.Folder(t, filepath.Join(t.TempDir(), "o/r"), files{"a": "1", "b": "2", "c": "3"})
		pushUnnamed(t, s, dir.Path)
		s.PushOnly = true
		pushtest.Init(t, dir.Path).Git("add", add)
		dir.Git("commit", "--allow-empty", "--message=First")
		require.Equal(t, []string{"o/r"}, pushUnnamed(t, s, dir.Path), add)
	}
}

func TestAMachinesNewNameMakesNoSecondRepository(t *testing.T) {
	asIfFromAnotherMachine := func(s *pushtest.Server, name, path string) {
		setSource(t, s, name, "file://before"+gitpush.FolderOf(gitpush.LocalPlace(path)))
	}
	s, repo := pushed(t)
	asIfFromAnotherMachine(s, "o/r", repo.Path)
	s.Patch("o/r", api.RepoPatch{Name: new("o/renamed")})
	require.Equal(t, []string{"o/renamed"}, pushUnnamed(t, s, repo.Path))

	s = pushtest.NewServer(t)
	push(t, s, "o/named", repo.Path)
	asIfFromAnotherMachine(s, "o/named", repo.Path)
	require.Equal(t, refused, pushUnnamed(t, s, repo.Path), "it may be a fork")
}
