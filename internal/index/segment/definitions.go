package segment

import (
	"encoding/binary"
	"slices"

	"github.com/spur-search/spur/internal/search/symbols"
)

// Definition is a definition in a doc or a block, as one grammar reads it.
type Definition struct {
	symbols.Definition
	Grammar symbols.Grammar
}

// kindBits of a stored definition's last number are its kind, and the rest its grammar.
const kindBits = 3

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
		if several {
			slices.SortStableFunc(d.Definitions, func(a, b Definition) int { return a.Start - b.Start })
		}
		d.Grammars |= one
		several = true
	}
}

// appendDefinitions encodes a block's definitions. The block starts at an offset of the text that they refer to.
func appendDefinitions(dst []byte, definitions []Definition, offset int) []byte {
	for _, d := range definitions {
		dst = binary.AppendUvarint(dst, uint64(d.Start-offset))
		dst = binary.AppendUvarint(dst, uint64(d.End-d.Start))
		dst = binary.AppendUvarint(dst, uint64(d.Grammar)<<kindBits|uint64(d.Kind))
		offset = d.Start
	}
	return dst
}

// decodeDefinitions appends a record's definitions, as if its text started at an offset.
func (s *Segment) decodeDefinitions(dst []Definition, r record, offset int) []Definition {
	var start uint64
	for rest := r.definitions; len(rest) > 0; {
		var gap, length, tag uint64
		gap, rest = s.uvarint(rest)
		length, rest = s.uvarint(rest)
		tag, rest = s.uvarint(rest)
		start += gap
		if max(gap, length, start+length) > uint64(r.size) {
			s.fail("a definition lies outside its block")
		}
		name := symbols.Definition{Start: offset + int(start), End: offset + int(start+length), Kind: symbols.Kind(tag % (1 << kindBits))}
		dst = append(dst, Definition{name, symbols.Grammar(tag >> kindBits)})
	}
	return dst
}
