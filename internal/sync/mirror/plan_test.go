package mirror

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/sync/forge"
)

func planOf(t *testing.T, list string) (map[string]string, error) {
	t.Helper()
	path := filepath.Join(t.TempDir(), "urls")
	require.NoError(t, os.WriteFile(path, []byte(list), 0o600))
	from := &source{list: func() ([]target, error) { return readList(path) }}
	from.read()
	targets := listTargets([]*source{from})
	urls := map[string]string{}
	for _, target := range targets {
		urls[target.name] = target.origin()
	}
	return urls, from.err
}

func TestList(t *testing.T) {
	urls, err := planOf(t, "\ufeff# Ours\r\n\r\n"+
		"  https://ann:pw@git.example/acme/api.git  # The API\r\n"+
		"git@git.example:acme/api\n"+
		"https://other.example/acme/api/\tother/api\r"+
		"ssh://git@git.example:2222/group/sub/deep.git\n"+
		"git://git.example/alone.git\n"+
		"https://gerrit.example/a/tools/lint\n"+
		"https://gitlab.example/scm/team/hooks\n"+
		"https://git-codecommit.example/v1/repos/shop\n"+
		"/srv/git/local.git\n"+
		"file:///srv/git/my%20repo")
	require.NoError(t, err)
	require.Equal(t, map[string]string{
		"acme/api":                    "https://git.example/acme/api.git",
		"other/api":                   "https://other.example/acme/api/",
		"group/sub/deep":              "ssh://git@git.example:2222/group/sub/deep.git",
		"git.example/alone":           "git://git.example/alone.git",
		"tools/lint":                  "https://gerrit.example/a/tools/lint",
		"scm/team/hooks":              "https://gitlab.example/scm/team/hooks",
		"git-codecommit.example/shop": "https://git-codecommit.example/v1/repos/shop",
		"git/local":                   "/srv/git/local.git",
		"git/my-repo-fc8ee3fa":        "file:///srv/git/my%20repo",
	}, urls)
}

func TestBadLineIsNamedButNotRepeated(t *testing.T) {
	for _, line := range []string{
		"acme/hunter2", "https://git.example", "ftp://git.example/hunter2/r", "ext::hunter2", "--upload-pack=hunter2:x",
		"ssh://ann:hunter2@git.example/o/r", "ann:hunter2@git.example:o/r", "https://ann:1/hunter2@git.example/o/r",
		"https://git.example/o/r?token=hunter2", `"https://git.example/o/hunter2"`, "https://git.example/o/r,hunter2",
		"https://git.example/o/r ../hunter2", "https://git.example/o/r https://hunter2@git.example/o/s",
	} {
		_, err := planOf(t, "https://git.example/fine/fine\n"+line)
		require.ErrorContains(t, err, "line 2", line)
		require.NotContains(t, err.Error(), "hunter2")
	}
}

func TestTwoRemotesMayNotShareAName(t *testing.T) {
	_, err := planOf(t, "https://one.example/a/b acme/api\nhttps://two.example/a/b Acme/API")
	require.ErrorContains(t, err, "would both be")
}

func TestTwoHostsUnderOneNameMayShareAnID(t *testing.T) {
	var sources []*source
	for created, path := range []string{"one/acme/api", "two/corp/web"} {
		r, err := parseRemote("https://git.example/" + path)
		require.NoError(t, err)
		listed := &listing{Repo: forge.Repo{ID: 1, Created: int64(created + 1)}}
		sources = append(sources, &source{dir: t.TempDir(), targets: []target{{name: path, remote: r, listed: listed}}})
	}
	targets := listTargets(sources)
	m := &Mirror{sources: sources, records: ledger{records: map[string]*record{}}}
	for range 2 {
		require.NoError(t, m.planOffline(targets))
		require.Len(t, m.plan.Load().targets, 2)
		require.Len(t, m.records.snapshot(), 2)
	}
}
