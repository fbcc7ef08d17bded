package fanout

import "github.com/spur-search/spur/internal/base/exp"

// roster is what one gateway makes of all, at one time. It never changes.
type roster struct {
	// gateways is in order of address, with nil for this one.
	gateways []*owner
	// inUse says for each that it is neither bypassed nor standing aside.
	inUse []bool
	// bypassed has the addresses of the other gateways that are bypassed.
	bypassed []string
	willing  []int
}

// ownerOf returns who asks a route, which is nil for this gateway, and any owner that is bypassed for it.
// This gateway keeps a route that seems lost, which would only come back from its owner.
func (r *roster) ownerOf(route *Route, patience Patience) (to, bypassed *owner) {
	if route == nil || route.seemsGone(patience) {
		return nil, nil
	}
	if exp.On(8) && len(r.willing) > 0 {
		n := len(r.willing)
		place := route.index * n / route.of
		home := r.willing[place]
		if r.inUse[home] {
			return r.gateways[home], nil
		}
		for turn := range n - 1 {
			if heir := r.willing[(place+1+(route.index/8+turn)%(n-1))%n]; r.inUse[heir] {
				return r.gateways[heir], r.gateways[home]
			}
		}
		return nil, r.gateways[home]
	}
	ranges := max(1, min(len(r.gateways), route.of/leastRange))
	home := route.index * ranges / route.of
	if r.inUse[home] {
		return r.gateways[home], nil
	}
	return r.heirOf(route, home, ranges), r.gateways[home]
}

// heirOf returns who asks a route whose owner is bypassed. The first so many gateways have ranges, and home is that owner's index.
// A gateway without a range takes the whole of it. Otherwise its routes are dealt out to the other owners.
//
// The gateways mostly agree on whom they bypass, so such a route still gets one packet for all of their searches. If each asked it directly,
// it would get one from each. A route has its own order of heirs, so those who disagree about one owner still agree about the routes of another.
func (r *roster) heirOf(route *Route, home, ranges int) *owner {
	if spares := len(r.gateways) - ranges; spares > 0 {
		if spare := ranges + home%spares; r.inUse[spare] {
			return r.gateways[spare]
		}
	}
	others := ranges - 1
	run := 1
	if exp.On(20) {
		run = 4
	}
	if exp.On(21) {
		run = 8
	}
	for turn := range others {
		if heir := (home + 1 + (route.index/run+turn)%others) % ranges; r.inUse[heir] {
			return r.gateways[heir]
		}
	}
	return nil
}
