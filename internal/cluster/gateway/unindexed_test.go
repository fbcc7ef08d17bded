package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
)

var viewsOfMain = []string{"GET tree?", "GET tree?path=cli&", "GET file?path=main.go&", "GET outline?path=main.go&", "GET definitions?path=main.go&name=Main&"}

func (c *cluster) snapshotFor(token string) string {
	return as[api.SearchResponse](c, c.ok(token, "GET search?q=repo:no/such", "")).Snapshot
}

func TestAFirstPushOnItsWayIsNoEmptyRepository(t *testing.T) {
	c := startWithoutShards(t)
	c.eventually(func() bool {
		return c.call(root, "POST push", pushBody(api.PushHeader{Repo: "o/r", Commit: "c1", Full: true}, `{"path": "main.go", "content": "a"}`)).StatusCode == 200
	})
	for _, view := range viewsOfMain {
		require.Contains(t, string(c.refused(api.CodeUnavailable, root, view+"repo=o/r", "").body), "isn't indexed yet")
	}
}

func TestARefIsNotEmptyAtASnapshotBeforeItsFirstPush(t *testing.T) {
	c, _, token := startFollowing(t)
	before := "&snapshot=" + c.snapshotFor(token)
	c.pushTexts(dev, "d1", "main.go", callsMain, "cli/cli.go", "package cli\n")
	for _, view := range viewsOfMain {
		require.Contains(t, string(c.refused(api.CodeNotFound, token, view+"repo="+dev+before, "").body), "wasn't indexed yet")
	}
	c.ok(token, "GET file?path=main.go&or_latest=true&repo="+dev+before, "")
	c.ok(root, "PUT repos/o/empty", `{}`)
	require.Empty(t, as[api.Tree](c.cluster, c.ok(root, "GET tree?repo=o/empty", "")).Entries)
}
