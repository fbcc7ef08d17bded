package damage

import (
	"github.com/spur-search/spur/internal/cluster/catalog/state/rows"
	"github.com/spur-search/spur/internal/wire"
)

// Undate takes back the fields that format 4 added.
func (t *Txn) Undate() {
	for k, value := range t.rows.Written(rows.TableDamage) {
		row := &wire.Damage{}
		t.rows.Decode(value, row)
		row.MarkedEpoch, row.FirstLost = 0, 0
		t.rows.Put(k, row)
	}
}

// AcceptBeforeFormat4 is AcceptWhileDamaged for formats 1 to 3, in which a push of changes altered only the tree.
func (t *Txn) AcceptBeforeFormat4(push *wire.Push, replaces bool) {
	switch {
	case !t.NeedsFullPush(push.Repo):
	case replaces:
		row := t.Row(push.Repo)
		row.HealingPush = push.Seq
		t.rows.Put(damageKey(push.Repo), row)
	default:
		push.Bundles, push.Shards, push.Bytes = nil, nil, 0
	}
}
