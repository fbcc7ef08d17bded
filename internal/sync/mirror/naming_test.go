package mirror

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/base/copied"
	"github.com/spur-search/spur/internal/sync/forge"
)

func rightsOfShare() *rights {
	survey := &forge.Survey{
		Accounts: map[int64]string{1: "", 2: ""}, AccountsAreGrantees: true, Groups: map[string][]int64{"team/1": {1}},
		Repos: map[int64]*forge.Grant{7: {Path: "acme/api", Groups: []string{"team/1", forge.Everyone}, Users: []int64{2, 3}}},
	}
	return rightsOf(survey, naming{"a"}, false, nil, func(path string) string { return "git.example/" + path })
}

// The catalog holds a user to a share's lease by their teams alone.
func TestAShareGivesEveryRightThroughATeamOfItsOwn(t *testing.T) {
	r := rightsOfShare()
	require.Equal(t, []string{"team:host/share/a/site/everyone", "team:host/share/a/team/1", "team:host/share/a/user/2"}, r.repos["7"].readers)
	for _, reader := range r.repos["7"].readers {
		require.True(t, copied.GivesRights(reader), reader)
	}
	require.Equal(t, []string{"host:1", "host:2"}, r.teams["host/share/a/site/everyone"])
	require.Equal(t, []string{"host:2"}, r.teams["host/share/a/user/2"])
}

func TestAShareLeavesAnothersPeopleOnTheRoster(t *testing.T) {
	r := rightsOfShare()
	r.othersAccounts = []string{"host:4"}
	members := []string{"host:1", "host:4", "host:5"}
	require.Equal(t, []string{"host:5"}, r.leaving(api.RosterTeam, members))
	require.Equal(t, []string{"host:4", "host:5"}, r.leaving(r.Accounts(), members))
	_, gone := r.absences(members, members)
	require.Equal(t, []string{"host:5"}, gone)
}

func TestAnotherSharesReadersGoOnlyFromARepositoryThatHasComeOver(t *testing.T) {
	r, readers := rightsOfShare(), []string{"team:host/share/a/team/1", "team:host/share/b/team/9"}
	for id, kept := range map[string][]string{"7": readers[:1], "8": readers[1:]} {
		repo := &api.Repo{Origin: api.Origin{Place: "git.example/acme/api", HostID: id}, Readers: readers}
		require.Equal(t, setReaders{kept}, dropReaders(&facts{repo: repo, rights: r}))
	}
	listed := forge.Repo{ID: 7, Path: "acme/api"}
	f := facts{
		target: target{listed: &listing{Repo: listed}}, relisted: &listed, repo: &api.Repo{Readers: readers},
		copiesReaders: true, share: "a", surveyed: map[string]audience{"7": r.repos["7"].audience},
	}
	require.Equal(t, finish{errAwaitsRemovals}, awaitRemovals(&f))
	f.repo.Readers = readers[:1]
	require.Nil(t, awaitRemovals(&f))
}
