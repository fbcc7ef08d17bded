package scan

import (
	"bytes"
	"slices"

	"github.com/spur-search/spur/internal/index/locations"
	"github.com/spur-search/spur/internal/wire"
)

// Identical files can have different lines. Definitions and uses go by a location's language, and a side of an OR
// may hold at one location and fail at another. So locations share a set of lines only where it is that of each.

// comparedBytes is how much of two locations' lines is compared. With more, they count as different, which is never wrong.
const comparedBytes = 64 << 10

func (d *describer) linesDependOnLocation() bool { return d.query.readsCode() || d.hasAlternatives() }

// areReadAlike reports whether all that decides the lines is the same for two matching locations.
func (d *describer) areReadAlike(a, b locations.Ref) bool {
	if d.query.readsCode() && grammarAt(a) != grammarAt(b) || !slices.Equal(d.termsShownAt(a), d.termsShownAt(b)) {
		return false
	}
	return bytes.Equal(a.Path(), b.Path()) || !slices.ContainsFunc(d.query.qualifiedTerms, func(term int) bool {
		return !slices.Equal(d.file.ownedLinesAt(term, a), d.file.ownedLinesAt(term, b))
	})
}

// withSameLines cuts locations off at the first whose lines may differ.
func (d *describer) withSameLines(found []locations.Ref) []locations.Ref {
	for i := 1; i < len(found) && d.linesDependOnLocation(); i++ {
		if !d.areReadAlike(found[i-1], found[i]) {
			return found[:i]
		}
	}
	return found
}

// partsOf groups a result's locations by the lines that each would show. Parts, and the locations in each, keep their order.
func (d *describer) partsOf(found []locations.Ref, detail *wire.Detail) [][]locations.Ref {
	if len(d.withSameLines(found)) == len(found) {
		return [][]locations.Ref{found}
	}
	// A reading is the first location that is read in some way, and the part that it is in.
	type reading struct {
		at   locations.Ref
		part int
	}
	var readings []reading
	var parts [][]locations.Ref
	var linesOfParts []*wire.File
	for _, at := range found {
		known := slices.IndexFunc(readings, func(r reading) bool { return d.areReadAlike(r.at, at) })
		if known < 0 {
			lines := d.linesToCompare(at, detail)
			part := slices.IndexFunc(linesOfParts, func(other *wire.File) bool { return haveSameLines(lines, other) })
			if part < 0 {
				part = len(parts)
				parts, linesOfParts = append(parts, nil), append(linesOfParts, lines)
			}
			known = len(readings)
			readings = append(readings, reading{at, part})
		}
		part := readings[known].part
		parts[part] = append(parts[part], at)
	}
	return parts
}

// linesToCompare returns a location's first lines, whatever room the response has, so that each piece finds the same parts.
func (d *describer) linesToCompare(at locations.Ref, detail *wire.Detail) *wire.File {
	room := d.room
	d.room = comparedBytes
	lines := new(wire.File)
	d.addLinesAt(at, lines, nil, &wire.Detail{MaxLines: detail.GetMaxLines()})
	d.room = room
	return lines
}

func haveSameLines(a, b *wire.File) bool {
	return a.Rest == nil && b.Rest == nil && a.MoreLines == b.MoreLines && bytes.Equal(a.Lines, b.Lines)
}
