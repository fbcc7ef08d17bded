package follow

import (
	"bytes"
	"sort"

	"github.com/spur-search/spur/internal/search/symbols"
)

// commonRules serve every language but Go and Python, and JavaScript in part. Types and functions are those of the file's outline. Variables,
// parameters and fields are found by the few shapes that these languages share, in common_variables.go.
type commonRules struct {
	// imports declares a file's imports.
	imports func(*source)
	// declarers are the keywords before a variable's name, such as let.
	declarers words
	// typesComeFirst says that a variable is declared as "Cart cart", and assignmentsDeclare that its first assignment does it.
	typesComeFirst, assignmentsDeclare bool
	// afterArgumentName is the sign in "f(size: 1)", if arguments can have names.
	afterArgumentName byte
	// afterClosureParameters is the sign in "{ a -> b }", if closures begin so.
	afterClosureParameters string
	// hasScalaPatterns says that "case a =>" and "a <- all" declare a, and that a function may have several lists of parameters.
	hasScalaPatterns bool
	// shadows says that a variable may be declared again in the same block, and is then another.
	shadows bool
}

func (c *commonRules) declare(s *source) {
	declareNamespaces(s)
	c.imports(s)
	imports := len(s.declarations)
	c.declareOutline(s)
	s.closures = findClosures(s)
	reader := c.newVariableReader(s)
	reader.walk(s.declarations[imports:], reader.read)
}

// declareOutline declares the definitions that symbol: knows, in the file's order.
func (c *commonRules) declareOutline(s *source) {
	lines := lineOfEach(s)
	var open []*declaration
	name := 0
	for _, symbol := range symbols.Outline(symbols.GrammarOf(s.Language), s.text) {
		for name < len(s.list) && (int(s.at(name).start) < symbol.Start || !s.isAny(name, word, embedded)) {
			name++
		}
		if int(s.at(name).start) != symbol.Start || name == len(s.list) || roleOf(symbol.Kind) == variable && s.isCommonJSExport(name) {
			continue
		}
		s.list[name].kind = word // A macro's name is within its directive.
		for len(open) > 0 && open[len(open)-1].end <= name {
			open = open[:len(open)-1]
		}
		d := s.declare(name, roleOf(symbol.Kind), s.everywhere())
		d.body, d.end = name+1, sort.Search(len(lines), func(i int) bool { return int(lines[i]) > symbol.EndLine })
		d.end, d.isMacro = s.endWithinLine(d), symbol.Kind == symbols.Macro
		s.list[name].namesMacro = d.isMacro
		var outer *declaration
		if len(open) > 0 {
			outer = open[len(open)-1]
		}
		setOwner(s, d, outer, symbol.Parent)
		c.readHeader(s, d)
		open = append(open, d)
	}
}

// endWithinLine returns the token after a definition's braces, if more follows on their last line. The outline knows only that line.
func (s *source) endWithinLine(d *declaration) int {
	if d.role == variable || s.grammar == symbols.Ruby {
		return d.end
	}
	last := s.until(d.name, func(i int) bool {
		after := s.partner(i) + 1
		endsBody := s.kind(i) == '{' && (s.isBare(after) && !s.is(after, "else", "catch", "finally", "extends") || s.isAny(after, ';', '}'))
		return i >= d.end || endsBody
	})
	if s.closes(last) {
		return min(d.end, last)
	}
	return min(d.end, s.next(last))
}

// lineOfEach returns the line on which each token ends.
func lineOfEach(s *source) []int32 {
	lines := make([]int32, len(s.list))
	line, offset := int32(1), int32(0)
	for i, t := range s.list {
		end := max(offset, t.end)
		line += int32(bytes.Count(s.text[offset:end], []byte("\n")))
		lines[i], offset = line, end
	}
	return lines
}

func roleOf(kind symbols.Kind) role {
	switch kind {
	case symbols.Type, symbols.Alias:
		return class
	case symbols.Constant, symbols.Variable:
		return variable
	}
	return function
}

// setOwner says whose member a definition is and where it is seen, given the one around it and its parent in the outline.
func setOwner(s *source, d, outer *declaration, parent string) {
	switch {
	case parent == "":
	case s.anonymousBase(s.around(d.name)) != none:
		d.visibility = visibility{s.around(d.name), s.around(d.name), s.endOfGroup(d.name)}
	case outer == nil || !s.is(outer.name, parent):
		d.owner, d.visibility = parent, visibility{}
	case outer.role == function:
		block := max(outer.body, s.around(d.name))
		d.visibility = visibility{block, block, min(outer.end, s.endOfGroup(d.name))}
	default:
		d.owner, d.parent, d.visibility = parent, outer.name, visibility{}
		if isConstructor := s.is(d.name, parent); s.impliesSelf && !isConstructor {
			d.visibility = visibility{outer.body, outer.body, outer.end}
		}
	}
}

// readHeader finds a type's bases, a function's result, or a variable's type and value.
func (c *commonRules) readHeader(s *source, d *declaration) {
	after := s.pastTypeArguments(d.name)
	switch {
	case d.role == class && s.kind(after) == '=':
		d.typed = after + 1
	case d.role == class && c.typesComeFirst && s.kind(d.name-1) == '}': // typedef struct { … } Cart;
		d.body = s.partner(d.name - 1)
		if s.isName(d.body - 1) {
			d.typed, d.body = d.body-1, d.name+1 // The members are those of the struct with that name.
		}
	case d.role == class && c.typesComeFirst && s.kind(after) == ';': // typedef struct cart Cart;
		d.typed = typeBefore(s, d.name)
	case d.role == class:
		readBases(s, d, after)
	case d.role == function && s.kind(after) == '(' && !c.typesComeFirst:
		if sign := s.next(after); s.isAny(sign, ':', arrow) {
			d.typed = sign + 1
		}
	default:
		c.describe(s, d)
	}
}

