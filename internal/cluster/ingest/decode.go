package ingest

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"math/bits"
	"slices"
	"unicode/utf16"
	"unicode/utf8"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/spur-search/spur/api"
	"github.com/spur-search/spur/internal/base/blob"
)

// strict refuses unknown fields. The parser also refuses invalid UTF-8 and lone
// surrogates: reading them as U+FFFD would silently store another file, under
// another blob id, than the one that the client has.
var strict = json.RejectUnknownMembers(true)

// decodeLine parses a line as json.Unmarshal would, but returns the bytes of "content" separately.
// line.Content only says whether there were any.
//
// Nearly all of a push is that one string, which the library would read three times. So it is
// decoded here, once, and the library gets the line without it. The "content" found here might
// belong to an inner object, but no inner object has such a member, so the library then rejects
// the line. In any doubtful case the library decides.
func decodeLine(text []byte) (line api.PushLine, content []byte, err error) {
	rest, err := afterContentName(text)
	if err != nil {
		return line, nil, err
	}
	rest = bytes.TrimLeft(rest, space)
	if len(rest) > 0 && rest[0] == '"' {
		content, end := unquote(rest[1:])
		open := len(text) - len(rest) + 1
		if end >= 0 {
			err := json.Unmarshal(slices.Concat(text[:open], text[open+end:]), &line, strict)
			// There is no doubt which member of a long line this is.
			if err == nil || len(text) > longLine {
				return line, content, err
			}
		}
	}
	line = api.PushLine{}
	err = json.Unmarshal(text, &line, strict)
	if line.Content != nil {
		content = []byte(*line.Content)
	}
	return line, content, err
}

const space = " \t\r\n"

var errLongLine = fmt.Errorf(`it has over %d bytes besides a string in "content" or "content_base64"`, longLine)

// afterContentName returns what follows "content": in a line, or nil.
//
// It refuses a line that is long for another reason than its content. The library's errors quote names and
// values whole, and would take many times the memory that the line was admitted with.
func afterContentName(text []byte) ([]byte, error) {
	if len(text) <= longLine {
		_, rest, _ := bytes.Cut(text, []byte(`"content":`))
		return rest, nil
	}
	name, rest := findContent(text)
	if rest == nil || len(text)-stringLength(rest) > longLine {
		return nil, errLongLine
	}
	if name != "content" {
		return nil, nil
	}
	return rest, nil
}

// findContent returns the name of the member that has a long line's content, however it is spelt, and the line from
// that string's opening quote. rest is nil unless it begins within longLine bytes.
func findContent(text []byte) (name string, rest []byte) {
	decoder := jsontext.NewDecoder(bytes.NewBuffer(text[:longLine])) // It reads a Buffer in place.
	if open, err := decoder.ReadToken(); err != nil || open.Kind() != jsontext.KindBeginObject {
		return "", nil
	}
	for {
		token, err := decoder.ReadToken()
		if err != nil || token.Kind() != jsontext.KindString {
			return "", nil
		}
		name, rest = token.String(), bytes.TrimLeft(text[decoder.InputOffset():], space+":")
		if (name == "content" || name == "content_base64") && bytes.HasPrefix(rest, []byte(`"`)) {
			return name, rest
		}
		if decoder.SkipValue() != nil {
			return "", nil
		}
	}
}

// stringLength returns that of the JSON string with which text begins, or of all the text if the string has no end.
func stringLength(text []byte) int {
	for i := 1; i < len(text); i++ {
		switch text[i] {
		case '\\':
			i++
		case '"':
			return i + 1
		}
	}
	return len(text)
}

var escapes = [256]byte{'"': '"', '\\': '\\', '/': '/', 'b': '\b', 'f': '\f', 'n': '\n', 'r': '\r', 't': '\t'}

// unquote decodes the JSON string that src begins inside of. end is the index of its closing quote, or -1 if it is invalid.
// Of a text that is too large for a file, it returns only enough to show that.
func unquote(src []byte) (out []byte, end int) {
	const tooLarge, longestStep = blob.MaxSize + 1, 8 + utf8.UTFMax
	out = make([]byte, min(len(src), tooLarge+longestStep)) // No escape is shorter than what it stands for, so n <= i.
	for i, n := 0, 0; i < len(src); {
		n = min(n, tooLarge)
		if i+8 <= len(src) {
			word := binary.LittleEndian.Uint64(src[i:])
			binary.LittleEndian.PutUint64(out[n:], word)
			plain := plainBytes(word)
			i, n = i+plain, n+plain
			if plain == 8 {
				continue
			}
		}
		switch c := src[i]; {
		case c == '\\' && i+1 < len(src) && escapes[src[i+1]] != 0:
			out[n] = escapes[src[i+1]]
			i, n = i+2, n+1
		case c == '\\':
			r, size := unescapeRune(src[i:])
			if size == 0 {
				return nil, -1
			}
			i, n = i+size, n+utf8.EncodeRune(out[n:], r)
		case c == '"' && utf8.Valid(src[:i]):
			if n < len(out)/2 {
				return bytes.Clone(out[:n]), i // The bundle that keeps it counts only its length.
			}
			return out[:n], i
		case c == '"' || c < ' ':
			return nil, -1
		default:
			out[n] = c
			i, n = i+1, n+1
		}
	}
	return nil, -1
}

// plainBytes counts the bytes of word, from the lowest, before the first quote, backslash or control character.
func plainBytes(word uint64) int {
	const ones, highs = 0x0101010101010101, 0x8080808080808080
	// Each subtraction sets the high bit of the first byte that it is testing for, and of no earlier
	// byte.
	found := (word - ones*' ') | ((word ^ ones*'"') - ones) | ((word ^ ones*'\\') - ones)
	return bits.TrailingZeros64(found&^word&highs) / 8
}

// unescapeRune reads one \uXXXX, or a surrogate pair of them. size is 0 if src begins with neither.
func unescapeRune(src []byte) (r rune, size int) {
	r = codeUnit(src)
	if r < 0 {
		return 0, 0
	}
	if !utf16.IsSurrogate(r) {
		return r, 6
	}
	r = utf16.DecodeRune(r, codeUnit(src[6:]))
	if r == utf8.RuneError {
		return 0, 0
	}
	return r, 12
}

// codeUnit reads one \uXXXX, or returns -1.
func codeUnit(src []byte) rune {
	var unit [2]byte
	if len(src) < 6 || src[0] != '\\' || src[1] != 'u' {
		return -1
	}
	if _, err := hex.Decode(unit[:], src[2:6]); err != nil {
		return -1
	}
	return rune(binary.BigEndian.Uint16(unit[:]))
}
