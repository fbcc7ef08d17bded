package placement

import (
	"slices"

	"github.com/spur-search/spur/internal/wire"
)

// RecordBeforeFormat4 is Record for formats 1 to 3, which didn't drain the new processes of a drained machine.
func (t *Txn) RecordBeforeFormat4() {
	before := t.layout.Nodes
	t.Record()
	for _, node := range t.entry.Batch.Nodes {
		wasDrained := slices.ContainsFunc(before, func(known *wire.Node) bool {
			return known.Draining && known.Machine == node.Machine && known.Name == node.Name
		})
		if node.Draining && !wasDrained {
			node.Draining = false
			t.rows.Put(nodeKey(node.Name), node)
			t.Reload()
		}
	}
}
