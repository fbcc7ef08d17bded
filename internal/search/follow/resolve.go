package follow

import (
	"bytes"
	"slices"

	"github.com/spur-search/spur/internal/search/symbols"
)

// resolveNearFirst resolves the name at a token. It searches other repositories only if it can't do without.
func (r *resolver) resolveNearFirst(s *source, at int) []target {
	found := r.resolve(s, at)
	if len(found) > 0 || !r.wouldLeave {
		return found
	}
	r.mayLeave, r.steps, r.isDoubtful = true, 0, false
	return r.resolve(s, at)
}

// resolve returns the declarations that the name at a token stands for, or nil if it can't tell.
func (r *resolver) resolve(s *source, at int) []target {
	bound := r.bindings(s, at)
	found := r.pastImports(bound)
	if len(bound) > 0 && bound[0].role == imported && (s.overloads || s.grammar == symbols.Rust) && s.declaredAt(at) == nil {
		u := s.useAt(at)
		return u.fitting(u.admitted(found))
	}
	return found
}

// bindings is resolve, but stops at an import.
func (r *resolver) bindings(s *source, at int) []target {
	if !s.isAny(at, word, embedded) || !r.mayStep() {
		return nil
	}
	name := s.spelling(at)
	switch d := s.declaredAt(at); {
	case d == nil:
	case !d.isAlsoUse:
		return []target{{s, d}}
	case d.from > at: // Go's "a, err :=" may use an earlier err of the same scope.
		return s.named(name, func(other *declaration) bool { return other.scope == d.scope && other.name <= at })
	}
	u := s.useAt(at)
	if s.isMember(at) {
		return u.fitting(r.qualified(u))
	}
	if found, isKey := s.key(r, s, at); isKey {
		return found
	}
	found := u.fitting(r.lookUp(u))
	if s.selves[name] || len(found) == 0 && s.builtins[name] {
		return found
	}
	return append(found, r.rivalsOf(u, found)...)
}

// qualified finds the b of a.b.
func (r *resolver) qualified(u use) []target {
	s, before := u.in, u.at-1
	// Within a string, brackets have no tokens, so the name before f(a).b isn't its qualifier.
	if s.kind(u.at) == embedded && (s.at(before).end > s.at(u.at).start || bytes.ContainsAny(s.text[s.at(before).end:s.at(u.at).start], ")]}\"'`,({")) {
		return nil
	}
	of := r.valueOf(s, before, 0)
	found := r.member(of, u)
	if len(found) == 0 && u.name == "new" { // in Ruby
		found = r.member(of, use{name: s.constructor})
	}
	return found
}

// preferring returns the targets for which a test holds, or all of them if it holds for none.
func preferring(targets []target, holds func(target) bool) []target {
	if !slices.ContainsFunc(targets, holds) {
		return targets
	}
	return slices.DeleteFunc(targets, func(t target) bool { return !holds(t) })
}

// lookUp finds a bare name: in its function's scopes, in the types around it, at the file's top, and then in the package.
func (r *resolver) lookUp(u use) []target {
	s := u.in
	if s.selves[u.name] {
		return r.self(s, u.at).asTargets()
	}
	found := s.visible(u)
	// Many packages of Go define these two, which came late to the language.
	if len(found) == 0 && (s.keywords[u.name] || s.builtins[u.name] && u.name != "min" && u.name != "max") {
		return nil
	}
	scope := wholeFile
	if len(found) > 0 {
		scope = found[0].scope
	}
	return firstFound(
		func() []target { return r.inTypesAround(u, scope) },
		func() []target { return found },
		func() []target { return s.inPackage(r, s, "", u) })
}

func firstFound(lookups ...func() []target) []target {
	for _, lookUp := range lookups {
		if found := lookUp(); len(found) > 0 {
			return found
		}
	}
	return nil
}

// looksLikeType reports whether a name begins with a capital, and has a small letter.
func looksLikeType(name string) bool {
	return isCapitalized(name) && slices.ContainsFunc([]byte(name), func(c byte) bool { return 'a' <= c && c <= 'z' })
}

func isCapitalized(name string) bool { return name != "" && 'A' <= name[0] && name[0] <= 'Z' }

// pastImports replaces each import with what it leads to. A whole module that has no file of its own is defined by its import.
func (r *resolver) pastImports(targets []target) (found []target) {
	for _, t := range targets[:min(len(targets), mostNamesakes)] {
		if t.role != imported || t.name == none {
			found = append(found, t)
			continue
		}
		led := r.followImport(t)
		if len(led) == 0 && t.original == "" {
			led = []target{t}
		}
		r.doubtIf(len(led) == 0 && len(targets) > 1)
		if len(led) > 0 && !slices.Contains(found, led[0]) {
			found = append(found, led...)
		}
	}
	return found
}

