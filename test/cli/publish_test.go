package cli_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPushPublicNeverShowsTheCommitThatItReplaces(t *testing.T) {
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
