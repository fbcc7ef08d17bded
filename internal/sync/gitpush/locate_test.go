package gitpush_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/sync/pushtest"
)

func TestNewCodeAtAnOldPathFollowsNoRename(t *testing.T) {
	other := pushtest.Init(t, t.TempDir())
	other.Commit(files{"b": "1"})
	other.Commit(files{"secret": "2"})
	successors := map[string]func(path string){
		"no commit":     func(path string) { pushtest.Init(t, path) },
		"clone":         func(path string) { other.Git("clone", other.Path, path) },
		"shallow clone": func(path string) { other.Git("clone", "--depth=1", "file://"+other.Path, path) },
	}
	for name, create := range successors {
		for _, pushOnly := range []bool{false, true} {
			s, repo := pushed(t)
			s.Patch("o/r", api.RepoPatch{Name: new("o/retired")})
			s.PushOnly = pushOnly
			require.NoError(t, os.RemoveAll(repo.Path))
			create(repo.Path)
			require.Equal(t, refused, pushUnnamed(t, s, repo.Path), name)
			push(t, s, "o/r", repo.Path)
			require.Equal(t, []string{"o/r"}, pushUnnamed(t, s, repo.Path), name)
			require.Equal(t, files{"a": "1"}, s.Files("o/retired"), name)
		}
	}
}

func TestAFolderKeepsARepositoryOfAnotherNameUntilItIsShared(t *testing.T) {
	for _, firstName := range []string{"ci/build", "acme/docs"} {
		s, dir := pushtest.NewServer(t), pushtest.Folder(t, filepath.Join(t.TempDir(), "ci/build"), files{"guide": "1"})
		push(t, s, firstName, dir.Path)
		s.Patch(firstName, api.RepoPatch{Name: new("acme/docs")})
		dir.Write(files{"guide": "2"})
		require.Equal(t, []string{"acme/docs"}, pushUnnamed(t, s, dir.Path))

		s.Share("acme/docs")
		require.NoError(t, os.Remove(dir.Join("guide")))
		dir.Write(files{"secret": "3"})
		require.Equal(t, refused, pushUnnamed(t, s, dir.Path), firstName)
		require.Equal(t, files{"guide": "2"}, s.Files("acme/docs"), firstName)
	}
}

// withholdings are the ways in which a repository comes to show none of its paths.
var withholdings = map[string]func(*pushtest.Server, string){
	"damaged":        (*pushtest.Server).Damage,
	"not searchable": (*pushtest.Server).Unindex,
}

func TestARenamedFolderThatHasChangedHealsItsRepository(t *testing.T) {
	for name, withhold := range withholdings {
		t.Run(name, func(t *testing.T) {
			s, src := pushedFolder(t)
			s.Patch("o/r", api.RepoPatch{Name: new("me/renamed")})
			withhold(s, "me/renamed")
			src.Write(files{"a": "2"})
			require.Equal(t, []string{"me/renamed"}, pushUnnamed(t, s, src.Path))
		})
	}
}

func TestARefilledFolderTakesNoRepositoryThatShowsNoPaths(t *testing.T) {
	for name, withhold := range withholdings {
		s, src := pushedFolder(t)
		s.Patch("o/r", api.RepoPatch{Name: new("me/renamed"), Public: new(true)})
		withhold(s, "me/renamed")
		require.NoError(t, os.RemoveAll(src.Path))
		src.Write(files{"secret": "2"})
		require.Equal(t, refused, pushUnnamed(t, s, src.Path), name)
	}
}
