//go:build integration

package cli_test

import (
	"cmp"
	"net/url"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/test/harness"
)

// withList returns the command with a list beside the organisation. The list has a line for the
// organisation's repository api, by this scheme. A script stands in for ssh.
func (o orgSync) withList(scheme, name string) func() harness.Output {
	line, err := url.Parse(o.url + "/api.git")
	require.NoError(o.t, err)
	line.Scheme, line.User = scheme, url.UserPassword("bot", mockToken)
	if scheme == "ssh" {
		line.User = url.User("git")
	}
	o.home.Write(files{
		"urls": line.String() + " " + name,
		"ssh":  "for last; do :; done\neval \"set -- $last\"\nexec git upload-pack \"" + o.root.Path + "$2\"\n",
	})
	o.setenv("GIT_SSH_COMMAND", "sh "+o.home.Join("ssh"))
	o.setenv("GIT_SSH_VARIANT", "ssh")
	return func() harness.Output { return o.try(o.home.Join("urls")) }
}

func TestAListsLineGivesAForkNoReaders(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"", "team/copy"} {
		t.Run("named "+name, func(t *testing.T) {
			host, o := newMockHost(newUser(t).site(t), "github")
			ann := strings.TrimSpace(o.must("token", "create", "ann"))
			host.create("api", "oldword", true)
			host.create("web", "webword", true)
			o.once()
			pass := o.withList("http", name)
			require.Zero(t, pass().ExitCode)
			o.grantToAnn(cmp.Or(name, "acme/api"))

			host.fork("api", "fork")
			host.commit("fork", "forkword")
			host.remove("api")
			host.rename("fork", "api")
			require.Contains(t, pass().Stderr, "another repository")
			o.finds(ann, "forkword")

			t.Log("Nor once the listing has ceased to show it.")
			host.unlist("api")
			require.Contains(t, pass().Stderr, "another repository")
			o.finds(ann, "forkword")
		})
	}
}

func TestAnSSHLineKeepsNothingPublicThatItsOrgHasHidden(t *testing.T) {
	t.Parallel()
	for _, losesRecords := range []bool{false, true} {
		host, o := newMockHost(newUser(t).site(t), "github")
		host.create("api", "openword", false)
		host.create("web", "webword", false)
		o.once()
		pass := o.withList("ssh", "")
		host.commit("api", "newword")
		require.Zero(t, pass().ExitCode)
		o.finds(stranger, "newword", "acme/api")

		host.unlist("api")
		host.commit("api", "secretword")
		if losesRecords {
			require.NoError(t, os.RemoveAll(o.home.Join("data")))
		}
		require.Zero(t, pass().ExitCode)
		o.finds(stranger, "secretword")
		o.finds(o.AdminToken, "secretword", "acme/api")

		require.NoError(t, o.admin.PatchRepo(t.Context(), "acme/api", api.RepoPatch{Public: new(true)}))
		o.must("repo", "set", "acme/api", "--trust-source")
		require.Zero(t, pass().ExitCode)
		require.True(t, o.settings("acme/api").Public, "the admin has chosen")
	}
}
