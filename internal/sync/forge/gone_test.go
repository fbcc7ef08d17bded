package forge

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/sync/forge/forgetest"
)

func TestAnOrganisationThatTheTokenHasLostHasNotGone(t *testing.T) {
	m := forgetest.RandomGitHub(seeded(1), small)
	host, lost := hostOf(t, m, nil, ""), Repo{ID: 100, Path: "labs/model"}
	require.NoError(t, whyNotGone(t, host.orgs[0], lost), "labs has been deleted")

	m.UnauthorizedOrg = "labs"
	require.ErrorContains(t, whyNotGone(t, host.orgs[0], lost), "lost its access to labs")
	_, err := host.Check(t.Context())
	require.ErrorIs(t, err, ErrLowRank)
	repos, err := host.orgs[0].List(t.Context())
	require.NoError(t, err)
	require.Len(t, repos, small.Repos, "the other organisations are still mirrored")
}

func TestAnAdminsTokenWithoutAdminModeListsNoWholeGitLab(t *testing.T) {
	m := forgetest.RandomGitLab(seeded(1), small)
	m.IsAdmin, m.LacksAdminMode = true, true
	host := hostOf(t, m, nil, "")
	_, err := host.Check(t.Context())
	require.ErrorIs(t, err, ErrLowRank)
	_, err = host.orgs[0].List(t.Context())
	require.ErrorContains(t, err, "admin_mode")
}

func TestOnlyTheHostsAnswerProvesThatARepositoryHasGone(t *testing.T) {
	m := forgetest.RandomGitLab(seeded(1), small)
	m.Projects[0].CodeAccess, m.Projects[1].CodeAccess = "enabled", "disabled"
	org, first := hostOf(t, m, nil, "").orgs[0], Repo{ID: 1, Path: m.Path(1)}
	require.ErrorContains(t, whyNotGone(t, org, first), "still has")
	require.NoError(t, whyNotGone(t, org, Repo{ID: 99, Path: m.Path(1)}), "another has its path")
	require.NoError(t, whyNotGone(t, org, Repo{ID: 1, Created: 1, Path: m.Path(1)}), "a restored host has used its id again")
	require.NoError(t, whyNotGone(t, org, Repo{ID: 2, Path: m.Path(2)}), "its code is switched off")

	for status, isGone := range map[int]bool{http.StatusNotFound: true, http.StatusForbidden: false, http.StatusUnauthorized: false} {
		m.Trouble = func(w http.ResponseWriter, _ *http.Request) bool {
			w.WriteHeader(status)
			return true
		}
		require.Equal(t, isGone, whyNotGone(t, org, first) == nil, status)
	}
}

func whyNotGone(t *testing.T, org *Org, was Repo) error {
	_, err := org.ConfirmGone(t.Context(), was)
	return err
}
