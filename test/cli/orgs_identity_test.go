//go:build integration

package cli_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"

	"github.com/spur-search/spur/test/harness"
)

func (o orgSync) grantToAnn(repo string) {
	require.NoError(o.t, o.admin.PatchRepo(o.t.Context(), repo, api.RepoPatch{Readers: &[]string{"user:ann"}}))
}

// at returns the command for another organisation of the same host.
func (o orgSync) at(org string) orgSync {
	o.args = slices.Clone(o.args)
	i := slices.Index(o.args, o.url)
	o.url = strings.TrimSuffix(o.url, "acme") + org
	o.args[i] = o.url
	return o
}

func followsARenamedOrg(t *testing.T, o orgSync, host codeHost) {
	ann := strings.TrimSpace(o.must("token", "create", "ann"))
	host.create("api", "apiword", false)
	host.create("pay", "payword", true)
	host.create("old", "oldword", true)
	o.once()
	o.grantToAnn("acme/pay")

	host.remove("old")
	host.renameOrg("apex")
	out := o.at("apex").try()
	require.Zero(t, out.ExitCode, out.Stderr)
	require.Contains(t, out.Stderr, "didn't move with the others")
	o.finds(ann, "apiword OR payword", "apex/api", "apex/pay")
	o.finds(o.AdminToken, "apiword OR payword", "apex/api", "apex/pay")
	o.finds(stranger, "apiword OR payword", "apex/api")
}

func TestAnOrgIsRenamedOnAMock(t *testing.T) {
	t.Parallel()
	for _, kind := range []string{"github", "gitlab"} {
		t.Run(kind, func(t *testing.T) {
			host, o := newMockHost(newUser(t).site(t), kind)
			followsARenamedOrg(t, o, host)

			t.Log("They are the new URL's to delete.")
			host.remove("api")
			o.at("apex").once()
			o.finds(o.AdminToken, "apiword")
		})
	}
}

// Earlier releases kept no time of creation, which is as if the host gave none.
func TestAReusedIDGetsNoReaders(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		knowsCreation bool
		org, name     string
	}{{true, "acme", "payroll"}, {false, "acme", "payroll"}, {true, "acme", "lost"}, {true, "apex", "payroll"}, {false, "apex", "payroll"}} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			host, o := newMockHost(newUser(t).site(t), "github")
			ann := strings.TrimSpace(o.must("token", "create", "ann"))
			host.create("kept", "keptword", true)
			host.create("lost", "lostword", true)
			if !c.knowsCreation {
				host.find("kept").created, host.find("lost").created = time.Time{}, time.Time{}
			}
			o.once()
			o.grantToAnn("acme/kept")
			o.grantToAnn("acme/lost")

			host.remove("lost")
			host.lastID--
			host.create(c.name, "payrollword", true)
			host.find(c.name).created = time.Now().Add(time.Hour)
			host.rename("kept", "renamed")
			if c.org != host.org {
				host.renameOrg(c.org)
			}
			if c.name == "lost" {
				o.fails("another repository")
			} else {
				o.at(c.org).once()
				o.finds(o.AdminToken, "payrollword", c.org+"/payroll")
			}
			o.finds(ann, "keptword OR payrollword", c.org+"/renamed")
		})
	}
}

func TestAHostInPrivateMode(t *testing.T) {
	t.Parallel()
	host, o := newMockHost(newUser(t).site(t), "github")
	host.signInRequired = true
	host.create("api", "internalword", false)
	o.once()
	o.finds(o.AdminToken, "internalword", "acme/api")
	o.finds(stranger, "internalword")
}

func TestGitLabClosesToASyncWithNoToken(t *testing.T) {
	t.Parallel()
	host, o := newMockHost(newUser(t).site(t), "gitlab")
	host.anonymous = true
	o.args = []string{"--public", "--gitlab", o.url, "--data", o.home.Join("data")}
	host.create("api", "openword", false)
	host.create("members", "openword", false)
	o.once()

	host.find("members").more = map[string]any{"repository_access_level": "private"}
	o.fails("acme/members")
	o.finds(stranger, "openword", "acme/api")

	host.hidden = true
	o.fails("404")
	o.finds(stranger, "openword")
	o.finds(o.AdminToken, "openword", "acme/api", "acme/members")
}

func TestARenameThatLandsUnansweredSplitsNothing(t *testing.T) {
	t.Parallel()
	host, o := newMockHost(newUser(t).site(t), "github")
	server, err := url.Parse(o.URL)
	require.NoError(t, err)
	forward := harness.NewReverseProxy(server)
	var renames atomic.Int64
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method != http.MethodPatch || r.URL.Path != "/api/v1/repos/acme/old" || host.repos[0].name == "old" {
			forward.ServeHTTP(w, r)
			return
		}
		// The pass's first try fails, and its second lands. The client doesn't repeat either.
		if renames.Add(1) == 2 {
			forward.ServeHTTP(httptest.NewRecorder(), r)
		}
		http.Error(w, "lost", http.StatusBadRequest)
	}))
	defer proxy.Close()
	o.setenv("SPUR_TOKEN", o.AdminToken)
	o.args = append(o.args, "--server", proxy.URL)
	host.create("old", "anyword", false)
	o.once()

	host.rename("old", "new")
	o.try()
	require.EqualValues(t, 2, renames.Load())
	host.setPrivate("new", true)
	o.once()
	o.finds(o.AdminToken, "anyword", "acme/new")
	o.finds(stranger, "anyword")
}

func TestARenameThatWasNeverRecordedLeavesNoMiddleName(t *testing.T) {
	t.Parallel()
	host, o := newMockHost(newUser(t).site(t), "github")
	host.create("first", "anyword", false)
	o.once()
	data, before := o.home.Join("data"), t.TempDir()
	require.NoError(t, os.CopyFS(before, os.DirFS(data)))
	host.rename("first", "middle")
	o.once()
	// It is as if that pass had been killed before it saved anything.
	require.NoError(t, os.RemoveAll(data))
	require.NoError(t, os.CopyFS(data, os.DirFS(before)))
	host.rename("middle", "last")
	o.once()
	o.finds(o.AdminToken, "anyword", "acme/last")
}
