package follow

import (
	"bytes"
	"regexp"
	"slices"
	"strings"

	"github.com/spur-search/spur/internal/search/symbols"
)

// These are the places where one language gives a name another meaning than the one that its scopes do.

// mayMeanAnotherInKotlin reports an infix call, the label of "return@name", and an accessor's field.
func (s *source) mayMeanAnotherInKotlin(u use, t target) bool {
	isLabel := s.isBefore(u.at, "@") || s.isAfter(u.at, "@") && s.is(u.at-2, "return", "break", "continue")
	return s.isInfix(u.at) || isLabel || u.name == "field" && isShared(t.declaration)
}

// followsExtensionProperty reports whether a token of Kotlin may be in an accessor of "val Cart.size".
func (s *source) followsExtensionProperty(at int) bool {
	for i := at - 1; i > at-longestPattern && !s.is(i, "fun", "class"); i-- {
		receiver := i + 1
		if s.kind(receiver) == '<' {
			receiver = s.otherAngle(receiver) + 1
		}
		if s.is(i, "val", "var") && s.isMember(s.pastTypeArguments(receiver)) {
			return true
		}
	}
	return false
}

// extendedInScala returns the a of the last "extension (a: A)" before a use of that name.
func (s *source) extendedInScala(u use) []target {
	if s.grammar != symbols.Scala || !bytes.Contains(s.text, []byte("extension")) {
		return nil
	}
	for i := u.at; i >= 0 && s.steps >= 0; i-- {
		s.steps--
		if !s.is(i, "extension") {
			continue
		}
		name := s.until(i+1, func(j int) bool { return s.kind(j) != '[' }) + 1
		if s.is(name, u.name) {
			return []target{{s, newDeclaration(name, variable, visibility{scope: name})}}
		}
	}
	return nil
}

// extendedInSwift returns what an extension's type has of a name that was found outside it. A library's type may have any.
func (r *resolver) extendedInSwift(u use, t target) []target {
	s, body := u.in, none
	if s.grammar != symbols.Swift || !t.isAtTop() {
		return nil
	}
	for opener := range s.groupsAround(u.at) {
		body = opener
	}
	keyword := s.until(s.startOfStatement(body), func(i int) bool { return i >= body || s.is(i, "extension") })
	if !s.is(keyword, "extension") {
		return nil
	}
	extended := r.valueOf(s, s.lastPart(keyword+1), 0)
	if extended.class == nil {
		r.isDoubtful = true
		return nil
	}
	isParameter := func(d *declaration) bool { return d.role == typeParameter && d.scope == extended.class.name+1 }
	return append(extended.in.named(u.name, isParameter), r.member(extended, u)...)
}

// hasNearerWildcard reports a "use a::*" in some braces that hold a use, and not its target.
func (s *source) hasNearerWildcard(u use, t target) bool {
	return slices.ContainsFunc(s.wildcards, func(m *module) bool {
		block := closure{s.around(m.at), s.endOfGroup(m.at)}
		return block.opener != none && block.holds(u.at) && t.in == s && !block.holds(t.name) && !s.names(m, t.home())
	})
}

// isInfix reports the b of "a b c", which is a method of a.
func (s *source) isInfix(at int) bool {
	endsCondition := s.is(s.partner(at-1)-1, "if", "for", "while")
	isSoftKeyword := s.is(at-1, "by", "then", "using", "finally")
	followsOperand := s.isName(at-1) && !isSoftKeyword || s.isMember(at-1) || s.kind(at-1) == literal || s.is(at-1, "_") || s.closes(at-1) && !endsCondition
	return followsOperand && s.kind(at) == word && !s.startsLine(at) && !isCapitalized(s.spelling(at))
}

