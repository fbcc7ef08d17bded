package follow

import (
	"bytes"
	"slices"
	"strings"

	"github.com/spur-search/spur/internal/search/symbols"
)

// value is what is known of an expression: a module, or a type. A type and its instances are one value, and a function is
// what it returns. So a call changes nothing, and Cart().total, Cart.total and newCart().total are all found alike.
// The zero value is unknown.
type value struct {
	// in is the file that declares the class, or that imports the module.
	in     *source
	class  *declaration
	module *module
	// containers counts the lists, maps and channels around the type.
	containers int
	// maps has a bit for each count at which the outermost of the containers is a map.
	maps uint64
	// isSuper leaves out the type's own members.
	isSuper bool
}

func (v value) asTargets() []target {
	if v.class == nil {
		return nil
	}
	return []target{{v.in, v.class}}
}

// unwrappers are the methods that give what they are called on, as far as its members go.
var unwrappers = wordsOf("new unwrap expect await clone as_ref as_mut borrow borrow_mut lock")

// valueOf evaluates the expression that ends with a token. If it has several results, result chooses one.
func (r *resolver) valueOf(s *source, last, result int) value {
	if !r.mayStep() {
		return value{}
	}
	if v, isSpecial := s.specialValue(r, s, last); isSpecial {
		return v
	}
	opener := s.partner(last)
	switch s.kind(last) {
	case word, embedded:
		return r.valueOfName(s, last, result)
	case '?', '!':
		return r.valueOf(s, last-1, result)
	case '>':
		return r.valueOf(s, s.otherAngle(last)-1, result)
	case ')':
		if s.followsOperand(opener) {
			return r.valueOf(s, opener-1, result)
		}
		v := r.valueFrom(s, opener+1, result)
		r.doubtIf(v.in != nil && s.endOfValue(s, opener+1) != last-1)
		return v
	case ']':
		if !s.followsOperand(opener) {
			return value{}
		}
		indexed := r.valueOf(s, opener-1, result)
		if isSlice := s.until(opener+1, func(i int) bool { return s.kind(i) == ':' }) < last; isSlice {
			return indexed
		}
		if indexed.in != nil && r.asContainer(indexed).containers == 0 && r.keepsTypeInBrackets(s, opener-1) {
			return indexed
		}
		return r.elementOf(indexed)
	}
	return value{}
}

// valueFrom evaluates the expression that begins with a token. Of several operands it takes the last, which only in Go has the type of all.
func (r *resolver) valueFrom(s *source, first, result int) value {
	return r.valueOf(s, s.endOfValue(s, first), result)
}

// keepsTypeInBrackets reports whether the brackets after a name change nothing.
// They hold the types of a generic class, or of a function which is then called. In C, they index a pointer.
func (r *resolver) keepsTypeInBrackets(s *source, name int) bool {
	if s.Language == "C" {
		return true
	}
	isCalled := s.kind(s.next(name+1)) == '('
	return slices.ContainsFunc(r.resolve(s, name), func(t target) bool { return t.role == class || t.role == function && isCalled })
}

// followsOperand reports whether a bracket calls or indexes what is before it.
func (s *syntax) followsOperand(opener int) bool {
	return !s.startsLine(opener) && (s.isName(opener-1) || s.isMember(opener-1) || s.isAny(opener-1, ')', ']', '>'))
}

// isName reports whether a token is a bare word, and no keyword.
func (s *syntax) isName(i int) bool { return s.isBare(i) && !s.keywords[string(s.bytes(i))] }

