//go:build integration

package cli_test

import (
	"encoding/json"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/sync/pushtest"
)

func TestLinksFollowTheOrigin(t *testing.T) {
	t.Parallel()
	u := newUser(t)
	clone := pushtest.Init(t, t.TempDir())
	clone.Commit(files{"a.go": "needle\n"})
	clone.Git("remote", "add", "origin", "unset")
	linkWith := func(origin string) string {
		clone.Git("remote", "set-url", "origin", origin)
		u.must("push", "--repo=o/r", "--wait", clone.Path)
		return u.exportCSV("needle")[0][5]
	}
	require.Contains(t, linkWith("https://example.com/scm/old/r.git"), "example.com/projects/old/repos/r/browse/")
	require.Contains(t, linkWith("https://gitlab.example.com/new/r.git"), "gitlab.example.com/new/r/-/blob/")
	require.Empty(t, linkWith("git@github.com-work:new/r.git"))

	u.must("repo", "set", "o/r", "--web-url=https://github.example.com/new/r/blob/{commit}/{path}#L{line}")
	require.Contains(t, linkWith("https://mirror.example.com/new/r.git"), "github.example.com/new/r/blob/", "an admin's choice stays")

	// A sync records the host's id, and a push with --repo takes that off again.
	text, err := u.Admin.JSON(t.Context(), http.MethodGet, "/api/v1/repos/o/r", nil)
	require.NoError(t, err)
	var repo api.Repo
	require.NoError(t, json.Unmarshal(text, &repo))
	_, err = u.Admin.JSON(t.Context(), http.MethodPatch, "/api/v1/repos/o/r", api.RepoPatch{Origin: &api.Origin{Place: repo.Source, HostID: "7"}})
	require.NoError(t, err)
	clone.Commit(files{"b.go": "more\n"})
	require.Contains(t, linkWith("https://mirror.example.com/new/r.git"), "github.example.com/new/r/blob/", "it is still the same source")
}

func TestABadOriginChangesNothing(t *testing.T) {
	t.Parallel()
	s, good := newUser(t).site(t), api.Origin{Place: "host/o/r", HostID: "7"}
	_, err := s.admin.CreateRepo(t.Context(), "o/r", api.RepoSettings{Origin: &good})
	require.NoError(t, err)
	for _, patch := range []api.RepoPatch{
		{Origin: &api.Origin{Place: "here"}, Source: new("there")},
		{Origin: &api.Origin{HostID: "8"}},
		{Origin: &api.Origin{Place: "two\nlines"}},
		{Origin: &api.Origin{Place: "here", Sync: strings.Repeat("0", 65)}},
	} {
		err := s.admin.PatchRepo(t.Context(), "o/r", patch)
		require.True(t, api.HasCode(err, api.CodeInvalidRequest), "%+v: %v", patch.Origin, err)
	}
	repo, err := s.admin.Repo(t.Context(), "o/r")
	require.NoError(t, err)
	require.Equal(t, good, repo.Origin)
}
