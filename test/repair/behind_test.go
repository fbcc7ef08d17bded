//go:build linux && stress

package repair

import (
	"context"
	"errors"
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

	pushed := c.awaitPassing("object_horizon")
	floor, err := c.epoch(t.Context(), "log_floor")
	require.NoError(t, err)
	require.Less(t, floor, pushed)

	c.StartAll()
	c.requireAll(w)
	c.wipe(c.Members(harness.Shard)...)
	c.requireAll(w)
}

func TestTheLogIsTrimmedWhileAnUploaderCannotReachTheStore(t *testing.T) {
	t.Parallel()
	c := &cluster{t: t, flags: map[string][]string{}}
	c.setFlags("--checkpoint-every=1s")
	c.Fleet = harness.NewFleet(t, harness.Shape{
		Members: map[string]int{harness.Etcd: 1, harness.Catalog: 1, harness.Gateway: 1, harness.Shard: 2},
		Shards:  shards, Replicas: 2, Flags: c.flags,
	})
	c.admin = c.Members(harness.Gateway)[0].Admin
	var uploader *harness.Member
	c.Await("a process that uploads", func(ctx context.Context) error {
		for _, m := range c.Members(harness.Shard) {
			uploads, _ := m.Metric(ctx, "spur_shard_uploading_replicas")
			if uploads > 0 {
				uploader = m
				return nil
			}
		}
		return errors.New("there is none")
	})
	c.Cut(uploader.Name, harness.StoreName)
	w := world{"o/first": files("first", 2, 0), "o/second": files("second", 2, 1)}
	for repo, list := range w {
		c.pushFull(repo, "c1", list)
	}
	c.awaitPassing("log_floor")

	// The pushes have left the log, so they can only come from the twin's checkpoints.
	c.Heal()
	c.wipe(c.Members(harness.Shard)...)
	c.requireAll(w)
}

func (c *cluster) epoch(ctx context.Context, mark string) (float64, error) {
	return c.Members(harness.Catalog)[0].Metric(ctx, fmt.Sprintf("spur_catalog_epoch{mark=%q}", mark))
}

// awaitPassing waits until one of the log's marks has passed the present head, and returns that.
func (c *cluster) awaitPassing(mark string) (head float64) {
	head, err := c.epoch(c.t.Context(), "head")
	require.NoError(c.t, err)
	c.Await(mark+" to pass the pushes", func(ctx context.Context) error {
		reached, err := c.epoch(ctx, mark)
		if err == nil && reached <= head {
			err = fmt.Errorf("it is at %v of %v", reached, head)
		}
		return err
	})
	return head
}
