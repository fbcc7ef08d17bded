package follow

import (
	"slices"
	"strings"

	"github.com/spur-search/spur/internal/search/symbols"
)

// In Ruby, PHP and shell, an assignment declares a variable unless one of that name is already seen there.
// A new one lasts until the end of the function or the closure around it.

// closure is a block of Ruby, or a function of PHP that has no name. Its numbers are tokens.
type closure struct{ opener, end int }

func (c closure) holds(at int) bool { return c.opener <= at && at < c.end }

// findClosures returns them in the order in which they begin. Ruby's "class << self" counts as one.
func findClosures(s *source) (closures []closure) {
	var open []int // For each keyword that awaits its end, this has its place among the closures, or none.
	for i := range s.list {
		switch {
		case s.grammar == symbols.PHP && s.beginsClosure(i, "function"):
			body := s.until(i, func(j int) bool { return s.isAny(j, '{', ';') })
			closures = append(closures, closure{i, s.next(body)})
		case s.grammar != symbols.Ruby:
		case s.kind(i) == '{' && (s.isName(i-1) || s.isMember(i-1) || s.isAny(i-1, ')', arrow)):
			closures = append(closures, closure{i, s.partner(i)})
		case !s.isRubyKeyword(i):
		case s.is(i, "do") && !s.is(s.startOfLine(i), "while", "until", "for"), s.is(i, "class") && s.kind(i+1) == '<':
			open = append(open, len(closures))
			closures = append(closures, closure{i, s.endOfGroup(i)})
		case s.awaitsEnd(i):
			open = append(open, none)
		case s.is(i, "end") && len(open) > 0:
			if last := open[len(open)-1]; last != none {
				closures[last].end = i
			}
			open = open[:len(open)-1]
		}
	}
	return closures
}

// beginsClosure reports PHP's "function (" and "fn &(", whose keywords may be in any case.
func (s *syntax) beginsClosure(i int, keyword string) bool {
	return s.isBare(i) && strings.EqualFold(s.spelling(i), keyword) && s.kind(s.parametersAfter(i)) == '('
}

func (s *syntax) parametersAfter(keyword int) int {
	return keyword + 1 + count(s.kind(keyword+1) == '&')
}

// isRubyKeyword rules out the symbols, keys, variables and methods that are spelled as one.
func (s *syntax) isRubyKeyword(i int) bool {
	return s.isBare(i) && !s.isAfter(i, ":") && !s.isAfter(i, "@") && !s.isBefore(i, ":") && !s.is(i-1, "def")
}

func (s *syntax) awaitsEnd(keyword int) bool {
	switch s.spelling(keyword) {
	case "class", "module", "begin", "case", "for":
		return true
	case "def": // but not "def total = 1"
		after := s.lastPart(keyword+1) + 1
		if s.kind(after) == '(' {
			after = s.next(after)
		}
		return s.kind(after) != '=' || s.touches(after-1)
	case "if", "unless", "while", "until": // but not "pay if due"
		followsOperand := s.isAny(keyword-1, word, literal) && !s.is(keyword-1, "else", "then", "do", "begin", "and", "or") || s.closes(keyword-1)
		return s.kind(keyword-1) != '\\' && (s.startsLine(keyword) || !followsOperand)
	}
	return false
}

// closureAround returns the innermost one that holds a token. Its opener is none if there is none.
func (s *source) closureAround(at int) closure {
	for _, c := range slices.Backward(s.closures) {
		if c.holds(at) {
			return c
		}
	}
	return closure{none, none}
}

// hides reports whether a closure of PHP keeps out a variable from around it, which it does unless its use lists that.
func (s *source) hides(c closure, d *declaration) bool {
	if s.grammar != symbols.PHP || d.name > c.opener || s.bytes(d.name)[0] != '$' {
		return false
	}
	keyword := s.next(s.parametersAfter(c.opener))
	if !s.is(keyword, "use") {
		return true
	}
	name := s.spelling(d.name)
	return !s.is(s.until(keyword+2, func(i int) bool { return s.is(i, name) }), name)
}

// followClosures keeps those that are open at a token.
func (v *variableReader) followClosures(at int) {
	for len(v.openClosures) > 0 && !v.innermostClosure().holds(at) {
		v.openClosures = v.openClosures[:len(v.openClosures)-1]
	}
	if v.closuresBegun < len(v.closures) && v.closures[v.closuresBegun].opener == at {
		v.openClosures = append(v.openClosures, v.closures[v.closuresBegun])
		v.closuresBegun++
	}
}

