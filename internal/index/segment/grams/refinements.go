package grams

import (
	"math/bits"
	"slices"

	"github.com/spur-search/spur/internal/search/planner"
)

// These slots serve the plans of planner.Refine. They are of text that is not folded, and a small segment has no rows for them.
const (
	firstMark  = anyDefinition + definitionSlots
	markSlots  = 1 << 9
	firstShape = firstMark + markSlots
	shapeSlots = 1<<14 - markSlots
	firstCased = firstShape + shapeSlots
	casedSlots = 1 << 16

	refinementSlots = markSlots + shapeSlots + casedSlots

	// maxRefining is how many of one literal's lists are used.
	maxRefining = 6
)

// AppendRefiningSlots appends the slots of a text's marks, shapes and capitals. They may repeat.
func AppendRefiningSlots(dst []uint32, text []byte) []uint32 {
	var space [planner.Marks]planner.Mark
	for _, mark := range planner.AppendMarks(space[:0], text) {
		dst = append(dst, firstMark+uint32(mark))
	}
	return appendCased(appendShapes(dst, text), text)
}

// ForRefinement returns what a block must have to hold a literal that is Cased, a shape or Marked.
func ForRefinement(p *planner.Plan) Literal {
	text := []byte(p.Literal[:min(len(p.Literal), maxLiteral)])
	var slots []uint32
	switch p.Kind {
	case planner.Marked:
		slots = []uint32{firstMark + uint32(p.Mark)}
	case planner.Cased:
		slots = appendCased(nil, text)
	case planner.Shape, planner.Outline:
		slots = appendShapeGrams(nil, text, p.Kind)
	}
	slices.Sort(slots)
	slots = slices.Compact(slots)
	return Literal{Slots: slots[:min(len(slots), maxRefining)]}
}

func spread(gram uint64, slots uint32) uint32 {
	return uint32(gram * golden >> 32 * uint64(slots) >> 32)
}

// appendCased appends the slots that tell capitals from small letters. There is one for the five
// bytes that start at each capital followed by a small letter, and one for half of all runs of
// four capitals.
func appendCased(dst []uint32, text []byte) []uint32 {
	isCapital := func(b byte) bool { return b-'A' < 26 }
	for i := 0; i+4 <= len(text); i++ {
		if !isCapital(text[i]) {
			continue
		}
		four := text[i : i+4]
		gram := uint64(four[0]) | uint64(four[1])<<8 | uint64(four[2])<<16 | uint64(four[3])<<24
		switch {
		case four[1]-'a' < 26 && i+5 <= len(text):
			dst = appendSlot(dst, firstCased+spread(gram|uint64(text[i+4])<<32, casedSlots))
		case isCapital(four[1]) && isCapital(four[2]) && isCapital(four[3]):
			if slot := spread(gram, 2*casedSlots); slot < casedSlots {
				dst = appendSlot(dst, firstCased+slot)
			}
		}
	}
	return dst
}

const isDigit = 0x80

// shapeSymbols holds the symbol of each byte, with isDigit set for a digit, or 0 if it has none.
var shapeSymbols = func() (table [256]uint8) {
	for b := range table {
		switch symbol, ok := planner.ShapeSymbol(byte(b)); {
		case symbol == planner.ShapeDigit:
			table[b] = symbol | isDigit
		case ok:
			table[b] = symbol
		}
	}
	return table
}()

// appendShapes finds the few stretches of text that may hold a gram of shape.
func appendShapes(dst []uint32, text []byte) []uint32 {
	for last := planner.ShapeLength - 1; last < len(text); {
		// Going backward from a gram's last byte, one without a symbol rules out the next few places too.
		first := last
		for first > last-planner.ShapeLength && shapeSymbols[text[first]] != 0 {
			first--
		}
		if first > last-planner.ShapeLength {
			last = first + planner.ShapeLength
			continue
		}
		start, end := first+1, last
		for start < len(text) && text[start] == ' ' {
			start++
		}
		end = max(start, end)
		for end < len(text) && shapeSymbols[text[end]] != 0 {
			end++
		}
		if end-start >= planner.ShapeLength {
			dst = appendShapeGrams(dst, text[start:end], planner.Shape)
			dst = appendShapeGrams(dst, text[start:end], planner.Outline)
		}
		last = end + planner.ShapeLength
	}
	return dst
}

// appendShapeGrams appends a slot for each gram of a Shape or an Outline. It leaves out those
// that start with a space or have few digits, which are mostly indentation and prose.
func appendShapeGrams(dst []uint32, text []byte, kind planner.Kind) []uint32 {
	const gramBits, leastDigits = 8 * planner.ShapeLength, 3
	var gram uint64
	for _, b := range text {
		symbol, previous := shapeSymbols[b], gram
		switch {
		case symbol == 0:
			gram = 0
		case kind == planner.Shape || symbol&uint8(gram)&isDigit == 0:
			gram = (gram<<8 | uint64(symbol)) % (1 << gramBits)
		}
		first := gram >> (gramBits - 8)
		if gram != previous && first != 0 && first != ' ' && bits.OnesCount64(gram&(isDigit*0x0101010101010101)) >= leastDigits {
			dst = appendSlot(dst, firstShape+spread(gram|uint64(kind)<<gramBits, shapeSlots))
		}
	}
	return dst
}
