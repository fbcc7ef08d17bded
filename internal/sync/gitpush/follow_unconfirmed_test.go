package gitpush

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/client"
	"github.com/spur-search/spur/internal/sync/pushtest"
	"github.com/spur-search/spur/test/harness"
	"github.com/spur-search/spur/test/tier"
)

func TestAFollowerMarksAPrivateCloneWhoseLastPushLeftNoMark(t *testing.T) {
	tier.Integration(t)
	t.Parallel()
	cluster := harness.Up(t, "--shards=1", "--nodes=1", "--replicas=1")
	admin, err := client.New(client.Config{Server: cluster.URL, Token: cluster.AdminToken})
	require.NoError(t, err)
	clone := pushtest.Init(t, filepath.Join(t.TempDir(), "o/r"))
	clone.Git("remote", "add", "origin", t.TempDir())
	commit := clone.Commit(pushtest.Files{"a": "unpushed\n"})
	f := runFollower(t, &pushtest.Server{Client: admin}, clone.Path)
	// This leaves it as a push before the end of an upgrade does.
	require.NoError(t, admin.PatchRepo(t.Context(), "o/r", api.RepoPatch{Confirm: commit}))

	f.advance(compareEvery)
	f.lookAndWait(t)
	repo, err := admin.Repo(t.Context(), "o/r")
	require.NoError(t, err)
	require.True(t, repo.Unconfirmed)

	f.advance(compareEvery)
	f.compare(t.Context())
	require.Empty(t, f.changed(t.Context()), "it isn't pushed again for nothing")
}
