package wire

import (
	"bytes"
	"cmp"

	"github.com/spur-search/spur/internal/base/patch"
)

// Compare orders patches by epoch, by history, and then by key, which follows the mainline.
func (a *Arrival) Compare(b *Arrival) int {
	return cmp.Or(cmp.Compare(a.GetEpoch(), b.GetEpoch()), cmp.Compare(a.GetRepo(), b.GetRepo()), bytes.Compare(a.GetKey(), b.GetKey()))
}

// EndOf returns the place after all patches of an epoch.
func EndOf(epoch uint64) *Arrival { return &Arrival{Epoch: epoch + 1} }

// In returns a place that divides one history's patches as a does, and has no other history's key.
func (a *Arrival) In(history uint32) *Arrival {
	switch {
	case history > a.GetRepo():
		return &Arrival{Epoch: a.GetEpoch()}
	case history < a.GetRepo():
		return EndOf(a.GetEpoch())
	}
	return a
}

// Of returns how far a history has been read.
func (p *WatchPlace) Of(history uint32) *Arrival {
	if own, isBehind := p.GetBehind()[history]; isBehind {
		return own
	}
	return p.GetAfter()
}

// FirstEpoch returns the earliest at which an unread patch may have arrived.
func (p *WatchPlace) FirstEpoch() uint64 {
	first := p.GetAfter().GetEpoch()
	for _, own := range p.GetBehind() {
		first = min(first, own.GetEpoch())
	}
	return first
}

// Past returns the place at which every history has been read through a patch, or as far as it had been.
func (p *WatchPlace) Past(at *Arrival) *WatchPlace {
	if at.Compare(p.GetAfter()) >= 0 {
		return &WatchPlace{After: at}
	}
	next := &WatchPlace{After: p.GetAfter(), Behind: map[uint32]*Arrival{}}
	for history, own := range p.GetBehind() {
		if own.Compare(at) < 0 {
			own = at.In(history)
		}
		next.Behind[history] = own
	}
	return next
}

// ArrivalOf returns the place of a patch whose location was published at an epoch. A patch that has been handed on keeps its first.
func ArrivalOf(published uint64, history uint32, key []byte) *Arrival {
	record := patch.RecordOf(key)
	return &Arrival{Epoch: record.Arrival(published), Repo: history, Key: record.Origin().Key(patch.Path(key))}
}

// Has reports whether a patch is in the range. It doesn't ask for the key of one whose location was published before the range.
func (r *Arrivals) Has(published uint64, history uint32, key func() []byte) bool {
	after, through := r.GetRead().Of(history), r.GetThrough()
	if published < after.GetEpoch() {
		return false
	}
	own := key()
	record := patch.RecordOf(own)
	if record.OnlyRepeats() && r.SkipsRepeatsOf(record) {
		return false
	}
	if epoch := record.Arrival(published); epoch != after.GetEpoch() && epoch != through.GetEpoch() {
		return after.GetEpoch() < epoch && epoch < through.GetEpoch()
	}
	at := ArrivalOf(published, history, own)
	return after.Compare(at) < 0 && through.Compare(at) >= 0
}

// SkipsRepeatsOf reports whether the lines that a merge's patch repeats give no event.
func (r *Arrivals) SkipsRepeatsOf(record patch.Record) bool {
	return r.SkipsRepeatsFrom != nil && uint32(record.Repeats) >= max(1, *r.SkipsRepeatsFrom)
}

// Between returns a range that leaves out the same repeats.
func (r *Arrivals) Between(read *WatchPlace, through *Arrival) *Arrivals {
	return &Arrivals{Read: read, Through: through, SkipsRepeatsFrom: r.SkipsRepeatsFrom}
}
