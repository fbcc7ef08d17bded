package cli_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTeamsAndTokensAreReadBack(t *testing.T) {
	u := newUser(t)
	u.must("team", "add", "acme/eng", "bob", "ann")
	u.must("team", "add", "acme/eng", "cy")
	u.must("team", "remove", "acme/eng", "bob")
	require.Contains(t, u.run("team", "remove", "acme/eng", "ann", "anne").Stderr, `"anne" is not in the team`)
	require.Equal(t, "ann\ncy\n", u.must("team", "show", "acme/eng"))
	require.Equal(t, "acme/eng\n", u.must("team", "list"))

	u.must("token", "create", "ann")
	u.must("token", "create", "hook", "--push", "acme")
	listed := u.must("token", "list", "hook")
	require.Contains(t, listed, "pushes to acme")
	u.must("token", "revoke", "--id", strings.Fields(listed)[0])
	left := strings.Fields(u.must("token", "list"))
	require.Equal(t, []string{"ann", "reads"}, []string{left[1], left[len(left)-1]})
	require.Len(t, left, 4)
}
