package gitpush_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/base/limits"
	"github.com/spur-search/spur/internal/sync/gitpush"
	"github.com/spur-search/spur/internal/sync/pushtest"
	"github.com/spur-search/spur/test/knownbug"
)

func addClone(dir pushtest.Dir, path string) {
	dir.Write(files{path + "/.git/HEAD": "ref: refs/heads/main\n", path + "/secret": "2"})
}

func removeGitFolder(t *testing.T, dir pushtest.Dir, path string) {
	require.NoError(t, os.RemoveAll(dir.Join(path+"/.git")))
}

func TestACloneThatAPushHasLeftOutStaysOutWithoutItsGitFolder(t *testing.T) {
	for _, clone := range []string{".deps/x", "lib/.deps/a (b) 100%,\n+é"} {
		for _, circumstance := range []string{"none", "push token", "first push", "renamed", "new machine name"} {
			s, src := pushedFolder(t)
			name := "me/src"
			if circumstance == "first push" {
				s = pushtest.NewServer(t)
			}
			s.PushOnly = circumstance == "push token"
			addClone(src, clone)
			pushUnnamed(t, s, src.Path)
			switch circumstance {
			case "renamed":
				name = "me/renamed"
				s.Patch("me/src", api.RepoPatch{Name: &name})
				s.PushOnly = true
			case "new machine name":
				origin := gitpush.ParseOrigin(s.Repo(name).Source)
				origin.Place = "file://before" + gitpush.FolderOf(origin.Place)
				setSource(t, s, name, origin.String())
			}
			removeGitFolder(t, src, clone)
			for range 2 {
				require.Equal(t, []string{name}, pushUnnamed(t, s, src.Path), circumstance)
				require.Equal(t, firstFiles, s.Files(name), "%q, %s", clone, circumstance)
			}
		}
	}
}

// longFolder has a path of which a place keeps only the start.
func longFolder(t *testing.T) (*pushtest.Server, pushtest.Dir) {
	s, src := pushtest.NewServer(t), pushtest.Folder(t, filepath.Join(t.TempDir(), strings.Repeat("文档", 10), "me/src"), firstFiles)
	require.Equal(t, []string{"me/src"}, pushUnnamed(t, s, src.Path))
	return s, src
}

func TestAFormerCloneIsKnownHoweverLongItsPath(t *testing.T) {
	for _, newFolder := range []func(*testing.T) (*pushtest.Server, pushtest.Dir){pushedFolder, longFolder} {
		for _, clone := range []string{".deps/x", ".deps/" + strings.Repeat("工具", 10) + "/x"} {
			for _, pushed := range []string{clone, "."} {
				s, src := newFolder(t)
				pushtest.Init(t, src.Join(clone)).Commit(files{"secret": "2"})
				pushUnnamed(t, s, src.Join(pushed))
				removeGitFolder(t, src, clone)
				found, err := gitpush.DiscoverFor(t.Context(), s.Client, []string{src.Path})
				require.NoError(t, err)
				require.Equal(t, []string{src.Join(clone)}, found.LeftOutRepos(t.Context()))
				pushUnnamed(t, s, src.Path)
				require.Equal(t, firstFiles, s.Files("me/src"), src.Join(pushed))
				require.Equal(t, refused, pushUnnamed(t, s, src.Join(clone)), src.Join(pushed))
			}
		}
	}
}

func TestADivisionByAnEarlierReleaseShowsHoweverLongThePaths(t *testing.T) {
	for _, newFolder := range []func(*testing.T) (*pushtest.Server, pushtest.Dir){pushedFolder, longFolder} {
		s, src := newFolder(t)
		dropLayout(t, s)
		s.Share("me/src")
		clone := pushtest.Init(t, src.Join(strings.Repeat("工具", 10)))
		clone.Commit(files{"d": "2"})
		push(t, s, "its/own", clone.Path)
		require.NoError(t, os.RemoveAll(clone.Path))
		src.Write(files{".env": "secret"})
		require.Equal(t, refused, pushUnnamed(t, s, src.Path), src.Path)
	}
}

func TestWhatIsLeftOfABareRepositoryStaysOut(t *testing.T) {
	s, src := pushedFolder(t)
	pushtest.Init(t, src.Join(".cache/x.git"), "--bare")
	pushUnnamed(t, s, src.Path)
	require.NoError(t, os.RemoveAll(src.Join(".cache/x.git")))
	src.Write(files{".cache/x.git/config": "a login"})
	pushUnnamed(t, s, src.Path)
	require.Equal(t, firstFiles, s.Files("me/src"))
}

func TestAFormerCloneIsNamedAndJoinsNoPartOfADividedFolder(t *testing.T) {
	s, src := pushedFolder(t)
	src.Write(files{"lib/a": "1"})
	addClone(src, "lib/.deps/x")
	pushUnnamed(t, s, src.Path)
	removeGitFolder(t, src, "lib/.deps/x")
	found, err := gitpush.DiscoverFor(t.Context(), s.Client, []string{src.Path})
	require.NoError(t, err)
	require.Equal(t, []string{src.Join("lib/.deps/x")}, found.LeftOutRepos(t.Context()))

	pushtest.Init(t, src.Join("tool"))
	pushUnnamed(t, s, src.Path)
	require.Equal(t, files{"a": "1"}, s.Files("src/lib"))

	require.NoError(t, s.Client.DeleteRepo(t.Context(), "me/src"))
	pushUnnamed(t, s, src.Path)
	require.Equal(t, files{"a": "1"}, s.Files("src/lib"), "once the repository that first noted it is deleted")
}

