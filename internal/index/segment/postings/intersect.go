package postings

import "slices"

// KeepAmong drops the values that aren't among some others, in place. Both must be increasing.
func KeepAmong(values, others []uint32) []uint32 {
	// A binary search costs as much as so many steps of a merge.
	const stepsPerSearch = 24
	switch {
	case len(others)*stepsPerSearch < len(values):
		return appendFound(values[:0], others, values)
	case len(values)*stepsPerSearch < len(others):
		return appendFound(values[:0], values, others)
	}
	kept := 0
	for i, j := 0, 0; i < len(values) && j < len(others); {
		// Which is less can't be predicted, so it counts instead of branching.
		value, other := values[i], others[j]
		if value == other {
			values[kept] = value
			kept++
		}
		i += int((uint64(value) - uint64(other) - 1) >> 63)
		j += int((uint64(other) - uint64(value) - 1) >> 63)
	}
	return values[:kept]
}

// appendFound appends those of few that are among many. dst may be the start of either.
func appendFound(dst, few, many []uint32) []uint32 {
	for _, value := range few {
		at, found := slices.BinarySearch(many, value)
		if found {
			dst = append(dst, value)
			at++
		}
		many = many[at:]
	}
	return dst
}
