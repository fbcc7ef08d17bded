package planner

import (
	"strings"
	"unicode"
	"unicode/utf8"
)

// view is a way to spell text, with a symbol for each character. The analyzer finds
// the strings that a match must hold when it is spelled that way.
type view struct {
	kind   Kind
	symbol func(rune) rune
	// asciiOnly means that all other characters have one symbol.
	asciiOnly bool
	// squeezed, if any, is a symbol that is written once for a whole run of it.
	squeezed string
	// boundary is written for ^, $ and \b.
	boundary string
	// minLength is that of the shortest string that the index can look up.
	minLength int
}

const (
	// ShapeLength is the length of the index's grams of shape. It tells 000-00-0000 from 0000-00-00.
	ShapeLength = 7
	// ShapeDigit stands for a hex digit in a shape.
	ShapeDigit = '0'
	// separators are the same in a shape as in the text.
	separators = "-.:/ "
	// noShape is the symbol of all else. Like a line's end, no gram crosses it.
	noShape = '\n'
)

var (
	foldedView  = view{kind: Folded, symbol: foldRune, minLength: MinLiteral}
	casedView   = view{kind: Cased, symbol: func(r rune) rune { return r }, minLength: 4}
	shapeView   = view{kind: Shape, symbol: shapeSymbol, asciiOnly: true, minLength: ShapeLength}
	outlineView = view{kind: Outline, symbol: shapeSymbol, asciiOnly: true, squeezed: string(ShapeDigit), minLength: ShapeLength}
	wordView    = view{kind: Word, symbol: wordSymbol, asciiOnly: true, squeezed: " ", boundary: " ", minLength: len(" a ")}

	// These two hold only for text that lacks the mark Unusual.
	spacedView      = view{kind: Spaced, symbol: spacedSymbol, minLength: MinLiteral}
	anyCaseWordView = view{kind: AnyCaseWord, symbol: anyCaseWordSymbol, asciiOnly: true, squeezed: " ", boundary: " ", minLength: len(" a ")}
)

func isDigit(r rune) bool   { return '0' <= r && r <= '9' }
func isCapital(r rune) bool { return 'A' <= r && r <= 'Z' }
func isHex(r rune) bool     { return isDigit(r) || 'a' <= r && r <= 'f' || 'A' <= r && r <= 'F' }

func isAlphanumeric(r rune) bool { return isDigit(r) || isCapital(r) || 'a' <= r && r <= 'z' }

func shapeSymbol(r rune) rune {
	switch {
	case isHex(r):
		return ShapeDigit
	case strings.ContainsRune(separators, r):
		return r
	}
	return noShape
}

func wordSymbol(r rune) rune {
	if isAlphanumeric(r) || r == '_' {
		return r
	}
	return ' '
}

func anyCaseWordSymbol(r rune) rune { return wordSymbol(foldRune(r)) }

func spacedSymbol(r rune) rune {
	if r == '\t' || r == '\r' || r == '\f' {
		return ' '
	}
	return foldRune(r)
}

// ShapeSymbol returns what stands for a byte in a text's shape: ShapeDigit for a hex digit, and itself
// for a dash, dot, colon, slash or space. Other bytes have no symbol.
func ShapeSymbol(b byte) (symbol byte, ok bool) {
	r := shapeSymbol(rune(b))
	return byte(r), r != noShape
}

// oneSpelling reports whether all of r's case variants have the same symbol.
func (v *view) oneSpelling(r rune) bool {
	if v.kind == Folded {
		return OneSpelling(r)
	}
	for other := unicode.SimpleFold(r); other != r; other = unicode.SimpleFold(other) {
		if v.symbol(other) != v.symbol(r) {
			return false
		}
	}
	return true
}

func (v *view) spell(runes []rune) string {
	var space [64]byte
	spelled, previous := space[:0], rune(-1)
	for _, r := range runes {
		symbol := v.symbol(r)
		if symbol != previous || v.squeezed == "" || symbol != rune(v.squeezed[0]) {
			spelled = utf8.AppendRune(spelled, symbol)
		}
		previous = symbol
	}
	return string(spelled)
}

func (v *view) joined(left, right string) string {
	if v.squeezed != "" && strings.HasSuffix(left, v.squeezed) {
		right = strings.TrimPrefix(right, v.squeezed)
	}
	return left + right
}

// require returns the plan for text that holds s.
func (v *view) require(s string) *Plan {
	switch {
	case v.boundary != "":
		return v.requireWords(s)
	case strings.Contains(s, "\n"): // No gram crosses a newline, so each line stands alone.
		var lines []*Plan
		for line := range strings.SplitSeq(s, "\n") {
			if len(line) >= v.minLength {
				lines = append(lines, v.require(line))
			}
		}
		return join(And, lines...)
	case len(s) < v.minLength, v.kind == Cased && !strings.ContainsFunc(s, isCapital):
		return all
	}
	return &Plan{Op: Literal, Kind: v.kind, Literal: s}
}

// requireWords requires those that have a boundary on both sides within s.
func (v *view) requireWords(s string) *Plan {
	parts := strings.Split(s, v.boundary)
	var words []*Plan
	for i := 1; i < len(parts)-1; i++ {
		words = append(words, &Plan{Op: Literal, Kind: v.kind, Literal: parts[i]})
	}
	return join(And, words...)
}
