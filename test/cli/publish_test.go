//go:build integration

package cli_test

import (
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/sync/pushtest"
	"github.com/spur-search/spur/test/harness"
)

func TestPushPublicNeverShowsTheCommitThatItReplaces(t *testing.T) {
	t.Parallel()
	s := newUser(t).site(t)
	repo := s.repo("o/r", "oldsecret")
	s.must("push", "--wait", repo.Path)
	// Enough that indexing takes longer than a search takes to start.
	cleaned := files{"f": "cleaned\n"}
	for i := range 20 {
		cleaned[fmt.Sprint("large", i)] = fmt.Sprint(rand.New(rand.NewPCG(1, uint64(i))).Perm(150_000))
	}
	repo.Commit(cleaned)
	s.must("push", "--public", repo.Path)
	out := s.run("search", "--server", s.URL, "oldsecret")
	require.Equal(t, 1, out.ExitCode, out.Stdout)
	s.awaitHolders(stranger, "cleaned", "o/r")
}

func TestClosingAFolderReachesWhatItLeavesOut(t *testing.T) {
	t.Parallel()
	u, src := newUser(t), pushtest.Folder(t, filepath.Join(t.TempDir(), "src"), nil)
	outer, inner := pushtest.Init(t, src.Join("outer")), pushtest.Init(t, src.Join("outer/inner"))
	inner.Commit(files{"b": "needle\n"})
	require.Contains(t, u.run("push", "--public", src.Path).Stderr, "since it lies inside another repository")
	u.must("push", "--public", "--wait", inner.Path)
	outer.Commit(files{".gitignore": "inner"})

	require.Contains(t, u.run("push", src.Path).Stderr, "aren't updated")
	require.Zero(t, harness.Run(t, "", "search", "needle", "--server", u.URL).ExitCode)
	require.Contains(t, u.run("push", "--public=false", src.Path).Stderr, "outer/inner is now private")
	require.Equal(t, 1, harness.Run(t, "", "search", "needle", "--server", u.URL).ExitCode)
}
