//go:build integration

package permissions_test

import (
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/client"
	"github.com/spur-search/spur/internal/sync/forge/forgetest"
	"github.com/spur-search/spur/test/knownbug"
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

// A token that can only push could write such an origin in earlier releases.
func TestAStoredForgeryOfAnIDGetsNoFiles(t *testing.T) {
	t.Parallel()
	c := startCompany(t)
	c.addRepo("boss/pay", true)
	c.commit("boss/pay", "salaries")
	c.s.once()
	victim, err := c.s.admin.Repo(t.Context(), "boss/pay")
	require.NoError(t, err)
	require.NoError(t, c.s.admin.ForgetRepoAt(t.Context(), victim.Name, victim.Version))
	// With another place, the sync would rename it, and its readers would go along.
	for _, place := range []string{victim.Origin.Place, victim.Origin.Place + "-before"} {
		require.NoError(t, os.RemoveAll(filepath.Join(c.s.shop.Dir, "sync")))
		forged := victim.Origin
		forged.Place = place
		require.NoError(t, c.s.admin.PutRepo(t.Context(), "acme/wiki", api.RepoSettings{Readers: []string{api.SignedIn}, Origin: &forged}))
		out := c.s.tryOnce()
		require.False(t, c.s.finds(c.ann, "salaries"))
		require.Contains(t, out.Stderr, "nothing shows that the admin has said so")
	}
}

func TestAStoredForgeryGetsNoCopiedReaders(t *testing.T) {
	t.Parallel()
	c := startCompany(t)
	mirrored, err := c.s.admin.Repo(t.Context(), "acme/api")
	require.NoError(t, err)
	require.NotEmpty(t, mirrored.Readers)
	require.NoError(t, c.s.admin.PutRepo(t.Context(), "acme/secret", api.RepoSettings{Origin: &mirrored.Origin}))
	header := api.PushHeader{Repo: "acme/secret", Commit: mirrored.AcknowledgedCommit, Full: true}
	_, err = c.s.admin.Push(t.Context(), client.Push{Header: header})
	require.NoError(t, err)
	for range 2 {
		c.s.tryOnce()
	}
	forged, err := c.s.admin.Repo(t.Context(), "acme/secret")
	require.NoError(t, err)
	require.Empty(t, forged.Readers)
}

func TestARepositoryThatHasMovedOutOfTheTokensReachStopsNoRemoval(t *testing.T) {
	t.Parallel()
	hub := &forgetest.GitHub{
		Users: []forgetest.GitHubUser{{Role: "ADMIN"}, {Role: "MEMBER"}}, BasePermission: "read", Scopes: "repo, admin:org",
		Repos: []forgetest.GitHubRepo{{Visibility: "PRIVATE"}, {Visibility: "PRIVATE"}},
	}
	s := startSpur(t, "github", serveMock(t, hub, []string{"acme/r1", "acme/r2"})+"/acme", forgetest.Token)
	s.once()
	member := s.tokenOf(2)
	require.Len(t, s.found(member), 2)

	hub.Lock()
	hub.Users[1].Role, hub.Repos = "", hub.Repos[:1]
	hub.Trouble = func(w http.ResponseWriter, r *http.Request) bool {
		return strings.HasSuffix(r.URL.Path, "repos/acme/r2") && failing(http.StatusForbidden)(w, r)
	}
	hub.Unlock()
	s.tryOnce()
	require.Empty(t, s.found(member))
}

func TestAnAccountThatMustChangeItsPasswordReadsNothing(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "an account that must change its password can search what it can't clone", "search, by ann")
	g := startGitea(t)
	g.addUsers("ann")
	g.addRepo("ann/secret", true)
	g.editUser("ann", "must_change_password", true)
	s := g.mirror()
	s.once()
	g.requireSame(s, "")
}
