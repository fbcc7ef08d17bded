//go:build integration

package upgrade_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/client"
	"github.com/spur-search/spur/test/harness"
)

// A hook or a sync may be upgraded before the gateway that it pushes to, which knows no "key".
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
