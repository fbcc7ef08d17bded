package follow

import "slices"

// resolveNearFirst resolves the name at a token. It searches other repositories only if it can't do without.
func (r *resolver) resolveNearFirst(s *source, at int) []target {
	found := r.resolve(s, at)
	if len(found) > 0 || !r.wouldLeave {
		return found
	}
	r.mayLeave, r.steps = true, 0
	return r.resolve(s, at)
}

// resolve returns the declarations that the name at a token stands for, or nil if it can't tell.
func (r *resolver) resolve(s *source, at int) []target {
	return r.pastImports(r.bindings(s, at))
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
	if s.isMember(at) {
		of := r.valueOf(s, at-1, 0)
		found := r.member(of, name)
		if len(found) == 0 && name == "new" { // in Ruby
			found = r.member(of, s.constructor)
		}
		return s.fittingUse(at, found)
	}
	if found, isKey := s.key(r, s, at); isKey {
		return found
	}
	return s.fittingUse(at, r.lookUp(s, at, name))
}

// fittingUse chooses among overloads, by whether the name at a token is called, and with how many arguments.
func (s *source) fittingUse(at int, targets []target) []target {
	if !s.overloads || len(targets) < 2 || len(targets) > mostNamesakes {
		return targets
	}
	isCall := s.kind(at+1) == '('
	targets = preferring(targets, func(t target) bool { return (t.role == function) == isCall })
	if !isCall {
		return targets
	}
	arguments := s.countItems(at + 1)
	return preferring(targets, func(t target) bool { return t.in.countItems(t.name+1) == arguments })
}

// preferring returns the targets for which a test holds, or all of them if it holds for none.
func preferring(targets []target, holds func(target) bool) []target {
	if !slices.ContainsFunc(targets, holds) {
		return targets
	}
	return slices.DeleteFunc(targets, func(t target) bool { return !holds(t) })
}

// lookUp finds a bare name as it is seen at a token: in the file's scopes, in the enclosing type, and then in the package.
func (r *resolver) lookUp(s *source, at int, name string) []target {
	if s.selves[name] {
		return r.self(s, at).asTargets()
	}
	if found := s.visible(name, at); len(found) > 0 {
		return found
	}
	// Many packages of Go define these two, which came late to the language.
	if s.keywords[name] || s.builtins[name] && name != "min" && name != "max" {
		return nil
	}
	inherited := func() []target {
		if !s.impliesSelf {
			return nil
		}
		return r.member(r.self(s, at), name)
	}
	inPackage := func() []target { return s.inPackage(r, s, "", name) }
	if looksLikeType(name) && (s.kind(at+1) != '(' || s.is(at-1, "new")) {
		return firstFound(inPackage, inherited)
	}
	return firstFound(inherited, inPackage)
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
func (r *resolver) member(of value, name string) []target {
	switch {
	case name == "" || of.in == nil || of.containers > 0 || !r.mayStep():
		return nil
	case of.module != nil:
		return of.in.inModule(r, of.in, of.module, name)
	case r.following[of.class]:
		return nil
	}
	s, class := of.in, of.class
	if !of.isSuper {
		owner := s.spelling(class.name)
		found := s.named(name, func(d *declaration) bool { return d.owner == owner && (d.parent == class.name || d.parent == none) })
		if len(found) == 0 && !s.keywords[owner] {
			found = s.inPackage(r, s, owner, name)
		}
		if len(found) > 0 {
			return found
		}
	}
	r.following[class] = true
	defer delete(r.following, class)
	if found := r.inherited(s, class, name); len(found) > 0 {
		return found
	}
	return r.member(r.typeValue(s, class.typed, 0), name)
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
		func() []target { return parameterOf(r.member(made, s.constructor)) },
		func() []target { return r.member(made, name) })
}
