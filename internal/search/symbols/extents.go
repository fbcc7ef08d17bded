package symbols

import (
	"regexp"
	"slices"
)

// extent says how far a definition reaches, and what it lies in.
type extent struct {
	endLine int
	// around is the index of the nearest definition that holds this one, or noDefinition.
	around int
}

const noDefinition = -1

// extentWalk goes through every token, and keeps the definitions that haven't ended.
//
// A definition goes on through all brackets that open after its name, and ends at the latest with the bracket
// around it. So only the tokens at its own level need a rule, which says whether they begin something else.
type extentWalk struct {
	*lexer
	definitions []Definition
	extents     []extent // one for each definition that has begun
	open        []openDefinition
	lines       lineCounter

	// groups counts the ( and [ that are open within each depth of braces.
	groups [maxNesting]int
	// indent is that of the current line.
	indent int
}

type openDefinition struct {
	index  int
	kind   Kind
	level  level
	indent int
	// hadBody and hadEnd say that a } and the keyword end have come at its level.
	hadBody, hadEnd bool
	// angles counts the < of type arguments that are open there, in TypeScript.
	angles int
	// endsWithKeyword marks a class of Objective-C, which lasts until @end.
	endsWithKeyword bool
}

// level says how deep in brackets a token is. A bracket itself is at the level around it.
type level struct{ braces, groups int }

func (a level) isWithin(b level) bool {
	return a.braces > b.braces || a.braces == b.braces && a.groups > b.groups
}

// extentsOf returns the extent of each of the definitions that Find gave for a text.
func extentsOf(g Grammar, text []byte, definitions []Definition) []extent {
	w := extentWalk{lexer: newLexer(g, text), definitions: definitions, lines: lineCounter{text: text}}
	w.extents = make([]extent, 0, len(definitions))
	w.readCode(w.read)
	w.passDefinitionsBefore(len(text))
	return w.extents
}

func (w *extentWalk) read() {
	for w.next() {
		if w.startsLine {
			w.indent = column(w.lexer)
		}
		here := w.followBrackets()
		for len(w.open) > 0 && w.isPast(&w.open[len(w.open)-1], here) {
			w.closeLast()
		}
		w.passDefinitionsBefore(w.start)
		if w.isAtDefinition() {
			w.openNext(here)
		}
	}
	for len(w.open) > 0 {
		w.closeLast()
	}
}

// followBrackets returns the level of the current token.
func (w *extentWalk) followBrackets() level {
	groupsAt := func(depth int) *int { return &w.groups[min(depth, maxNesting-1)] }
	groups := groupsAt(w.depth)
	switch w.kind {
	case '{':
		*groups = 0
		return level{w.depth - 1, *groupsAt(w.depth - 1)}
	case '(', '[':
		*groups++
		return level{w.depth, *groups - 1}
	case ')', ']':
		*groups = max(*groups-1, 0)
	}
	return level{w.depth, *groups}
}

func (w *extentWalk) isAtDefinition() bool {
	return len(w.extents) < len(w.definitions) && w.definitions[len(w.extents)].Start < w.end
}

// passDefinitionsBefore gives their extents to the definitions that the lexer skips, which are macros.
func (w *extentWalk) passDefinitionsBefore(offset int) {
	for len(w.extents) < len(w.definitions) && w.definitions[len(w.extents)].Start < offset {
		end := w.definitions[len(w.extents)].End
		if w.grammar == C && w.definitions[len(w.extents)].Kind == Macro {
			end = w.directiveEnd(end)
		}
		w.extents = append(w.extents, extent{endLine: w.lines.lineAt(end - 1), around: noDefinition})
	}
}

func (w *extentWalk) openNext(here level) {
	index, around := len(w.extents), noDefinition
	if len(w.open) > 0 {
		last := w.open[len(w.open)-1]
		around = last.index
		if last.level == here && last.indent >= w.indent { // They share a statement, as in "a, b = pair".
			around = w.extents[last.index].around
		}
	}
	w.extents = append(w.extents, extent{around: around})
	w.open = append(w.open, openDefinition{
		index: index, kind: w.definitions[index].Kind, level: here, indent: w.indent,
		endsWithKeyword: w.grammar == C && w.previous.kind == word && w.at(w.previous.start-1) == '@',
	})
}

// closeLast ends the innermost definition with the previous token, or with the heredoc that followed that.
func (w *extentWalk) closeLast() {
	last := w.open[len(w.open)-1]
	w.open = w.open[:len(w.open)-1]
	w.extents[last.index].endLine = w.lines.lineAt(max(w.previous.end, w.heredocs.lastEnd, 1) - 1)
}

