//go:build integration

package permissions_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/cluster/auth"
	"github.com/spur-search/spur/internal/cluster/auth/authtest"
	"github.com/spur-search/spur/test/tier"
)

// buildAwkward makes each role twice: the twin whose name begins with "r-" is restricted.
func (g *gitea) buildAwkward() {
	both := func(role string) []string { return []string{role, "r-" + role} }
	roles := []string{"stranger", "owner", "coder", "triager", "team-admin", "collab", "site-admin"}
	for _, role := range roles {
		g.addUsers(both(role)...)
	}
	changed := []string{"inactive", "prohibited", "old-name", "reused"}
	g.addUsers(append(changed, "all-repos", "lost-code", "blocked", "pat", "sam")...)
	pair := []string{"open", "secret"}
	for _, visibility := range []string{"public", "limited", "private"} {
		org := visibility[:3]
		g.addOrg(org, "owner", visibility)
		g.addRepo(org+"/open", false)
		g.addRepo(org+"/secret", true)
		g.addTeam(org, "coders", "read", code, pair, append(both("coder"), changed...)...)
		g.addTeam(org, "everything", "read", code, nil, "all-repos", "r-owner")
		g.addTeam(org, "triage", "read", issues, pair, both("triager")...)
		g.addTeam(org, "admins", "admin", issues, pair, both("team-admin")...)
		lost := g.addTeam(org, "were-coders", "read", code, pair, "lost-code")
		g.do("PATCH "+lost, object{"name": "were-coders", "units_map": object{"repo.issues": "write", "repo.code": "none"}})
		g.collaborate(org+"/secret", append(both("collab"), "blocked")...)
		g.do("PUT /orgs/"+org+"/blocks/blocked", nil)
	}
	for _, repo := range []string{"pat/open", "pat/turned", "sam/open", "inactive/open", "prohibited/open"} {
		g.addRepo(repo, false)
		g.collaborate(repo, both("collab")...)
	}
	g.editUser("sam", "visibility", "private")
	g.do("PATCH /repos/pat/turned", object{"private": true})
	for _, name := range []string{"no-code", "moved"} {
		g.addRepo("pub/"+name, true)
		g.do("PUT /repos/pub/"+name+"/teams/coders", nil)
	}
	g.do("PATCH /repos/pub/no-code", object{"has_code": false})
	g.do("POST /repos/pub/moved/transfer", object{"new_owner": "pri"})

	for _, name := range both("site-admin") {
		g.editUser(name, "admin", true)
	}
	for _, role := range roles {
		g.editUser("r-"+role, "restricted", true)
	}
	g.editUser("inactive", "active", false)
	g.editUser("prohibited", "prohibit_login", true)
	g.do("POST /admin/users/old-name/rename", object{"new_username": "renamed"})
	g.people["renamed"] = g.people["old-name"]
	g.do("DELETE /admin/users/reused?purge=true", nil)
	g.people["deleted"] = g.people["reused"]
	g.addUsers("old-name", "reused")
}

func TestEachAwkwardAccountReadsWhatItCanClone(t *testing.T) {
	t.Parallel()
	g := startGitea(t)
	g.buildAwkward()
	s := g.mirror()
	s.once()
	reads := g.requireSame(s, "")
	require.Equal(t, []string{"pat/open", "prohibited/open", "pub/open"}, reads["r-stranger"])
	require.Contains(t, reads["renamed"], "pri/secret")
	require.Empty(t, s.found(""), "without --public, even the host's public code needs a sign-in")

	before := s.versions()
	s.once()
	require.Equal(t, before, s.versions(), "a pass with nothing new writes nothing")

	g.WhileStopped(func() {
		config, err := os.OpenFile(filepath.Join(g.dir, "app.ini"), os.O_APPEND|os.O_WRONLY, 0)
		require.NoError(t, err)
		defer config.Close()
		_, err = config.WriteString("[service]\nREQUIRE_SIGNIN_VIEW = true\n")
		require.NoError(t, err)
	})
	s.once()
	maps.DeleteFunc(g.people, func(name string, _ *person) bool { return !strings.HasSuffix(name, "stranger") && name != "r-coder" })
	require.Empty(t, g.requireSame(s, ", with sign-in required")["r-stranger"])
}

// changer makes random changes on a Gitea. Many are refused, which is as good.
type changer struct {
	*gitea
	rng         *rand.Rand
	orgs, teams []string
	story       []string
}

func (c *changer) pick(from ...string) string { return from[c.rng.IntN(len(from))] }

func (c *changer) change() {
	names := slices.Sorted(maps.Keys(c.people))
	user, org, team, repo := c.pick(names...), c.pick(c.orgs...), c.pick(c.teams...), c.pick(c.repos()...)
	owner, name, coin := c.pick(org, org, user), fmt.Sprint("r", c.rng.IntN(3)), c.rng.IntN(2) == 0
	visibility, rarely := c.pick("public", "limited", "private"), c.rng.IntN(4) == 0
	type call struct {
		route string
		body  object
	}
	editUser := func(field string, value any) call {
		return call{"PATCH /admin/users/" + user, object{"login_name": user, field: value}}
	}
	calls := []call{
		{"PUT " + team + "/members/" + user, nil}, {"PUT " + team + "/members/" + user, nil}, {"DELETE " + team + "/members/" + user, nil},
		{"PUT " + team + "/repos/" + repo, nil}, {"PUT " + team + "/repos/" + repo, nil}, {"DELETE " + team + "/repos/" + repo, nil},
		{"PATCH " + team, object{"permission": "read", "units_map": object{"repo.issues": "read", "repo.code": c.pick("none", "read")}}},
		{"PUT /repos/" + repo + "/collaborators/" + user, object{"permission": "read"}}, {"DELETE /repos/" + repo + "/collaborators/" + user, nil},
		{"PATCH /repos/" + repo, object{"private": !rarely}}, {"PATCH /repos/" + repo, object{"name": name}},
		{"POST /repos/" + repo + "/transfer", object{"new_owner": owner}},
		{"POST /admin/users/" + owner + "/repos", object{"name": name, "private": coin, "auto_init": true, "readme": "Default", "description": fmt.Sprint(len(c.story))}},
		{"PATCH /orgs/" + org, object{"visibility": visibility}}, {"PUT /orgs/" + org + "/blocks/" + user, nil},
		editUser("visibility", visibility), editUser("restricted", coin), editUser("admin", rarely), editUser("active", !rarely), editUser("prohibit_login", rarely),
	}
	if len(c.repos()) > 5 {
		calls = append(calls, call{"DELETE /repos/" + repo, nil})
	}
	chosen := calls[c.rng.IntN(len(calls))]
	if _, ok := c.try(chosen.route, chosen.body); ok {
		c.story = append(c.story, fmt.Sprint(chosen.route, " ", chosen.body))
	}
}

