package gateway

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/wire"
	"github.com/spur-search/spur/test/tier"
)

// Shards store owners' ids with their locations, and may still have those of an owner that is gone.
func TestAnOwnerThatGetsAnothersIDGetsNoneOfItsFiles(t *testing.T) {
	tier.Integration(t)
	c := startKeeping(t, 2*time.Second)
	c.startNode()
	add := func(repo, settings string) {
		c.ok(root, "PUT repos/"+repo, settings)
		c.ok(root, "POST push?wait=true", `{"repo": "`+repo+`", "commit": "1", "full": true, "files": 1}`+"\n"+`{"path": "a", "content": "needle"}`)
	}
	idOf := func(owner string) uint32 {
		begun, err := c.cfg.Catalog.Begin(t.Context(), &wire.BeginRequest{Credentials: &wire.Credentials{Admin: true}, Query: "org:" + owner})
		require.NoError(t, err)
		return begun.View.Names[0]
	}
	status := func() *wire.ClusterStatus {
		status, err := c.cfg.Catalog.Status(t.Context(), &wire.Empty{})
		require.NoError(t, err)
		return status
	}
	const public, private = `{"public": true}`, `{"readers": ["user:ann"]}`
	for repo, settings := range map[string]string{"old/deleted": public, "old/deleted-private": private, "old/moved": public, "old/moved-private": private} {
		add(repo, settings)
	}
	id := idOf("old")
	c.ok(root, "POST push", `{"repo": "old/deleted", "commit": "2", "full": true, "files": 1}`+"\n"+`{"path": "pending", "content": "needle"}`)
	c.ok(root, "DELETE repos/old/deleted", "")
	c.ok(root, "DELETE repos/old/deleted-private", "")
	c.ok(root, "PATCH repos/old/moved", `{"name": "heir/moved"}`)
	c.ok(root, "PATCH repos/old/moved-private", `{"name": "heir/moved-private"}`)
	for range 2 {
		head := status().Head
		c.eventually(func() bool { return status().SnapshotHorizon >= head })
	}
	add("new/public", public)
	add("new/private", private)
	require.Equal(t, id, idOf("new"))

	for token, each := range map[string]int{"": 1, c.token("ann"): 2, root: 2} {
		for query, want := range map[string]string{
			"needle": fmt.Sprintf("heir %d, new %d, ", each, each), "org:new": fmt.Sprintf("new %d, ", each), "-org:new": fmt.Sprintf("heir %d, ", each), "org:old": "",
		} {
			count := as[api.CountResponse](c, c.ok(token, "POST count", `{"query": "`+query+`", "by": "org", "timeout_ms": 10000}`))
			slices.SortFunc(count.Groups, func(a, b api.Group) int { return strings.Compare(a.Name, b.Name) })
			got := ""
			for _, group := range count.Groups {
				got += fmt.Sprintf("%s %d, ", group.Name, group.Files)
			}
			require.Equal(t, want, got, query)
		}
	}
}
