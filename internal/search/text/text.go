// Package text says what a file's text is. Indexing, matching and display all work on
// its output, so offsets and line numbers mean the same everywhere.
package text

import (
	"bytes"
	"unicode/utf8"

	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/encoding/unicode/utf32"
)

// Text is a decoded file.
type Text struct {
	// Bytes is valid UTF-8 without a byte-order mark, with \r\n as \n. It is empty if Binary.
	Bytes []byte
	// Binary means that the decoded text holds a NUL.
	Binary bool
	// Lossy means that invalid bytes were read as U+FFFD.
	Lossy bool
}

var crlf, replacement = []byte("\r\n"), []byte("\uFFFD")

// UTF-32LE's mark begins with UTF-16LE's, so it comes first.
var marks = []struct {
	mark     string
	encoding encoding.Encoding
}{
	{"\xFF\xFE\x00\x00", utf32.UTF32(utf32.LittleEndian, utf32.IgnoreBOM)},
	{"\x00\x00\xFE\xFF", utf32.UTF32(utf32.BigEndian, utf32.IgnoreBOM)},
	{"\xFF\xFE", unicode.UTF16(unicode.LittleEndian, unicode.IgnoreBOM)},
	{"\xFE\xFF", unicode.UTF16(unicode.BigEndian, unicode.IgnoreBOM)},
}

// Decode reads a file's bytes. It never changes raw, and the result shares raw's
// memory if that is valid UTF-8 without \r\n.
func Decode(raw []byte) Text {
	return DecodeIn(raw, func(size int) []byte { return make([]byte, size) })
}

// DecodeIn is Decode with memory from allocate, which it calls once at most. A text can be three times as long as its file.
func DecodeIn(raw []byte, allocate func(size int) []byte) Text {
	for _, m := range marks {
		if body, ok := bytes.CutPrefix(raw, []byte(m.mark)); ok {
			return decodeWide(body, m.encoding, allocate)
		}
	}
	raw = bytes.TrimPrefix(raw, []byte("\xEF\xBB\xBF"))
	switch {
	case isBinary(raw):
		return Text{Binary: true}
	case !utf8.Valid(raw):
		repaired := appendRepaired(allocate(repairedSize(raw))[:0], raw)
		return Text{Bytes: appendWithLF(repaired[:0], repaired), Lossy: true}
	case bytes.Contains(raw, crlf):
		return Text{Bytes: appendWithLF(allocate(len(raw))[:0], raw)}
	}
	return Text{Bytes: raw}
}

func isBinary(text []byte) bool { return bytes.IndexByte(text, 0) >= 0 }

// decodeWide takes UTF-16 or UTF-32 without its mark.
func decodeWide(body []byte, from encoding.Encoding, allocate func(size int) []byte) Text {
	// Two bytes give three at most, and so does an odd one at the end.
	decoded := allocate(len(body)/2*3 + utf8.UTFMax)
	size, _, _ := from.NewDecoder().Transform(decoded, body, true) // It replaces what is invalid, and so never fails.
	decoded = decoded[:size]
	if isBinary(decoded) {
		return Text{Binary: true}
	}
	// The file may hold a real U+FFFD. Only then does it encode back to itself.
	lossy := bytes.Contains(decoded, replacement) && !encodesTo(body, decoded, from.NewEncoder())
	return Text{Bytes: appendWithLF(decoded[:0], decoded), Lossy: lossy}
}

func encodesTo(body, text []byte, encoder *encoding.Encoder) bool {
	var piece [4096]byte
	for len(text) > 0 {
		written, read, _ := encoder.Transform(piece[:], text, true) // It only ever lacks room.
		if read == 0 || !bytes.HasPrefix(body, piece[:written]) {
			return false
		}
		body, text = body[written:], text[read:]
	}
	return len(body) == 0
}

// appendWithLF appends a text with \n for each \r\n. dst may be the start of the text.
func appendWithLF(dst, text []byte) []byte {
	for {
		end := bytes.Index(text, crlf)
		if end < 0 {
			return append(dst, text...)
		}
		dst, text = append(dst, text[:end]...), text[end+1:]
	}
}

// Repair copies b with U+FFFD for each invalid byte, which is how Go's regexp reads it.
// (bytes.ToValidUTF8 gives one for each run, and x/text one for each broken sequence.)
func Repair(b []byte) []byte { return appendRepaired(make([]byte, 0, repairedSize(b)), b) }

func repairedSize(b []byte) (size int) {
	for len(b) > 0 {
		r, width := utf8.DecodeRune(b)
		size, b = size+utf8.RuneLen(r), b[width:]
	}
	return size
}

func appendRepaired(dst, b []byte) []byte {
	for len(b) > 0 {
		r, width := utf8.DecodeRune(b)
		dst, b = utf8.AppendRune(dst, r), b[width:]
	}
	return dst
}
