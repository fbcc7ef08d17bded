package fanout

const (
	// A bypassed range is dealt out in runs of heirsRun routes. Neighbours share a process, which one call then serves:
	// dealt one by one, they would take twice the calls and packets. Longer runs would save little more, and be uneven.
	heirsRun = 4
	// usualGateways is as many as a list of heirs has room for on the stack.
	usualGateways = 32
)

// roster is what one gateway makes of all, at one time. It never changes.
type roster struct {
	// gateways is in order of address, with nil for this one.
	gateways []*owner
	// inUse says for each that it is neither bypassed nor standing aside.
	inUse []bool
	// bypassed has the addresses of the other gateways that are bypassed.
	bypassed []string
}

// ownerOf returns who asks a route, which is nil for this gateway, and any owner that is bypassed for it.
// This gateway keeps a route that seems lost, which would only come back from its owner.
func (r *roster) ownerOf(route *Route, patience Patience) (to, bypassed *owner) {
	if route == nil || route.seemsGone(patience) {
		return nil, nil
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
// it would get one from each. A route's first heir is fixed, so those who disagree about one owner still agree about most routes of another.
func (r *roster) heirOf(route *Route, home, ranges int) *owner {
	if spares := len(r.gateways) - ranges; spares > 0 {
		if spare := ranges + home%spares; r.inUse[spare] {
			return r.gateways[spare]
		}
	}
	if ranges == 1 {
		return nil
	}
	run := route.index / heirsRun
	if first := (home + 1 + run%(ranges-1)) % ranges; r.inUse[first] {
		return r.gateways[first]
	}
	// The next in order would get the runs of all that are bypassed before it, which may be a zone's.
	heirs := make([]int, 0, usualGateways)
	for i, inUse := range r.inUse[:ranges] {
		if inUse {
			heirs = append(heirs, i)
		}
	}
	if len(heirs) == 0 {
		return nil
	}
	return r.gateways[heirs[(home+run)%len(heirs)]]
}
