package gateway

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/wire"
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

// holdingBack is a catalog that can answer as it does to a new reader, while an earlier push is on its way.
type holdingBack struct {
	Catalog
	holds *atomic.Bool
}

func (h holdingBack) GetRepo(ctx context.Context, req *wire.GetRepoRequest) (*wire.GetRepoResponse, error) {
	found, err := h.Catalog.GetRepo(ctx, req)
	if err == nil && h.holds.Load() {
		found.Repo.Indexed, found.HeldBack = nil, true
	}
	return found, err
}

func TestAReaderWhoIsHeldBackIsToldSo(t *testing.T) {
	var holds atomic.Bool
	c, _, token := startFollowing(t, func(cfg *Config) { cfg.Catalog = holdingBack{cfg.Catalog, &holds} })
	holds.Store(true)
	for _, view := range viewsOfMain {
		for _, at := range []string{"", "&snapshot=" + c.snapshotFor(token)} {
			require.Contains(t, string(c.refused(api.CodeUnavailable, token, view+"repo=o/r"+at, "").body), "for its new readers")
		}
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
