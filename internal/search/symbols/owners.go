package symbols

import (
	"bytes"
	"iter"
	"slices"
)

// Owners are the names that a definition can be qualified by, as in Owner.name.
type Owners struct {
	// scopes enclose it, outermost first. The first few may be the parts of its package's name.
	scopes []owner
}

// owner is a named scope.
type owner struct {
	name []byte
	// A type hides the scopes around it. A namespace, an enumeration or an object doesn't.
	isType bool
	// The scope ends with the braces that make this depth, or before a line that has no more than this indentation.
	level int
}

// Include reports whether the definition is directly in a type, a receiver, a namespace or a package whose name matches.
func (o Owners) Include(matches func(name []byte) bool) bool {
	for _, scope := range slices.Backward(o.scopes) {
		if matches(scope.name) {
			return true
		}
		if scope.isType {
			return false
		}
	}
	return false
}

// IncludeAtAnyDepth is Include for every scope around the definition.
func (o Owners) IncludeAtAnyDepth(matches func(name []byte) bool) bool {
	return slices.ContainsFunc(o.scopes, func(scope owner) bool { return matches(scope.name) })
}

// InModule reports whether no type encloses the definition, so that the module that its file's path names owns it.
func (o Owners) InModule() bool {
	return !slices.ContainsFunc(o.scopes, func(scope owner) bool { return scope.isType })
}

// IsModuleOf reports whether, in a grammar's languages, a file's path gives its module or its package a name that matches.
// Packages often export what their modules define, so where folders are packages, each of them counts.
func IsModuleOf(g Grammar, path []byte, matches func(name []byte) bool) bool {
	parts := bytes.Split(path, []byte("/"))
	last := len(parts) - 1
	parts[last], _, _ = bytes.Cut(parts[last], []byte("."))
	switch g {
	case Python, JavaScript, Component:
	case Rust: // A crate's folder has hyphens for its underscores.
		parts = bytes.Split(bytes.ReplaceAll(bytes.Join(parts, []byte("/")), []byte("-"), []byte("_")), []byte("/"))
	case Go:
		parts = parts[max(last-1, 0):last]
	default:
		return false
	}
	return slices.ContainsFunc(parts, matches)
}

// OwnersOf yields the index of each of the definitions that Find gave for a text, with its owners, which last until the
// next. It reads the text once, as far as it is asked to. A scope that is nested too deeply is left out.
func OwnersOf(g Grammar, text []byte, definitions []Definition) iter.Seq2[int, Owners] {
	return func(yield func(int, Owners) bool) {
		w := ownerWalk{lexer: newLexer(g, text), definitions: definitions, yield: yield}
		w.readCode(w.read)
		w.passDefinitionsBefore(len(text))
	}
}

// ownerWalk goes through every token, and keeps the scopes that are open.
type ownerWalk struct {
	*lexer
	definitions []Definition
	// done counts the definitions that have been yielded. It is all of them once yield wants no more.
	done  int
	yield func(int, Owners) bool

	scopes []owner
	// pending has the scopes that the next { will open, unless that is inside parentheses that opened after their names.
	pending []owner
	// parentheses counts the open ones, and pendingParentheses those that were open at the last pending scope's name.
	parentheses, pendingParentheses int
	// receiver is the type that has been named for the next definition, as in "func (c *Cart)".
	receiver []byte
	// earlier holds the two tokens before the previous one, the nearer first.
	earlier [2]token
	indent  int
}

func (w *ownerWalk) byIndentation() bool {
	return w.grammar == Python || w.grammar == Ruby || w.grammar == Scala
}

func (w *ownerWalk) read() {
	for w.done < len(w.definitions) && w.advance() {
		w.passDefinitionsBefore(w.start)
		if w.byIndentation() {
			w.followIndentation()
		} else {
			w.followBraces()
		}
		if w.done < len(w.definitions) && w.definitions[w.done].Start < w.end {
			w.readDefinition()
		} else if w.kind == word {
			w.readKeyword()
		}
	}
}

func (w *ownerWalk) advance() bool {
	w.earlier = [2]token{w.previous, w.earlier[0]}
	return w.next()
}