// readBases takes each name in a type's header for a base, and those of the mixins that begin its body.
func readBases(s *source, d *declaration, from int) {
	i := from
	for ; i < d.end && !s.isAny(i, '{', ';', nothing) && !s.closes(i); i = s.next(i) {
		switch {
		case s.grammar == symbols.Kotlin && (s.is(i, "@", "constructor") || s.is(i+1, "constructor") || s.kind(i-1) == '@'):
		case s.beginsStatement(i) && !s.is(i, "extends", "implements", "with", ":", "include", "extend"):
			d.body = i
			return
		case s.kind(i) == '<' && s.touches(i-1):
			i = max(i, s.otherAngle(i))
		case s.kind(i) == word && !s.isMember(i+1) && (s.isMember(i) || s.isName(i) && !s.builtins[string(s.bytes(i))]):
			d.bases = append(d.bases, i)
		}
	}
	d.body = i
}

// The members of these generic types, as they are used, are mostly those of their first argument. Those of wrappers take a step to reach.
var (
	transparent = wordsOf("Box Rc Arc Readonly Partial")
	wrappers    = wordsOf("Option Result RefCell Mutex Promise unique_ptr shared_ptr")
)

func (*commonRules) typeAt(s *source, at, _ int) (name, containers int) {
	for {
		at = s.until(at, func(i int) bool {
			return !s.isAny(i, '&', '*', '?', '\'') && s.kind(i-1) != '\'' && !s.is(i, "mut", "dyn", "impl", "const", "readonly", "inout")
		})
		if s.kind(at) != word {
			return none, 0
		}
		name = s.lastPart(at)
		if s.kind(name+1) != '<' || !transparent[s.spelling(name)] && !wrappers[s.spelling(name)] {
			after := s.pastTypeArguments(name)
			return name, count(s.kind(after) == '[' && s.kind(after+1) == ']')
		}
		at = name + 2
	}
}

func (*commonRules) endOfValue(s *source, at int) int {
	return s.until(at, func(i int) bool {
		return s.isAny(i, ',', ';') || i > at && (s.beginsStatement(i) || s.kind(i) == '{' || s.is(i, "else", "do"))
	}) - 1
}

func (*commonRules) specialValue(*resolver, *source, int) (value, bool) { return value{}, false }

// key resolves Ruby's @name, an argument's name, and the name in "Cart { name: … }".
func (c *commonRules) key(r *resolver, s *source, at int) ([]target, bool) {
	switch brace := s.around(at); {
	case isInstanceVariable(s, at):
		return preferring(r.member(r.self(s, at), use{name: s.spelling(at)}), func(t target) bool { return t.role == variable }), true
	case s.grammar == symbols.Ruby && (s.isAfter(at, ":") || s.kind(at+1) == ':' && s.touches(at)), s.is(at-1, "goto"):
		return nil, true
	case s.grammar == symbols.Scala && s.kind(at) == word && s.isBefore(at, `"`): // a method of the string
		return nil, true
	case s.grammar == symbols.Swift && (s.kind(at-1) == '}' || s.isAfter(at, ":")) && s.isBefore(at, ":"): // a later closure's label, or a selector's
		return nil, true
	case s.isCLike() && (s.is(at-1, "break", "continue") || s.kind(at+1) == ':' && s.isAny(at-1, ';', '}')): // a label
		return nil, true
	case s.kind(at-1) == '>' && s.kind(s.otherAngle(at-1)-1) == '.': // Java's Lists.<T>empty()
		return r.member(r.valueOf(s, s.otherAngle(at-1)-2, 0), s.useAt(at)), true
	case s.grammar == symbols.C && s.initializesMember(at):
		return r.member(r.self(s, at), s.useAt(at)), true
	case s.grammar == symbols.Java && s.kind(at+1) == '=' && s.kind(s.firstPart(brace-1)-1) == '@':
		return r.member(r.valueOf(s, brace-1, 0), use{name: s.spelling(at)}), true
	case s.grammar == symbols.CSharp && s.kind(at+1) == '=' && s.opensInitializer(brace):
		return r.member(r.valueOf(s, brace-1, 0), use{name: s.spelling(at)}), true
	case s.kind(brace) == '(' && s.isAny(at-1, '(', ',') && s.kind(at+1) == c.afterArgumentName:
		return r.argument(s, at), true
	case s.kind(brace) != '{' || !s.isAny(at-1, '{', ',') || s.kind(at+1) != ':':
		return nil, false
	case s.kind(brace-1) == word:
		return r.member(r.valueOf(s, brace-1, 0), use{name: s.spelling(at)}), true
	}
	return nil, true
}

// initializesMember reports the first size in C++'s "Cart(int n) : size(size) {".
func (s *source) initializesMember(at int) bool {
	if !s.isAny(at-1, ':', ',') || !s.opens(at+1) {
		return false
	}
	d := s.enclosing(at)
	return d != nil && s.is(d.name, d.owner) && s.around(at) == s.around(d.name)
}

// opensInitializer reports the brace of C#'s "new Cart { Size = 1 }". Unlike a block, it holds no semicolon.
func (s *syntax) opensInitializer(brace int) bool {
	return s.kind(brace) == '{' && s.closes(s.until(brace+1, func(i int) bool { return s.kind(i) == ';' }))
}

func isInstanceVariable(s *source, name int) bool {
	return s.grammar == symbols.Ruby && s.isAfter(name, "@")
}
