package patch

import (
	"bytes"
	"errors"
	"fmt"
	"strconv"
)

// The signs that begin a patch's changed lines. Any other line is a hunk's header.
const (
	Added   = '+'
	Removed = '-'
)

// Signs chooses among a patch's changed lines. The zero value has them all.
type Signs uint8

// The narrower choices.
const (
	OnlyAdded   Signs = Added
	OnlyRemoved Signs = Removed
)

// Text returns a line without its sign. It is not ok for a header, or for a line that isn't chosen.
func (s Signs) Text(line []byte) (_ []byte, ok bool) {
	if len(line) == 0 || line[0] != Added && line[0] != Removed || s != 0 && line[0] != byte(s) {
		return nil, false
	}
	return line[1:], true
}

// Numbers are those that a patch's next removed line has in the old file, and its next added line in the new one.
type Numbers struct{ Old, New uint32 }

// Pass moves past a patch's next line, and returns its number. A header's is 0.
func (n *Numbers) Pass(line []byte) (number uint32) {
	switch line[0] {
	case Added:
		number = n.New
		n.New++
	case Removed:
		number = n.Old
		n.Old++
	default:
		old, next, _ := parseHeader(line) // A bad one gives zeros.
		*n = Numbers{old.first, next.first}
	}
	return number
}

// span is one file's lines in a hunk.
type span struct{ first, count uint32 }

func parseHeader(line []byte) (old, next span, ok bool) {
	rest, opens := bytes.CutPrefix(line, []byte("@@ -"))
	rest, closes := bytes.CutSuffix(rest, []byte(" @@\n"))
	before, after, _ := bytes.Cut(rest, []byte(" +"))
	old, hasOld := parseSpan(before)
	next, hasNext := parseSpan(after)
	return old, next, opens && closes && hasOld && hasNext
}

func parseSpan(text []byte) (_ span, ok bool) {
	const bits = 30 // A file has fewer lines than that, and a sum of two fits in an answer.
	firstText, countText, hasCount := bytes.Cut(text, []byte(","))
	first, err := strconv.ParseUint(string(firstText), 10, bits)
	count := uint64(1)
	if hasCount && err == nil {
		count, err = strconv.ParseUint(string(countText), 10, bits)
	}
	if err != nil || first == 0 && count > 0 {
		return span{}, false
	}
	return span{uint32(first), uint32(count)}, true
}

// Check returns an error unless a text is as "git diff -U0" prints hunks, with bare headers.
func Check(text []byte) error {
	if bytes.IndexByte(text, 0) >= 0 {
		return errors.New("it has a NUL, and a binary file has no patch")
	}
	if len(text) > 0 && text[len(text)-1] != '\n' {
		return errors.New("it doesn't end with a newline")
	}
	var old, next span
	number := 0
	for line := range bytes.Lines(text) {
		number++
		var ok bool
		switch {
		case old.count > 0:
			ok = line[0] == Removed
			old.count--
		case next.count > 0:
			ok = line[0] == Added
			next.count--
		default:
			old, next, ok = parseHeader(line)
		}
		if !ok {
			return fmt.Errorf("its line %d is neither a hunk's header nor a line that the last header calls for", number)
		}
	}
	if old.count+next.count > 0 {
		return errors.New("its last hunk has fewer lines than its header says")
	}
	return nil
}
