//go:build integration

package cli_test

import (
	"bufio"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/test/harness"
	"github.com/spur-search/spur/test/tier"
)

// realGitea is a Gitea process with the organisation "acme".
type realGitea struct{ *harness.Gitea }

func startGitea(t *testing.T) (realGitea, orgSync) {
	tier.Program(t, "gitea")
	s := newUser(t).site(t)
	g := realGitea{harness.StartGitea(t, s.root.Path)}
	readOnly := g.NewToken("--username=boss", "--token-name=spur", "--scopes=read:organization,read:repository")
	g.call("POST /orgs", `{"username": "acme"}`)
	return g, s.orgSync("gitea", g.URL+"/acme", readOnly)
}

func (g realGitea) call(route, format string, args ...any) {
	g.Call(route, fmt.Sprintf(format, args...))
}

func (g realGitea) create(name, word string, private bool) {
	g.call("POST /orgs/acme/repos", `{"name": %q, "private": %t}`, name, private)
	g.commit(name, word)
}

func (g realGitea) commit(name, word string) {
	g.call("POST /repos/acme/"+name+"/contents/f"+word[len(word)-3:], `{"content": %q}`, base64.StdEncoding.EncodeToString([]byte(word)))
}

func (g realGitea) fork(name, to string) {
	g.call("POST /orgs", `{"username": "other"}`)
	g.call("POST /repos/acme/"+name+"/forks", `{"organization": "other", "name": %q}`, to)
	g.call("POST /repos/other/"+to+"/transfer", `{"new_owner": "acme"}`)
}

func (g realGitea) rename(name, to string) { g.call("PATCH /repos/acme/"+name, `{"name": %q}`, to) }

func (g realGitea) remove(name string) { g.call("DELETE /repos/acme/"+name, "") }

func (g realGitea) setPrivate(name string, private bool) {
	g.call("PATCH /repos/acme/"+name, `{"private": %t}`, private)
}

func (g realGitea) starAndArchive(name string) {
	g.call("PUT /user/starred/acme/"+name, "")
	g.call("PATCH /repos/acme/"+name, `{"archived": true}`)
}

func (g realGitea) setTopics(name string, topics ...string) {
	list, _ := json.Marshal(append([]string{}, topics...)) // Strings always encode.
	g.call("PUT /repos/acme/"+name+"/topics", `{"topics": %s}`, list)
}

func (g realGitea) renameOrg(to string) { g.call("POST /orgs/acme/rename", `{"new_name": %q}`, to) }

func (g realGitea) requireSigningIn(o orgSync) {
	g.WhileStopped(func() {
		config, err := os.ReadFile(o.root.Join("app.ini"))
		require.NoError(o.t, err)
		o.root.Write(files{"app.ini": string(config) + "\n[service]\nREQUIRE_SIGNIN_VIEW = true\n"})
	})
}

func TestGiteaThatRequiresSigningIn(t *testing.T) {
	t.Parallel()
	g, o := startGitea(t)
	g.create("api", "apiword", false)
	o.once()
	o.finds(stranger, "apiword", "acme/api")

	g.requireSigningIn(o)
	g.create("web", "webword", false)
	o.once()
	o.finds(o.AdminToken, "apiword OR webword", "acme/api", "acme/web")
	o.finds(stranger, "apiword OR webword")
}

func TestGiteaRestoredFromItsBackupUsesAnIDAgain(t *testing.T) {
	t.Parallel()
	g, o := startGitea(t)
	ann := strings.TrimSpace(o.must("token", "create", "ann"))
	data, backup := o.root.Join("data"), o.root.Join("backup")
	g.WhileStopped(func() { require.NoError(t, exec.CommandContext(t.Context(), "cp", "-a", data, backup).Run()) })
	g.create("lost", "lostword", true)
	created := time.Now()
	o.once()
	o.grantToAnn("acme/lost")

	g.WhileStopped(func() {
		require.NoError(t, os.RemoveAll(data))
		require.NoError(t, os.Rename(backup, data))
	})
	time.Sleep(time.Until(created.Add(time.Second))) // Gitea keeps whole seconds.
	g.create("payroll", "payrollword", true)
	o.once()
	require.Equal(t, "1", o.settings("acme/payroll").Origin.HostID)
	require.Equal(t, "1", o.settings("acme/lost").Origin.HostID)
	o.finds(o.AdminToken, "lostword OR payrollword", "acme/payroll")
	o.finds(ann, "payrollword")
}

