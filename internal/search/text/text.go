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
	decoded, lossy := toUTF8(raw)
	if bytes.IndexByte(decoded, 0) >= 0 {
		return Text{Binary: true}
	}
	if !utf8.Valid(decoded) {
		decoded, lossy = Repair(decoded), true
	}
	if crlf := []byte("\r\n"); bytes.Contains(decoded, crlf) {
		decoded = bytes.ReplaceAll(decoded, crlf, crlf[1:])
	}
	return Text{Bytes: decoded, Lossy: lossy}
}

// toUTF8 follows the byte-order mark and drops it. It doesn't validate UTF-8.
func toUTF8(raw []byte) (decoded []byte, lossy bool) {
	for _, m := range marks {
		body, ok := bytes.CutPrefix(raw, []byte(m.mark))
		if !ok {
			continue
		}
		// These decoders replace what is invalid, and never fail.
		decoded, _ = m.encoding.NewDecoder().Bytes(body)
		if bytes.ContainsRune(decoded, utf8.RuneError) {
			// The file may hold a real U+FFFD. Only then does it encode back to itself.
			again, _ := m.encoding.NewEncoder().Bytes(decoded)
			lossy = !bytes.Equal(again, body)
		}
		return decoded, lossy
	}
	return bytes.TrimPrefix(raw, []byte("\xEF\xBB\xBF")), false
}

// Repair copies b with U+FFFD for each invalid byte, which is how Go's regexp reads it.
// (bytes.ToValidUTF8 gives one for each run, and x/text one for each broken sequence.)
func Repair(b []byte) []byte {
	return bytes.Map(func(r rune) rune { return r }, b)
}
