package match

import (
	"regexp/syntax"
	"slices"
	"unicode"
	"unicode/utf8"

	"github.com/spur-search/spur/internal/search/query"
)

// program is a compiled regex, for reading text in one direction. It is immutable.
type program struct {
	*syntax.Prog
	// A forward program looks for the end of the leftmost-first match. A backward one
	// starts at that end, and looks for the furthest start.
	backward bool
	// asserts means that the program has ^, $, \b or the like, so its states must
	// remember the character before.
	asserts bool
	// hasEdges means that some of those are edges of words, which know more than ASCII.
	hasEdges bool
	// takesASCII has what each instruction accepts, if it reads a character.
	takesASCII []asciiSet
}

// asciiSet has a bit for each character.
type asciiSet [2]uint64

// count returns 1 if the set has a character of ASCII, and otherwise 0.
func (s *asciiSet) count(r rune) int { return int(s[r>>6&1] >> (r & 63) & 1) }

// add adds what is ASCII in [first, last].
func (s *asciiSet) add(first, last rune) {
	for r := first; r <= min(last, utf8.RuneSelf-1); r = (r | 63) + 1 {
		s[r>>6] |= (uint64(2)<<(min(last, r|63)-r) - 1) << (r & 63)
	}
}

// asciiOf returns what an instruction accepts.
func asciiOf(inst *syntax.Inst) (set asciiSet) {
	if len(inst.Rune) != 1 {
		for i := 0; i < len(inst.Rune) && inst.Rune[i] < utf8.RuneSelf; i += 2 {
			set.add(inst.Rune[i], inst.Rune[i+1])
		}
		return set
	}
	r := inst.Rune[0]
	set.add(r, r)
	if inst.Op == syntax.InstRune && syntax.Flags(inst.Arg)&syntax.FoldCase != 0 {
		for other := unicode.SimpleFold(r); other != r; other = unicode.SimpleFold(other) {
			set.add(other, other)
		}
	}
	return set
}

func compileProgram(re *syntax.Regexp, backward bool) *program {
	if backward {
		re = reversed(re)
	}
	var prog *syntax.Prog
	hasEdges := query.HasWordEdges(re)
	if hasEdges {
		prog = compileWithEdges(re)
	} else {
		prog, _ = syntax.Compile(re.Simplify()) // its error is always nil
	}
	asserts := slices.ContainsFunc(prog.Inst, func(inst syntax.Inst) bool { return inst.Op == syntax.InstEmptyWidth })
	p := &program{Prog: prog, backward: backward, asserts: asserts, hasEdges: hasEdges, takesASCII: make([]asciiSet, len(prog.Inst))}
	for i := range prog.Inst {
		p.takesASCII[i] = asciiOf(&prog.Inst[i])
	}
	return p
}

var oppositeEdges = map[string]string{query.WordStart: query.WordEnd, query.WordEnd: query.WordStart}

// reversed returns a regex that matches re's matches read from right to left.
func reversed(re *syntax.Regexp) *syntax.Regexp {
	out := &syntax.Regexp{Op: re.Op, Flags: re.Flags, Rune: re.Rune, Min: re.Min, Max: re.Max, Cap: re.Cap}
	out.Sub = make([]*syntax.Regexp, len(re.Sub))
	for i, sub := range re.Sub {
		out.Sub[len(re.Sub)-1-i] = reversed(sub)
	}
	switch re.Op {
	case syntax.OpLiteral:
		out.Rune = slices.Clone(re.Rune)
		slices.Reverse(out.Rune)
	case syntax.OpBeginLine:
		out.Op = syntax.OpEndLine
	case syntax.OpEndLine:
		out.Op = syntax.OpBeginLine
	case syntax.OpBeginText:
		out.Op = syntax.OpEndText
	case syntax.OpEndText:
		out.Op = syntax.OpBeginText
	case syntax.OpWordBoundary:
		out.Name = oppositeEdges[re.Name]
	}
	return out
}

// context is all that an assertion can know of the character before a position.
type context uint8

const (
	afterOther context = iota
	afterWord
	afterNewline
	atStart
	// afterWideWord follows a word's character that isn't ASCII.
	afterWideWord
	contextCount
)

var contextExamples = [contextCount]rune{' ', 'a', '\n', -1, 'é'}

func (p *program) contextAfter(r rune) context {
	switch {
	case !p.asserts:
		return afterOther
	case r < 0:
		return atStart
	case r == '\n':
		return afterNewline
	case syntax.IsWordChar(r):
		return afterWord
	case p.hasEdges && inWord(r):
		return afterWideWord
	default:
		return afterOther
	}
}

// accepts reports whether an instruction that reads a character takes r.
func accepts(inst *syntax.Inst, r rune) bool {
	switch inst.Op {
	case syntax.InstRune1:
		return r == inst.Rune[0]
	case syntax.InstRuneAny:
		return true
	case syntax.InstRuneAnyNotNL:
		return r != '\n'
	default:
		return inst.MatchRune(r)
	}
}
