package gateway

import (
	"context"
	"fmt"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/cluster/searcher"
	"github.com/spur-search/spur/internal/wire"
)

func TestTheDefaultBranchHasTheNameOfItsCommitAtTheSnapshot(t *testing.T) {
	c := start(t)
	c.pushAs(root, api.PushHeader{Repo: "o/r", Branch: "main", Commit: "c1", Full: true}, `{"path": "a", "content": "main"}`)
	before := c.snapshotFor(root)
	c.pushAs(root, api.PushHeader{Repo: "o/r", Branch: "dev", Commit: "c2", Full: true}, `{"path": "a", "content": "dev"}`)
	require.Equal(t, "main", as[api.RefList](c, c.ok(root, "GET refs?repo=o/r&snapshot="+before, "")).Branch)
	require.Equal(t, "dev", c.refsSeenBy(root).Branch)
}

// interruptedCatalog runs a step before each search begins.
type interruptedCatalog struct {
	searcher.Catalog
	steps chan func()
}

func (c *interruptedCatalog) Begin(ctx context.Context, req *wire.BeginRequest) (*wire.BeginResponse, error) {
	select {
	case step := <-c.steps:
		step()
	default:
	}
	return c.Catalog.Begin(ctx, req)
}

func TestARenameChangesNoClick(t *testing.T) {
	catalog := &interruptedCatalog{steps: make(chan func(), 1)}
	c, _, token := startFollowing(t, func(cfg *Config) {
		s := cfg.Searcher.(*searcher.Searcher)
		catalog.Catalog, s.Catalog = s.Catalog, catalog
	})
	c.pushTexts(dev, "d1", "go.mod", "module example.com/o/r\n", "main.go", callsMain, "cli/moved.go", "package cli\nfunc Main() {}\n")
	before := c.snapshotFor(token)

	var renamed sync.WaitGroup
	renamed.Add(1)
	catalog.steps <- func() {
		defer renamed.Done()
		c.call(root, "PATCH repos/o/r", `{"name": "p/new"}`)
	}
	require.Equal(t, []string{dev + "@d1/cli/moved.go:2"}, placesOf(c.click(token, onMain+dev)))
	renamed.Wait()

	after := c.click(token, onMain+"p/new:refs/heads/dev&snapshot="+before)
	require.Equal(t, []string{"p/new:refs/heads/dev@d1/cli/moved.go:2"}, placesOf(after))
	require.True(t, after.Sure)
}

func (c *cluster) groupsOf(query, by string, limit int) string {
	count := as[api.CountResponse](c, c.ok(root, "POST count", jsonOf(api.CountRequest{Query: query, By: by, Limit: limit, TimeoutMS: api.MaxTimeoutMS})))
	var groups []string
	for _, group := range count.Groups {
		groups = append(groups, fmt.Sprint(group.Name, "=", group.Files))
	}
	return fmt.Sprint(groups, count.PartialReasons)
}

func TestCountsWithRefsLeaveNoGroupOut(t *testing.T) {
	c := start(t)
	c.pushTexts("o/a", "c1", "f", "clean")
	c.pushTexts("o/b", "c1", "f", "needle")
	c.pushAs(root, api.PushHeader{Repo: "O/c", Branch: "trunk", Commit: "c1", Full: true}, `{"path": "f", "content": "clean"}`)
	c.pushTexts("p/d", "c1", "f", "clean")
	c.ok(root, "PUT repos/o/empty", `{}`)
	require.Equal(t, "[o/b=1 O/c=0 o/a=0 p/d=0] []", c.groupsOf("needle ref:HEAD", api.ByRef, 4))
	require.Equal(t, "[o/b=1 O/c=0 o/a=0] []", c.groupsOf("needle ref:* org:O", api.ByRef, 4))
	require.Equal(t, "[o/b=1 p/d=0] []", c.groupsOf("needle ref:* -ref:trunk -repo:o/a", api.ByRef, 4))
	require.Equal(t, "[o/b=1 o/a=0] [groups]", c.groupsOf("needle ref:HEAD", api.ByRef, 2))

	for i := range 3 {
		c.pushTexts(fmt.Sprint("o/a:refs/tags/v", i), "c1", "f", "needle")
	}
	require.Equal(t, "[o/a=3 o/b=1] []", c.groupsOf("needle ref:*", api.ByRepo, 2))
}
