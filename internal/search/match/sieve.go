package match

import (
	"bytes"
	"math/bits"
	"slices"

	"github.com/spur-search/spur/internal/search/planner"
)

// MaxSifted is the longest text that a Sieve takes. It bounds the memory, and the time between yields.
const MaxSifted = 16 << 10

var lineEnds = newNeedles([]string{"\n"}, false)

// Sieve finds the lines that several patterns may match, without visiting any match. Common words are
// on most lines, and seldom several of them on one. It is for one goroutine, and its zero value is ready.
//
// Its sets have a bit for each byte of the text. A line is in a set if the bit of its newline is.
type Sieve struct {
	padded []byte
	// atLeast has the lines that the matchers so far may match n times or more, for each n, end to end.
	atLeast []uint64
	marks   []uint64
}

// Line is one of a text's lines, without its newline.
type Line struct {
	// Index counts from 0.
	Index, Start, End int
}

// AppendLines appends, in order, a superset of the text's lines that at least need of the matchers match.
// None may be Multiline. It is quickest with the rarest first.
func (s *Sieve) AppendLines(lines []Line, text []byte, matchers []*Matcher, need int) []Line {
	words := len(text)/wordBits + 1
	s.pad(text, words, matchers)
	s.marks = slices.Grow(s.marks[:0], words)[:words]
	s.atLeast = append(s.atLeast[:0], make([]uint64, (need+1)*words)...)
	atLeast := func(n int) []uint64 { return s.atLeast[n*words:][:words] }

	ends := atLeast(0)
	lineEnds.probe.mark(s.padded, ends)
	mayMiss := slices.ContainsFunc(matchers, func(m *Matcher) bool { return m.needles != nil && m.needles.hasKS }) && planner.FoldShortens(text)
	for i, m := range matchers {
		if m.needles == nil || m.needles.hasKS && mayMiss {
			copy(s.marks, ends)
		} else {
			m.needles.probe.mark(s.padded, s.marks)
			moveToEnds(s.marks, ends)
		}
		// A line with fewer than least can't make up for it with the matchers that are left.
		least := need - (len(matchers) - 1 - i)
		var remaining uint64
		for n := min(need, i+1); n >= max(least, 1); n-- {
			remaining = addBoth(atLeast(n), atLeast(n-1), s.marks)
		}
		if least > 0 && remaining == 0 {
			return lines
		}
	}
	return appendMarked(lines, text, atLeast(need), ends)
}

// pad copies the text, with a newline at its end and then as many zeros as a probe may read.
func (s *Sieve) pad(text []byte, words int, matchers []*Matcher) {
	reach := 0
	for _, m := range matchers {
		if m.needles != nil {
			reach = max(reach, m.needles.reach)
		}
	}
	s.padded = append(s.padded[:0], text...)
	if !bytes.HasSuffix(text, newline) {
		s.padded = append(s.padded, '\n')
	}
	s.padded = append(s.padded, make([]byte, words*wordBits+reach-len(s.padded))...)
}

// moveToEnds replaces the marks on each line with one on its newline. Adding a mark to a line of ones carries a bit to there.
func moveToEnds(marks, ends []uint64) {
	var sum, carry uint64
	for i, end := range ends[:len(marks)] {
		sum, carry = bits.Add64(marks[i]&^end, ^end, carry)
		marks[i] = sum & end
	}
}

// addBoth adds to a set what two others share. It returns zero if the set is still empty.
func addBoth(set, a, b []uint64) (union uint64) {
	a, b = a[:len(set)], b[:len(set)]
	for i := range set {
		set[i] |= a[i] & b[i]
		union |= set[i]
	}
	return union
}

func appendMarked(lines []Line, text []byte, marked, ends []uint64) []Line {
	before := 0
	for i, word := range marked {
		for ; word != 0; word &= word - 1 {
			bit := bits.TrailingZeros64(word)
			line := Line{Index: before + bits.OnesCount64(ends[i]&(1<<bit-1)), End: i*wordBits + bit}
			line.Start = bytes.LastIndexByte(text[:line.End], '\n') + 1
			lines = append(lines, line)
		}
		before += bits.OnesCount64(ends[i])
	}
	return lines
}
