package follow

import (
	"slices"

	"github.com/spur-search/spur/internal/search/symbols"
)

// markers are the bases that give a class of Python no members to speak of.
var markers = wordsOf("ABC Generic Protocol object")

// inherited returns the declarations of a name that a class gets from its bases.
//
// Each language has its own order for a class's ancestors. Nearly all agree that what a base declares itself comes before all
// that later bases have. Beyond that, where two bases give different answers, both are returned, the likelier first, and neither is sure.
func (r *resolver) inherited(s *source, class *declaration, u use) (found []target) {
	followsUnknown, hasUnknown, isDeep := false, false, false
	for _, at := range class.bases {
		base := r.valueOf(s, at, 0)
		offered := r.member(base, u)
		if len(offered) == 0 {
			followsUnknown = followsUnknown || s.basesAreClasses && base.class == nil && !markers[s.spelling(at)]
			hasUnknown = hasUnknown || base.class == nil
			continue
		}
		r.doubtIf(s.grammar == symbols.PHP && offered[0].isPrivate() && s.is(s.firstPart(at)-1, "extends") || s.mixesIntoOtherSide(at, u))
		isOwn := base.class != nil && offered[0].owner == base.in.spelling(base.class.name)
		switch {
		case len(found) == 0:
			found, isDeep = offered, !isOwn
			r.doubtIf(followsUnknown)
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
	r.doubtIf(s.overloads && hasUnknown && len(found) > 0 && s.is(class.name-1, "interface"))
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
	extends := of.in.pastTypeArguments(of.class.name)
	r.doubtIf(of.in.is(extends, "extends") && r.valueOf(of.in, of.in.lastPart(extends+1), 0).class == nil)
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
	passedUnknown := false
	for at := u.at; r.mayStep(); {
		self, start := r.selfAround(s, at)
		if start == none || start <= scope && !s.addsOverloads(u, self, scope) {
			isOfOuterType := self.class != nil && scope == self.class.body
			r.doubtIf(passedUnknown && (isOfOuterType || scope == wholeFile && (s.grammar != symbols.C || u.position == asCall)) && !isCapitalized(u.name))
			return nil
		}
		found := slices.DeleteFunc(r.member(self, u), func(t target) bool {
			return s.family == onTheJVM && t.isPrivate() && (t.in != s || t.parent != start)
		})
		if len(found) > 0 {
			r.doubtIf(passedUnknown && found[0].role != class)
			return found
		}
		passedUnknown = passedUnknown || r.mayHaveUnseen(self, u)
		// An unknown type may have any member. Types are seldom among them.
		r.doubtIf(self.class == nil && (s.grammar == symbols.C || u.position == asCall))
		at = start
	}
	return nil
}

// ofEveryClass are the methods that the JVM's classes have without a word.
var ofEveryClass = wordsOf("clone copy equals finalize getClass hashCode notify notifyAll toString wait")

// mayHaveUnseen reports whether a type may have a member that no file shows: a library's, or one that the compiler makes.
func (r *resolver) mayHaveUnseen(v value, u use) bool {
	if v.class == nil {
		return true
	}
	s := v.in
	isCall := u.position == asCall || !u.in.isCLike() // Elsewhere, an interface may give properties too.
	if hasSelfType := s.grammar == symbols.Scala && s.kind(v.class.body+2) == ':' && s.kind(v.class.body) == '{'; hasSelfType {
		return true
	}
	isMade := ofEveryClass[u.name] || s.is(v.class.name-1, "record") ||
		target{s, v.class}.hasModifier("enum") && u.in.is(u.at, "entries", "values", "valueOf", "name", "ordinal")
	if isCall && s.family == onTheJVM && isMade {
		return true
	}
	for i, base := range v.class.bases[:min(len(v.class.bases), filesPerName)] {
		isInterface := i > 0 || s.is(s.firstPart(base)-1, "implements")
		if (!isInterface || isCall && s.grammar != symbols.CSharp) && r.valueOf(s, base, 0).class == nil {
			return true
		}
	}
	return false
}

// addsOverloads reports whether a call has found a method of a type, whose bases may have more of that name.
func (s *source) addsOverloads(u use, self value, scope int) bool {
	return (u.position == asCall || s.grammar == symbols.Ruby) && self.in == s && self.class != nil && scope == self.class.body
}

// anonymousBase returns the last name of the type that a brace makes a class of, as in "new Cart() {" and "object : Cart {", or none.
func (s *source) anonymousBase(brace int) int {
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
