package segment

import (
	"encoding/binary"
	"slices"

	"github.com/spur-search/spur/internal/index/disk"
	"github.com/spur-search/spur/internal/search/symbols"
)

// Definition is a definition in a doc or a block, as one grammar reads it.
type Definition struct {
	symbols.Definition
	Grammar symbols.Grammar
}

// obsolete is the change of a stored definition that only the release before its segment's writer found. It is never written, and is skipped.
const obsolete = 2

// From the lowest up, the bits of a stored definition's last number are its kind, its grammar and its change.
const kindBits, grammarBits = 3, 5

// storedMethod is the stored kind of a function that is a method.
const storedMethod = 0

func storedKind(d symbols.Definition) uint64 {
	if d.IsMethod {
		return storedMethod
	}
	return uint64(d.Kind)
}

// Grammars is a set of grammars.
type Grammars uint16

// MaxGrammar is the last grammar that a set has room for.
const MaxGrammar = 16

// GrammarsOf returns the set of one grammar, which is empty for symbols.None.
func GrammarsOf(g symbols.Grammar) Grammars { return Grammars(uint32(1) << g >> 1) }

// Covers reports whether all of other is in the set.
func (set Grammars) Covers(other Grammars) bool { return other&^set == 0 }

// Define finds the doc's definitions by each of some grammars that it hasn't been read by.
func (d *Doc) Define(grammars Grammars) {
	several := len(d.Definitions) > 0
	for g := symbols.Grammar(1); !d.Grammars.Covers(grammars); g++ {
		one := GrammarsOf(g)
		if !grammars.Covers(one) || d.Grammars.Covers(one) {
			continue
		}
		found := symbols.Find(g, d.Text, nil)
		d.Definitions = slices.Grow(d.Definitions, len(found))
		for _, definition := range found {
			d.Definitions = append(d.Definitions, Definition{definition, g})
		}
		if len(found) == symbols.MaxDefinitions {
			d.Flags |= Crowded
		}
		if several {
			d.sortDefinitions()
		}
		d.Grammars |= one
		several = true
	}
}

func (d *Doc) sortDefinitions() {
	slices.SortStableFunc(d.Definitions, func(a, b Definition) int { return a.Start - b.Start })
}

// appendDefinitions encodes a block's definitions. The block starts at an offset of the text that they refer to.
func appendDefinitions(dst []byte, definitions []Definition, offset int) []byte {
	for _, d := range definitions {
		dst = binary.AppendUvarint(dst, uint64(d.Start-offset))
		dst = binary.AppendUvarint(dst, uint64(d.End-d.Start))
		dst = binary.AppendUvarint(dst, uint64(d.Grammar)<<kindBits|storedKind(d.Definition))
		offset = d.Start
	}
	return dst
}

// mostDefinitionBytes bounds the stored form of one definition.
const mostDefinitionBytes = 3 * binary.MaxVarintLen64

// definitionDecoder reads the definitions of one block.
type definitionDecoder struct {
	// into may be nil, to only count them.
	into   *[]Definition
	counts *definitionCounts
	// The block has size bytes, which start at offset in the text. The last definition began at start in the block.
	size, offset int
	start        uint64
}

// decodeDefinitions decodes until at most spare bytes are left, and returns those. It drops the definitions that crowd a text.
func (st *stored) decodeDefinitions(d *definitionDecoder, stored []byte, spare int) (rest []byte) {
	for len(stored) > spare {
		var gap, length, tag uint64
		gap, stored = st.uvarint(stored)
		length, stored = st.uvarint(stored)
		tag, stored = st.uvarint(stored)
		d.start += gap
		grammar, change := symbols.Grammar(tag>>kindBits%(1<<grammarBits)), tag>>(kindBits+grammarBits)
		if max(gap, length, d.start+length) > uint64(d.size) || grammar > MaxGrammar || change > obsolete {
			st.fail("a definition lies outside its block, or has no grammar")
		}
		if d.counts[grammar] >= symbols.MaxDefinitions {
			continue
		}
		d.counts[grammar]++
		if d.into != nil && change != obsolete {
			start := d.offset + int(d.start)
			name := symbols.Definition{Start: start, End: start + int(length), Kind: symbols.Kind(tag % (1 << kindBits))}
			if name.Kind == storedMethod {
				name.Kind, name.IsMethod = symbols.Function, true
			}
			*d.into = append(*d.into, Definition{name, grammar})
		}
	}
	return stored
}

// readDefinitions decodes a block's definitions a page at a time, as if its text started at an offset.
// A long line's may take more room than its text.
func (rd *reader) readDefinitions(into *[]Definition, h header, offset int, counts *definitionCounts) {
	decoder := definitionDecoder{into: into, counts: counts, size: h.size, offset: offset}
	page := make([]byte, min(disk.PageSize, h.definitionBytes))
	for at, end := h.definitionsAt, h.definitionsAt+h.definitionBytes; at < end; {
		piece, spare := page[:min(uint64(len(page)), end-at)], 0
		if at+uint64(len(piece)) < end {
			spare = mostDefinitionBytes
		}
		rd.fill(piece, at, span(at, end))
		at += uint64(len(piece) - len(rd.stored.decodeDefinitions(&decoder, piece, spare)))
	}
}
