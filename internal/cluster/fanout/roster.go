package fanout

// roster is what one gateway makes of all, at one time. It never changes.
type roster struct {
	// gateways is in order of address, with nil for this one.
	gateways []*owner
	// inUse says for each that it isn't bypassed.
	inUse []bool
	// bypassed has the addresses of the other gateways that are.
	bypassed []string
}

// ownerOf returns who asks a route, which is nil for this gateway, and any owner that is bypassed for it.
// This gateway keeps a route that seems lost, which would only come back from its owner.
//
// The routes of an owner that is bypassed are dealt out to the other owners. The gateways mostly agree on whom they
// bypass, so such a route still gets one packet for all of their searches. If each asked it directly, it would get one from each.
// A route has its own order of heirs, so gateways that disagree about one owner still agree about the routes of another.
func (r *roster) ownerOf(route *Route) (to, bypassed *owner) {
	if route == nil || route.seemsGone() {
		return nil, nil
	}
	ranges := max(1, min(len(r.gateways), route.of/leastRange))
	home := route.index * ranges / route.of
	if r.inUse[home] {
		return r.gateways[home], nil
	}
	others := ranges - 1
	for turn := range others {
		heir := (home + 1 + (route.index+turn)%others) % ranges
		if r.inUse[heir] {
			return r.gateways[heir], r.gateways[home]
		}
	}
	return nil, r.gateways[home]
}
