package segment

import (
	"math"

	"github.com/spur-search/spur/internal/base/prefetch"
	"github.com/spur-search/spur/internal/index/segment/grams"
	"github.com/spur-search/spur/internal/search/planner"
)

// Signatures are those of a small segment's blocks, or of the lines of one page of a Sieve. They are stored by row, so a
// query tests 64 at a time, and any of those can be left out for nothing. They are their owner's memory, and last only as long.
type Signatures struct {
	rows []byte
	// width is the bytes of a row. A row's number is masked by lastRow.
	width, lastRow uint32
	kind           signatureKind
}

// signatureKind says how slots are hashed to rows.
type signatureKind uint8

const (
	ofSegment signatureKind = iota
	ofSieve
	signatureKinds
)

// Signatures is not ok for a segment that has none.
func (s *Segment) Signatures() (_ Signatures, ok bool) {
	if !s.stored.small() || !s.stored.hasRows() {
		return Signatures{}, false
	}
	return s.stored.signatures(), true
}

func (st *stored) hasRows() bool { return st.listBytes >= (uint64(st.blocks)+7)/8 }

// signatures returns those of a small segment. They are empty unless it hasRows.
func (st *stored) signatures() Signatures {
	width := (st.blocks + 7) / 8
	if width == 0 || !st.hasRows() {
		return Signatures{}
	}
	// A word may be read from the last byte of a row on, and the footer follows the last row.
	return Signatures{rows: st.rows[:len(st.rows)+7], width: width, lastRow: uint32(st.listBytes)/width - 1}
}

// newSieveSignatures returns blank ones for so many words of lines.
func newSieveSignatures(words uint32) Signatures {
	return Signatures{rows: make([]byte, grams.SieveRows*8*words), width: 8 * words, lastRow: math.MaxUint32, kind: ofSieve}
}

// Words returns the length of a bitmap that has a bit for each signature.
func (s *Signatures) Words() int { return int(s.width+7) / 8 }

// Mark sets the bits of a doc's blocks in such a bitmap.
func (e Extent) Mark(bitmap []uint64) {
	for block := e.first; block < e.end; block = block&^63 + 64 {
		bitmap[block/64] |= bitsBetween(block, e.end)
	}
}

// Mark sets the bits of the visible blocks in such a bitmap.
func (v *Mask) Mark(bitmap []uint64) {
	for i := range bitmap {
		bitmap[i] |= v.blocks.word(uint32(i))
	}
}

// start returns where a row begins.
func (s *Signatures) start(row uint16) uint32 { return (uint32(row) & s.lastRow) * s.width }

// Admit reports whether a query may match in any of the blocks or lines of a bitmap. Its work owes nothing to the others.
func (s *Signatures) Admit(q *Query, among []uint64, sc *Scratch) bool {
	if q.multiline || q.root.op == planner.All { // These may match a doc, and none of its blocks.
		return true
	}
	m := q.root.keptMesh(s.kind)
	for word, bits := range among {
		if bits != 0 && s.keep(m, uint32(word), bits, sc) != 0 {
			return true
		}
	}
	sc.spend()
	return false
}

// costOfRow is that of reading one word of a row.
const costOfRow = 3

// keep returns which of some bits of a word pass a mesh.
func (s *Signatures) keep(m *mesh, word uint32, bits uint64, sc *Scratch) uint64 {
	switch m.op {
	case planner.Literal:
		for i := 0; i < len(m.rows) && bits != 0; i++ {
			bits &= le.Uint64(s.rows[s.start(m.rows[i])+8*word:])
			sc.work += costOfRow
		}
		return bits
	case planner.And:
		for i := 0; i < len(m.kids) && bits != 0; i++ {
			bits = s.keep(&m.kids[i], word, bits, sc)
		}
		return bits
	case planner.Or:
		var kept uint64
		for i := range m.kids {
			kept |= s.keep(&m.kids[i], word, bits, sc)
		}
		return kept
	case planner.All:
		return bits
	}
	return 0
}

// Preload asks the processor for the rows that Admit reads first.
func (s *Signatures) Preload(q *Query) {
	for _, row := range q.root.keptMesh(s.kind).leading {
		prefetch.Range(prefetch.Address(s.rows)+uintptr(s.start(row)), int(s.width))
	}
}

// mesh is a clause with one kind of rows for its literals.
type mesh struct {
	op   planner.Op
	rows []uint16
	kids []mesh
	// leading is set for a root. After those rows there is usually nothing left.
	leading []uint16
}

// keptMesh is mesh for a root, which every part of every shard asks for.
func (c *clause) keptMesh(kind signatureKind) *mesh {
	if kept := c.meshes[kind].Load(); kept != nil {
		return kept
	}
	m := c.mesh(kind)
	m.leading = m.rows[:min(len(m.rows), leadingRows)]
	if len(m.kids) > 0 {
		m.leading = m.appendLeading(make([]uint16, 0, mostLeads))
	}
	c.meshes[kind].Store(&m)
	return &m
}

func (c *clause) mesh(kind signatureKind) mesh {
	var space [64]uint16
	m := mesh{op: c.op, kids: make([]mesh, len(c.kids))}
	if kind == ofSieve {
		m.rows = append(m.rows, c.literal.AppendSieveRows(space[:0])...)
	} else {
		m.rows = append(m.rows, c.literal.AppendRows(space[:0])...)
	}
	for i, kid := range c.kids {
		m.kids[i] = kid.mesh(kind)
	}
	return m
}

func (m *mesh) appendLeading(dst []uint16) []uint16 {
	if m.op == planner.And {
		return m.kids[0].appendLeading(dst)
	}
	for i := 0; i < len(m.kids) && len(dst) < mostLeads; i++ {
		dst = m.kids[i].appendLeading(dst)
	}
	return append(dst, m.rows[:min(len(m.rows), leadingRows)]...)
}
