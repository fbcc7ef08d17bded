package query

import (
	"slices"
	"strings"
)

// SentenceLength is more plain words than a line of code or a few keywords usually have.
const SentenceLength = 4

var sentenceWords = strings.Fields(`a an the is are was were be been has have had do does did not no cannot can can't could couldn't doesn't don't isn't
	must should will would to of for in on at by with from into as and or but if when while than that this it too already only
	error failed failure unable invalid unknown unexpected unsupported missing expected got found exists`)

// IsSentenceWord reports a word, such as "the" or "failed", that marks a sentence and is never a message's value.
func IsSentenceWord(word string) bool {
	return slices.Contains(sentenceWords, strings.ToLower(CoreOf(word)))
}

// CoreOf returns a word without the punctuation around it.
func CoreOf(word string) string {
	return strings.TrimFunc(word, func(r rune) bool { return !IsWordRune(r) })
}
