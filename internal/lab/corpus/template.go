package corpus

import (
	"iter"
	"slices"
	"strings"
)

// template is real text, with the places marked that the cipher may change.
type template struct {
	language int
	text     []byte // whole lines
	holes    []hole // in order
	starts   []int  // of the source files
}

type hole struct {
	at     uint32
	value  uint32 // a part's rank, or a keyword's index
	length uint8
	kind   holeKind
	joint  bool // starts a later part of a camelCase name
}

type holeKind uint8

const (
	holeLower holeKind = iota
	holeTitle
	holeUpper
	holeNumber
	holeKeyword
)

const (
	// A plain word in over 1 of 12 files is grammar, and a compound name in over 1 of
	// 400 is a library's API. Both are common all over a code host, so they are kept.
	grammarRarity = 12
	apiRarity     = 400
	// Parts shorter than minPart are too few to be worth changing. Longer than maxPart, they are data.
	minPart, maxPart = 3, 64
)

func (t *template) add(text []byte, words map[string]*word) {
	if len(text) == 0 {
		return
	}
	base := len(t.text)
	t.starts = append(t.starts, base)
	t.text = append(t.text, text...)
	for at, w := range Words(text) {
		for _, h := range words[string(w)].holes {
			h.at += uint32(base + at)
			t.holes = append(t.holes, h)
		}
	}
}

// planHoles decides what may change in each word.
func planHoles(words map[string]*word, parts []string, files int) {
	rank := make(map[string]uint32, len(parts))
	for i, part := range parts {
		rank[part] = uint32(i)
	}
	for text, w := range words {
		rarity := grammarRarity
		if IsCompound(text) {
			rarity = apiRarity
		}
		switch keyword := slices.Index(goKeywords[:], text); {
		case keyword >= 0:
			w.holes = []hole{{kind: holeKeyword, value: uint32(keyword), length: uint8(len(text))}}
		case w.files > max(1, files/rarity): // Kept as it is.
		case isDigit(text[0]) && len(text) >= minPart && len(text) <= maxPart:
			w.holes = []hole{{kind: holeNumber, length: uint8(len(text))}}
		default:
			for at, part := range splitParts(text) {
				w.holes = append(w.holes, hole{
					at: uint32(at), length: uint8(len(part)), value: rank[strings.ToLower(part)],
					kind: caseOf(part), joint: at > 0 && isLower(text[at-1]),
				})
			}
		}
	}
}

func caseOf(part string) holeKind {
	switch {
	case isLower(part[0]):
		return holeLower
	case isLower(part[1]):
		return holeTitle
	}
	return holeUpper
}

// Words yields each run of ASCII letters, digits and underscores, with its offset.
func Words(text []byte) iter.Seq2[int, []byte] {
	return func(yield func(int, []byte) bool) {
		for at := 0; at < len(text); at++ {
			start := at
			for at < len(text) && (isLower(text[at]) || isUpper(text[at]) || isDigit(text[at]) || text[at] == '_') {
				at++
			}
			if at > start && !yield(start, text[start:at]) {
				return
			}
		}
	}
}

// IsCompound reports whether a word is a name of several parts, like readFile or size_t.
func IsCompound(word string) bool {
	for i := 1; i < len(word)-1; i++ {
		if word[i] == '_' || isUpper(word[i]) && isLower(word[i-1]) {
			return !isDigit(word[0])
		}
	}
	return false
}

// splitParts yields "parse", "HTTP" and "Header" for parseHTTPHeader2, with their offsets.
func splitParts(word string) iter.Seq2[int, string] {
	return func(yield func(int, string) bool) {
		for at := 0; at < len(word) && !isDigit(word[0]); {
			end := partEnd(word, at)
			if n := end - at; n >= minPart && n <= maxPart && !yield(at, word[at:end]) {
				return
			}
			at = max(end, at+1)
		}
	}
}

func partEnd(word string, start int) int {
	end := start
	for end < len(word) && isUpper(word[end]) {
		end++
	}
	if end-start > 1 {
		if end < len(word) && isLower(word[end]) {
			return end - 1
		}
		return end
	}
	for end < len(word) && isLower(word[end]) {
		end++
	}
	return end
}

func isLower(c byte) bool { return 'a' <= c && c <= 'z' }
func isUpper(c byte) bool { return 'A' <= c && c <= 'Z' }
func isDigit(c byte) bool { return '0' <= c && c <= '9' }
