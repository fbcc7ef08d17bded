package query

import (
	"regexp/syntax"
	"slices"
	"strings"
	"unicode/utf8"

	"golang.org/x/text/unicode/norm"
)

// literalRegexp matches a literal in its composed and decomposed Unicode forms. Each
// character chooses its own form, because one line or path may mix them. The index holds
// text as it was written, so the choice is left to the planner, as for any alternation.
func literalRegexp(literal string, flags syntax.Flags) *syntax.Regexp {
	exactly := func(text string) *syntax.Regexp {
		return &syntax.Regexp{Op: syntax.OpLiteral, Flags: flags, Rune: []rune(text)}
	}
	if norm.NFC.IsNormalString(literal) && norm.NFD.IsNormalString(literal) {
		return exactly(literal)
	}
	sequence := &syntax.Regexp{Op: syntax.OpConcat, Flags: flags}
	done := 0
	for start := 0; start < len(literal); {
		end := start + norm.NFC.NextBoundaryInString(literal[start:], true)
		forms := unicodeForms(literal[start:end])
		if len(forms) > 1 {
			if done < start {
				sequence.Sub = append(sequence.Sub, exactly(literal[done:start]))
			}
			choice := &syntax.Regexp{Op: syntax.OpAlternate, Flags: flags}
			for _, form := range forms {
				choice.Sub = append(choice.Sub, exactly(form))
			}
			sequence.Sub = append(sequence.Sub, choice)
			done = end
		}
		start = end
	}
	if done == 0 {
		return exactly(literal)
	}
	if done < len(literal) {
		sequence.Sub = append(sequence.Sub, exactly(literal[done:]))
	}
	return sequence
}

// unicodeForms returns the ways to write one character with its marks.
func unicodeForms(character string) []string {
	decomposed := norm.NFD.String(character)
	if utf8.RuneCountInString(decomposed) == 1 {
		// Unicode maps the Kelvin sign to K, and the Greek question mark to a semicolon. Nothing
		// is composed there, and whoever searches for such a look-alike doesn't want the other.
		return []string{character}
	}
	forms := []string{character, norm.NFC.String(character), decomposed}
	// Vietnamese keyboards compose one of two marks, and leave the other to follow.
	parts := strings.Split(decomposed, "")
	if len(parts) == 3 && parts[0][0] < utf8.RuneSelf {
		for _, form := range []string{norm.NFC.String(parts[0]+parts[1]) + parts[2], norm.NFC.String(parts[0]+parts[2]) + parts[1]} {
			if norm.NFD.String(form) == decomposed {
				forms = append(forms, form)
			}
		}
	}
	slices.Sort(forms)
	return slices.Compact(forms)
}
