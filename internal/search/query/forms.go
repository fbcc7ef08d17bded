package query

import (
	"iter"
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
	if isASCII(literal) || norm.NFC.IsNormalString(literal) && norm.NFD.IsNormalString(literal) {
		return exactly(literal)
	}
	sequence := &syntax.Regexp{Op: syntax.OpConcat, Flags: flags}
	done := 0
	for start, end := range characters(literal) {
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
	}
	if done == 0 {
		return exactly(literal)
	}
	if done < len(literal) {
		sequence.Sub = append(sequence.Sub, exactly(literal[done:]))
	}
	return sequence
}

func isASCII(text string) bool {
	for i := range len(text) {
		if text[i] >= utf8.RuneSelf {
			return false
		}
	}
	return true
}

// characters yields where each character of a text begins and ends, with its marks.
func characters(text string) iter.Seq2[int, int] {
	return func(yield func(start, end int) bool) {
		for start := 0; start < len(text); {
			end := start + norm.NFC.NextBoundaryInString(text[start:], true)
			if !yield(start, end) {
				return
			}
			start = end
		}
	}
}

// hasOneForm reports a character in which nothing is composed. Unicode maps some of those to others, as the Kelvin sign
// to K and the Greek question mark to a semicolon. But whoever searches for such a look-alike doesn't want the other.
func hasOneForm(character string) bool {
	return utf8.RuneCountInString(norm.NFD.String(character)) == 1
}

// Spellings returns one of the query's literals as it was typed, composed and decomposed. The literal matches each in exact case.
func (q *Query) Spellings(literal string) []string {
	spellings := []string{literal}
	if isASCII(literal) {
		return spellings
	}
	for _, form := range []norm.Form{norm.NFC, norm.NFD} {
		spelling := inForm(literal, form)
		if !slices.Contains(spellings, spelling) {
			spellings = append(spellings, spelling)
		}
	}
	return spellings
}

// inForm normalizes a text, and leaves its look-alikes as they are.
func inForm(text string, form norm.Form) string {
	if form.IsNormalString(text) {
		return text
	}
	var normal strings.Builder
	for start, end := range characters(text) {
		character := text[start:end]
		if !hasOneForm(character) {
			character = form.String(character)
		}
		normal.WriteString(character)
	}
	return normal.String()
}

// unicodeForms returns the ways to write one character with its marks.
func unicodeForms(character string) []string {
	if hasOneForm(character) {
		return []string{character}
	}
	decomposed := norm.NFD.String(character)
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
