package fanout

import "slices"

// roster is what one gateway makes of all, at one time. It never changes.
type roster struct {
	// gateways is in order of address, with nil for this one.
	gateways []*owner
	// inUse has the indexes of those that aren't bypassed, in order.
	inUse []int
}

// ownerOf returns who asks a route, which is nil for this gateway, and any owner that is bypassed for it.
// This gateway keeps a route that seems lost, which would only come back from its owner.
//
// The routes of an owner that is bypassed are dealt out to the other owners. The gateways mostly agree on whom they
// bypass, so such a route still gets one packet for all of their searches. If each asked it directly, it would get one from each.
func (r *roster) ownerOf(route *Route) (to, bypassed *owner) {
	if route == nil || route.seemsGone() {
		return nil, nil
	}
	ranges := max(1, min(len(r.gateways), route.of/leastRange))
	home := route.index * ranges / route.of
	if _, isInUse := slices.BinarySearch(r.inUse, home); isInUse {
		return r.gateways[home], nil
	}
	heirs, _ := slices.BinarySearch(r.inUse, ranges)
	if heirs == 0 {
		return nil, r.gateways[home]
	}
	return r.gateways[r.inUse[route.index%heirs]], r.gateways[home]
}
