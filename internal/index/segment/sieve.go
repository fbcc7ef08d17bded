package segment

import (
	"math/bits"

	"github.com/spur-search/spur/internal/index/segment/grams"
	"github.com/spur-search/spur/internal/search/planner"
)

// Sieve is an index of short lines that is quick to build, and lives in memory. Each line has a signature,
// and they are stored by row, so that a query tests 64 lines at a time. It may admit too many lines, never too few.
type Sieve struct {
	// rows has grams.SieveRows bitmaps of the lines, each of so many words.
	rows  []uint64
	words int
	lines uint32

	// Scratch space for Add.
	folded []byte
	slots  []uint32
	set    []uint16
}

// NewSieve makes room for so many lines.
func NewSieve(lines int) *Sieve {
	words := (lines + 63) / 64
	return &Sieve{rows: make([]uint64, words*grams.SieveRows), words: words}
}

// Len counts the lines that have been added.
func (s *Sieve) Len() int { return int(s.lines) }

// Add takes the next line. Nothing may query the sieve until it has them all.
func (s *Sieve) Add(line []byte, definitions []Definition) {
	s.folded = planner.Fold(s.folded[:0], line)
	s.slots = grams.AppendTextSlots(appendDefinitionSlots(s.slots[:0], line, definitions, 0), s.folded)
	s.set = grams.AppendSieveRows(s.set[:0], s.slots)
	word, bit := int(s.lines/64), uint64(1)<<(s.lines%64)
	for _, row := range s.set {
		s.rows[int(row)*s.words+word] |= bit
	}
	s.lines++
}

// SieveBytes is about the memory that a sieve of so many lines takes.
func SieveBytes(lines int) int { return (lines + 63) / 64 * 8 * grams.SieveRows }

// Candidates yields the numbers of the lines that may satisfy a query. Its Estimate is exact.
func (s *Sieve) Candidates(q *Query, sc *Scratch) Iterator {
	if s.lines == 0 {
		return Empty
	}
	found := &sifted{sieve: s, scratch: sc, mesh: q.root.mesh(), word: -1}
	for word := range s.words {
		found.count += bits.OnesCount64(found.sift(word))
	}
	if found.count == 0 {
		return Empty
	}
	return found
}

// mesh is a clause with a sieve's rows for its literals.
type mesh struct {
	op   planner.Op
	rows []uint16
	kids []mesh
}

func (c *clause) mesh() mesh {
	m := mesh{op: c.op, rows: grams.AppendSieveRows(nil, c.literal.Slots)}
	for _, kid := range c.kids {
		m.kids = append(m.kids, kid.mesh())
	}
	return m
}

// sifted is the lines of a sieve that pass a mesh.
type sifted struct {
	sieve   *Sieve
	scratch *Scratch
	mesh    mesh
	count   int
	// passed has the lines of one word.
	word   int
	passed uint64
}

func (f *sifted) Estimate() int { return f.count }

func (f *sifted) Seek(line uint32) uint32 {
	for ; line < f.sieve.lines; line = line&^63 + 64 {
		if word := int(line / 64); word != f.word {
			f.word, f.passed = word, f.sift(word)
		}
		if later := f.passed >> (line % 64); later != 0 {
			return line + uint32(bits.TrailingZeros64(later))
		}
	}
	return End
}

// sift returns which of a word's lines pass. It yields now and then, but goes on even if the request is to stop.
func (f *sifted) sift(word int) uint64 {
	const spendEvery = 10_000
	if f.scratch.work >= spendEvery {
		f.scratch.spend()
	}
	lines := min(64, f.sieve.lines-uint32(word)*64)
	return f.keep(&f.mesh, word, ^uint64(0)>>(64-lines))
}

func (f *sifted) keep(m *mesh, word int, lines uint64) uint64 {
	const costOfRow = 3
	switch m.op {
	case planner.Literal:
		for i := 0; i < len(m.rows) && lines != 0; i++ {
			lines &= f.sieve.rows[int(m.rows[i])*f.sieve.words+word]
			f.scratch.work += costOfRow
		}
		return lines
	case planner.And:
		for i := 0; i < len(m.kids) && lines != 0; i++ {
			lines = f.keep(&m.kids[i], word, lines)
		}
		return lines
	case planner.Or:
		var kept uint64
		for i := range m.kids {
			kept |= f.keep(&m.kids[i], word, lines)
		}
		return kept
	case planner.All:
		return lines
	}
	return 0
}