func (r *resolver) valueOfName(s *source, at, result int) value {
	name := s.spelling(at)
	if s.supers[name] && !s.isMember(at) {
		v := r.self(s, at)
		v.isSuper = true
		return v
	}
	found := r.bindings(s, at)
	if s.isMember(at) && len(found) == 1 && found[0].role == function && !s.isCLike() && found[0].in.is(found[0].typed, "Self", "this", "static") {
		return r.valueOf(s, at-1, 0) // It gives what it is called on, which may be a subtype.
	}
	v := r.valueOfAny(found, result)
	switch rest := s.text[s.at(at).end:]; {
	case v.in != nil:
		holdsFunction := found[0].role == variable && v.class != nil && v.in.is(v.class.typed, "func")
		r.doubtIf(holdsFunction && s.isBefore(at, "(")) // The call gives that function's result.
	case len(found) > 0 && found[0].role == typeParameter:
	case s.isMember(at) && unwrappers[name]:
		v = r.valueOf(s, at-1, 0)
		r.doubtIf(v.in != nil && !s.is(at, "new", "clone"))
	case bytes.HasPrefix(rest, []byte("::")) && !looksLikeType(name), bytes.HasPrefix(rest, []byte(`\`)) && s.isMember(at+1): // a namespace, which needs no import
		return value{in: s, module: &module{dottedPath(s, "", s.firstPart(at), at+1), at}}
	}
	return v
}

// valueOfAny returns the first value that is known among a name's declarations. It is in doubt if another may differ.
func (r *resolver) valueOfAny(targets []target, result int) (first value) {
	const mostCompared = 4
	differs := false
	for i, t := range targets {
		if first.in != nil && i >= mostCompared {
			differs = true
			break
		}
		v := r.valueOfTarget(t, result)
		if first.in == nil {
			first = v
		}
		isNull := t.in.is(t.value, "None", "nil", "null")
		differs = differs || !isNull && (v.in == nil || v.class != first.class || t.in.grammar == symbols.Go && v.module != first.module)
		keepsType := t.typed != none && (t.in.grammar != symbols.PHP || t.owner != "") || t.in.grammar == symbols.Go
		if t.role == variable && keepsType && v.in != nil {
			first, differs = v, targets[0].in != targets[len(targets)-1].in
			break
		}
	}
	r.doubtIf(first.in != nil && differs)
	return first
}

func (r *resolver) valueOfTarget(t target, result int) value {
	s := t.in
	switch {
	case t.role == class:
		return value{in: s, class: t.declaration}
	case t.role == imported && t.original == "":
		return value{in: s, module: t.module}
	case r.following[t.declaration] || t.role != imported && t.typed == none && t.value == none || !r.mayStep():
		return value{}
	}
	r.following[t.declaration] = true
	defer delete(r.following, t.declaration)
	if t.role == imported {
		found := s.inModule(r, s, t.module, t.original)
		if len(found) == 0 {
			return value{in: s, module: t.module.child(t.original)}
		}
		return r.valueOfAny(found, result)
	}
	v := r.typeValue(s, t.typed, result)
	if v.in == nil && t.value != none {
		v = r.valueFrom(s, t.value, max(result, int(t.result)))
		hasOtherType := t.typed != none && !s.is(t.typed, "var", "auto", "Final", "ClassVar")
		r.doubtIf(v.in != nil && hasOtherType)
	}
	if !t.iterates {
		return v
	}
	v = r.asContainer(v)
	if takesKeys := v.maps&(1<<v.containers) != 0 && s.kind(t.name-1) != ','; takesKeys {
		return value{}
	}
	return r.elementOf(v)
}

// typeValue evaluates the type that is written from a token on.
func (r *resolver) typeValue(s *source, at, result int) (v value) {
	if at == none {
		return v
	}
	name, containers := s.typeAt(s, at, result)
	if s.kind(name) == literal { // Python's "Cart"
		first, rest, isDotted := strings.Cut(s.unquoted(name), ".")
		v = r.valueOfAny(s.visible(use{name: first, in: s, at: name}), 0)
		if isDotted {
			v = r.valueOfAny(r.member(v, use{name: rest}), 0)
		}
	} else {
		v = r.valueOfName(s, name, 0)
	}
	const longest = 32 // tokens, which is more than the containers of any usual type have
	for i := max(at, name-longest); i < name; i++ {
		if s.is(i, "map") || pythonMaps[string(s.bytes(i))] {
			// A signature's other types end at other names.
			if last, within := s.typeAt(s, i, 0); last == name {
				v.maps |= 1 << (v.containers + within)
			}
		}
	}
	v.containers += containers
	return v
}

// elementOf returns what a container holds. What any other type yields to a loop or an index is unknown.
func (r *resolver) elementOf(v value) value {
	v = r.asContainer(v)
	if v.containers == 0 {
		return value{}
	}
	v.containers--
	return v
}

// asContainer returns the container that a type is another name for. Anything else stays as it is.
func (r *resolver) asContainer(v value) value {
	if v.containers == 0 && v.class != nil {
		if underlying := r.typeValue(v.in, v.class.typed, 0); underlying.containers > 0 {
			return underlying
		}
	}
	return v
}

// self returns the type whose body or method holds a token.
func (r *resolver) self(s *source, at int) value {
	v, _ := r.selfAround(s, at)
	return v
}

// selfAround is self, and gives a token just outside the type too, or none if there is no type. A class with no name stands for its base.
func (r *resolver) selfAround(s *source, at int) (v value, start int) {
	d := s.enclosing(at)
	for d != nil && d.role != class && (d.owner == "" || d.parent != none) && r.mayStep() {
		d = s.enclosing(min(d.name, d.body-1))
	}
	for brace := range s.groupsAround(at) {
		if base := s.anonymousBase(brace); base != none && (d == nil || brace > d.name) {
			return r.valueOf(s, base, 0), brace
		}
	}
	switch {
	case d == nil:
		return value{}, none
	case d.role == class:
		return value{in: s, class: d}, min(d.name, d.body-1)
	}
	return r.ownerOf(target{s, d}), d.name
}

// ownerOf returns the type of a member that is written outside its body.
func (r *resolver) ownerOf(t target) value {
	if t.in.isMember(t.name) {
		return r.valueOf(t.in, t.name-1, 0)
	}
	return r.valueOfAny(r.lookUp(use{name: t.owner, in: t.in, at: t.name, position: asType}), 0)
}
