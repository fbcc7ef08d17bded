package gateway

import (
	"bytes"
	"encoding/base64"
	"encoding/binary"
	"math/bits"
	"strconv"
	"time"
	"unicode/utf8"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/spur-search/spur/api"
)

// This file writes search results and export lines as api.Encode would, without
// reflection, which took 0.2 ms of a 100-file page. A test holds the two equal.

// encoder writes an answer a part at a time. Its user may take bytes away from b between calls.
type encoder struct {
	b []byte
	// results counts those begun, and items the elements of the innermost open list.
	results, items int
	// inLocations says that this is a result's list of locations.
	inLocations bool
}

const pageOpening = `{"results":[`

func (e *encoder) beginResult(r *api.Result) {
	e.b = appendIf(appendIf(e.b, e.results == 0, pageOpening), e.results > 0, ",")
	e.b = appendBlob(append(e.b, '{'), &r.Blob)
	e.b = appendString(append(e.b, `"language":`...), &r.Language)
	e.b = append(e.b, `,"locations":[`...)
	e.results++
	e.items, e.inLocations = 0, true
}

func (e *encoder) addLocation(at *api.Location) {
	e.b = appendLocation(appendIf(e.b, e.items > 0, ","), at)
	e.items++
}

func (e *encoder) endLocations() {
	if e.inLocations {
		e.b = append(e.b, `],"lines":[`...)
		e.items, e.inLocations = 0, false
	}
}

func (e *encoder) addLine(line *api.Line) {
	e.endLocations()
	e.b = appendLine(appendIf(e.b, e.items > 0, ","), line)
	e.items++
}

func (e *encoder) endResult(r *api.Result) {
	e.endLocations()
	e.b = appendIf(append(e.b, ']'), r.Lossy, `,"lossy":true`)
	e.b = appendIf(e.b, r.MoreLines, `,"more_lines":true`)
	e.b = appendIf(e.b, r.MoreLocations, `,"more_locations":true`)
	e.b = append(e.b, '}')
}

// endPage has the library write all that follows the results. The page must hold none.
func (e *encoder) endPage(page *api.SearchResponse) error {
	var rest bytes.Buffer
	if err := api.Encode(&rest, page); err != nil {
		return err
	}
	e.b = append(appendIf(e.b, e.results == 0, pageOpening), rest.Bytes()[len(pageOpening):]...)
	return nil
}

func (e *encoder) beginFile(f *api.ExportFile) {
	e.b = appendLocation(e.b, &api.Location{Repo: f.Repo, Ref: f.Ref, Commit: f.Commit, Path: f.Path, PathBase64: f.PathBase64, Date: f.Date, Mainline: f.Mainline})
	e.b = appendBlob(append(e.b[:len(e.b)-1], ','), &f.Blob)
	e.b = append(e.b, `"lines":[`...)
	e.items = 0
}

func (e *encoder) endFile(f *api.ExportFile) {
	e.b = appendIf(append(e.b, ']'), f.Lossy, `,"lossy":true`)
	e.b = appendIf(e.b, f.MoreLines, `,"more_lines":true`)
	if f.WebURL != "" {
		e.b = appendString(append(e.b, `,"web_url":`...), (*string)(&f.WebURL))
	}
	e.b = append(e.b, "}\n"...)
}

// appendBlob writes the member and its comma, unless the id is empty.
func appendBlob(b []byte, id *string) []byte {
	if *id == "" {
		return b
	}
	return append(appendString(append(b, `"blob":`...), id), ',')
}

func appendLocation(b []byte, l *api.Location) []byte {
	b = appendString(append(b, `{"repo":`...), &l.Repo)
	if l.Ref != "" {
		b = appendString(append(b, `,"ref":`...), &l.Ref)
	}
	b = appendString(append(b, `,"commit":`...), &l.Commit)
	b = appendString(append(b, `,"path":`...), &l.Path)
	if len(l.PathBase64) > 0 {
		b = append(base64.StdEncoding.AppendEncode(append(b, `,"path_base64":"`...), l.PathBase64), '"')
	}
	if !l.Date.IsZero() {
		b = append(l.Date.AppendFormat(append(b, `,"date":"`...), time.RFC3339), '"')
	}
	if l.Mainline != nil {
		b = strconv.AppendBool(append(b, `,"mainline":`...), *l.Mainline)
	}
	return append(b, '}')
}

func appendLine(b []byte, l *api.Line) []byte {
	b = append(b, '{')
	if l.Number != 0 {
		b = append(appendInt(append(b, `"number":`...), l.Number), ',')
	}
	if l.Sign != "" {
		b = append(appendString(append(b, `"sign":`...), &l.Sign), ',')
	}
	b = appendString(append(b, `"text":`...), &l.Text)
	b = appendInt(append(b, `,"offset":`...), l.Offset)
	b = appendIf(b, l.Truncated, `,"truncated":true`)
	b = appendList(b, `,"ranges":`, l.Ranges, appendRange)
	if len(l.Before) > 0 {
		b = appendList(b, `,"before":`, l.Before, appendString)
	}
	if len(l.After) > 0 {
		b = appendList(b, `,"after":`, l.After, appendString)
	}
	if l.Definition {
		b = append(b, `,"definition":true`...)
	}
	return append(b, '}')
}

func appendRange(b []byte, r *[2]int) []byte {
	return append(appendInt(append(appendInt(append(b, '['), r[0]), ','), r[1]), ']')
}

func appendInt(b []byte, n int) []byte { return strconv.AppendInt(b, int64(n), 10) }

func appendIf(b []byte, on bool, text string) []byte {
	if on {
		return append(b, text...)
	}
	return b
}

func appendList[T any](b []byte, name string, list []T, appendOne func([]byte, *T) []byte) []byte {
	b = append(append(b, name...), '[')
	for i := range list {
		b = appendOne(appendIf(b, i > 0, ","), &list[i])
	}
	return append(b, ']')
}

// appendString quotes what is common in code itself, and leaves any other string to the library.
func appendString(b []byte, s *string) []byte {
	start := len(b)
	b = append(b, '"')
	for rest := *s; ; {
		n := plainPrefix(rest)
		b = append(b, rest[:n]...)
		switch {
		case n == len(rest):
			return append(b, '"')
		case rest[n] == '\t':
			b = append(b, `\t`...)
		case rest[n] == '"' || rest[n] == '\\':
			b = append(b, '\\', rest[n])
		default:
			b, _ = jsontext.AppendQuote(b[:start], *s) // It fails only to say that it wrote U+FFFD for invalid UTF-8.
			return b
		}
		rest = rest[n+1:]
	}
}

// plainPrefix returns how many bytes at the start of s are ASCII that needs no escape. It tests 8 at a time.
func plainPrefix(s string) (n int) {
	const ones = 0x0101010101010101
	for ; n+8 <= len(s); n += 8 {
		w := binary.LittleEndian.Uint64([]byte(s[n : n+8]))
		// A subtraction sets the top bit of a byte that is too small. Its borrow spoils only later bytes.
		if special := (w | (w - ones*' ') | ((w ^ ones*'"') - ones) | ((w ^ ones*'\\') - ones)) & (ones * 0x80); special != 0 {
			return n + bits.TrailingZeros64(special)/8
		}
	}
	for n < len(s) && ' ' <= s[n] && s[n] < utf8.RuneSelf && s[n] != '"' && s[n] != '\\' {
		n++
	}
	return n
}
