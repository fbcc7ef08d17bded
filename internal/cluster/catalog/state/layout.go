package state

import (
	"google.golang.org/protobuf/proto"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/wire"
)

// Map returns where shards are. It never changes; a new one replaces it.
func (v *View) Map() *wire.Map { return v.layout }

func nodeKey(name string) key { return in(tableNode).text(name) }

func placementKey(shard uint32) key { return in(tablePlacement).id(shard) }

func (r *rows) loadLayout(meta *wire.Meta) *wire.Map {
	layout := &wire.Map{Cluster: meta.Cluster, Epoch: meta.MapEpoch}
	for _, value := range r.under(in(tableNode)) {
		node := &wire.Node{}
		r.decode(value, node)
		layout.Nodes = append(layout.Nodes, node)
	}
	for _, value := range r.under(in(tablePlacement)) {
		placement := &wire.Placement{}
		r.decode(value, placement)
		layout.Placements = append(layout.Placements, placement)
	}
	if len(layout.Placements) < meta.Cluster.Live().Len() {
		layout.Placements = nil // The first placement may take several entries, and counts only once it is whole.
	}
	return layout
}

// Dealt returns how many shards have been given replicas. They are the lowest ones.
func (v *View) Dealt() (shards int) {
	for range v.under(in(tablePlacement)) {
		shards++
	}
	return shards
}

func (t *txn) changeLayout() {
	t.meta.MapEpoch = t.meta.Epoch
	t.layout = t.loadLayout(t.meta)
}

// place records the leader's decisions about nodes and replicas.
func (t *txn) place() {
	b := t.batch
	for _, node := range b.Nodes {
		// Only commands change these two. A machine's new processes take them over.
		node.Draining, node.Speed = false, 0
		for _, known := range t.layout.Nodes {
			if known.Machine == node.Machine {
				node.Draining, node.Speed = node.Draining || known.Draining, max(node.Speed, known.Speed)
			}
		}
		t.put(nodeKey(node.Name), node)
	}
	for _, placement := range b.Placements {
		t.put(placementKey(placement.Shard), placement)
	}
	for _, name := range b.ForgetNodes {
		t.delete(nodeKey(name))
	}
	if len(b.Nodes)+len(b.Placements)+len(b.ForgetNodes) > 0 {
		t.changeLayout()
	}
}

// forgetPlacement empties the map, but for drained processes, which must stay drained if they still run.
func (t *txn) forgetPlacement() {
	t.forgetRooms()
	for k := range t.under(in(tablePlacement)) {
		t.delete(in(tablePlacement).raw(k))
	}
	for _, node := range t.layout.Nodes {
		if !node.Draining {
			t.delete(nodeKey(node.Name))
		}
	}
}

func (t *txn) drain(c *wire.Drain) *api.Error {
	found := false
	for _, node := range t.layout.Nodes {
		if node.Machine == c.Machine {
			found = true
			changed := proto.CloneOf(node)
			changed.Draining = c.Draining
			t.put(nodeKey(node.Name), changed)
		}
	}
	if !found {
		return api.Errorf(api.CodeNotFound, "The status lists the machines.", "no machine %s", c.Machine)
	}
	t.changeLayout()
	return nil
}