func TestARunningSyncTakesNewTokensForGiteaAndSpur(t *testing.T) {
	t.Parallel()
	gitea, o := startGitea(t)
	gitea.create("api", "needle", true)
	o.home.Write(files{"spur-token": o.AdminToken})
	o.setenv("SPUR_TOKEN_FILE", o.home.Join("spur-token"))
	sync := o.command(append([]string{"sync", "--every=200ms"}, o.args...)...)
	sync.Env = slices.DeleteFunc(sync.Env, func(variable string) bool { return strings.HasPrefix(variable, "SPUR_TOKEN=") })
	stderr, err := sync.StderrPipe()
	require.NoError(t, err)
	require.NoError(t, sync.Start())
	defer func() { require.NoError(t, errors.Join(sync.Process.Signal(syscall.SIGTERM), sync.Wait())) }()
	log := bufio.NewScanner(stderr)
	awaitLog := func(text string) {
		for !strings.Contains(log.Text(), text) {
			require.True(t, log.Scan(), "the sync has ended")
		}
	}
	awaitLog("pushed")

	o.home.Write(files{"token": "ended"})
	awaitLog("doesn't accept the token in " + o.home.Join("token"))
	o.home.Write(files{"spur-token": "ended"})
	awaitLog("can't list the server's repositories")
	gitea.create("web", "needle", true)
	o.home.Write(files{"token": gitea.Token, "spur-token": o.AdminToken})
	awaitLog("pushed repo=acme/web")
}

func TestAnOrgIsRenamedOnGitea(t *testing.T) {
	t.Parallel()
	g, o := startGitea(t)
	followsARenamedOrg(t, o, g)
}

func TestFollowsAnOrgOnGitea(t *testing.T) {
	t.Parallel()
	g, o := startGitea(t)
	followsAnOrg(t, o, g)
}

func TestGiteasWebhooks(t *testing.T) {
	t.Parallel()
	for _, format := range []string{"json", "form"} {
		t.Run(format, func(t *testing.T) {
			g, o := startGitea(t)
			g.create("api", "apiword", false)
			g.create("web", "webword", false)
			o.home.Write(files{"secret": webhookSecret})
			address := harness.FreeAddress(t)
			defer o.startSync(append(o.args, "--every=1h", "--webhook-listen", address, "--webhook-secret-file", o.home.Join("secret"))...)()
			o.awaitHolders(stranger, "apiword OR webword", "acme/api", "acme/web")
			const hook = `{"type": "gitea", "active": true, "events": ["push", "repository"], "config": {"url": "http://%s/", "content_type": %q, "secret": %q}}`
			g.call("POST /orgs/acme/hooks", hook, address, format, webhookSecret)

			g.commit("api", "pushedtext")
			o.awaitHolders(stranger, "pushedtext", "acme/api")
			g.create("new", "newword", false)
			o.awaitHolders(stranger, "newword", "acme/new")
			g.remove("new")
			o.awaitHolders(o.AdminToken, "newword")

			// Gitea sends no event for a change of visibility, but the next push tells.
			g.setPrivate("api", true)
			g.commit("api", "apisecret")
			o.awaitHolders(o.AdminToken, "apisecret", "acme/api")
			o.finds(stranger, "apisecret")
			g.call("PATCH /orgs/acme", `{"visibility": "limited"}`)
			g.commit("web", "websecret")
			o.awaitHolders(o.AdminToken, "websecret", "acme/web")
			o.finds(stranger, "websecret")
		})
	}
}

func TestAResultLinksToItsLineOnGitea(t *testing.T) {
	t.Parallel()
	g, o := startGitea(t)
	g.create("api", "apiword", false)
	content := base64.StdEncoding.EncodeToString([]byte("# Title\n\nlinkword\n"))
	g.call("POST /repos/acme/api/contents/docs/a%20%23b.md", `{"content": %q}`, content)
	o.once()

	link := o.exportCSV("linkword")[0][5]
	require.True(t, strings.HasPrefix(link, g.URL+"/acme/api/") && strings.HasSuffix(link, "#L3"), link)
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, link, nil)
	require.NoError(t, err)
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	page, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	require.Equal(t, http.StatusOK, response.StatusCode)
	require.Regexp(t, `rel="L3".*linkword`, string(page), "Markdown is shown as source, with numbered lines")
}

func TestAForkThatTakesAGiteasURLBetweenTwoPassesGetsNoReaders(t *testing.T) {
	t.Parallel()
	g, o := startGitea(t)
	ann := strings.TrimSpace(o.must("token", "create", "ann"))
	g.create("api", "apiword", true)
	o.args = []string{"--data", o.home.Join("data"), strings.Replace(g.URL, "://", "://boss:"+o.token+"@", 1) + "/acme/api.git"}
	o.once()
	o.grantToAnn("acme/api")
	g.commit("api", "laterone")
	o.once()
	o.finds(ann, "laterone", "acme/api")

	g.fork("api", "fork")
	g.commit("fork", "forksecret")
	g.rename("api", "old")
	g.rename("fork", "api")
	o.fails("another id")
	o.finds(ann, "forksecret")

	// The original returns, and is renamed, on a site that now shows strangers nothing.
	g.rename("api", "fork")
	g.rename("old", "api")
	g.rename("api", "new")
	g.commit("new", "latertwo")
	g.requireSigningIn(o)
	o.once()
	o.finds(ann, "latertwo", "acme/api")
}
