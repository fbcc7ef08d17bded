package readerlists

import (
	"github.com/spur-search/spur/internal/cluster/catalog/state/rows"
	"github.com/spur-search/spur/internal/wire"
)

// DropUnusedAtOnce drops a list that unlist has just left without a use, as formats 1 to 3 did.
func (t *Txn) DropUnusedAtOnce(k rows.Key) {
	id, list := rows.ReadID(k[1:]), &wire.ReaderList{}
	if unused := rows.In(rows.TableUnusedList).ID(id); t.rows.Get(unused, list) {
		t.rows.Delete(unused)
		t.dropList(id, list)
	}
}
