package cost

import (
	"math"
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
	// A glob with braces may be written out for the regex parser, once for each choice, up to query.MaxWrittenOut.
	writtenOutByte    = 2 * time.Microsecond
	longestWritingOut = 32 * time.Millisecond
	// The choices of a glob of names are only listed.
	writtenOutNameByte       = 100 * time.Nanosecond
	longestWritingOutOfNames = 8 * time.Millisecond
	// longestParse is that of a query with all the wide classes that it may have. One with more is refused unparsed.
	longestParse = 16 * lastCasedRune * foldedRune
)

// wideClass matches a named class, or what may be the end of a range beyond ASCII.
var wideClass = regexp.MustCompile(`\\[pP]|-(?:[^\x00-\x7f]|\\x\{[[:xdigit:]]+)`)

// Parse prices the wide classes and the globs of a query, without parsing it. It reads no syntax, so that none can hide a class.
// Each process that the query reaches takes about that long.
func Parse(query string) (work time.Duration) {
	if !strings.ContainsAny(query, `-\{`) {
		return 0
	}
	work = writingOut(query)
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

// splitGlob matches the braces for which a glob of paths may be written out.
var splitGlob = regexp.MustCompile(`\*\*[{,}]|[{,}]\*\*|(?i:path):\{`)

// nameGlob matches braces in a glob of names, which is always written out.
var nameGlob = regexp.MustCompile(`(?i:repo|ref|rev|branch):\S*\{`)

// writingOut prices a query as if it were all one such glob, with its commas spread evenly over its braces, which makes the most choices.
func writingOut(query string) time.Duration {
	braces := float64(strings.Count(query, "{"))
	if braces == 0 {
		return 0
	}
	perByte, longest := writtenOutNameByte, longestWritingOutOfNames
	switch {
	case splitGlob.MatchString(query):
		perByte, longest = writtenOutByte, longestWritingOut
	case !nameGlob.MatchString(query):
		return 0
	}
	choices := math.Pow(1+float64(strings.Count(query, ","))/braces, braces)
	return time.Duration(min(choices*float64(len(query))*float64(perByte), float64(longest)))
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
