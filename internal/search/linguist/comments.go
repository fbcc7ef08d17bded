package linguist

import (
	"bytes"
	"slices"
)

// enry's classifier ignores strings and comments. Its own search for comments reads to the text's end once
// for each comment that follows an opener with no closer, such as the "(*" of a C pointer. So it is given none to find.

// delimiters open and close a span of text.
type delimiters struct{ opener, closer string }

var (
	quotes   = []delimiters{{`"`, `"`}, {`'`, `'`}}
	comments = []delimiters{{"/*", "*/"}, {"<!--", "-->"}, {"{-", "-}"}, {"(*", "*)"}}
)

// withoutSpans puts a space for each span that closes, in linear time.
func withoutSpans(text []byte, kinds []delimiters) []byte {
	mayClose := slices.Clone(kinds)
	kept := make([]byte, 0, len(text))
	for len(text) > 0 {
		kind := slices.IndexFunc(mayClose, func(d delimiters) bool { return bytes.HasPrefix(text, []byte(d.opener)) })
		if kind < 0 {
			kept, text = append(kept, text[0]), text[1:]
			continue
		}
		_, after, closes := bytes.Cut(text[len(mayClose[kind].opener):], []byte(mayClose[kind].closer))
		if closes {
			kept, text = append(kept, ' '), after
		} else {
			mayClose = slices.Delete(mayClose, kind, kind+1)
		}
	}
	return kept
}
