//go:build integration

package upgrade_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/client"
	"github.com/spur-search/spur/internal/sync/gitpush"
	"github.com/spur-search/spur/internal/sync/pushtest"
	"github.com/spur-search/spur/test/harness"
)

// A hook or a sync may be upgraded before the gateway that it pushes to.
func TestTodaysClientPushesToTheLastRelease(t *testing.T) {
	t.Parallel()
	c := harness.NewCluster(t)
	c.Binary = harness.LastBinary(t)
	c.Start()
	admin, err := client.New(client.Config{Server: c.URL, Token: c.AdminToken})
	require.NoError(t, err)
	pushed, err := admin.Push(t.Context(), client.Push{
		Header: api.PushHeader{Repo: "o/r", Commit: "c1", Full: true, Files: 1},
		Lines:  func(yield func(api.PushLine, error) bool) { yield(api.PushLine{Path: "a", Content: new("text")}, nil) },
		Wait:   true,
	})
	require.NoError(t, err)
	require.True(t, pushed.Searchable)
}

func TestTodaysClientPushesAPrivateCloneToTheLastRelease(t *testing.T) {
	t.Parallel()
	c := harness.NewCluster(t)
	c.Binary = harness.LastBinary(t)
	c.Start()
	admin, err := client.New(client.Config{Server: c.URL, Token: c.AdminToken})
	require.NoError(t, err)
	clone := pushtest.Init(t, t.TempDir())
	clone.Git("remote", "add", "origin", t.TempDir())
	commit := clone.Commit(pushtest.Files{"a": "text\n"})
	for range 2 { // The second finds it unchanged.
		source, err := gitpush.Open(clone.Path)
		require.NoError(t, err)
		pushed, err := gitpush.Push(t.Context(), admin, source, gitpush.Options{Wait: true})
		require.NoError(t, err)
		require.Equal(t, commit, pushed.Commit)
	}
}
