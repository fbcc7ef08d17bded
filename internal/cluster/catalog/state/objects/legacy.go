package objects

import (
	"github.com/spur-search/spur/internal/cluster/catalog/state/rows"
)

// ReleaseAtFloor is Release as format 1 did it for bundles, once the log floor has passed this entry.
func (t *Txn) ReleaseAtFloor(object string) {
	t.rows.Later(rows.TableAtFloor, rows.ChoreRelease, holdsOn(object))
}