func (c *changer) addOrgWithTeams(name string) {
	c.addOrg(name, "boss", c.pick("public", "limited", "private"))
	c.orgs = append(c.orgs, name)
	c.addRepo(name+"/r0", true)
	c.addRepo(name+"/r1", false)
	c.teams = append(c.teams, c.addTeam(name, "some", "read", code, []string{"r0"}, c.pick("ann", "bob")), c.addTeam(name, "all", "read", code, nil))
}

func TestAfterRandomChangesEachAccountReadsWhatItCanClone(t *testing.T) {
	t.Parallel()
	seed, rounds := rand.Uint64(), 4
	if tier.Stress() {
		rounds = 10
	}
	t.Log("seed", seed)
	c := &changer{gitea: startGitea(t), rng: rand.New(rand.NewPCG(seed, 0))}
	c.addUsers("ann", "bob", "cy", "dee", "eve")
	c.addOrgWithTeams("one")
	c.addOrgWithTeams("two")
	s := c.mirror()
	s.once()
	reads := c.requireSame(s, "")
	c.addOrgWithTeams("later")
	for range rounds {
		cursors, tokens := map[string]string{}, map[string]string{}
		for name, p := range c.people {
			_, cursors[name] = s.search(p.token, api.SearchRequest{Limit: 1})
			tokens[name] = p.token
		}
		for range 25 {
			c.change()
		}
		// Two repositories that have swapped names, or a name that is taken again, need further passes.
		for range 3 {
			if s.tryOnce().ExitCode == 0 {
				break
			}
		}
		story := ", after\n" + strings.Join(c.story, "\n")
		before := reads
		reads = c.requireSame(s, story)
		for name, cursor := range cursors {
			if cursor != "" {
				later, _ := s.search(tokens[name], api.SearchRequest{Limit: 1000, Cursor: cursor})
				require.Subset(t, reads[name], later, "an earlier cursor of %s%s", name, story)
				require.Less(t, len(later), len(before[name]), "an earlier cursor of %s%s", name, story)
			}
		}
	}
	t.Log(len(c.story), "changes")
}

func TestAccountsAreLinkedByTheirSubjectsAtOneSource(t *testing.T) {
	t.Parallel()
	g := startGitea(t)
	// Gitea never calls these, since no one signs in through them.
	for _, name := range []string{"linked", "other"} {
		g.Run("admin", "auth", "add-smtp", "--name="+name, "--auth-type=PLAIN", "--host=127.0.0.1", "--port=1")
	}
	g.addOrg("acme", "boss", "limited")
	g.addRepo("acme/api", false)
	for name, source := range map[string]int{"ann": 1, "bob": 2} {
		g.do("POST /admin/users", object{"username": name, "email": name + "@example.com", "source_id": source, "login_name": "sub-" + name, "must_change_password": false})
	}
	secret := filepath.Join(t.TempDir(), "secret")
	require.NoError(t, os.WriteFile(secret, []byte(authtest.ClientSecret), 0o600))
	const publicURL = "https://spur.example"
	s := g.mirror("--sign-in=oidc", "--sign-in-url", authtest.NewHost(t, auth.OIDC, publicURL).URL, "--public-url", publicURL,
		"--client-id", authtest.ClientID, "--client-secret-file", secret)
	require.Contains(t, s.failsOnce(), "--link-provider")
	s.once("--link-provider=1")
	require.Equal(t, "host:oidc:sub-ann\n", s.run("team", "show", api.RosterTeam).Stdout)
	require.Zero(t, s.run("access", "explain", "host:oidc:sub-ann", "acme/api").ExitCode)
}

// Gitea's total for an organisation counts the repositories that it then leaves out for such a token.
func TestAMembersTokenMirrorsItsPartWithoutPermissions(t *testing.T) {
	t.Parallel()
	g := startGitea(t)
	g.addUsers("ann")
	g.addOrg("acme", "boss", "private")
	for _, name := range []string{"a", "b", "c", "d", "e"} {
		g.addRepo("acme/"+name, true)
	}
	g.addTeam("acme", "eng", "read", code, []string{"a", "e"}, "ann")
	token := g.NewToken("--username=ann", "--token-name=sync", "--scopes=read:organization,read:repository")
	for _, path := range []string{"/acme", ""} {
		s := startSpur(t, "gitea", g.URL+path, token)
		out := s.run(append([]string{"sync", "--once", "--data", s.shop.Dir}, s.source...)...)
		require.Zero(t, out.ExitCode, out.Stderr)
		require.Equal(t, []string{"acme/a", "acme/e"}, s.found(s.AdminToken))
	}
}
