package match

import (
	"bytes"
	"unicode/utf8"

	"github.com/spur-search/spur/internal/search/planner"
)

// scan walks through one pattern's matches in one text.
type scan struct {
	m *Matcher
	// text lacks its last newline, unless the pattern is Multiline.
	text []byte
	// last is the last offset where a match may start: no line follows the last newline.
	last int
	// needles is nil where the DFA must read everything.
	needles *needles
	// The DFA may read up to limit without asking the needles again.
	limit             int
	forward, backward *dfa

	// start and end are the current match. The next is looked for at from.
	start, end, from int
}

func (s *scan) setText(m *Matcher, text []byte) {
	*s = scan{m: m, text: text, last: len(text), limit: -1, end: -1}
	if len(text) == 0 || text[len(text)-1] == '\n' {
		s.last--
	}
	if !m.pattern.Multiline {
		s.text = text[:max(s.last, 0)]
	}
}

func (s *scan) begin(m *Matcher, text []byte, work *meter) {
	s.setText(m, text)
	s.needles = m.needles
	if s.needles != nil && s.needles.hasKS && planner.FoldShortens(text) {
		s.needles = nil
	}
	if s.needles != nil && !m.literal && m.pattern.Multiline {
		// A match may start far before its needle, so the needles can only rule the text out.
		if s.needles.index(text, 0, work) == -1 {
			s.last = -1
		}
		s.needles = nil
	}
	if s.needles == nil {
		s.limit = len(s.text)
	}
}

// release gives back the DFAs, and lets go of the text.
func (s *scan) release() {
	s.m.group.count(s.forward)
	s.m.group.count(s.backward)
	s.m.forward.giveBack(s.forward)
	s.m.backward.giveBack(s.backward)
	*s = scan{}
}

// any reports whether there is a match, with less work than next.
func (s *scan) any(work *meter) bool {
	if s.m.literal && s.needles != nil {
		return s.next(work)
	}
	end := s.matchEnd(true, work)
	if end > s.last { // only its start tells whether this match touches a line
		return s.next(work)
	}
	return end >= 0
}

// next moves to the next match, as regexp.FindAllIndex does: an empty match right
// after another doesn't count.
func (s *scan) next(work *meter) bool {
	if s.m.literal && s.needles != nil {
		s.start = s.needles.index(s.text, s.from, work)
		s.end = s.start + len(s.needles.list[0].text)
		s.from = s.end
		return s.start >= 0
	}
	for {
		end := s.matchEnd(false, work)
		if end < 0 {
			return false
		}
		if s.backward == nil {
			s.backward = s.m.takeBackward()
		}
		start, previousEnd := s.backward.matchStart(s.text, s.from, end, work), s.end
		s.start, s.end, s.from = start, end, end
		if start == end {
			_, width := utf8.DecodeRune(s.text[end:])
			s.from += max(width, 1)
		}
		if start < end || start != previousEnd {
			return start <= s.last && work.err == nil
		}
	}
}

// matchEnd is dfa.matchEnd on just the lines that hold a needle. It moves s.from past
// the lines that have no match.
func (s *scan) matchEnd(anyMatch bool, work *meter) int {
	for s.from <= s.last && work.err == nil {
		if s.from > s.limit {
			hit := s.needles.index(s.text, s.from, work)
			switch hit {
			case -1:
				return -1
			case tooManyAlarms:
				s.needles, s.limit = nil, len(s.text)
			default:
				s.from, s.limit = lineAround(s.text, s.from, hit)
			}
		}
		if s.forward == nil {
			s.forward = s.m.takeForward()
		}
		if end := s.forward.matchEnd(s.text[:s.limit], s.from, anyMatch, work); end >= 0 {
			return end
		}
		s.from = s.limit + 1
	}
	return -1
}

// lineAround returns the line that holds offset at, without its newline. It starts at from or later.
func lineAround(text []byte, from, at int) (start, end int) {
	// Only the search forwards uses vectors, so that passes over the most of a long line.
	const firstStep, longestStep = 64, 1024
	before := at
	for step := firstStep; before-from > step && bytes.IndexByte(text[before-step:before], '\n') < 0; step = min(2*step, longestStep) {
		before -= step
	}
	start = from + bytes.LastIndexByte(text[from:before], '\n') + 1
	if length := bytes.IndexByte(text[at:], '\n'); length >= 0 {
		return start, at + length
	}
	return start, len(text)
}
