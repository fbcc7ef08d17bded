package bench

import (
	"bytes"
	"context"
	"regexp"
	"regexp/syntax"
	"runtime"
	"slices"
	"strings"
	"sync"

	"github.com/spur-search/spur/internal/lab/load"
	"github.com/spur-search/spur/internal/lab/queries"
)

// Truth holds the right answer to each query.
type Truth struct {
	*Folder
	matches map[queries.Query]map[*text][]line
}

// line is a matching line of a text.
type line struct {
	number int
	text   []byte
}

// scanner finds one query's lines.
type scanner struct {
	regexp *regexp.Regexp
	// Every match holds one of the needles, once folded. With none, every line is tried.
	needles [][]byte
}

// Scan matches every query against every line of the folder. Go's regexp reads
// about 50 MB a second, so unless everyLine is set, lines that lack a query's
// obviously required words are skipped. The result is the same.
func (f *Folder) Scan(ctx context.Context, list []queries.Query, everyLine bool) (*Truth, error) {
	truth := &Truth{Folder: f, matches: map[queries.Query]map[*text][]line{}}
	scanners := map[queries.Query]scanner{}
	for _, q := range list {
		s := scanner{regexp: q.Regexp()}
		if parsed, err := syntax.Parse(q.Expr(), syntax.Perl); err == nil && !everyLine {
			s.needles = Needles(parsed)
		}
		scanners[q], truth.matches[q] = s, map[*text][]line{}
	}
	var mu sync.Mutex
	return truth, load.Each(ctx, runtime.GOMAXPROCS(0), slices.Values(f.texts), func(_ context.Context, t *text) error {
		folded := Fold(t.bytes)
		for q, s := range scanners {
			if lines := s.scan(t.bytes, folded); len(lines) > 0 {
				mu.Lock()
				truth.matches[q][t] = lines
				mu.Unlock()
			}
		}
		return nil
	})
}

func (s scanner) scan(content, folded []byte) []line {
	if !s.admits(folded) {
		return nil
	}
	var lines []line
	for number := 1; len(content) > 0; number++ {
		var text, foldedText []byte
		text, content, _ = bytes.Cut(content, []byte("\n"))
		foldedText, folded, _ = bytes.Cut(folded, []byte("\n"))
		if s.admits(foldedText) && s.regexp.Match(text) {
			lines = append(lines, line{number, text})
		}
	}
	return lines
}

func (s scanner) admits(folded []byte) bool {
	return s.needles == nil || slices.ContainsFunc(s.needles, func(needle []byte) bool { return bytes.Contains(folded, needle) })
}

// Fold maps every case variant of an ASCII letter to the lower-case one. ToLower
// handles the Kelvin sign, which leaves the long s.
func Fold(text []byte) []byte {
	return bytes.ReplaceAll(bytes.ToLower(text), []byte("\u017F"), []byte("s"))
}

// Needles returns strings of which every match must hold one, or nil if it sees none.
func Needles(re *syntax.Regexp) [][]byte {
	var found [][]byte
	switch re.Op {
	case syntax.OpLiteral:
		if literal := string(re.Rune); len(literal) == len(re.Rune) { // ASCII
			return [][]byte{[]byte(strings.ToLower(literal))}
		}
	case syntax.OpCapture, syntax.OpPlus:
		return Needles(re.Sub[0])
	case syntax.OpConcat:
		for _, sub := range re.Sub {
			if next := Needles(sub); shortest(next) > shortest(found) {
				found = next
			}
		}
	case syntax.OpAlternate:
		for _, sub := range re.Sub {
			next := Needles(sub)
			if next == nil {
				return nil
			}
			found = append(found, next...)
		}
	}
	return found
}

func shortest(needles [][]byte) int {
	if needles == nil {
		return 0
	}
	return len(slices.MinFunc(needles, func(a, b []byte) int { return len(a) - len(b) }))
}
