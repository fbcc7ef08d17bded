package repos

import (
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
	hasPatches := len(push.Push.Bundles) > 0
	if IsUpToRewrites(history, push.Commit) {
		history.HiddenFrom = 0
	} else if history.HiddenFrom == 0 && hasPatches {
		history.HiddenFrom = t.meta.Epoch
	}
	if !hasPatches {
		return
	}
	history.LastArrival = t.meta.Epoch
	row := &wire.PublishedPatches{TimeMs: t.entry.Batch.TimeMs}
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

// ArrivalTime returns the log's time of an epoch that published some of a history, in milliseconds, or 0 if that isn't known.
func ArrivalTime(r *rows.Reader, history uint32, epoch uint64) int64 {
	row := &wire.PublishedPatches{}
	for _, value := range r.Under(arrivalsOf(history).Epoch(epoch)) {
		r.Decode(value, row)
	}
	return row.TimeMs
}
