package planner

import (
	"bytes"
	"encoding/binary"
	"slices"
	"unicode"
	"unicode/utf8"
)

// The only characters outside ASCII whose case variants are inside it.
var (
	kelvin = []byte("\u212A")
	longS  = []byte("\u017F")
)

// Fold appends to dst the form of text that the index must hold: ASCII in lower case,
// the Kelvin sign as k and the long s as s. All else is unchanged, so the result is no
// longer than text, and has the same lines. dst must not overlap text.
//
// With those two folded, an ASCII literal has one spelling in any case. Otherwise each
// k and s in a query would double its plan.
func Fold(dst, text []byte) []byte {
	start := len(dst)
	dst = slices.Grow(dst, len(text))[:start+len(text)]
	out := dst[start:]
	if ascii := lowerASCII(out, text); ascii || !FoldShortens(out) {
		return dst
	}
	out = bytes.ReplaceAll(bytes.ReplaceAll(out, kelvin, []byte("k")), longS, []byte("s"))
	return append(dst[:start], out...)
}

// lowerASCII copies src to dst in lower case, eight bytes at a time, and reports whether it was all ASCII.
func lowerASCII(dst, src []byte) bool {
	const ones = 0x0101010101010101
	const high = 0x80 * ones
	var seen uint64
	for len(src) >= 8 && len(dst) >= 8 {
		word := binary.LittleEndian.Uint64(src)
		seen |= word
		low := word &^ high
		upper := (low + (0x80-'A')*ones) &^ (low + (0x7F-'Z')*ones) &^ word & high
		binary.LittleEndian.PutUint64(dst, word|upper>>2)
		src, dst = src[8:], dst[8:]
	}
	for i, c := range src {
		seen |= uint64(c)
		if 'A' <= c && c <= 'Z' {
			c += 'a' - 'A'
		}
		dst[i] = c
	}
	return seen&high == 0
}

// foldRune is Fold for one character.
func foldRune(r rune) rune {
	switch {
	case 'A' <= r && r <= 'Z':
		return r + 'a' - 'A'
	case r == '\u212A':
		return 'k'
	case r == '\u017F':
		return 's'
	default:
		return r
	}
}

// OneSpelling reports whether all of r's case variants fold to the same character.
func OneSpelling(r rune) bool { return foldRune(r) < utf8.RuneSelf || unicode.SimpleFold(r) == r }

// FoldShortens reports whether text holds the Kelvin sign or the long s. If not, folding
// it is only ASCII lower-casing, and keeps every offset.
func FoldShortens(text []byte) bool {
	return bytes.Contains(text, kelvin) || bytes.Contains(text, longS)
}
