package repos

import (
	"bytes"
	"encoding/binary"

	"github.com/spur-search/spur/internal/base/patch"
	"github.com/spur-search/spur/internal/cluster/catalog/state/rows"
	"github.com/spur-search/spur/internal/wire"
)

// A patch arrives at the epoch that publishes its push. Its key has only that push's number, since the epoch isn't known as it is
// written. So TableArrival has a row for each push to a history, from which a later push learns what to hand on, and a feed its dates.

func arrivalsOf(history uint32) rows.Key { return rows.In(rows.TableArrival).ID(history) }

// NoteArrival follows the publishing of any push, and does nothing unless that is a history's. The caller saves the history.
func (t *Txn) NoteArrival(history *wire.Repo, push *wire.PushRow) {
	if !wire.IsHistory(history.Id) || !t.meta.HasFormat(patch.RecordFormat) {
		return
	}
	hasPatches, wasHidden := len(push.Push.Bundles) > 0, history.HiddenFrom != 0
	if IsUpToRewrites(history, push.Commit) {
		history.HiddenFrom = 0
	} else if !wasHidden && hasPatches {
		history.HiddenFrom = t.meta.Epoch
	}
	if hasPatches {
		history.LastArrival = t.meta.Epoch
	} else if !wasHidden {
		return
	}
	row := &wire.PublishedPatches{TimeMs: t.entry.Batch.TimeMs, Hidden: history.HiddenFrom != 0}
	if push.Commit.History.GetHasRecords() || push.Push.Refill {
		row.Push = push.Commit.Number
	}
	t.rows.Put(arrivalsOf(history.Id).Epoch(t.meta.Epoch).Epoch(push.Commit.Number), row) // One entry may publish several.
}

func (t *Txn) forgetArrivals(history uint32) {
	var all []rows.Key
	for rest := range t.rows.Under(arrivalsOf(history)) {
		all = append(all, arrivalsOf(history).Raw(rest))
	}
	for _, k := range all {
		t.rows.Delete(k)
	}
}

// Arrivals returns wire.GetRepoResponse's. recordsFrom is wire.Meta's.
func (v *View) Arrivals(history uint32, recordsFrom uint64) map[uint64]uint64 {
	epochs := map[uint64]uint64{0: recordsFrom}
	for rest, value := range v.rows.Under(arrivalsOf(history)) {
		row := &wire.PublishedPatches{}
		v.rows.Decode(value, row)
		epochs[row.Push] = binary.BigEndian.Uint64(rest)
	}
	return epochs
}

// ArrivalTime returns the log's time at which the patches that an epoch published became searchable, in milliseconds, or 0 if that isn't known.
func ArrivalTime(r *rows.Reader, history uint32, epoch uint64) int64 {
	first, isFirst := arrivalsOf(history).Epoch(epoch), true
	for k, value := range r.Between(first, arrivalsOf(history).End()) {
		if isFirst && !bytes.HasPrefix(k, first) {
			break
		}
		row := &wire.PublishedPatches{}
		if r.Decode(value, row); !row.Hidden {
			return row.TimeMs
		}
		isFirst = false
	}
	return 0
}
