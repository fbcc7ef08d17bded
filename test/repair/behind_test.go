//go:build linux

package repair

import (
	"context"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/test/harness"
)

// While it is down, the catalog thins the updates to those that its shard needs.
func TestAShardThatHeldTheLogFloorCatchesUp(t *testing.T) {
	t.Parallel()
	c := &cluster{t: t, flags: map[string][]string{}}
	c.setFlags("--checkpoint-every=1s")
	c.Fleet = harness.NewFleet(t, harness.Shape{
		Members: map[string]int{harness.Etcd: 1, harness.Catalog: 1, harness.Gateway: 1, harness.Shard: shards},
		Shards:  shards, Replicas: 1, Flags: c.flags,
	})
	c.admin = c.Members(harness.Gateway)[0].Admin
	c.Members(harness.Shard)[0].Kill()
	w := world{"o/first": files("first", 2, 0), "o/second": files("second", 2, 1), "o/both": files("both", 2)}
	for repo, list := range w {
		c.pushFull(repo, "c1", list)
	}

	catalog := c.Members(harness.Catalog)[0]
	epoch := func(ctx context.Context, mark string) (float64, error) {
		return catalog.Metric(ctx, fmt.Sprintf("spur_catalog_epoch{mark=%q}", mark))
	}
	pushed, err := epoch(t.Context(), "head")
	require.NoError(t, err)
	c.Await("the object horizon to pass the pushes", func(ctx context.Context) error {
		horizon, err := epoch(ctx, "object_horizon")
		if err == nil && horizon <= pushed {
			err = fmt.Errorf("it is at %v of %v", horizon, pushed)
		}
		return err
	})
	floor, err := epoch(t.Context(), "log_floor")
	require.NoError(t, err)
	require.Less(t, floor, pushed)

	c.StartAll()
	c.requireAll(w)
	c.wipe(c.Members(harness.Shard)...)
	c.requireAll(w)
}
