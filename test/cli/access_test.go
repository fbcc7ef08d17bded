//go:build integration

package cli_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/client"
)

func TestTeamsAndTokensAreReadBack(t *testing.T) {
	t.Parallel()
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

func TestSeveralRepositoriesAreSetAtOnce(t *testing.T) {
	t.Parallel()
	u := newUser(t)
	u.must("repo", "create", "o/a")
	u.must("repo", "create", "o/b")
	u.must("team", "set", "eng", "\uFEFFann,bob")
	readable := func() int {
		list, err := client.New(client.Config{Server: u.URL, Token: strings.TrimSpace(u.must("token", "create", "ann"))})
		require.NoError(t, err)
		page, err := list.ReadablePage(t.Context(), "", "", 0)
		require.NoError(t, err)
		return len(page.Repos)
	}
	require.Contains(t, u.run("repo", "set", "o/a", "o/absent", "--readers=team:eng").Stderr, "nothing has changed")
	require.Zero(t, readable())
	said := u.run("repo", "set", "o/a", "o/b", "--readers=team:egn, team:eng").Stderr
	require.Contains(t, said, `no team "egn"`)
	require.NotContains(t, said, `"eng"`)
	require.Equal(t, 2, readable())
}

func TestRepositoriesAreInOrderAcrossPages(t *testing.T) {
	t.Parallel()
	u := newUser(t)
	admin, err := client.New(client.Config{Server: u.URL, Token: u.AdminToken})
	require.NoError(t, err)
	// Ann's lie on both sides of a long run of others', and are made in another order than their names'.
	var want []string
	for i := 59; i >= 0; i-- {
		name := fmt.Sprintf("%c/r%02d", "aB"[i/30], i)
		var settings api.RepoSettings
		if i < 12 || i > 55 {
			settings = api.RepoSettings{Public: i%2 == 0, Readers: []string{"user:ann"}}
			want = slices.Insert(want, 0, name)
		}
		require.NoError(t, admin.PutRepo(t.Context(), name, settings))
	}
	u.pushFiles("z/last", nil) // Once that is searchable, the others are listed.
	ann, err := client.New(client.Config{Server: u.URL, Token: strings.TrimSpace(u.must("token", "create", "ann"))})
	require.NoError(t, err)
	for _, limit := range []int{1, 2, 5, 100} {
		var names []string
		for page := new(api.RepoList); len(names) == 0 || page.Cursor != ""; {
			page, err = ann.ReadablePage(t.Context(), "", page.Cursor, limit)
			require.NoError(t, err)
			require.NotEmpty(t, page.Repos)
			for _, repo := range page.Repos {
				names = append(names, repo.Name)
			}
		}
		require.Equal(t, want, names, limit)
	}
}

func TestARevocationThatEndsNothingFails(t *testing.T) {
	t.Parallel()
	u := newUser(t)
	token := strings.TrimSpace(u.must("token", "create", "ann"))
	for user, why := range map[string]string{"anne": "nothing was ended", token: "that is a token"} {
		out := u.run("token", "revoke", user)
		require.Equal(t, 2, out.ExitCode)
		require.Contains(t, out.Stderr, why)
	}
	u.must("token", "revoke", "ann")
}
