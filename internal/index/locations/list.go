package locations

import (
	"iter"

	"github.com/spur-search/spur/internal/index/segment"
	"github.com/spur-search/spur/internal/index/table"
)

// List is increasing numbers. A pointer to one is a segment.Iterator, which uses it up.
type List []uint32

// Seek implements segment.Iterator.
func (l *List) Seek(n uint32) uint32 {
	*l = (*l)[table.Gallop(*l, n):]
	if len(*l) == 0 {
		return segment.End
	}
	return (*l)[0]
}

// Estimate implements segment.Iterator.
func (l *List) Estimate() int { return len(*l) }

// Has reports whether the list holds a number.
func (l List) Has(n uint32) bool { return l.Seek(n) == n }

// Within returns the part of the list in [first, end).
func (l List) Within(first, end uint32) List {
	l = l[table.Gallop(l, first):]
	return l[:table.Gallop(l, end)]
}

// Union returns the numbers of two lists. It may be one of them.
func (l List) Union(other List) List {
	if len(other) == 0 {
		return l
	}
	both := make(List, 0, len(l)+len(other))
	for len(l) > 0 && len(other) > 0 {
		if l[0] == other[0] {
			other = other[1:]
			continue
		}
		before := table.Gallop(l, other[0])
		both = append(both, l[:before]...)
		l, other = other, l[before:]
	}
	return append(append(both, l...), other...)
}

// Compare returns the numbers that only this list has, and those that only another has. It is quickest if they are nearly equal.
// It is not ok, and stops, once over so many are only this one's.
func (l List) Compare(other List, most int) (onlyOwn, onlyOther List, ok bool) {
	const stretch = 64
	for len(l) > 0 && len(other) > 0 && len(onlyOwn) <= most {
		switch {
		case l[0] < other[0]:
			onlyOwn, l = append(onlyOwn, l[0]), l[1:]
		case l[0] > other[0]:
			before := table.Gallop(other, l[0])
			onlyOther, other = append(onlyOther, other[:before]...), other[before:]
		case min(len(l), len(other)) >= stretch && [stretch]uint32(l) == [stretch]uint32(other):
			l, other = l[stretch:], other[stretch:]
		default:
			for len(l) > 0 && len(other) > 0 && l[0] == other[0] {
				l, other = l[1:], other[1:]
			}
		}
	}
	if len(onlyOwn)+len(l) > most {
		return nil, nil, false
	}
	return append(onlyOwn, l...), append(onlyOther, other...), true
}

// IndexesIn yields the indexes of the list's numbers in another list, which needn't have them all.
func (l List) IndexesIn(other List) iter.Seq[int] {
	return func(yield func(int) bool) {
		for own, i := 0, 0; own < len(l) && i < len(other); {
			switch {
			case l[own] < other[i]:
				own += table.Gallop(l[own:], other[i])
			case l[own] > other[i]:
				i += other[i:].interpolate(l[own])
			case !yield(i):
				return
			default:
				own, i = own+1, i+1
			}
		}
	}
}

// interpolate is table.Gallop for a number that is past the list's first, and probably far. It searches from where the number would
// be if the list's were evenly spread. A caller's few reader lists are found among a full shard's in a quarter of the cache misses.
func (l List) interpolate(n uint32) int {
	const shortList = 256
	last := len(l) - 1
	if last < shortList || n > l[last] {
		return table.Gallop(l, n)
	}
	guess := int(uint64(n-l[0]) * uint64(last) / uint64(l[last]-l[0]))
	for step := 8; guess > 0 && l[guess] >= n; step *= 2 {
		guess = max(0, guess-step)
	}
	return guess + table.Gallop(l[guess:], n)
}
