package state

import (
	"errors"

	"github.com/spur-search/spur/internal/base/release"
	"github.com/spur-search/spur/internal/cluster/catalog/state/rows"
	"github.com/spur-search/spur/internal/wire"
)

// Pebble checks each block that it reads, but not that it has all its blocks. If the end of its
// manifest or a whole log file is lost, it opens with a run of entries missing from the middle of
// its history, and a revocation may be among them.
//
// To detect such a hole, each entry writes a row for its own epoch and deletes the row of the
// entry before. So a whole database has exactly one of these rows. A hole leaves a second, since
// the entry that should have deleted it is missing. A hole that reaches back to the first entry
// shows in another way: a row that only the first entry writes is absent.

var trailStart = trailKey(0)

var errHole = errors.New("some of the entries that it has applied are missing from it")

func trailKey(epoch uint64) rows.Key { return rows.In(rows.TableTrail).Epoch(epoch) }

func (t *txn) extendTrail() {
	if !hasTrail(t.entry.Before) {
		t.rows.Set(trailStart, nil)
	} else {
		t.rows.Delete(trailKey(t.entry.Before.Epoch))
	}
	t.rows.Set(trailKey(t.meta.Epoch), nil)
}

// proveWhole returns the database's position, if it holds every entry up to there.
func proveWhole(r *rows.Reader) (*wire.Meta, error) {
	meta := &wire.Meta{}
	var whole bool
	switch found := r.Get(metaKey, meta); {
	case !found:
		whole = r.HoldsOnly(nil, nil)
	case isTooNew(meta.Format):
		return nil, release.TooNew("the catalog's database", int(meta.Format), Format)
	case !hasTrail(meta):
		whole = holdsUpdates(r, meta) && r.HoldsOnly(rows.In(rows.TableTrail), rows.In(rows.TableTrail).End())
	default:
		whole = r.HoldsOnly(rows.In(rows.TableTrail), rows.In(rows.TableTrail).End(), trailStart, trailKey(meta.Epoch))
	}
	if !whole {
		r.Check(errHole)
	}
	return meta, r.Err()
}
