//go:build integration

package permissions_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// No team has these private repositories, so no listing gives the token away.
func TestAGiteaTokenThatLosesARightDeletesNothing(t *testing.T) {
	t.Parallel()
	g := startGitea(t)
	g.addUsers("ann", "deputy")
	g.addRepo("ann/open", false)
	g.addRepo("ann/secret", true)
	g.editUser("deputy", "admin", true)
	g.editUser("deputy", "restricted", true)
	s := g.mirror()
	s.once()
	ann, both := s.tokenOf(g.people["ann"].id), []string{"ann/open", "ann/secret"}

	for name, token := range map[string]string{
		"public only":      g.adminToken("public-only," + syncScopes),
		"restricted admin": g.NewToken("--username=deputy", "--token-name=sync", "--scopes="+syncScopes),
	} {
		s.useHostToken(token)
		require.Contains(t, s.failsOnce(), "a site admin's token", name)
		require.Equal(t, 2, s.tryOnce("--permissions=false").ExitCode, name)
		require.Equal(t, both, s.found(ann), name)
	}

	s.useHostToken(g.adminToken(syncScopes))
	g.do("DELETE /repos/ann/secret", nil)
	s.once()
	s.awaitFound(s.AdminToken, "ann/open")
}
