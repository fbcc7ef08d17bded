//go:build integration

package cli_test

import (
	"fmt"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/test/harness"
)

// codeHost has one organisation. Each of its repositories has one file, which holds a word.
type codeHost interface {
	create(name, word string, private bool)
	commit(name, word string)
	rename(name, to string)
	remove(name string)
	setPrivate(name string, private bool)
	starAndArchive(name string)
	setTopics(name string, topics ...string)
	fork(name, to string)
	renameOrg(to string)
}

// orgSync is the command that mirrors an organisation with --public.
type orgSync struct {
	site
	args       []string
	url, token string
}

func (s site) orgSync(kind, url, token string) orgSync {
	s.home.Write(files{"token": token + "\r\n"})
	args := []string{"--public", "--" + kind, url, "--host-token-file", s.home.Join("token"), "--data", s.home.Join("data")}
	return orgSync{site: s, args: args, url: url, token: token}
}

func (o orgSync) try(more ...string) harness.Output {
	out := o.run(append(append([]string{"sync", "--once"}, o.args...), more...)...)
	require.NotContains(o.t, out.Stdout+out.Stderr, o.token)
	return out
}

func (o orgSync) once() {
	o.t.Helper()
	out := o.try()
	require.Zero(o.t, out.ExitCode, out.Stderr)
}

func (o orgSync) fails(why string, more ...string) {
	o.t.Helper()
	out := o.try(more...)
	require.Equal(o.t, 2, out.ExitCode, out.Stderr)
	require.Contains(o.t, out.Stderr, why)
}

func (o orgSync) settings(name string) *api.Repo {
	repo, err := o.admin.Repo(o.t.Context(), name)
	require.NoError(o.t, err)
	return repo
}

// followsAnOrg takes the organisation "acme" through its life. The host must give two repositories a page.
func followsAnOrg(t *testing.T, o orgSync, host codeHost) {
	admin, ann := o.AdminToken, strings.TrimSpace(o.must("token", "create", "ann"))
	host.create("api", "apiword", false)
	host.create("web", "webword", false)
	host.create("pay", "payword", true)
	host.create("old", "oldword", false)
	host.fork("old", "copy")
	host.starAndArchive("old")
	host.setTopics("api", "payments", "node.js")
	host.setTopics("pay", "payments")
	o.once()
	o.finds(admin, "topic:payments", "acme/api", "acme/pay")
	o.finds(stranger, "topic:node-js", "acme/api")
	host.setTopics("api")
	o.finds(stranger, "apiword OR webword OR payword", "acme/api", "acme/web")
	o.finds(admin, "oldword is:archived", "acme/old")
	o.finds(admin, "oldword is:fork", "acme/copy")
	require.Equal(t, 1, o.settings("acme/old").Stars)

	t.Log("A renamed repository keeps its readers, and a new one at its old path doesn't get them.")
	require.NoError(t, o.admin.PatchRepo(t.Context(), "acme/pay", api.RepoPatch{Readers: &[]string{"user:ann"}}))
	host.rename("pay", "billing")
	host.create("pay", "usurperword", true)
	o.once()
	o.finds(ann, "payword OR usurperword", "acme/billing")
	o.finds(admin, "usurperword", "acme/pay")
	o.finds(admin, "topic:payments", "acme/billing")

	t.Log("Private follows the host, and public doesn't.")
	host.setPrivate("web", true)
	host.commit("web", "websecret")
	host.setPrivate("billing", false)
	o.once()
	o.finds(stranger, "webword OR websecret OR payword")
	o.finds(admin, "websecret", "acme/web")

	t.Log("A deleted repository goes, stars and all. One that is made at its path starts afresh.")
	host.remove("old")
	host.remove("api")
	host.create("api", "apisecret", true)
	o.once()
	_, err := o.admin.Repo(t.Context(), "acme/old")
	require.True(t, api.HasCode(err, api.CodeNotFound), err)
	o.finds(admin, "apiword")
	o.finds(admin, "apisecret", "acme/api")
	o.finds(stranger, "apisecret")

	t.Log("The token is stored nowhere.")
	require.NotContains(t, o.settings("acme/api").Source, o.token)
	require.NoError(t, filepath.WalkDir(o.home.Join("data"), func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			content, _ := os.ReadFile(path)
			require.NotContains(t, string(content), o.token, path)
		}
		return err
	}))

	t.Log("The server knows each id, so even without its records sync gives no other repository those readers.")
	require.NoError(t, os.RemoveAll(o.home.Join("data")))
	host.remove("billing")
	host.create("billing", "impostorword", true)
	o.fails("another repository")
	o.finds(admin, "impostorword")
}