// leavesIndentation reports whether a line between a local name of Scala and its use is indented less than the first. That may end a block.
func (s *source) leavesIndentation(u use, t target) bool {
	first := s.startOfLine(t.name)
	if t.in != s || t.owner != "" || !s.is(first, "val", "var", "def", "lazy", "case", "import") {
		return false
	}
	indent := s.indentOf(first)
	for i := min(first, s.startOfLine(u.at)); i <= max(first, u.at); i++ {
		s.steps--
		if s.steps < 0 || s.startsLine(i) && s.indentOf(i) < indent {
			return true
		}
	}
	return false
}

// mayBeImplicit reports the names that Swift and C# give a catch and an accessor without a word.
func (s *source) mayBeImplicit(u use, t target) bool {
	for brace := range s.groupsAround(u.at) {
		if t.in == s && brace < t.name && t.name < s.partner(brace) {
			break
		}
		if implicitNames[s.grammar][s.spelling(brace-1)] == u.name {
			return true
		}
	}
	return s.grammar == symbols.CSharp && u.name == "value" && isShared(t.declaration) // as in "set => a = value"
}

// implicitNames goes by the word before a body.
var implicitNames = map[symbols.Grammar]map[string]string{
	symbols.Swift:  {"catch": "error", "set": "newValue", "willSet": "newValue", "didSet": "oldValue"},
	symbols.CSharp: {"set": "value", "init": "value", "add": "value", "remove": "value"},
}

// mayMeanAnotherInJavaScript reports a name in the body of a with, and one in an enum that has a member of that name.
func (s *source) mayMeanAnotherInJavaScript(u use) bool {
	for brace := range s.groupsAround(u.at) {
		head := s.partner(brace-1) - 1
		isMember := func(d *declaration) bool { return s.around(d.name) == brace }
		if s.isBare(head) && s.is(head, "with") || s.is(brace-2, "enum") && len(s.named(u.name, isMember)) > 0 {
			return true
		}
	}
	return false
}

// mayCallOverload reports whether a call may pass over the nearest function of its name.
// Swift does if the labels differ. Kotlin does if the types do, for an extension or for a function further out.
func (r *resolver) mayCallOverload(u use, t target) bool {
	s := u.in
	arguments := s.pastTypeArguments(u.at)
	if t.role != function || s.kind(arguments) != '(' || s.kind(arguments+1) == ')' {
		return false
	}
	if s.grammar != symbols.Kotlin {
		return s.grammar == symbols.Swift && !s.hasLabelsOf(arguments, t)
	}
	isImported := len(s.named(u.name, func(d *declaration) bool { return d.role == imported })) > 0
	return isImported || r.hasNamesake(u, t, func(line string) bool {
		has := func(part string) bool { return strings.Contains(line, part) }
		return has("."+u.name+"(") || !s.isMember(u.at) && (has("fun ") || has("static ")) && !has("override ")
	})
}

func (s *source) hasLabelsOf(arguments int, t target) bool {
	labels := words{}
	for parameter := range t.in.items(t.parameters()) {
		labels[t.in.spelling(parameter)] = true
	}
	for argument := range s.items(arguments) {
		label := "_"
		if s.kind(argument+1) == ':' {
			label = s.spelling(argument)
		}
		if !labels[label] {
			return false
		}
	}
	return true
}

// hasNamesake reports whether the repository may have another definition than a target, on a line for which a test holds.
func (r *resolver) hasNamesake(u use, t target, matters func(line string) bool) bool {
	hits, more := r.trySearch(u.in.queryFor("", u.name))
	own := t.definition()
	for _, hit := range hits {
		for _, line := range hit.Lines {
			if (hit.Path != own.Path || line.Number != own.Number) && matters(line.Text) {
				return true
			}
		}
	}
	return more
}

// mayMeanAnotherInRust reports a macro's $name, a word of an attribute, and the a of "Iterator<A = u8>" and of format!("{a}", a = 1).
func (s *source) mayMeanAnotherInRust(u use) bool {
	isKey := func(i int) bool { return s.is(i, u.name) && s.isAny(i-1, '<', '(', ',') && s.kind(i+1) == '=' }
	if s.isAfter(u.at, "$") || isKey(u.at) || s.kind(u.at) == embedded && isKey(s.until(u.at, isKey)) {
		return true
	}
	for opener := range s.groupsAround(u.at) {
		if s.isAfter(opener, "#") || s.isAfter(opener, "#!") {
			return true
		}
	}
	return false
}

