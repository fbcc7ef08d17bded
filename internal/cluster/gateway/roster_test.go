package gateway

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/client"
	"github.com/spur-search/spur/internal/base/limits"
	"github.com/spur-search/spur/internal/cluster/catalog/state/identity"
	"github.com/spur-search/spur/test/tier"
)

func accountsNamed(from, to int) (users []string) {
	for id := from; id < to; id++ {
		users = append(users, fmt.Sprint("host:", 1_000_000+id))
	}
	return users
}

func TestASessionDoesNotReturnWithItsAccount(t *testing.T) {
	c := start(t)
	crowd := `"host:7", "` + strings.Join(accountsNamed(0, identity.MembersAtOnce), `", "`) + `"`
	for _, back := range []struct{ line, body string }{
		{"PATCH teams/host/accounts", `{"add": ["host:7"]}`},
		{"PUT teams/host/accounts", `{"members": ["host:7"]}`},
		{"PUT teams/host/accounts", `{"members": [` + crowd + `]}`},
	} {
		c.ok(root, back.line, back.body)
		session := c.signIn(c.token("host:7"))
		c.ok(root, back.line, back.body)
		c.ok("", "GET search?q=abc", "", session...)

		c.ok(root, "PATCH teams/host/accounts", `{"remove": ["host:7"]}`)
		c.ok(root, back.line, back.body)
		c.refused(api.CodeUnauthenticated, "", "GET search?q=abc", "", session...)
	}
}

func TestTheRosterOutgrowsOneRequest(t *testing.T) {
	tier.Integration(t)
	if testing.Short() {
		t.Skip("under the race detector, so large a write can outlast a call to the catalog")
	}
	c := startWithoutShards(t)
	admin, err := client.New(client.Config{Server: c.url, Token: root})
	require.NoError(t, err)
	const step, people = 1000, limits.TeamMembers + 1000
	for from := 0; from < people; from += step {
		require.NoError(t, admin.PatchTeam(t.Context(), api.RosterTeam, api.TeamPatch{Add: accountsNamed(from, from+step)}))
	}
	all := accountsNamed(0, people)
	c.ok(c.token(all[people-1]), "GET session", "")

	err = admin.PatchTeam(t.Context(), api.RosterTeam, api.TeamPatch{Remove: all[:2*step]})
	require.True(t, api.HasCode(err, api.CodeTooLarge), "a copy of its first page would lose the others")
	roster, err := admin.Team(t.Context(), api.RosterTeam)
	require.NoError(t, err)
	require.Equal(t, all, roster.Members)
}