func TestFollowsAnOrgOnAMock(t *testing.T) {
	t.Parallel()
	for _, kind := range []string{"github", "gitlab"} {
		t.Run(kind, func(t *testing.T) {
			host, o := newMockHost(newUser(t).site(t), kind)
			followsAnOrg(t, o, host)
		})
	}
}

func TestSyncSuppliesLinksInTheFormOfTheHost(t *testing.T) {
	t.Parallel()
	for kind, form := range map[string]string{"github": "/blob/", "gitlab": "/-/blob/"} {
		t.Run(kind, func(t *testing.T) {
			host, o := newMockHost(newUser(t).site(t), kind)
			requireLink := func(name string) {
				t.Helper()
				row := o.exportCSV("linkword")[0]
				require.Equal(t, o.url+"/"+name+form+row[4]+"/"+row[1]+"?plain=1#L1", row[5])
			}
			host.create("api", "linkword", true)
			o.once()
			requireLink("api")
			host.rename("api", "service")
			o.once()
			requireLink("service")
		})
	}
}

func TestGitLabSubgroupsAndHiddenCode(t *testing.T) {
	t.Parallel()
	host, o := newMockHost(newUser(t).site(t), "gitlab")
	for _, name := range []string{"bank/web", "members", "internal", "doomed"} {
		host.create(name, "labword", false)
	}
	host.find("members").more = map[string]any{"repository_access_level": "private"}
	host.find("internal").more = map[string]any{"visibility": "internal"}
	host.find("doomed").more = map[string]any{"marked_for_deletion_on": "2026-01-02"}
	o.once()
	o.finds(stranger, "labword", "acme/bank/web")
	o.finds(o.AdminToken, "labword", "acme/bank/web", "acme/internal", "acme/members")
}

func TestGitLabWithoutAToken(t *testing.T) {
	t.Parallel()
	host, o := newMockHost(newUser(t).site(t), "gitlab")
	host.anonymous = true
	host.create("api", "openword", false)
	o.must("sync", "--once", "--public", "--gitlab", o.url, "--data", o.home.Join("data"))
	o.finds(stranger, "openword", "acme/api")
}

func TestAFailedListingHoldsBackNoOtherOrg(t *testing.T) {
	t.Parallel()
	host, o := newMockHost(newUser(t).site(t), "gitlab")
	host.repo("broken/kept.git", "anyword")
	host.create("old", "anyword", false)
	host.create("gone", "anyword", false)
	// The listing at the start works, and the pass's own fails.
	passFails := func() {
		host.mu.Lock()
		host.brokenListings = 0
		host.mu.Unlock()
		o.fails("403", "--gitlab", strings.TrimSuffix(o.url, "acme")+"broken")
	}
	passFails()
	o.finds(stranger, "anyword", "acme/gone", "acme/old", "broken/kept")

	host.create("new", "anyword", false)
	host.rename("old", "renamed")
	host.remove("gone")
	passFails()
	o.finds(o.AdminToken, "anyword", "acme/new", "acme/renamed", "broken/kept")
}

func TestAListedForkDoesNotAdoptARepositoryWithNoSource(t *testing.T) {
	t.Parallel()
	host, o := newMockHost(newUser(t).site(t), "github")
	host.create("api", "openword", false)
	o.must("push", "--public", "--repo=acme/api", host.folder("api"))
	require.NoError(t, o.admin.PatchRepo(t.Context(), "acme/api", api.RepoPatch{Source: new("")}))
	host.find("api").fork = true
	host.commit("api", "forkword")
	o.fails("may be another repository")
	o.finds(o.AdminToken, "forkword")
}

