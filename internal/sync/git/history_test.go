package git_test

import (
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/sync/git"
	"github.com/spur-search/spur/internal/sync/pushtest"
	"github.com/spur-search/spur/test/tier"
)

func datesIn(t *testing.T, history *git.History, repo pushtest.Dir, commit, base string) git.Dates {
	dates, err := history.Dates(t.Context(), git.Repo{Dir: repo.Join(".git")}, commit, base)
	require.NoError(t, err)
	return dates
}

func day(n int) time.Time { return time.Date(2025, time.March, n, 0, 0, 0, 0, time.UTC) }

func TestDatesAgreeWithGitsLogOnRandomHistories(t *testing.T) {
	for seed := range tier.Size[uint64](8, 1) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			h, remembering := pushtest.NewRandomHistory(pushtest.Init(t, t.TempDir()), seed), new(git.History)
			base := h.Git("rev-parse", "HEAD")
			before := h.Dates(base)
			for range tier.Size(25, 8) {
				h.Step()
				commit := h.Git("rev-parse", "HEAD")
				want := h.Dates(commit)
				require.Equal(t, git.Dates{ByPath: want}, datesIn(t, remembering, h.Dir, commit, ""))

				changed := datesIn(t, new(git.History), h.Dir, commit, base)
				require.True(t, changed.SinceBase && !changed.IsCut)
				maps.DeleteFunc(before, func(path string, _ time.Time) bool { return want[path].IsZero() })
				maps.Copy(before, changed.ByPath)
				require.Equal(t, want, before)
				require.NotContains(t, changed.ByPath, "kept")
				base = commit
			}
		})
	}
}

func TestAModeIsNoChangeAndALinkIsOne(t *testing.T) {
	repo := pushtest.Init(t, t.TempDir())
	first := repo.At(day(1)).Commit(pushtest.Files{"tool": "x", "link": "tool"})
	require.NoError(t, os.Chmod(repo.Join("tool"), 0o755))
	require.NoError(t, os.Remove(repo.Join("link")))
	require.NoError(t, os.Symlink("tool", repo.Join("link")))
	second := repo.At(day(2)).Commit(nil)
	require.Equal(t, map[string]time.Time{"tool": day(1), "link": day(2)}, datesIn(t, new(git.History), repo, second, "").ByPath)
	require.Equal(t, map[string]time.Time{"link": day(2)}, datesIn(t, new(git.History), repo, second, first).ByPath)
}

func TestAShallowCloneDatesOnlyWhatItSawChange(t *testing.T) {
	repo := pushtest.Init(t, t.TempDir())
	repo.At(day(1)).Commit(pushtest.Files{"old": "1"})
	edge := repo.At(day(2)).Commit(pushtest.Files{"at the edge": "2"})
	head := repo.At(day(3)).Commit(pushtest.Files{"new": "3"})
	clone := pushtest.Folder(t, filepath.Join(t.TempDir(), "clone"), nil)
	repo.Git("clone", "--depth=2", "file://"+repo.Path, clone.Path)

	onlyNew := map[string]time.Time{"new": day(3)}
	require.Equal(t, git.Dates{ByPath: onlyNew, IsCut: true}, datesIn(t, new(git.History), clone, head, ""))
	require.Equal(t, git.Dates{ByPath: onlyNew, IsCut: true}, datesIn(t, new(git.History), clone, head, "1234567890123456789012345678901234567890"))
	require.Equal(t, git.Dates{ByPath: onlyNew, SinceBase: true}, datesIn(t, new(git.History), clone, head, edge))
}
