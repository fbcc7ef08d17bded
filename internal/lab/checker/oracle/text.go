package oracle

import (
	"encoding/binary"
	"slices"
	"strings"
	"unicode/utf16"
	"unicode/utf8"
)

// Text is a file's content as a search sees it. The zero Text is the empty file.
type Text struct {
	Whole  string   // decoded, with \r\n as \n
	Lines  []string // without their newlines
	Binary bool     // if so, Whole and Lines are empty
	Lossy  bool
}

// Decode applies the API's rules for encodings, line ends and binary files.
func Decode(raw string) *Text {
	text := &Text{}
	var decoded string
	switch {
	case strings.HasPrefix(raw, "\xFF\xFE"):
		decoded, text.Lossy = fromUTF16(raw[2:], binary.LittleEndian)
	case strings.HasPrefix(raw, "\xFE\xFF"):
		decoded, text.Lossy = fromUTF16(raw[2:], binary.BigEndian)
	default:
		decoded = strings.TrimPrefix(raw, "\xEF\xBB\xBF")
		text.Lossy = !utf8.ValidString(decoded)
		if text.Lossy {
			decoded = string([]rune(decoded))
		}
	}
	if strings.Contains(decoded, "\x00") {
		return &Text{Binary: true}
	}
	text.Whole = strings.ReplaceAll(decoded, "\r\n", "\n")
	for line := range strings.Lines(text.Whole) {
		text.Lines = append(text.Lines, strings.TrimSuffix(line, "\n"))
	}
	return text
}

func fromUTF16(raw string, order binary.ByteOrder) (text string, lossy bool) {
	units := make([]uint16, len(raw)/2)
	for i := range units {
		units[i] = order.Uint16([]byte(raw[2*i : 2*i+2]))
	}
	runes := utf16.Decode(units)
	if len(raw)%2 == 1 {
		runes = append(runes, utf8.RuneError)
	}
	return string(runes), !slices.Equal(utf16.Encode(runes), units)
}
