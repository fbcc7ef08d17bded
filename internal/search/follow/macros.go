package follow

import (
	"slices"
	"strings"

	"github.com/spur-search/spur/internal/search/symbols"
)

// A macro may declare a name, though its call looks like any other. So the calls that a use can see are judged by their
// macros' definitions, in macros_c.go and macros_rust.go. This file has what those share.

// mostMacros is how many names one search asks for.
const mostMacros = 24

// macroName is a name in one repository and one family of languages.
type macroName struct{ repo, family, name string }

// declaringCalls returns the names of the macros that may hide a declaration from a use.
func (r *resolver) declaringCalls(u use, t target) []int {
	switch {
	case !t.namesValue():
		return nil
	case u.in.grammar == symbols.C && u.in.kind(u.at) == word:
		return r.declaringCallsOfC(u, t)
	case u.in.grammar == symbols.Rust:
		return r.declaringCallsOfRust(u, t)
	}
	return nil
}

// firstRival returns the first token that could hide a declaration: the next, or for one outside the use's function, that function's name.
func (u use) firstRival(t target) int {
	s, first := u.in, u.at
	for group := range s.groupsAround(u.at) {
		first = s.headOf(group)
	}
	if body := s.outermostFunction(u.at); body != nil {
		first = body.name
	}
	if t.in == s && t.name < u.at {
		first = max(first, t.name+1)
	}
	return max(first, 0)
}

// ownMacros returns those that a file defines, by their names.
func (s *source) ownMacros() map[string][]target {
	macros := map[string][]target{}
	for _, d := range s.declarations {
		if d.isMacro {
			macros[s.spelling(d.name)] = append(macros[s.spelling(d.name)], target{s, d})
		}
	}
	return macros
}

// addMacros adds what a file's repository defines by those of some names that are still unknown. The regex definer matches what stands before such a name.
func (r *resolver) addMacros(macros map[string][]target, s *source, definer string, names []string) {
	key := func(name string) macroName { return macroName{s.Repo, s.family, name} }
	names = slices.DeleteFunc(slices.Compact(slices.Sorted(slices.Values(names))), func(name string) bool { return macros[name] != nil })
	unasked := slices.DeleteFunc(slices.Clone(names), func(name string) bool {
		_, isAsked := r.macros[key(name)]
		return isAsked || asOwner(name) == ""
	})
	for some := range slices.Chunk(unasked, mostMacros) {
		q := s.queryFor("", "")
		q.Lines = definer + "(" + strings.Join(some, "|") + `)\b`
		hits := slices.DeleteFunc(r.search(q), func(hit Hit) bool { return !isHeader(hit.Path) })
		for _, name := range some {
			r.macros[key(name)] = r.declaredIn(hits, name, func(d *declaration) bool { return d.isMacro })
		}
	}
	for _, name := range names {
		macros[name] = r.macros[key(name)]
	}
}
