package symbols

import (
	"bytes"
	"slices"

	"github.com/spur-search/spur/internal/search/query"
)

const (
	// paceEvery is the bytes that Uses reads between calls of Pace, unless one token is longer. That takes about 0.1 ms.
	paceEvery = 32 << 10
	// Searching searchedPerRead bytes for a name takes about as long as reading one.
	searchedPerRead = 16
)

// Uses are those of a text's Names that are among some wanted ones, and that are none of its definitions.
type Uses struct {
	Grammar Grammar
	Text    []byte
	// Definitions are what Find gave.
	Definitions []Definition
	Wanted      []string
	// Pace is told how many more bytes have been read, now and then and at the end. It reports whether to go on.
	Pace func(read int) bool
}

// Each visits the uses from an offset on. visit returns the offset from which it wants the next, or the text's length for none.
// The text is lexed from its start, but no further than the last place where a wanted name's bytes occur.
func (u Uses) Each(from int, visit func(start, end int) (from int)) {
	var stops []string
	for _, wanted := range u.Wanted {
		_, name := query.CutSign(wanted)
		stops = append(stops, name)
	}
	switch u.Grammar {
	case Ruby:
		stops = append(stops, endOfRuby)
	case PHP:
		stops = append(stops, endOfPHP)
	}
	s := newSkimmer(u.Text, stops, u.Pace)
	s.from = from
	later := u.Definitions
	readNames(u.Grammar, u.Text, s, func(name Name) bool {
		for len(later) > 0 && later[0].Start < name.Start {
			later = later[1:]
		}
		isDefinition := len(later) > 0 && later[0].Start == name.Start
		if start, isWanted := u.startOfWanted(name); isWanted && start >= s.from && !isDefinition {
			s.from = visit(start, name.End)
		}
		return s.reach(name.End) && s.from < len(u.Text) // The names in a string are no tokens, so nothing else counts them.
	})
	u.Pace(s.unpaced)
}

// startOfWanted returns where a wanted spelling of a name begins, which may be at its sign.
func (u Uses) startOfWanted(name Name) (start int, isWanted bool) {
	for _, wanted := range u.Wanted {
		start = name.End - len(wanted)
		if start < 0 || string(u.Text[start:name.End]) != wanted {
			continue
		}
		if sign, _ := query.CutSign(wanted); start == name.Start || start+len(sign) == name.Start {
			return start, true
		}
	}
	return 0, false
}

// skimmer lets a nameReader pass over code that holds none of the wanted names.
//
// Only comments and strings decide whether a later word is code, and each of those begins with a byte of the class
// opener. So the reader makes tokens only at an opener, and where the bytes of a wanted name occur.
type skimmer struct {
	// text is whole, even while the reader is kept to a part of it.
	text  []byte
	names [][]byte
	// from is the offset before which nothing is wanted.
	from int
	// occurrences has the next one of each name, or the text's length. nearest is the least of them.
	occurrences []int
	nearest     int
	// stop is the opener or the occurrence that the reader is going to.
	stop int

	pace func(read int) bool
	// reached is how far the reader has come, and unpaced the bytes that pace has yet to hear of.
	reached, unpaced int
}

func newSkimmer(text []byte, names []string, pace func(read int) bool) *skimmer {
	const unknown = -1
	s := &skimmer{text: text, nearest: unknown, stop: unknown, pace: pace}
	for _, name := range names {
		s.names, s.occurrences = append(s.names, []byte(name)), append(s.occurrences, unknown)
	}
	return s
}

// reach notes how far the text has been read, and reports whether to go on.
func (s *skimmer) reach(offset int) bool {
	read := max(offset-s.reached, 0)
	s.reached += read
	return s.count(read)
}

func (s *skimmer) count(read int) bool {
	s.unpaced += read
	if s.unpaced < paceEvery {
		return true
	}
	read, s.unpaced = s.unpaced, 0
	return s.pace(read)
}

// nextOccurrence returns the first of any name from an offset on, or the text's length. Offsets must not fall.
func (s *skimmer) nextOccurrence(from int) int {
	if s.nearest >= from {
		return s.nearest
	}
	for i, name := range s.names {
		if s.occurrences[i] >= from {
			continue
		}
		s.occurrences[i] = len(s.text)
		if n := bytes.Index(s.text[from:], name); n >= 0 {
			s.occurrences[i] = from + n
		}
		if !s.count((s.occurrences[i] - from) / searchedPerRead) {
			return len(s.text)
		}
	}
	s.nearest = slices.Min(s.occurrences)
	return s.nearest
}

// skim moves a lexer on, to shortly before its next stop. It reports whether there is more to find.
func (s *skimmer) skim(l *lexer) bool {
	// A heredoc's body begins at a newline, which is no opener. Nor are the brackets that JSX and Rust's formats go by.
	if l.end <= s.stop || l.heredocs.count > 0 || l.jsx.isInElement() || len(l.names.formats) > 0 {
		return true
	}
	occurrence := s.nextOccurrence(max(l.end, s.from))
	if occurrence == len(s.text) {
		return false
	}
	plain, classes := l.text[:min(occurrence, len(l.text), l.end+paceEvery)], l.classes
	stop := l.end
	for stop < len(plain) && classes[plain[stop]] != opener {
		stop++
	}
	s.stop = stop
	// In these languages, the tokens before an opener decide what it opens: a regex, or a string with code in it.
	if stop == len(plain) || l.grammar == JavaScript || l.grammar == Ruby || l.grammar == Python {
		stop = l.startOfContext(stop)
	}
	if stop > l.end {
		l.token = token{start: stop, end: stop, kind: ';'}
	}
	return true
}

// startOfContext returns a place from which the tokens just before i come out right. No opener may lie between the current token and i.
func (l *lexer) startOfContext(i int) int {
	backOver := func(blanks bool) {
		for i > l.end && (l.text[i-1] <= ' ') == blanks {
			i--
		}
	}
	backOver(true)
	backOver(false)
	return i
}
