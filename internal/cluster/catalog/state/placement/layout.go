package placement

import (
	"google.golang.org/protobuf/proto"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/cluster/catalog/state/fold"
	"github.com/spur-search/spur/internal/cluster/catalog/state/rows"
	"github.com/spur-search/spur/internal/wire"
)

// Map returns where shards are. It never changes; a new one replaces it.
func (v *View) Map() *wire.Map { return v.layout }

func nodeKey(name string) rows.Key { return rows.In(rows.TableNode).Text(name) }

func placementKey(shard uint32) rows.Key { return rows.In(rows.TablePlacement).ID(shard) }

// Load builds the map from the stored rows.
func Load(r *rows.Reader, meta *wire.Meta) *wire.Map {
	layout := &wire.Map{Cluster: meta.Cluster, Epoch: meta.MapEpoch}
	for _, value := range r.Under(rows.In(rows.TableNode)) {
		node := &wire.Node{}
		r.Decode(value, node)
		layout.Nodes = append(layout.Nodes, node)
	}
	for _, value := range r.Under(rows.In(rows.TablePlacement)) {
		placement := &wire.Placement{}
		r.Decode(value, placement)
		layout.Placements = append(layout.Placements, placement)
	}
	if len(layout.Placements) < meta.Cluster.Live().Len() {
		layout.Placements = nil // The first placement may take several entries, and counts only once it is whole.
	}
	return layout
}

// Dealt returns how many shards have been given replicas. Shards get their first replicas in the order of their
// numbers.
func (v *View) Dealt() (shards int) {
	for range v.rows.Under(rows.In(rows.TablePlacement)) {
		shards++
	}
	return shards
}

// Reload starts a new map at this epoch, from the rows and the cluster's shape as they now are.
func (t *Txn) Reload() {
	t.meta.MapEpoch = t.meta.Epoch
	t.layout = Load(&t.rows.Reader, t.meta)
}

// Record records the leader's decisions about nodes and replicas.
func (t *Txn) Record() {
	b := t.entry.Batch
	for _, node := range b.Nodes {
		// Only commands change these two. A machine's new processes take them over.
		node.Draining, node.Speed = false, 0
		for _, known := range t.layout.Nodes {
			if known.Machine == node.Machine {
				node.Draining, node.Speed = node.Draining || known.Draining, max(node.Speed, known.Speed)
			}
		}
		t.rows.Put(nodeKey(node.Name), node)
	}
	for _, placement := range b.Placements {
		t.rows.Put(placementKey(placement.Shard), placement)
	}
	for _, name := range b.ForgetNodes {
		t.rows.Delete(nodeKey(name))
	}
	if len(b.Nodes)+len(b.Placements)+len(b.ForgetNodes) > 0 {
		t.Reload()
	}
}

// forgetPlacement empties the map, but for drained processes, which must stay drained if they still run.
func (t *Txn) forgetPlacement() {
	t.forgetRooms()
	for k := range t.rows.Under(rows.In(rows.TablePlacement)) {
		t.rows.Delete(rows.In(rows.TablePlacement).Raw(k))
	}
	for _, node := range t.layout.Nodes {
		if !node.Draining {
			t.rows.Delete(nodeKey(node.Name))
		}
	}
}

// HoldMoves begins, renews or ends a restart's hold.
func (t *Txn) HoldMoves(c *wire.HoldMoves) *api.Error {
	if !t.meta.HasFormat(8) {
		return fold.ErrUnknownCommand()
	}
	t.meta.MovesHeldUntilMs, t.meta.Restarting = t.meta.LogTimeMs()+int64(c.ForMs), c.Hosts
	return nil
}

// Drain marks all processes of a machine as draining, or clears the mark.
func (t *Txn) Drain(c *wire.Drain) *api.Error {
	found := false
	for _, node := range t.layout.Nodes {
		if node.Machine == c.Machine {
			found = true
			changed := proto.CloneOf(node)
			changed.Draining = c.Draining
			t.rows.Put(nodeKey(node.Name), changed)
		}
	}
	if !found {
		return api.Errorf(api.CodeNotFound, "The status lists the machines.", "no machine %s", c.Machine)
	}
	t.Reload()
	return nil
}

// FollowRecovery starts a new map if the entry begins a generation, since the map names the history too.
func (t *Txn) FollowRecovery() {
	generation := t.entry.Batch.Generation
	if generation == nil {
		return
	}
	if generation.PlacesAnew {
		t.forgetPlacement()
	}
	t.Reload()
}
