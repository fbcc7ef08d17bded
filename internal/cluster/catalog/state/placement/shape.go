package placement

import (
	"cmp"

	"google.golang.org/protobuf/proto"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/cluster/topology"
	"github.com/spur-search/spur/internal/wire"
)

// SetShape changes the number of replicas, the target for splits, or both. The leader works towards them.
func (t *Txn) SetShape(c *wire.SetShape) *api.Error {
	if err := cmp.Or(t.checkReplicas(c.Replicas), t.checkShards(c.Shards)); err != nil {
		return err
	}
	cluster := t.meta.Cluster
	cluster.Replicas, cluster.Resized = cmp.Or(c.Replicas, cluster.Replicas), true
	if c.Shards != 0 && c.Shards != cluster.Target() {
		cluster.Growth = &wire.Growth{Target: c.Shards, AskedMs: t.entry.Batch.TimeMs, From: cluster.Splits.GetRetired()}
	}
	t.Reload()
	return nil
}

func (t *Txn) checkReplicas(replicas uint32) *api.Error {
	zones := topology.ZonesOf(t.layout.Nodes)
	switch wanted := int(replicas); {
	case wanted > zones.Machines():
		return api.Errorf(api.CodeInvalidRequest, "Add machines first. Those that are drained don't count.",
			"%d replicas need as many machines, and the cluster has %d", wanted, zones.Machines())
	case wanted > zones.Room(wanted):
		return api.Errorf(api.CodeInvalidRequest, "Add machines to the smaller zones first. Those that are drained don't count.",
			"a zone may hold only %d of %d replicas, so the cluster's machines can take only %d", zones.Most(wanted), wanted, zones.Room(wanted))
	}
	return nil
}

func (t *Txn) checkShards(shards uint32) *api.Error {
	least := t.meta.Cluster.GetShards() + t.meta.Cluster.GetSplits().GetBegun()
	if shards != 0 && shards < least {
		return api.Errorf(api.CodeInvalidRequest, "To use fewer machines, drain some: the others take their shards.",
			"shards are never joined, and the cluster has %d, counting the splits that have begun", least)
	}
	return nil
}

// SetSpeeds replaces all that were measured before.
func (t *Txn) SetSpeeds(c *wire.SetSpeeds) {
	for _, node := range t.layout.Nodes {
		changed := proto.CloneOf(node)
		changed.Speed = c.ByMachine[node.Machine]
		t.rows.Put(nodeKey(node.Name), changed)
	}
	t.Reload()
}
