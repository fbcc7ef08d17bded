//go:build linux && stress

package repair

import (
	"context"
	"crypto/rand"
	"fmt"
	"strings"
	"testing"

	"github.com/spur-search/spur/internal/lab/checker/contract"
	"github.com/spur-search/spur/test/harness"
)

// startLarge returns a cluster of one shard that is large enough to be copied, and has no checkpoint. Its store can be taken down.
func startLarge(t *testing.T) (*cluster, world) {
	t.Parallel()
	c := &cluster{t: t, flags: map[string][]string{}}
	c.setFlags("--checkpoint-every=1h")
	c.Fleet = harness.NewFleet(t, harness.Shape{
		Members: map[string]int{harness.Etcd: 1, harness.Catalog: 1, harness.Gateway: 1, harness.Shard: 2},
		Shards:  1, Replicas: 2, Flags: c.flags,
	})
	c.admin = c.Members(harness.Gateway)[0].Admin
	w := world{"o/large": largeFiles()}
	c.pushFull("o/large", "1", w["o/large"])
	c.AwaitHealthy()
	return c, w
}

// largeFiles returns 3.2 MB of new text.
func largeFiles() []contract.File {
	list := files(rand.Text(), 40, 0)
	for i := range list {
		list[i].Content += strings.Repeat(rand.Text()+"\n", 3000)
	}
	return list
}

// loseAllButReplicas leaves the shard processes' disks with the only content that can be read.
func (c *cluster) loseAllButReplicas() {
	c.restart(harness.Gateway)
	c.search(c.admin, "content:needle")
	c.Store.Down.Store(true)
}

// requireServesAlone waits until a process has copied a twin, and requires that it then answers for everything.
func (c *cluster) requireServesAlone(alone *harness.Member, w world) {
	c.awaitLog("copied a twin", alone)
	for _, m := range c.Members(harness.Shard) {
		if m != alone {
			m.Kill()
		}
	}
	c.requireAll(w)
}

func TestWipedReplicaIsCopiedFromItsTwinWithoutTheStore(t *testing.T) {
	c, w := startLarge(t)
	c.loseAllButReplicas()
	wiped := c.Members(harness.Shard)[0]
	c.wipe(wiped)
	c.requireServesAlone(wiped, w)
}

func TestThirdReplicaIsCopiedFromATwinWithoutTheStore(t *testing.T) {
	c, w := startLarge(t)
	third := c.Add(harness.Shard)
	third.Start()
	c.AwaitHealthy()
	c.loseAllButReplicas()
	c.Await("the resize to be taken", func(context.Context) error {
		if out := c.spur("resize", "--replicas", "3"); out.ExitCode != 0 {
			return fmt.Errorf("%+v", out)
		}
		return nil
	})
	c.requireServesAlone(third, w)
}

func TestReplicaThatMissedAnImportCopiesItsTwinOnceThatReturns(t *testing.T) {
	c, w := startLarge(t)
	late, twin := c.Members(harness.Shard)[0], c.Members(harness.Shard)[1]
	late.Kill()
	w["o/import"] = largeFiles()
	c.pushFull("o/import", "1", w["o/import"])
	c.requireAll(w)
	c.loseAllButReplicas()
	twin.Pause()
	late.Start()
	c.awaitLog("a replica is waiting to retry", late)
	twin.Resume()
	c.requireServesAlone(late, w)
}

func TestHalvesAreCutOutOfTheirParentWithoutTheStore(t *testing.T) {
	c, w := startLarge(t)
	c.loseAllButReplicas()
	c.Await("the resize to be taken", func(ctx context.Context) error { return c.admin.Resize(ctx, 2) })
	harness.AwaitShards(t, c.admin, 2)
	c.requireAll(w)

	c.Store.Down.Store(false)
	w["o/late"] = files("late", 5)
	c.pushFull("o/late", "1", w["o/late"])
	c.requireAll(w)
}
