package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/cluster/auth"
	"github.com/spur-search/spur/internal/cluster/auth/authtest"
)

// beginPass returns the header of the pass's writes.
func (c *cluster) beginPass(request api.PassRequest) []string {
	return []string{api.PassHeader, as[api.Pass](c, c.ok(root, "POST permissions/begin", jsonOf(request))).Pass}
}

func TestEveryWriteOfAnOlderPassIsRefused(t *testing.T) {
	c := start(t)
	require.False(t, as[api.Permissions](c, c.ok(root, "GET permissions", "")).Copied)
	c.ok(root, "PUT repos/o/r", `{}`)
	older, newer := c.beginPass(api.PassRequest{Host: "https://git.example/"}), c.beginPass(api.PassRequest{TTLSeconds: 600})
	for line, body := range map[string]string{
		"PATCH repos/o/r": `{"readers": ["user:host:1"]}`, "PUT teams/host/team/1": `{"members": ["host:1"]}`,
		"PATCH teams/host/accounts": `{"add": ["host:1"]}`, "DELETE tokens": `{"user": "host:1"}`, "POST permissions/finish": "",
		"POST push": `{"repo": "o/new", "commit": "c", "full": true, "files": 0, "settings": {"readers": ["user:host:1"]}}`,
	} {
		c.refused(api.CodeChanged, root, line, body, older...)
		c.refused(api.CodeInvalidRequest, root, line, body, api.PassHeader, "0")
		c.ok(root, line, body, newer...)
	}
	lease := as[api.Status](c, c.ok(root, "GET status", "")).Lease
	require.Equal(t, []any{"https://git.example", newer[1], 600.0}, []any{lease.Host, lease.Pass, lease.TTLSeconds})
	require.InDelta(t, 500, lease.SecondsLeft, 100)
	require.Contains(t, c.scrape(), "spur_permissions_lease_used ")

	c.refused(api.CodeInvalidRequest, root, "POST permissions/finish", "")
	c.refused(api.CodeInvalidRequest, root, "POST permissions/begin", `{"ttl_seconds": 29}`)
	c.refused(api.CodeForbidden, c.token("ann"), "POST permissions/begin", `{}`)
}

func TestAnotherHostNeedsAResetWhichEndsItsUsersTokens(t *testing.T) {
	c := start(t)
	c.beginPass(api.PassRequest{Host: "https://old.example"})
	c.ok(root, "PUT teams/host/accounts", `{"members": ["host:1"]}`)
	old, ann := c.token("host:1"), c.token("ann")
	require.Contains(t, string(c.refused(api.CodeInvalidRequest, root, "POST permissions/begin", `{"host": "https://new.example"}`).body), "spur access reset")

	c.ok(root, "DELETE permissions", "")
	require.Empty(t, as[api.TeamState](c, c.ok(root, "GET teams/host/accounts", "")).Members)
	c.beginPass(api.PassRequest{Host: "https://new.example"})
	c.ok(root, "PUT teams/host/accounts", `{"members": ["host:1"]}`)
	c.refused(api.CodeUnauthenticated, old, "GET search?q=abc", "")
	c.ok(ann, "GET search?q=abc", "")
	c.ok(c.token("host:1"), "GET search?q=abc", "")
}

func TestPermissionsAreForTheUsersOfOneProvider(t *testing.T) {
	c, host := startWithProvider(t, auth.GitLab)
	c.refused(api.CodeInvalidRequest, root, "POST permissions/begin", `{"host": "https://other.example"}`)
	c.refused(api.CodeInvalidRequest, root, "POST permissions/begin", jsonOf(api.PassRequest{Host: host.URL, Linked: true}))
	other := c.anotherGateway(withProvider(t, auth.GitLab, authtest.NewHost(t, auth.GitLab, publicURL), authtest.ClientSecret))
	earlier := other.signInAtProvider()

	c.beginPass(api.PassRequest{Host: host.URL})
	c.ok("", "GET search?q=abc", "", c.signInAtProvider()...)
	other.refused(api.CodeUnauthenticated, "", "GET search?q=abc", "", earlier...)
	other.refusedSignIn(api.CodeUnauthenticated, other.visitProvider())

	linked, _ := startWithProvider(t, auth.OIDC)
	linked.refused(api.CodeInvalidRequest, root, "POST permissions/begin", `{"host": "https://git.example"}`)
	linked.beginPass(api.PassRequest{Host: "https://git.example", Linked: true})
	linked.ok("", "GET search?q=abc", "", linked.signInAtProvider()...)
}

func TestTheRosterTakesOnlyNamesThatCanSignIn(t *testing.T) {
	c := start(t)
	for _, name := range []string{"17", "ada", "host:ada", "host:017", "user:host:17", "host:", "host:oidc:", "host:17 "} {
		c.refused(api.CodeInvalidRequest, root, "PUT teams/host/accounts", jsonOf(api.Team{Members: []string{name}}))
		c.refused(api.CodeInvalidRequest, root, "PATCH teams/host/accounts", jsonOf(api.TeamPatch{Add: []string{name}}))
		c.ok(root, "PATCH teams/host/accounts", jsonOf(api.TeamPatch{Remove: []string{name}}))
	}
	c.ok(root, "PUT teams/host/accounts", `{"members": ["host:17", "host:oidc:ada@example.com"]}`)
}

func TestAPusherCannotSayWhichOfTheHostsRepositoriesThisIs(t *testing.T) {
	c := start(t)
	c.beginPass(api.PassRequest{})
	c.ok(root, "PUT repos/o/r", `{"origin": {"place": "git.example/o/r", "host_id": "1"}}`)
	pusher := as[api.Token](c, c.ok(root, "POST tokens", `{"user": "ci", "push": ["o"]}`)).Token
	const forged = `"origin": {"place": "git.example/o/open", "host_id": "2"}`
	c.refused(api.CodeForbidden, pusher, "PATCH repos/o/r", `{`+forged+`}`)
	c.refused(api.CodeForbidden, pusher, "POST push", `{"repo": "o/r", "commit": "c", "full": true, "files": 0, "take_over": true, `+forged+`}`)
	c.ok(pusher, "PATCH repos/o/r", `{"origin": {"place": "git.example/o/r", "host_id": "1", "branch": "b"}}`)
}
