package match

import (
	"regexp/syntax"
	"slices"
	"sync"

	"github.com/spur-search/spur/internal/search/query"
)

// The assertions for query.WordStart and query.WordEnd take the two bits that Go's leave free.
const (
	noWordBehind syntax.EmptyOp = syntax.EmptyNoWordBoundary << (1 + iota)
	noWordAhead
)

// inWord reports a letter, a digit, a mark or an underscore, of any script.
func inWord(r rune) bool { return query.InWord(r) }

// wideWordRanges lists the characters that are inWord.
var wideWordRanges = sync.OnceValue(func() []rune {
	class, _ := syntax.Parse(`[\pL\p{Nd}\pM_]`, syntax.Perl) // It is valid.
	return class.Rune
})

// edgesAt returns the edges of words that hold between two characters.
func edgesAt(behind, ahead rune) (holds syntax.EmptyOp) {
	if !inWord(behind) {
		holds |= noWordBehind
	}
	if !inWord(ahead) {
		holds |= noWordAhead
	}
	return holds
}

// compileWithEdges passes each edge through Go's compiler as an empty group, whose number is
// its assertion. The regex's own groups capture nothing here, and all get the number 0.
func compileWithEdges(re *syntax.Regexp) *syntax.Prog {
	prog, _ := syntax.Compile(edgesAsGroups(re).Simplify()) // its error is always nil
	for i := range prog.Inst {
		if inst := &prog.Inst[i]; inst.Op == syntax.InstCapture && inst.Arg/2 != 0 {
			inst.Op, inst.Arg = syntax.InstEmptyWidth, inst.Arg/2
		}
	}
	return prog
}

func edgesAsGroups(re *syntax.Regexp) *syntax.Regexp {
	if re.Op == syntax.OpWordBoundary && re.Name != "" {
		assertion := noWordBehind
		if re.Name == query.WordEnd {
			assertion = noWordAhead
		}
		return &syntax.Regexp{Op: syntax.OpCapture, Cap: int(assertion), Sub: []*syntax.Regexp{{Op: syntax.OpEmptyMatch}}}
	}
	out := *re
	out.Cap, out.Sub = 0, slices.Clone(re.Sub)
	for i, sub := range re.Sub {
		out.Sub[i] = edgesAsGroups(sub)
	}
	return &out
}
