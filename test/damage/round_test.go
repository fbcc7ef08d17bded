//go:build linux && stress

package damage

import (
	"os"
	"slices"

	"github.com/stretchr/testify/require"

	"github.com/spur-search/spur/internal/lab/checker/oracle"
	"github.com/spur-search/spur/test/harness"
)

// round spares one copy of everything, damages the others three times over, and returns the damages.
//
// The copy is either one side, which is a shard process and a catalog, or the object store. Damage may
// lie unnoticed in a cache, so a round ends by wiping them all. That also proves that the store is whole
// again, and so every round begins with copies that are known to be good.
func (c *campaign) round(number int, sparesStore bool) (damages []*damage) {
	side := []*harness.Member{oracle.Pick(c.random, c.Members(harness.Shard)...), oracle.Pick(c.random, c.Members(harness.Catalog)...)}
	caches := c.Members(harness.Catalog, harness.Shard)
	plan := plan{caches: caches}
	if sparesStore {
		c.note("round %d spares the store", number)
	} else {
		c.note("round %d spares %s and %s", number, side[0].Name, side[1].Name)
		plan.survivor = side[0]
		plan.caches = slices.DeleteFunc(slices.Clone(caches), func(m *harness.Member) bool { return slices.Contains(side, m) })
	}
	for _, i := range c.random.Perm(len(states)) {
		damages = append(damages, c.volley(plan, states[i])...)
	}
	if plan.survivor != nil {
		c.awaitRepair()
	}
	noteComplaints(damages, inStore)

	c.note("kill %s and %s, so that damaged processes answer alone", side[0].Name, side[1].Name)
	for _, m := range side {
		m.Kill()
	}
	c.awaitAnswers()
	c.misplaceGateway()

	c.note("wipe every cache, so that the store is the only copy")
	// The gateway keeps its newest objects in memory.
	for _, m := range c.Members(harness.Catalog, harness.Shard, harness.Gateway) {
		if !slices.Contains(side, m) {
			m.Kill()
		}
	}
	for _, m := range caches {
		require.NoError(c, os.RemoveAll(m.Dir))
	}
	c.StartAll()
	c.awaitWhole()
	c.run("verify", "--server", c.admin.URL)
	return damages
}

// lastRound damages the store of a cluster that is idle, and so rewrites little unless it repairs. Then
// it loses etcd along with every cache, which also puts the log's archive to use.
func (c *campaign) lastRound() (damages []*damage) {
	c.note("the last round is idle, and spares every cache")
	oldEtcd := c.Members(harness.Etcd)[0].Backup()
	objects, sleeping := c.objectsOfIndexedPushes()
	c.AwaitHealthy()
	if !*onlyCaches {
		damages = c.damageObjects(objects, sleeping, false)
	}
	c.awaitRepair()
	noteComplaints(damages, inStore)

	c.requireRefusesOldLog(oldEtcd)

	c.note("wipe etcd and every cache, and recover before the archive's last object has landed")
	c.KillAll()
	c.wipe(harness.Etcd, harness.Catalog, harness.Shard)
	land := c.holdBackNewestArchived()
	// What may be lost is younger than the wait for repair, in which nothing that matters was written.
	c.run("recover", "--data", c.TempDir(), "--store", c.store, "--accept-loss")
	land()
	c.StartAll()
	c.awaitWhole()
	c.run("verify", "--server", c.admin.URL)
	for _, s := range c.sleepers {
		c.wake(s)
	}
	return damages
}

func (c *campaign) run(args ...string) {
	output := harness.Run(c, c.AdminToken, args...)
	require.Zero(c, output.ExitCode, "spur %s: %s%s", args[0], output.Stdout, output.Stderr)
}