// passDefinitionsBefore yields the definitions that the lexer skips, such as macros.
func (w *ownerWalk) passDefinitionsBefore(offset int) {
	for w.done < len(w.definitions) && w.definitions[w.done].Start < offset {
		w.yieldNext(w.scopes)
	}
}

func (w *ownerWalk) yieldNext(scopes []owner) {
	more := w.yield(w.done, Owners{scopes})
	w.done++
	if !more {
		w.done = len(w.definitions)
	}
}

func (w *ownerWalk) open(scope owner) {
	if len(w.scopes) < maxNesting {
		w.scopes = append(w.scopes, scope)
	}
}

func (w *ownerWalk) closeFrom(level int) {
	for len(w.scopes) > 0 && w.scopes[len(w.scopes)-1].level >= level {
		w.scopes = w.scopes[:len(w.scopes)-1]
	}
}

func (w *ownerWalk) followIndentation() {
	if !w.startsLine || w.kind != word {
		return
	}
	w.indent = column(w.lexer)
	// Some styles of Ruby put these at the indentation of their class.
	if !w.is("private") && !w.is("protected") || w.peek() != '\n' {
		w.closeFrom(w.indent)
	}
}

func (w *ownerWalk) followBraces() {
	w.closeFrom(w.depth + 1)
	switch w.kind {
	case '(':
		w.parentheses++
	case ')':
		w.parentheses--
	case ';', '}':
		if w.parentheses <= w.pendingParentheses {
			w.pending = w.pending[:0]
		}
	case '{':
		if w.parentheses > w.pendingParentheses {
			return
		}
		for _, scope := range w.pending {
			scope.level = w.depth
			w.open(scope)
		}
		w.pending = w.pending[:0]
	}
}

// beginScope begins a scope that has the current token's name.
func (w *ownerWalk) beginScope(isType bool) {
	scope := owner{name: w.bytesOf(w.token), isType: isType, level: w.indent}
	switch {
	case w.byIndentation():
		w.open(scope)
	case len(w.pending) < maxNesting:
		w.pending = append(w.pending, scope)
		w.pendingParentheses = w.parentheses
	}
}

func (w *ownerWalk) readDefinition() {
	kind, scopes := w.definitions[w.done].Kind, w.scopes
	receiver := w.takeReceiver()
	if receiver != nil {
		// In C#, that is an interface which the method implements, and its class still owns it.
		scopes = append(slices.Clip(scopes), owner{name: receiver, isType: w.grammar != CSharp})
	}
	isEnum := w.follows("enum") || w.grammar == C && string(w.bytesOf(w.earlier[0])) == "enum"
	w.yieldNext(scopes)
	if w.parentheses <= w.pendingParentheses {
		w.pending = w.pending[:0]
	}
	switch {
	case kind == Type && string(w.bytesOf(w.earlier[0])) == "@" && w.grammar == C:
		w.open(owner{name: w.bytesOf(w.token), isType: true, level: w.depth}) // Objective-C's lasts until @end.
	case kind == Type, kind == Constant && w.grammar == Ruby:
		if w.previous.kind == scope && w.grammar == Ruby {
			w.open(owner{name: w.bytesOf(w.earlier[0]), level: w.indent})
		}
		w.beginScope(!isEnum || w.grammar != C) // The members of C's enumerations belong to the scope around them too.
	case w.grammar == JavaScript:
		w.readObjectName()
	}
}

// takeReceiver returns the type that is named before the current definition, as in Cart::total and Cart.prototype.total.
func (w *ownerWalk) takeReceiver() []byte {
	named := w.receiver
	w.receiver = nil
	separator, before := w.previous, w.earlier[0]
	if separator.kind == '~' {
		separator, before = w.earlier[0], w.earlier[1]
	}
	switch {
	case w.grammar == Go:
		return named
	case separator.kind != scope && separator.kind != '.':
		return nil
	case before.kind == '>' || before.kind == '?' || w.grammar == JavaScript && string(w.bytesOf(before)) == "prototype":
		return named
	case before.kind != word:
		return nil
	}
	name := w.bytesOf(before)
	switch string(name) {
	case "self", "this", "exports":
		return nil
	default:
		return name
	}
}
