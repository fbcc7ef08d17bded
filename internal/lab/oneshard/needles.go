package oneshard

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"regexp/syntax"
	"slices"

	"github.com/spur-search/spur/internal/lab/bench"
	"github.com/spur-search/spur/internal/lab/queries"
)

const (
	gramLen  = 4
	gramBits = 20
)

// needleSet finds which of many strings a text holds, in one pass. Each is looked for where its rarest four bytes are.
type needleSet struct {
	numbers map[string]int
	byGram  [][]needle
	// seen counts each gram's hash in a sample of text.
	seen []uint32
}

type needle struct {
	text           []byte
	gramAt, number int
}

func gramHash(text []byte) uint32 {
	return binary.LittleEndian.Uint32(text) * 2654435761 >> (32 - gramBits)
}

func newNeedleSet(texts queries.Source) *needleSet {
	const sampleFiles = 5000
	s := &needleSet{numbers: map[string]int{}, byGram: make([][]needle, 1<<gramBits), seen: make([]uint32, 1<<gramBits)}
	random := rand.New(rand.NewPCG(0, 0))
	for range sampleFiles {
		for text := bench.Fold(texts(random)); len(text) >= gramLen; text = text[1:] {
			s.seen[gramHash(text)]++
		}
	}
	return s
}

// addRequired adds the needles that a term requires, and returns their numbers by group.
func (s *needleSet) addRequired(term queries.Query) (groups [][]int) {
	parsed, err := syntax.Parse(term.Expr(), syntax.Perl)
	if err != nil {
		return nil
	}
	for _, group := range required(parsed) {
		numbers := make([]int, len(group))
		for i, text := range group {
			numbers[i] = s.add(text)
		}
		groups = append(groups, numbers)
	}
	return groups
}

// add returns the number of a needle, which has at least gramLen bytes.
func (s *needleSet) add(text []byte) int {
	if number, ok := s.numbers[string(text)]; ok {
		return number
	}
	n := needle{text: text, number: len(s.numbers)}
	for at := range len(text) - gramLen + 1 {
		if s.seen[gramHash(text[at:])] < s.seen[gramHash(text[n.gramAt:])] {
			n.gramAt = at
		}
	}
	hash := gramHash(text[n.gramAt:])
	s.byGram[hash] = append(s.byGram[hash], n)
	s.numbers[string(text)] = n.number
	return n.number
}

// find appends to found, by number, every offset at which a needle begins.
func (s *needleSet) find(text []byte, found map[int][]int) {
	for at := 0; at+gramLen <= len(text); at++ {
		for _, n := range s.byGram[gramHash(text[at:])] {
			if start := at - n.gramAt; start >= 0 && bytes.HasPrefix(text[start:], n.text) {
				found[n.number] = append(found[n.number], start)
			}
		}
	}
}

// required returns groups of needles. Every match of re holds one needle of each group, once folded.
// The group whose shortest needle is longest comes first.
func required(re *syntax.Regexp) (groups [][][]byte) {
	parts := []*syntax.Regexp{re}
	if re.Op == syntax.OpConcat {
		parts = re.Sub
	}
	for _, part := range parts {
		if group := bench.Needles(part); group != nil && shortest(group) >= gramLen {
			groups = append(groups, group)
		}
	}
	slices.SortStableFunc(groups, func(a, b [][]byte) int { return shortest(b) - shortest(a) })
	return groups
}

func shortest(group [][]byte) int {
	return len(slices.MinFunc(group, func(a, b []byte) int { return len(a) - len(b) }))
}
