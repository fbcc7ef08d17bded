package locations

import "slices"

// Holding is the part of some runs' prices that is for one owner's locations.
type Holding struct {
	// Files is for the events that began the locations.
	Files uint64
	// Passing is for tombstones, and for events that only filed a location anew. As many rows go with a merge, once the horizon has passed them.
	Passing uint64
}

// Holdings is by the owner's id.
type Holdings map[uint32]Holding

// Add adds others to h.
func (h Holdings) Add(others Holdings) {
	for owner, other := range others {
		h[owner] = Holding{h[owner].Files + other.Files, h[owner].Passing + other.Passing}
	}
}

// Holdings divides the runs' prices among the owners. It goes through all events of any run that it hasn't met before.
func (s Stack) Holdings() Holdings {
	all := Holdings{}
	for i, r := range s {
		// A merge of the older runs keeps what is live at their end, so a run's holdings never change.
		if r.holdings.Load() == nil {
			r.holdings.Store(new(addUpHoldings(r, s[:i])))
		}
		all.Add(*r.holdings.Load())
	}
	return all
}

func addUpHoldings(r *Run, older Stack) Holdings {
	prices := make([]uint32, r.Len())
	priceEvents(r, func(event, price int) { prices[event] += uint32(price) })
	holdings := Holdings{}
	for n, price := range prices {
		e := r.event(uint32(n))
		before := e.predecessor(older)
		owner := e.Owner()
		if e.Word() == 0 {
			owner = before.owner
		}
		held := holdings[owner]
		if e.Word() == 0 || before.word != 0 {
			held.Passing += uint64(price)
		} else {
			held.Files += uint64(price)
		}
		holdings[owner] = held
	}
	return holdings
}

// predecessor returns the location's event before e, or a zero row.
func (e Ref) predecessor(older Stack) eventRow {
	if int(e.n)+1 < e.run.Len() && e.run.events.At(e.n+1).isAtLocationOf(e.row) {
		return e.run.events.At(e.n + 1)
	}
	for _, r := range slices.Backward(older) {
		span, hasBlob := r.Span(e.Blob())
		if !hasBlob {
			continue
		}
		oldest, found := span.eventOf(e)
		if !found {
			continue
		}
		n := oldest.n
		for n > 0 && r.events.At(n-1).isAtLocationOf(oldest.row) {
			n--
		}
		return r.events.At(n)
	}
	return eventRow{}
}
