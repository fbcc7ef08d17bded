package follow

import "slices"

// markers are the bases that give a class of Python no members to speak of.
var markers = wordsOf("ABC Generic Protocol object")

// inherited returns the declarations of a name that a class gets from its bases.
//
// Each language has its own order for a class's ancestors. Nearly all agree that what a base declares itself comes before all
// that later bases have. Beyond that, where two bases give different answers, both are returned, the likelier first, and neither is sure.
func (r *resolver) inherited(s *source, class *declaration, name string) (found []target) {
	followsUnknown := false
	for _, at := range class.bases {
		base := r.valueOf(s, at, 0)
		offered := r.member(base, name)
		if len(offered) == 0 {
			followsUnknown = followsUnknown || s.basesAreClasses && base.class == nil && !markers[s.spelling(at)]
			continue
		}
		isOwn := base.class != nil && offered[0].owner == base.in.spelling(base.class.name)
		switch {
		case len(found) == 0:
			found = offered
			r.isDoubtful = r.isDoubtful || followsUnknown
		case slices.Contains(found, offered[0]):
		case isOwn || s.lastBaseWins:
			found, r.isDoubtful = slices.Concat(offered, found), true
		default:
			found, r.isDoubtful = slices.Concat(found, offered), true
		}
		if isOwn && !s.lastBaseWins || len(found) > mostNamesakes {
			break
		}
	}
	return found
}