// changesSelf are the methods of Ruby that run their block for another object.
var changesSelf = wordsOf("instance_eval instance_exec class_eval class_exec module_eval module_exec define_method define_singleton_method new configure draw")

func (r *resolver) mayMeanAnotherInRuby(u use, t target) bool {
	s := u.in
	if isCapitalized(u.name) { // The modules around a use come before its ancestors, and any file may add to them.
		body := s.enclosing(u.at)
		isOwn := body == nil || t.owner != "" && (t.owner == body.owner || s.is(body.name, t.owner))
		isReopened := func(line string) bool { return t.role == class && !strings.ContainsAny(line, "=<") }
		return !isOwn && r.hasNamesake(u, t, func(line string) bool { return !isReopened(line) })
	}
	if isCaptured := bytes.Contains(s.text, []byte("(?<"+u.name+">")); t.role != function || isCaptured {
		return isCaptured
	}
	if home := t.in.closureAround(t.name); t.in.is(home.opener, "do", "{") { // Whose method it is depends on what runs the block.
		return t.in != s || !home.holds(u.at) || r.hasNamesake(u, t, func(string) bool { return true })
	}
	body := s.enclosing(u.at)
	return slices.ContainsFunc(s.closures, func(c closure) bool {
		if !c.holds(u.at) || s.is(c.opener, "class") {
			return false
		}
		return changesSelf[s.spelling(s.headOf(c.opener))] || body != nil && body.role == class
	})
}

var (
	// beforeCommand matches the text before a word that a shell runs.
	beforeCommand = regexp.MustCompile("(^|[^\\\\]\n|[;&|{(`!)]|\\b(if|then|else|elif|do|while|until|time) )\\s*$")
	// beforeVariable matches an expansion's sign, and the start of some arithmetic.
	beforeVariable = regexp.MustCompile(`(\$(\{[#!]?)?|\$\{[#!]?\w+[\[:][^}]*|\(\(([^)]|\)[^)])*)$`)
	// casePattern matches the text after one of a case's patterns.
	casePattern = regexp.MustCompile(`^( ?\| ?[\w*"'.-]+)* ?\)`)
)

// mayMeanAnotherInShell reports a word that may be mere text, and a global that a caller's local may hide.
func (s *source) mayMeanAnotherInShell(u use, t target) bool {
	const context = 120
	name := s.at(u.at)
	before, after := s.text[max(0, name.start-context):name.start], s.text[name.end:min(len(s.text), int(name.end)+context)]
	if t.role != variable {
		line := before[bytes.LastIndexByte(before, '\n')+1:]
		isPattern := casePattern.Match(after) && !bytes.Contains(line, []byte("$("))
		return !beforeCommand.Match(before) || isPattern || s.isAfter(s.around(u.at), "=")
	}
	isText := !beforeVariable.Match(before) && s.declaredAt(u.at) == nil && !s.is(s.startOfCommand(u.at), "export", "unset", "readonly")
	isLocal := func(d *declaration) bool {
		return !d.isAtTop() && s.makesLocal(s.startOfCommand(d.name))
	}
	return isText || t.isAtTop() && s.enclosing(u.at) != nil && len(s.named(u.name, isLocal)) > 0
}

// inOtherBuilds returns the declarations that a let hides, if a #[cfg] may leave that out.
func (u use) inOtherBuilds(t target) []target {
	s := u.in
	if s.grammar != symbols.Rust || t.in != s || !s.is(t.scope, "let") {
		return nil
	}
	for end := t.scope - 1; s.kind(end) == ']'; end = s.partner(end) - 2 {
		if s.is(s.partner(end)+1, "cfg") {
			return s.named(u.name, func(d *declaration) bool { return d != t.declaration && d.from <= u.at && u.at < d.to })
		}
	}
	return nil
}
