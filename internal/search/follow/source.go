package follow

import (
	"bytes"
	"strings"

	"github.com/spur-search/spur/internal/search/match"
	"github.com/spur-search/spur/internal/search/symbols"
)

// syntax is a file as its tokens and its language. It answers what their shapes alone can tell, and knows of no declaration.
// A file that was too large to parse has no tokens.
type syntax struct {
	File
	*language
	grammar symbols.Grammar
	tokens
}

// source is a file that has been read, with what it declares and imports.
type source struct {
	syntax
	declarations []*declaration
	// imports has every module that the file names, and wildcards those of which it sees all names.
	imports, wildcards []*module
	// capacity is how many declarations and imports it has memory for. Later ones are dropped.
	capacity int
	// packageName is set in Go.
	packageName string
	// defaultExport is the name that a JavaScript module stands for, or none.
	defaultExport int
	// functionBodies has, for the brace of each function of JavaScript, its arrow or the token before its parameters.
	functionBodies map[int]int
	// namespaces has the outer ones first.
	namespaces []namespace
	// closures is set in Ruby and PHP.
	closures []closure
}

// role says what a declaration declares.
type role uint8

const (
	variable role = iota // also a constant, a parameter or a field
	function
	class // any type
	typeParameter
	imported
	label
)

// declaration is a place where a file gives a name its meaning. Its numbers are indexes of tokens, or none.
type declaration struct {
	name int
	// The bare name means this from the token from, up to the token to. Of several, those with the greatest scope hide the rest.
	visibility
	// A member has the name of its type as owner. parent is the name of the type that it is written in.
	owner  string
	parent int
	// A type or a function has its body from the token body, up to the token end.
	body, end int
	// bases are the last names of the types that a type inherits from or embeds.
	bases []int

	// typed is where its type is written, or a function's result. value is where the expression begins that is given to it.
	typed, value int
	// An imported name is a module, or else the name called original in that module.
	module   *module
	original string

	// result says which of the value's results it takes, and iterates that it takes the value's elements.
	result   uint8
	iterates bool
	role     role
	// isAlsoUse says that the name may well be defined elsewhere, as in an assignment.
	isAlsoUse bool
	// isAlsoLocal says that a member is a parameter too.
	isAlsoLocal bool
	isMacro     bool
}

// visibility is a run of tokens in a scope, which goes by its first token. The zero value is nowhere.
type visibility struct{ scope, from, to int }

// wholeFile is the scope of what is declared at the top.
const wholeFile = -1

func (s *source) everywhere() visibility { return visibility{wholeFile, 0, len(s.list)} }

func (d *declaration) isAtTop() bool { return d.scope == wholeFile }

func (s *source) isFull() bool { return len(s.declarations)+len(s.imports) >= s.capacity }

func newDeclaration(name int, role role, where visibility) *declaration {
	return &declaration{name: name, role: role, visibility: where, parent: none, body: none, end: none, typed: none, value: none}
}

// declare adds a declaration, for the caller to fill in.
func (s *source) declare(name int, role role, where visibility) *declaration {
	d := newDeclaration(name, role, where)
	if s.kind(name) == word && !s.isFull() {
		s.declarations = append(s.declarations, d)
	}
	return d
}

// declareMember adds a member that is written in its type's body.
func (s *source) declareMember(name int, role role, of *declaration) *declaration {
	d := s.declare(name, role, visibility{})
	d.owner, d.parent = s.spelling(of.name), of.name
	return d
}

// declareImport gives a name to a module, or to one of its names.
func (s *source) declareImport(name int, from *module, original string) *declaration {
	d := s.declare(name, imported, s.everywhere())
	d.module, d.original = from, original
	return d
}

// addModule notes that the file imports a module.
func (s *source) addModule(path string) *module {
	m := &module{path: path[:min(len(path), longestName)]}
	if !s.isFull() {
		s.imports = append(s.imports, m)
	}
	return m
}

func (s *source) addWildcard(m *module) {
	if !s.isFull() {
		s.wildcards = append(s.wildcards, m)
	}
}

// named returns the declarations of a name for which keep holds. PHP declares the member a as $a.
func (s *source) named(name string, keep func(*declaration) bool) (found []target) {
	asVariable := "$" + name
	for _, d := range s.declarations {
		if (s.is(d.name, name) || d.owner != "" && s.is(d.name, asVariable)) && keep(d) {
			found = append(found, target{s, d})
		}
	}
	return found
}