// kotlinConstructor matches the start of a primary one, which some styles put under its class.
var kotlinConstructor = regexp.MustCompile(`^((@[\w.]+(\([^)]*\))?|public|internal|protected|private)\s+)*constructor\b`)

// isPast reports whether a definition ended before the current token.
func (w *extentWalk) isPast(d *openDefinition, here level) bool {
	switch {
	case here.isWithin(d.level):
		return false
	case d.level.isWithin(here):
		return true
	case d.endsWithKeyword:
		return w.follows("end") && w.at(w.previous.start-1) == '@'
	case isAnyOf(w.kind, ')', ']', '}'): // Its partner opened after the name.
		d.hadBody = d.hadBody || w.kind == '}'
		return false
	}
	isDedented := w.startsLine && w.indent <= d.indent
	switch w.grammar {
	case C, CSharp, Java, PHP, Rust:
		return w.isPastDeclaration(d, isDedented)
	case Python:
		return isDedented && w.previous.kind != '\\'
	case Ruby, Scala:
		return isDedented && !w.continuesStatement() && !w.continuesBlock(d)
	case Shell:
		opensBody := d.kind == Function && !d.hadBody && isAnyOf(w.kind, '{', '(')
		return w.previous.kind == ';' || w.startsLine && !opensBody
	case Go:
		// Only after these does a newline end a statement.
		return w.previous.kind == ';' || w.startsLine && isAnyOf(w.previous.kind, word, literal, ')', ']', '}')
	case Kotlin:
		if d.kind == Type && !d.hadBody && isDedented && kotlinConstructor.Match(w.text[w.start:min(len(w.text), w.start+maxName)]) {
			return false
		}
	case JavaScript:
		if w.isPastScriptBody(d) {
			return true
		}
	}
	endsListItem := w.previous.kind == ',' && w.kind != '>' && d.angles == 0 && (d.hadBody || w.isAtDefinition())
	return w.previous.kind == ';' || endsListItem || isDedented && !w.continuesStatement()
}

// isPastScriptBody reports a statement after the body of a definition in JavaScript, however it is indented.
// It counts the angle brackets, since TypeScript has braces and commas within those.
func (w *extentWalk) isPastScriptBody(d *openDefinition) bool {
	switch {
	case w.kind == '<' && w.previous.kind == word && w.previous.end == w.start, w.kind == '<' && w.previous.kind == '=':
		d.angles++
	case w.kind == '>':
		d.angles = max(d.angles-1, 0)
	}
	continuesHeader := w.is("extends") || w.is("implements")
	return d.angles == 0 && w.previous.kind == '}' && w.startsLine && isAnyOf(w.kind, word, ';') && !continuesHeader
}

// isPastDeclaration is isPast for the languages in which a newline ends nothing.
func (w *extentWalk) isPastDeclaration(d *openDefinition, isDedented bool) bool {
	switch w.previous.kind {
	case ';': // Before ANSI C, parameters were declared between a function's name and its body.
		isBodilessMember := len(w.open) > 1 && w.kind != '{'
		return w.grammar != C || d.kind != Function || d.hadBody || isBodilessMember
	case ',': // It may also stand between type arguments, or between base classes.
		return !d.kind.hasBody() && (isDedented || w.isAtDefinition())
	case '}': // It may also end a constructor's member{value}.
		return d.kind.hasBody() && !isAnyOf(w.kind, '{', ',', '>')
	}
	return false
}

// continuesStatement reports whether the current token, which starts a line, belongs with the line before.
func (w *extentWalk) continuesStatement() bool {
	return isAnyOf(w.kind, '{', '>', '|', '&', '?', '=', arrow) || w.kind == '.' && w.at(w.end) != '.' ||
		w.is("where") && w.grammar != Ruby || isAnyOf(w.previous.kind, '=', '\\', arrow)
}

// continuesBlock reports whether the current token is one of those that Ruby or Scala puts under the start of a definition.
func (w *extentWalk) continuesBlock(d *openDefinition) bool {
	if w.indent != d.indent {
		return false
	}
	switch string(w.bytesOf(w.token)) {
	case "end":
		d.hadEnd = true
		return true
	case "rescue", "ensure", "else", "elsif", "when":
		return !d.hadEnd
	case "private", "protected", "public":
		return !d.hadEnd && d.kind == Type && w.peek() == '\n' && (w.previous.startsLine || !w.follows("end"))
	}
	return false
}

func isAnyOf(kind byte, kinds ...byte) bool { return slices.Contains(kinds, kind) }