func (r *resolver) followImport(t target) []target {
	if r.following[t.declaration] || !r.mayStep() {
		return nil
	}
	r.following[t.declaration] = true
	defer delete(r.following, t.declaration)
	return r.pastImports(t.in.inModule(r, t.in, t.module, t.original))
}

// member returns the declarations of a name in a module, or in a type or those that it inherits from.
func (r *resolver) member(of value, u use) []target {
	switch {
	case u.name == "" || of.in == nil || of.containers > 0 || !r.mayStep():
		return nil
	case of.module != nil:
		return of.in.inModule(r, of.in, of.module, u.name)
	case r.following[of.class]:
		return nil
	}
	s, class := of.in, of.class
	var own []target
	if !of.isSuper {
		own = r.ownMembers(s, class, u)
	}
	r.following[class] = true
	defer delete(r.following, class)
	if len(own) > 0 {
		return r.withInherited(own, of, u)
	}
	if found := r.inherited(s, class, u); len(found) > 0 {
		return found
	}
	found := r.member(r.typeValue(s, class.typed, 0), u)
	// Go's "type B A" has A's fields, and not its methods.
	r.doubtIf(len(found) > 0 && s.grammar == symbols.Go && found[0].parent == none && s.kind(class.typed-1) != '=')
	return found
}

// ownMembers returns those that a type has of a name, in its own file and in any that adds to it.
func (r *resolver) ownMembers(s *source, class *declaration, u use) []target {
	owner := s.spelling(class.name)
	found := u.admitted(s.named(u.name, func(d *declaration) bool { return d.owner == owner && (d.parent == class.name || d.parent == none) }))
	mayHaveOverloads := len(found) > 0 && found[0].role == function && s.reopensTypes && (s.overloads || s.grammar == symbols.C)
	if (len(found) == 0 || mayHaveOverloads) && !s.keywords[owner] {
		elsewhere := u.admitted(s.inPackage(r, s, owner, u))
		found = append(found, slices.DeleteFunc(elsewhere, func(t target) bool { return slices.Contains(found, t) })...)
	}
	if !s.reopensTypes {
		return found
	}
	return slices.DeleteFunc(found[:min(len(found), mostNamesakes)], func(t target) bool { return !r.mayAddTo(target{s, class}, t) })
}

// mayAddTo reports whether a member, whose owner is called as a type is, may be that type's and not a namesake's.
func (r *resolver) mayAddTo(of, member target) bool {
	switch {
	case member.in == of.in && member.parent == of.name:
		return true
	case member.parent != none:
		reopens := of.in.grammar == symbols.Ruby || of.hasModifier("partial")
		return reopens && member.home() == of.home()+"."+member.owner
	}
	owner := r.ownerOf(member)
	return owner.class == nil || owner.class == of.declaration
}

// argument resolves the name that a call gives an argument: to a parameter of the function or the constructor, or to the class's field.
func (r *resolver) argument(s *source, at int) []target {
	name := s.spelling(at)
	parameterOf := func(functions []target) (found []target) {
		for _, f := range functions[:min(len(functions), filesPerName)] {
			list := f.in.until(f.name, func(i int) bool { return f.in.kind(i) == '(' })
			found = append(found, f.in.named(name, func(d *declaration) bool { return f.role == function && f.in.around(d.name) == list })...)
		}
		return found
	}
	called := r.resolve(s, s.around(at)-1)
	if len(called) == 0 || called[0].role == function {
		return parameterOf(called)
	}
	made := r.valueOfAny(called, 0)
	return firstFound(
		func() []target { return parameterOf(r.member(made, use{name: s.constructor})) },
		func() []target { return parameterOf(r.member(made, use{name: s.spelling(s.around(at) - 1)})) },
		func() []target { return r.constructorArgument(made, name) })
}

// constructorArgument finds a parameter of those constructors that the outline lacks, or else the field that is filled without one.
func (r *resolver) constructorArgument(made value, name string) []target {
	if made.class == nil {
		return nil
	}
	s, class := made.in, made.class
	parameters := s.named(name, func(d *declaration) bool {
		list := s.around(d.name)
		isOfConstructor := d.parent == class.name || s.is(list-1, "constructor", "init", "this") || s.is(list-2, "init")
		return s.kind(list) == '(' && isOfConstructor && class.name < list && list < class.end
	})
	if len(parameters) > 0 {
		return parameters
	}
	return r.member(made, use{name: name})
}
