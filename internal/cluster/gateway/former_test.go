package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
)

func TestFormerNames(t *testing.T) {
	c := start(t)
	for _, name := range []string{"deleted", "forgotten"} {
		c.ok(root, "PUT repos/acme/"+name, `{"source": "`+name+`"}`)
		c.ok(root, "DELETE repos/acme/"+name, "") // The next deletion replaces its row.
	}
	for _, name := range []string{"renamed", "moved", "deleted", "forgotten", "back"} {
		c.ok(root, "PUT repos/acme/"+name, `{"source": "`+name+`"}`)
	}
	c.ok(root, "PUT repos/acme/sourceless", "")
	for _, rename := range [][2]string{
		{"acme/renamed", "acme/second"}, {"acme/second", "acme/third"}, {"acme/moved", "corp/secret"}, {"acme/back", "acme/BACK"},
	} {
		c.ok(root, "PATCH repos/"+rename[0], `{"name": "`+rename[1]+`"}`)
	}
	for _, name := range []string{"deleted", "forgotten?forget=true", "sourceless"} {
		c.ok(root, "DELETE repos/acme/"+name, "")
	}
	list := func(token, query string) []api.FormerName {
		return as[api.FormerNameList](c, c.ok(token, "GET former-names"+query, "")).Names
	}
	renamed := api.FormerName{Name: "acme/renamed", Source: "renamed", Origin: api.Origin{Place: "renamed"}, CurrentName: "acme/third"}
	require.Equal(t, []api.FormerName{
		{Name: "acme/deleted", Source: "deleted", Origin: api.Origin{Place: "deleted"}, Deleted: true},
		{Name: "acme/moved", Source: "moved", Origin: api.Origin{Place: "moved"}, CurrentName: "corp/secret"},
		renamed,
		{Name: "acme/second", Source: "renamed", Origin: api.Origin{Place: "renamed"}, CurrentName: "acme/third"},
	}, list(root, ""))

	hook := as[api.Token](c, c.ok(root, "POST tokens", `{"user": "hook", "push": ["acme"]}`)).Token
	require.Equal(t, []api.FormerName{renamed}, list(hook, "?name=ACME/renamed"))
	require.Empty(t, list(hook, "?name=acme/rename"))
	require.Equal(t, []api.FormerName{{Name: "acme/moved", Source: "moved", Origin: api.Origin{Place: "moved"}}}, list(hook, "?name=acme/moved"))
	c.refused(api.CodeForbidden, hook, "GET former-names", "")
	c.refused(api.CodeForbidden, hook, "GET former-names?name=corp/old", "")
	c.refused(api.CodeForbidden, c.token("ann"), "GET former-names?name=acme/renamed", "")
	c.refused(api.CodeInvalidRequest, root, "GET former-names?cursor=*", "")
}
