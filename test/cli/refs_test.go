//go:build integration

package cli_test

import (
	"encoding/base64"
	"fmt"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/modelcontextprotocol/go-sdk/mcp"
	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/search/query"
	"github.com/spur-search/spur/internal/sync/pushtest"
	"github.com/spur-search/spur/test/harness"
)

// gitGrep returns the sorted lines that `spur search 'needle ref:*'` should print for acme/api.
func gitGrep(repo pushtest.Dir) (lines []string) {
	head := repo.Git("symbolic-ref", "HEAD")
	for ref := range strings.SplitSeq(repo.Git("for-each-ref", "--format=%(objectname) %(refname)"), "\n") {
		id, ref, _ := strings.Cut(ref, " ")
		if repo.Git("cat-file", "-t", id+"^{}") != "commit" {
			continue
		}
		name := "acme/api:" + ref + "//"
		if ref == head {
			name = "acme/api/"
		}
		for line := range strings.SplitSeq(repo.Git("grep", "-n", "needle", id), "\n") {
			lines = append(lines, name+strings.TrimPrefix(line, id+":"))
		}
	}
	slices.Sort(lines)
	return lines
}

// everyPusher has the ways to index a repository with all its refs. Each starts a cluster, and returns what has it catch up with the repository.
func everyPusher() map[string]func(*testing.T, pushtest.Dir) (user, func()) {
	all := []string{"--branch=*", "--tag=*"}
	return map[string]func(*testing.T, pushtest.Dir) (user, func()){
		"push": func(t *testing.T, repo pushtest.Dir) (user, func()) {
			u := newUser(t)
			return u, func() { u.must(append([]string{"push", repo.Path}, all...)...) }
		},
		"up": func(t *testing.T, repo pushtest.Dir) (user, func()) {
			return newUser(t, append([]string{repo.Path}, all...)...), func() {}
		},
		"sync": func(t *testing.T, repo pushtest.Dir) (user, func()) {
			u, host := newUser(t), httptest.NewServer(pushtest.Backend(t, repo.Join("../..")))
			t.Cleanup(host.Close)
			return u, func() { u.must(append([]string{"sync", "--once", host.URL + "/acme/api"}, all...)...) }
		},
		"hook": startHook,
	}
}

func TestEveryPusherAgreesWithGitGrepOnEachRef(t *testing.T) {
	t.Parallel()
	for name, start := range everyPusher() {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			repo := pushtest.Init(t, filepath.Join(t.TempDir(), "acme/api"))
			repo.Commit(files{"shared": "needle in all\n"})
			repo.MakeAwkwardRefs()
			repo.Git("branch", "fix", "HEAD")
			u, catchUp := start(t, repo)
			agrees := func() {
				t.Helper()
				catchUp()
				u.awaitLines("needle ref:*", gitGrep(repo)...)
			}
			agrees()
			u.awaitLines("needle", "acme/api/shared:1:needle in all")
			u.must("repo", "set", "acme/api", "--public")

			repo.Git("branch", "-m", "fix", "fix/a")
			repo.Git("tag", "-d", "both")
			repo.Git("switch", "-C", "Both")
			repo.Commit(files{"forced": "a forced needle\n"})
			repo.Git("switch", "main")
			agrees()

			repo.Git("switch", "Both")
			agrees()
			u.awaitLines("forced branch:Both", "acme/api/forced:1:a forced needle")
		})
	}
}

// startHook's function runs the hook as git would, with a token that can only push.
func startHook(t *testing.T, repo pushtest.Dir) (user, func()) {
	u, own := newUser(t), pushtest.Folder(t, t.TempDir(), nil)
	own.Write(files{"hook": u.must("hook") + "wait $!\n", "token": u.must("token", "create", "hook", "--push", "acme")})
	repo.Git("config", "spur.server", u.URL)
	repo.Git("config", "spur.tokenFile", own.Join("token"))
	repo.Git("config", "spur.branch", "*")
	repo.Git("config", "--add", "spur.tag", "*")
	repo.Git("config", "--add", "spur.tag", "v*")
	return u, func() {
		hook := u.program("sh", own.Join("hook"))
		hook.Dir = repo.Join(".git")
		err := hook.Run()
		log, _ := os.ReadFile(repo.Join(".git/spur-push.log"))
		require.NoError(t, err, "%s", log)
	}
}

// releases pushes acme/api, whose bug is in v1 and on a branch that is also called v2, and not in the tag v2.
func releases(u user) pushtest.Dir {
	repo := pushtest.Init(u.t, filepath.Join(u.t.TempDir(), "acme/api")).At(day(1))
	repo.Commit(files{"pay.go": "package pay\n\nfunc Charge() { buggy() }\n"})
	repo.Git("tag", "v1")
	repo.Git("branch", "v2")
	repo.Commit(files{"pay.go": "package pay\n\nfunc Charge() { fixed() }\n", "NEWS": "2\n"})
	repo.Git("tag", "v2")
	u.must("push", "--wait", "--branch=*", "--tag=v*", repo.Path)
	return repo
}