func (v *variableReader) innermostClosure() closure {
	if len(v.openClosures) == 0 {
		return closure{none, none}
	}
	return v.openClosures[len(v.openClosures)-1]
}

// readAssignment declares a variable wherever it is given a value. The first of those is its definition.
func (v *variableReader) readAssignment(name int) {
	isOfLoop := v.is(name-1, "as") || v.kind(name-1) == arrow && v.is(name-3, "as", "rescue")
	switch {
	case v.isInClassBody(name) && v.bytes(name)[0] == '$':
		v.declareVariable(name, v.scopeOfNew(name))
	case v.grammar == symbols.PHP && v.kind(v.around(name)) == '{' && v.is(v.startOfStatement(name), "public", "protected", "private"):
		v.declareVariable(name, visibility{}) // a property of a class that has no name
	case v.grammar == symbols.Shell:
		v.readShellAssignment(name)
	case v.kind(name+1) == '=', isOfLoop:
		v.assign(name)
	}
}

func (v *variableReader) readShellAssignment(name int) {
	command := v.startOfCommand(name)
	switch {
	case v.touches(name-1) && name != command: // a part of a value
	case v.isAny(name-1, '<', '>'), v.is(name-1, "-p"), v.hasOption(command, "fF"): // a file, a prompt or a function
	case v.makesLocal(command) && name != command:
		v.declareVariable(name, v.scopeOfNew(name)).isAlsoUse = true
	case v.is(command, "read") && name != command:
		v.assign(name)
	case v.isBefore(name, "=") && (v.is(command, "export", "readonly", "declare", "typeset") || name == command && !v.precedesCommand(name)):
		v.assign(name)
	}
}

// makesLocal is given a command's first word. With -p it only prints, and with -g it makes a global.
func (s *syntax) makesLocal(command int) bool {
	return s.is(command, "local", "declare", "typeset") && !s.hasOption(command, "pg")
}

func (s *syntax) hasOption(command int, letters string) bool {
	for i := range s.onward(command + 1) {
		option := s.spelling(i)
		if !strings.HasPrefix(option, "-") {
			break
		}
		if strings.ContainsAny(option, letters) {
			return true
		}
	}
	return false
}

// startOfCommand returns the first word of the shell's command that a token is in.
func (s *syntax) startOfCommand(at int) int {
	first := at
	for at-first < longestPattern && !s.startsLine(first) && !s.isAny(first-1, ';', '&', '|', '{', '(') && !s.keywords[s.spelling(first-1)] {
		s.steps--
		first--
		if s.closes(first) && s.partner(first) != none {
			first = s.partner(first)
		}
	}
	if s.is(first, "IFS") && first < at { // as in "IFS= read line"
		return s.until(first, func(i int) bool { return i >= at || s.is(i, "read") })
	}
	return first
}

// precedesCommand reports the a of "a=1 make", which is set for that command alone.
func (s *syntax) precedesCommand(name int) bool {
	end := s.at(name).end
	for i := range s.onward(name + 1) {
		if s.at(i).start > end || s.isAny(i, ';', '&', '|') {
			return !s.startsLine(i) && s.isAny(i, word, literal)
		}
		end = max(end, s.at(i).end, s.at(s.partner(i)).end)
	}
	return false
}

func (v *variableReader) assign(name int) {
	where := v.scopeOfNew(name)
	if earlier := v.earlierVariable(name); earlier != nil {
		where = earlier.visibility
	}
	v.declareVariable(name, where).isAlsoUse = true
}

func (v *variableReader) scopeOfNew(name int) visibility {
	body, c := v.innermost(), v.innermostClosure()
	switch {
	case body != nil && body.name > c.opener:
		return visibility{body.name + 1, name, body.end}
	case c.opener != none:
		return visibility{c.opener + 1, name, c.end}
	}
	return v.everywhere()
}

// earlierVariable returns the declaration that a name already has where it stands, or nil.
func (v *variableReader) earlierVariable(at int) *declaration {
	name := v.spelling(at)
	earlier := v.variables[name]
	for len(earlier) > 0 && earlier[len(earlier)-1].to <= at {
		earlier = earlier[:len(earlier)-1]
	}
	v.variables[name] = earlier
	if len(earlier) == 0 {
		return nil
	}
	d, body := earlier[len(earlier)-1], v.innermost()
	if v.closesScopes && body != nil && d.name < body.name || v.hides(v.innermostClosure(), d) {
		return nil
	}
	return d
}