// declaredAt returns the declaration whose name is a token, or nil.
func (s *source) declaredAt(i int) *declaration {
	for _, d := range s.declarations {
		if d.name == i {
			return d
		}
	}
	return nil
}

// visible returns the declarations that a bare name has, in the innermost scope that has any.
func (s *source) visible(u use) (found []target) {
	body, closure := s.enclosing(u.at), s.closureAround(u.at)
	for _, t := range u.admitted(s.named(u.name, func(d *declaration) bool { return d.from <= u.at && u.at < d.to && d.role != label })) {
		switch {
		case t.owner != "" && !t.isAlsoLocal && !s.impliesSelf && (body == nil || body.name != t.parent):
		case s.isInIterable(t.declaration, u.at), s.hides(closure, t.declaration):
		case s.closesScopes && t.role == variable && t.end == none && body != nil && (t.name < body.name || t.name >= body.end):
		case len(found) == 0 || t.scope > found[0].scope:
			found = append(found[:0], t)
		case t.scope == found[0].scope:
			found = append(found, t)
		}
	}
	if len(found) == 0 || !found[0].isAtTop() || len(s.namespaces) < 2 {
		return found
	}
	return best(found[:min(len(found), mostNamesakes)], func(t target) int { return s.reach(u.at, s.namespaceAt(t.name)) })
}

// isInIterable reports whether a token is in the b of "for a in b", which doesn't see that a.
func (s *source) isInIterable(d *declaration, at int) bool {
	if d.role != variable || d.isAlsoUse || at < d.name || at > d.name+longestPattern || s.closesScopes {
		return false
	}
	isSign := func(i int) bool { return s.is(i, "in", ":", "=", ";") }
	pattern := d.name
	for s.kind(s.until(pattern, isSign)) == ')' && s.around(pattern) != none {
		pattern = s.around(pattern)
	}
	loop, sign := pattern-1, s.until(pattern, isSign)
	if !s.is(loop, "for") {
		loop = s.around(pattern) - 1
	}
	if s.is(d.scope, "for") {
		loop = d.scope
	}
	end := s.until(sign, func(i int) bool { return s.is(i, "{", "for", "if", ";") })
	return s.is(loop, "for", "foreach") && s.is(sign, "in", ":") && sign < at && at < end
}

// enclosing returns the innermost function or type whose body holds a token, or nil.
func (s *source) enclosing(at int) (inner *declaration) {
	for _, d := range s.declarations {
		if d.body <= at && at < d.end && (d.role == function || d.role == class) && (inner == nil || d.body > inner.body) {
			inner = d
		}
	}
	return inner
}

// target is a declaration with its file.
type target struct {
	in *source
	*declaration
}

func (t target) definition() Definition {
	name := t.in.at(t.name)
	if t.name == none { // a whole module
		name = t.in.at(t.in.defaultExport)
	}
	number := 1 + bytes.Count(t.in.text[:name.start], []byte("\n"))
	return Definition{t.in.File, Line{number, string(match.LineAround(t.in.text, int(name.start), int(name.end)))}}
}

// module is a package, a namespace or a file, as an import spells it.
type module struct {
	path string
	// at is the token at which it is written, in the languages where a path may be relative to that.
	at int
}

// parts returns the names in the path. Those that only say where it starts are left out.
func (m *module) parts() []string {
	parts := strings.FieldsFunc(m.path, func(c rune) bool { return strings.ContainsRune(`./\:@~`, c) })
	for len(parts) > 0 && (parts[0] == "crate" || parts[0] == "super" || parts[0] == "self") {
		parts = parts[1:]
	}
	return parts
}

// lastPart returns the module's own name, or "".
func (m *module) lastPart() string {
	parts := m.parts()
	if len(parts) == 0 {
		return ""
	}
	return parts[len(parts)-1]
}

// child returns the module of a name within this one.
func (m *module) child(name string) *module {
	return &module{strings.TrimSuffix(m.path, ".") + "." + name, m.at}
}

// asModule returns a file as the definition of a module, given the path by which it would import itself. Its line is the first, or that of its default export.
func (s *source) asModule(path string) target {
	return target{s, &declaration{name: none, role: imported, module: &module{path: path}}}
}