func TestAFormerClonesPathIsPlainAgainOnceItHasGoneOrTheRepositoryIsNamed(t *testing.T) {
	for _, isNamed := range []bool{false, true} {
		s, src := pushedFolder(t)
		addClone(src, ".deps/x")
		pushUnnamed(t, s, src.Path)
		require.NoError(t, os.RemoveAll(src.Join(".deps/x")))
		if isNamed {
			src.Write(files{".deps/x/plain": "1"})
			push(t, s, "me/src", src.Path)
		} else {
			pushUnnamed(t, s, src.Path)
		}
		src.Write(files{".deps/x/plain": "2"})
		pushUnnamed(t, s, src.Path)
		require.Equal(t, "2", s.Files("me/src")[".deps/x/plain"], "named: %v", isNamed)
		require.Equal(t, gitpush.LocalPlace(src.Path), s.Repo("me/src").Source)
	}
}

// addManyClones adds more than a source can list, whose paths all come before ".deps".
func addManyClones(dir pushtest.Dir) {
	for i := range limits.SourceBytes / 100 {
		addClone(dir, fmt.Sprintf(".cache/%s%03d", strings.Repeat("x", 89), i))
	}
}

func TestNewClonesPushNoOldOneOutOfAFullNote(t *testing.T) {
	s, src := pushedFolder(t)
	addClone(src, ".deps/x")
	pushUnnamed(t, s, src.Path)
	addManyClones(src)
	pushUnnamed(t, s, src.Path)
	require.NoError(t, limits.CheckSource(s.Repo("me/src").Source))
	removeGitFolder(t, src, ".deps/x")
	pushUnnamed(t, s, src.Path)
	require.Equal(t, firstFiles, s.Files("me/src"))
}

func TestANoteOfClonesCostsARepositoryNoLinks(t *testing.T) {
	s, src := pushedFolder(t)
	links := api.WebURL("https://example.com/{path}")
	s.Patch("me/src", api.RepoPatch{WebURL: &links})
	s.PushOnly = true
	addClone(src, ".deps/x")
	pushUnnamed(t, s, src.Path)
	require.Equal(t, links, s.Repo("me/src").WebURL)
}

func TestACloneThatTheServerHasNoNoteOfJoinsNoPlainFolder(t *testing.T) {
	const clone = ".deps/x"
	// Each case runs while the clone still has its .git.
	for name, meanwhile := range map[string]func(*testing.T, *pushtest.Server, pushtest.Dir){
		"no push saw it": func(*testing.T, *pushtest.Server, pushtest.Dir) {},
		"pushed by its own path, which the token can't see": func(t *testing.T, s *pushtest.Server, src pushtest.Dir) {
			push(t, s, "its/own", src.Join(clone))
			s.PushOnly = true
		},
		"noted by another folder, which the token doesn't look up": func(t *testing.T, s *pushtest.Server, src pushtest.Dir) {
			source, err := gitpush.Open(src.Join(".."))
			require.NoError(t, err)
			source.Name = "the/above"
			_, err = gitpush.Push(t.Context(), s.Client, source, gitpush.Options{})
			require.NoError(t, err)
			s.PushOnly = true
		},
		"it lay in an ignored folder": func(t *testing.T, s *pushtest.Server, src pushtest.Dir) {
			src.Write(files{".gitignore": ".deps/"})
			pushUnnamed(t, s, src.Path)
			require.NoError(t, os.Remove(src.Join(".gitignore")))
		},
		"restored": func(t *testing.T, s *pushtest.Server, src pushtest.Dir) {
			restore := s.Backup()
			pushUnnamed(t, s, src.Path)
			restore()
		},
		"moved": func(t *testing.T, s *pushtest.Server, src pushtest.Dir) {
			require.NoError(t, os.Rename(src.Join(clone), src.Join(".deps/before")))
			pushUnnamed(t, s, src.Path)
			require.NoError(t, os.Rename(src.Join(".deps/before"), src.Join(clone)))
		},
		"the note is full": func(t *testing.T, s *pushtest.Server, src pushtest.Dir) {
			addManyClones(src)
			pushUnnamed(t, s, src.Path)
		},
		"a note would drop the links": func(t *testing.T, s *pushtest.Server, src pushtest.Dir) {
			s.Patch("me/src", api.RepoPatch{WebURL: new(api.WebURL("https://example.com/{path}"))})
			s.PushOnly = true
			pushUnnamed(t, s, src.Path)
		},
	} {
		t.Run(name, func(t *testing.T) {
			knownbug.Expect(t, "a clone that has lost its .git joins the plain folder, if the server has no note of it")
			s, src := pushedFolder(t)
			pushtest.Init(t, src.Join(clone)).Commit(files{"secret": "2"})
			meanwhile(t, s, src)
			removeGitFolder(t, src, clone)
			pushUnnamed(t, s, src.Path)
			require.Equal(t, firstFiles, s.Files("me/src"))
		})
	}
}

func TestACloneThatWasRefusedAtAFoldersPathStaysRefusedWithoutItsGitFolder(t *testing.T) {
	knownbug.Expect(t, "a clone that took a plain folder's path passes for the folder without its .git, unless a running spur up has seen it")
	s, src := pushedFolder(t)
	s.Share("me/src")
	require.NoError(t, os.RemoveAll(src.Path))
	pushtest.Init(t, src.Path).Commit(files{"secret": "2"})
	require.Equal(t, refused, pushUnnamed(t, s, src.Path))
	removeGitFolder(t, src, ".")
	pushUnnamed(t, s, src.Path)
	require.Equal(t, firstFiles, s.Files("me/src"))
}
