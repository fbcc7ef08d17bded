package mirror

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/sync/pushtest"
)

func TestOnlyAnEmptiedRepositoryIsInStepThoughNoSourceListsIt(t *testing.T) {
	server := pushtest.NewServer(t)
	for _, name := range []string{"o/empty", "o/tagged"} {
		_, err := server.Client.CreateRepo(t.Context(), name, api.RepoSettings{})
		require.NoError(t, err)
	}
	server.FillRefs("o/tagged", 1)
	m := &Mirror{checks: newChecks(), config: Config{Client: server.Client}}
	m.plan.Store(&plan{})
	repos := []api.Repo{server.Repo("o/empty"), server.Repo("o/tagged"), {Name: "o/kept", AcknowledgedCommit: "c1"}}
	newCopier(m).fetchAgain(t.Context(), repos)
	for _, repo := range repos {
		require.Equal(t, repo.Name != "o/empty", m.checks.of(&repo).succeeded.IsZero(), repo.Name)
	}
}