func TestWhichReleasesHaveTheBug(t *testing.T) {
	t.Parallel()
	u := newUser(t)
	repo := releases(u)
	require.Regexp(t, `^HEAD +\w{14} +main, up to date\nrefs/heads/v2 .*\nrefs/tags/v1 .*\nrefs/tags/v2 +\w{14} +up to date\n$`, u.must("repo", "refs", "acme/api"))
	require.Equal(t, "1  acme/api:refs/tags/v1\n0  acme/api:refs/tags/v2\n1  (total)\n", u.must("count", "--by=ref", "buggy ref:refs/tags/*"))
	require.Regexp(t, `0 lines +0 files +acme/api:refs/tags/v2\n`, u.must("count", "--lines", "--by=ref", "buggy ref:v*"))
	require.Regexp(t, `^2 lines +2 files +acme/api\n`, u.must("count", "--lines", "--by=repo", "buggy ref:v*"))
	require.Equal(t, "2  acme/api\n2  (total)\n", u.must("count", "--by=repo", "buggy ref:v*"))
	require.ElementsMatch(t, []string{"acme/api:refs/tags/v1//pay.go", "acme/api:refs/tags/v2//pay.go"},
		strings.Fields(u.must("search", "-l", "symbol:Charge ref:refs/tags/*")))
	require.Contains(t, u.run("search", "buggy ref:v9").Stderr, "v9")
	require.Contains(t, u.run("push", "--branch=release/*", repo.Path).Stderr, `matches --branch "release/*"`)

	u.must("repo", "delete", "acme/api:refs/tags/v1")
	require.Equal(t, "acme/api:refs/heads/v2//pay.go\n", u.must("search", "-l", "buggy ref:*"))

	t.Log("A ref's name stays text.")
	const hostile = "x;=1+1,\u202e"
	repo.Git("tag", hostile)
	inIt := "fixed ref:" + query.Quote(hostile)
	for _, args := range [][]string{{"push", "--wait", "--tag=x*", repo.Path}, {"repo", "refs", "acme/api"}, {"search", inIt}, {"count", "--by=ref", inIt}} {
		require.Contains(t, u.must(args...), `refs/tags/x;=1+1,\u202e`)
	}
	require.Equal(t, `acme/api:refs/tags/x;'=1+1,\u202e`, u.site(t).exportCSV(inIt)[0][0])
}

func TestAgentWorksAtARef(t *testing.T) {
	t.Parallel()
	u := newUser(t)
	releases(u)
	session, err := mcp.NewClient(&mcp.Implementation{Name: "test"}, nil).Connect(t.Context(), &mcp.CommandTransport{Command: u.command("mcp")}, nil)
	require.NoError(t, err)
	defer session.Close()
	type arguments = map[string]any
	for _, c := range []struct {
		tool      string
		arguments arguments
		want      string
	}{
		{"list_refs", arguments{"repo": "acme/api"}, `^3 refs are indexed beside the default branch, main.\nrefs/heads/v2 \w{12}\n`},
		{"search", arguments{"query": "buggy ref:v1"}, `repo=acme/api:refs/tags/v1 path="pay.go" date=2025-03-01\n3:`},
		{"count", arguments{"query": "buggy ref:*", "by": "ref"}, `acme/api:refs/tags/v2: 0 files`},
		{"read_file", arguments{"repo": "acme/api:refs/tags/v1", "path": "pay.go"}, `buggy`},
		{"read_file", arguments{"repo": "acme/api", "ref": "v1", "path": "pay.go"}, `buggy`},
		{"read_file", arguments{"repo": "acme/api", "ref": "main", "path": "pay.go"}, `fixed`},
		{"read_file", arguments{"repo": "acme/api", "ref": "v2", "path": "pay.go"}, `refs/heads/v2 or refs/tags/v2`},
		{"read_file", arguments{"repo": "acme/api", "ref": "v9", "path": "pay.go"}, `(?s)^not_found.*list_refs`},
		{"list_folder", arguments{"repo": "acme/api", "ref": "refs/heads/v2"}, `^1 entry.\npay.go\n$`},
	} {
		result, err := session.CallTool(t.Context(), &mcp.CallToolParams{Name: c.tool, Arguments: c.arguments})
		require.NoError(t, err)
		require.Regexp(t, c.want, result.Content[0].(*mcp.TextContent).Text, "%s %v", c.tool, c.arguments)
	}
}

func TestGiteasWebhooksBringRefs(t *testing.T) {
	t.Parallel()
	g, o := startGitea(t)
	g.create("api", "apiword", false)
	o.home.Write(files{"secret": webhookSecret})
	address := harness.FreeAddress(t)
	flags := []string{"--branch=release/*", "--tag=*", "--every=1h", "--webhook-listen", address, "--webhook-secret-file", o.home.Join("secret")}
	defer o.startSync(append(o.args, flags...)...)()
	o.awaitHolders(stranger, "apiword", "acme/api")
	const hook = `{"type": "gitea", "active": true, "events": ["push", "create", "delete"], "config": {"url": "http://%s/", "content_type": "json", "secret": %q}}`
	g.call("POST /orgs/acme/hooks", hook, address, webhookSecret)
	branchWith := func(branch, word string) string {
		g.call("POST /repos/acme/api/contents/new", `{"new_branch": %q, "content": %q}`, branch, base64.StdEncoding.EncodeToString([]byte(word)))
		return fmt.Sprint("acme/api:refs/heads/", branch)
	}

	first := branchWith("release/1", "releaseword")
	o.awaitHolders(stranger, "releaseword ref:*", first)
	g.call("POST /repos/acme/api/tags", `{"tag_name": "@shop/core@2.0", "target": "release/1", "message": "Annotated"}`)
	o.awaitHolders(stranger, "releaseword ref:*", first, "acme/api:refs/tags/@shop/core@2.0")
	g.call("DELETE /repos/acme/api/branches/release/1", "")
	o.awaitHolders(stranger, "releaseword ref:*", "acme/api:refs/tags/@shop/core@2.0")

	g.setPrivate("api", true)
	o.awaitHolders(o.AdminToken, "secretword ref:*", branchWith("release/2", "secretword"))
	o.finds(stranger, "secretword ref:*")
}
