//go:build integration

package cli_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/client"
	"github.com/spur-search/spur/internal/sync/pushtest"
)

func TestPushSuppliesLinksWithoutTheLogin(t *testing.T) {
	t.Parallel()
	u := newUser(t)
	clone := t.TempDir()
	script := u.program("sh", "-ec", `git init -q; printf '\nneedle\n' >'a b.go'; git add .
		git -c user.name=t -c user.email=t@example.com commit -qm first
		git remote add origin https://ann:hunter2@gitlab.example.com/o/r.git; git rev-parse HEAD`)
	script.Dir = clone
	head, err := script.Output()
	require.NoError(t, err)
	link := func() string { return u.exportCSV("needle")[0][5] }

	u.must("push", "--repo=o/r", "--wait", clone)
	require.Equal(t, "https://gitlab.example.com/o/r/-/blob/"+strings.TrimSpace(string(head))+"/a%20b.go?plain=1#L2", link())
	require.NotContains(t, u.must("repo", "show", "--json", "o/r"), "hunter2")

	require.Equal(t, 2, u.run("repo", "set", "o/r", "--web-url=javascript:{path}").ExitCode)
	u.must("repo", "set", "o/r", "--web-url=https://example.com/{path}#{line}")
	u.must("push", "--repo=o/r", "--wait", clone)
	require.Equal(t, "https://example.com/a%20b.go#2", link(), "an admin's choice stays")

	u.pushFiles("o/r", files{"other": "needle\n"})
	require.Empty(t, link(), "the links of an earlier source go")

	u.setenv("SPUR_TOKEN", strings.TrimSpace(u.must("token", "create", "ci", "--push=o")))
	u.must("push", "--repo=o/pushed", "--wait", clone)
	require.NotContains(t, u.must("repo", "show", "--json", "o/pushed"), "gitlab.example.com/o/r/-/blob", "a token that can only push sets no links")
}

func TestSyncGuessesLinksFromAListedURL(t *testing.T) {
	t.Parallel()
	s := newUser(t).site(t)
	pushtest.Init(t, s.root.Join("acme/api.git")).Commit(files{"a.go": "needle\n"})
	s.home.Write(files{"urls": s.host + "/acme/api.git\n"})
	s.must("sync", "--once", s.home.Join("urls"))
	row := s.exportCSV("needle")[0]
	require.Equal(t, s.host+"/acme/api/blob/"+row[4]+"/a.go?plain=1#L1", row[5])
}

func TestUsersListWhatTheyMayRead(t *testing.T) {
	t.Parallel()
	u := newUser(t)
	for name, setting := range map[string]string{
		"a/open": "--public", "b/open": "--public", "a/ann": "--readers=user:ann", "a/team": "--readers=team:a/t",
		"b/all": "--readers=user:*", "b/bob": "--readers=user:bob", "a/gone": "--public", "a/closed": "--public",
	} {
		u.must("repo", "create", name, setting)
	}
	u.must("team", "set", "a/t", "ann")
	u.must("repo", "delete", "a/gone")
	u.must("repo", "set", "a/closed", "--public=false")
	require.Equal(t, 7, strings.Count(u.must("repo", "list"), "\n"))
	ann := strings.TrimSpace(u.must("token", "create", "ann"))

	// Pages of one repository try every cursor.
	list := func(token, owner string) (names []string) {
		spur, err := client.New(client.Config{Server: u.URL, Token: token})
		require.NoError(t, err)
		for page := new(api.RepoList); len(names) == 0 || page.Cursor != ""; {
			page, err = spur.ReadablePage(t.Context(), owner, page.Cursor, 1)
			require.NoError(t, err)
			require.Len(t, page.Repos, 1)
			require.Empty(t, page.Repos[0].Readers)
			names = append(names, page.Repos[0].Name)
		}
		return names
	}
	require.ElementsMatch(t, []string{"a/open", "b/open"}, list("", ""))
	require.ElementsMatch(t, []string{"a/open", "b/open", "a/ann", "a/team", "b/all"}, list(ann, ""))
	require.ElementsMatch(t, []string{"b/open", "b/all"}, list(ann, "B"))
	u.must("team", "clear", "a/t")
	require.ElementsMatch(t, []string{"a/open", "a/ann"}, list(ann, "a"))

	u.setenv("SPUR_TOKEN", ann)
	require.Regexp(t, `^a/ann .*\na/open .*\n$`, u.must("repo", "list", "--owner=a"))
	require.Equal(t, "2 repositories.\nb/all (not indexed) (private)\nb/open (not indexed)\n", u.tools()("list_repos", map[string]any{"owner": "b"}))
}