func TestAListedProjectGetsNoReadersByItsShortName(t *testing.T) {
	t.Parallel()
	host, o := newMockHost(newUser(t).site(t), "gitlab")
	host.create("bank/web", "openword", false)
	o.must("push", "--repo=bank/web", host.folder("bank/web"))
	require.NoError(t, o.admin.PatchRepo(t.Context(), "bank/web", api.RepoPatch{Source: new(""), Readers: &[]string{"user:ann"}}))
	host.commit("bank/web", "copyword")
	o.fails("Spur has no record")
	o.finds(o.AdminToken, "copyword")
}

func TestAListedProjectClosesNoPublicRepositoryByItsShortName(t *testing.T) {
	t.Parallel()
	host, o := newMockHost(newUser(t).site(t), "gitlab")
	host.create("bank/web", "openword", true)
	o.must("push", "--public", "--repo=bank/web", host.folder("bank/web"))
	require.NoError(t, o.admin.PatchRepo(t.Context(), "bank/web", api.RepoPatch{Source: new("")}))
	host.commit("bank/web", "copyword")
	o.fails("Spur has no record")
	o.finds(o.AdminToken, "copyword")
	o.finds(stranger, "openword", "bank/web")
}

func TestAListingThatGoesWrongDeletesNothing(t *testing.T) {
	t.Parallel()
	for _, kind := range []string{"github", "gitlab"} {
		t.Run(kind, func(t *testing.T) {
			host, o := newMockHost(newUser(t).site(t), kind)
			all := []string{"acme/a", "acme/b", "acme/c"}
			for _, name := range []string{"a", "b", "c"} {
				host.create(name, "keptword", false)
			}
			o.once()
			var strays atomic.Int64
			elsewhere := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { strays.Add(1) }))
			defer elsewhere.Close()

			for why, answer := range map[string]http.HandlerFunc{
				"500": func(w http.ResponseWriter, r *http.Request) {
					http.Error(w, fmt.Sprintf(`{"message": %q}`, r.Header.Get("Authorization")), http.StatusInternalServerError)
				},
				"answered with nothing": func(http.ResponseWriter, *http.Request) {},
				"redirects to":          func(w http.ResponseWriter, r *http.Request) { http.Redirect(w, r, elsewhere.URL, http.StatusFound) },
				"rate limit": func(w http.ResponseWriter, _ *http.Request) {
					w.Header().Set("X-RateLimit-Remaining", "0")
					w.Header().Set("X-RateLimit-Reset", strconv.FormatInt(time.Now().Add(time.Hour).Unix(), 10))
					w.WriteHeader(http.StatusForbidden)
				},
			} {
				host.onSecondPage(answer, 100)
				o.fails(why)
				o.finds(stranger, "keptword", all...)
			}
			o.fails("one token would go to both", "--gitea", elsewhere.URL+"/acme")
			require.Zero(t, strays.Load())

			t.Log("A short rate limit is waited out.")
			host.onSecondPage(func(w http.ResponseWriter, _ *http.Request) {
				w.Header().Set("Retry-After", "1")
				w.WriteHeader(http.StatusTooManyRequests)
			}, 1)
			o.once()

			t.Log("One listing may skip a repository. Two answers cover the listing at the start, and the pass's first.")
			host.onSecondPage(func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, "[]") }, 2)
			o.once()
			o.finds(stranger, "keptword", all...)

			t.Log("Nor does a failure confirm what one listing skipped.")
			var listings atomic.Int64
			host.onSecondPage(func(w http.ResponseWriter, _ *http.Request) {
				if listings.Add(1) > 2 {
					w.WriteHeader(http.StatusInternalServerError)
				}
				fmt.Fprint(w, "[]")
			}, 100)
			o.fails("500")
			o.finds(stranger, "keptword", all...)

			t.Log("What is no longer listed may have turned private.")
			for _, name := range []string{"a", "b", "c"} {
				host.remove(name)
			}
			o.fails("lists no repository")
			o.finds(o.AdminToken, "keptword", all...)
			o.finds(stranger, "keptword")
		})
	}
}
