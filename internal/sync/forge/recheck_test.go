package forge

import (
	"slices"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/sync/forge/forgetest"
)

// A recheck that left out a reader would take their right away until the next pass.
func TestARecheckHasAllThatASurveyGrants(t *testing.T) {
	for seed := range uint64(5) {
		for name, m := range fourHosts(seed, small, 3) {
			synctest.Test(t, func(t *testing.T) {
				host := hostOf(t, m, nil, "")
				survey := mustSurvey(t, host)
				changes := []Change{{Group: 1}, {Group: 2}, {Repo: 1}, {Repo: 2}}
				if hub, isHub := m.(*forgetest.GitHub); isHub {
					changes = []Change{{Owner: "acme"}, {Owner: "acme", OnlyTeams: true}, {Owner: "acme", Repo: 1, Node: "Repository:1"}}
					hub.Broken["Team:1"] = seed%2 == 1
				}
				for _, change := range changes {
					read, err := host.Recheck(t.Context(), change)
					require.NoError(t, err, name)
					require.NotZero(t, len(read.Members)+len(read.Users), "%s: %+v", name, change)
					requireIncludes(t, read.Members, func(group string) []int64 { return survey.Groups[group] })
					requireIncludes(t, read.Users, func(id int64) []int64 { return survey.Repos[id].Users })
					requireIncludes(t, read.Groups, func(id int64) []string { return survey.Repos[id].Groups })
				}
			})
		}
	}
}

func requireIncludes[Key, Item comparable](t *testing.T, read map[Key][]Item, surveyed func(Key) []Item) {
	for key, items := range read {
		for _, item := range surveyed(key) {
			require.True(t, slices.Contains(items, item), "%v lacks %v", key, item)
		}
	}
}

func TestARecheckAsksOnlyAboutItsOwnOrganisations(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		hub := forgetest.RandomGitHub(seeded(1), small)
		org, err := Open(GitHub, ownURL+"/acme", hostOf(t, hub, nil, "").orgs[0].account)
		require.NoError(t, err)
		host, err := NewHost([]*Org{org}, "")
		require.NoError(t, err)
		read, err := host.Recheck(t.Context(), Change{Owner: "other"})
		require.NoError(t, err)
		require.Empty(t, read.Members)
		require.Empty(t, hub.Spent)

		hub.Users[0].Role = "MEMBER"
		_, err = host.Recheck(t.Context(), Change{Owner: "acme"})
		require.ErrorIs(t, err, ErrLowRank, "a lesser token's short lists would remove readers")
	})
}
