package wire

import (
	"bytes"
	"cmp"
)

// Compare orders patches by epoch, by history, and then by key, which follows the mainline.
func (a *Arrival) Compare(b *Arrival) int { return a.compareTo(b.GetEpoch(), b.GetRepo(), b.GetKey()) }

func (a *Arrival) compareTo(epoch uint64, repo uint32, key []byte) int {
	return cmp.Or(cmp.Compare(a.GetEpoch(), epoch), cmp.Compare(a.GetRepo(), repo), bytes.Compare(a.GetKey(), key))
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

// Has reports whether a patch is in the range. It asks for the key only if the epoch doesn't decide.
func (r *Arrivals) Has(epoch uint64, history uint32, key func() []byte) bool {
	after, through := r.GetRead().Of(history), r.GetThrough()
	if epoch != after.GetEpoch() && epoch != through.GetEpoch() {
		return after.GetEpoch() < epoch && epoch < through.GetEpoch()
	}
	own := key()
	return after.compareTo(epoch, history, own) < 0 && through.compareTo(epoch, history, own) >= 0
}
