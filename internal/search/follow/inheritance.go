package follow

import (
	"slices"

	"github.com/spur-search/spur/internal/search/symbols"
)

// inherited returns the declarations of a name that a class gets from its bases.
//
// Each language has its own order for a class's ancestors. Nearly all agree that what a base declares itself comes before all
// that later bases have. Beyond that, where two bases give different answers, both are returned, the likelier first, and neither is sure.
func (r *resolver) inherited(s *source, class *declaration, u use) (found []target) {
	hasUnknown, isDeep := false, false
	for _, at := range class.bases {
		base := r.valueOf(s, at, 0)
		offered := r.member(base, u)
		if len(offered) == 0 {
			hasUnknown = hasUnknown || base.class == nil
			continue
		}
		isOwn := base.class != nil && offered[0].owner == base.in.spelling(base.class.name)
		switch {
		case len(found) == 0:
			found, isDeep = offered, !isOwn
		case slices.Contains(found, offered[0]):
		case s.overloads && !s.lastBaseWins && offered[0].role == function:
			found = withOverloads(found, offered)
		case isOwn || s.lastBaseWins:
			found, r.isDoubtful = slices.Concat(offered, found), true
		default:
			found, r.isDoubtful = slices.Concat(found, offered), true
		}
		if isOwn && !s.lastBaseWins && !s.overloads || len(found) > mostNamesakes {
			break
		}
	}
	r.doubtIf(s.grammar == symbols.Go && hasUnknown && isDeep) // The shallowest wins, wherever it stands.
	return found
}

// withInherited adds to a type's own members those that they don't hide: other overloads, a prepended module's, and a field that it only assigns.
func (r *resolver) withInherited(own []target, of value, u use) []target {
	switch {
	case of.in.overloads && own[0].role == function:
		return withOverloads(own, r.inherited(of.in, of.class, u))
	case of.in.grammar == symbols.Ruby && slices.ContainsFunc(of.class.bases, func(base int) bool { return of.in.is(of.in.firstPart(base)-1, "prepend") }):
		return append(own, r.inherited(of.in, of.class, u)...)
	case of.in.grammar != symbols.JavaScript:
		return own
	}
	own = preferring(own, func(t target) bool { return !t.isAlsoUse })
	if !own[0].isAlsoUse {
		return own
	}
	if found := r.inherited(of.in, of.class, u); len(found) > 0 {
		return found
	}
	return own
}

// withOverloads adds to some methods those of a base that they don't override.
func withOverloads(methods, ofBase []target) []target {
	own := methods
	for _, other := range ofBase[:min(len(ofBase), mostNamesakes)] {
		hasAsMany := func(t target) bool { return t.in.countItems(t.parameters()) == other.in.countItems(other.parameters()) }
		isAlone := !slices.ContainsFunc(ofBase, func(t target) bool { return t != other && hasAsMany(t) })
		overrides := func(t target) bool {
			return hasAsMany(t) && (isAlone && t.hasModifier("Override", "override") || slices.Equal(t.signature(), other.signature()))
		}
		if !slices.ContainsFunc(own, overrides) {
			methods = append(methods, other)
		}
	}
	return methods
}

// inTypesAround finds a bare name among the members of the types around it, the innermost first.
// It looks only in those that begin within a scope, since the scope has the name itself.
func (r *resolver) inTypesAround(u use, scope int) []target {
	s := u.in
	if !s.impliesSelf {
		return nil
	}
	for at := u.at; r.mayStep(); {
		self, start := r.selfAround(s, at)
		if start == none || start <= scope && !s.addsOverloads(u, self, scope) {
			return nil
		}
		found := slices.DeleteFunc(r.member(self, u), func(t target) bool {
			return s.family == onTheJVM && t.isPrivate() && (t.in != s || t.parent != start)
		})
		if len(found) > 0 {
			return found
		}
		at = start
	}
	return nil
}

// addsOverloads reports whether a call has found a method of a type, whose bases may have more of that name.
func (s *source) addsOverloads(u use, self value, scope int) bool {
	return (u.position == asCall || s.grammar == symbols.Ruby) && self.in == s && self.class != nil && scope == self.class.body
}

// anonymousBase returns the last name of the type that a brace makes a class of, as in "new Cart() {" and "object : Cart {", or none.
func (s *syntax) anonymousBase(brace int) int {
	if s.kind(brace) != '{' || s.family != onTheJVM {
		return none
	}
	last := brace - 1
	if s.kind(last) == ')' {
		last = s.partner(last) - 1
	}
	if s.kind(last) == '>' {
		last = s.otherAngle(last) - 1
	}
	if s.kind(last) == ']' && s.grammar == symbols.Scala {
		last = s.partner(last) - 1
	}
	if before := s.firstPart(last) - 1; s.is(before, "new") || s.kind(before) == ':' && s.is(before-1, "object") {
		return last
	}
	return none
}
