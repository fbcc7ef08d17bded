package cost

import (
	"regexp"
	"strconv"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"
)

const (
	// The regex parser folds the case of a range one rune at a time, up to the last rune that has a case.
	foldedRune    = 50 * time.Nanosecond
	lastCasedRune = 0x1e943
	// namedClass is for a class such as \pL.
	namedClass = 200 * time.Microsecond
	// longestParse is that of a query with all the wide classes that it may have. One with more is refused unparsed.
	longestParse = 16 * lastCasedRune * foldedRune
)

// wideClass matches a named class, or what may be the end of a range beyond ASCII.
var wideClass = regexp.MustCompile(`\\[pP]|-(?:[^\x00-\x7f]|\\x\{[[:xdigit:]]+)`)

// Parse prices the wide classes of a query, without parsing it. It reads no syntax, so that none can hide a class.
// Each process that the query reaches takes about that long.
func Parse(query string) (work time.Duration) {
	if !strings.ContainsAny(query, `-\`) {
		return 0
	}
	for _, class := range wideClass.FindAllString(query, -1) {
		end, isRange := strings.CutPrefix(class, "-")
		if isRange {
			work += time.Duration(min(runeOf(end), lastCasedRune)) * foldedRune
		} else {
			work += namedClass
		}
	}
	return min(work, longestParse)
}

// runeOf reads a rune that is written as itself, or as \x{ and its number.
func runeOf(written string) rune {
	digits, isNumber := strings.CutPrefix(written, `\x{`)
	if !isNumber {
		r, _ := utf8.DecodeRuneInString(written)
		return r
	}
	number, _ := strconv.ParseUint(digits, 16, 64) // One that is too large comes as the largest.
	return rune(min(number, unicode.MaxRune))
}
