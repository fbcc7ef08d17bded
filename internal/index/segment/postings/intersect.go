package postings

import "slices"

// KeepAmong drops the values that aren't among some others, in place. Both must be increasing.
func KeepAmong(values, others []uint32) []uint32 {
	if len(values) <= len(others) {
		return appendShared(values[:0], values, others)
	}
	return appendShared(values[:0], others, values)
}

// AppendShared appends the values that two increasing lists have in common, and changes neither.
func AppendShared(dst, a, b []uint32) []uint32 {
	if len(a) > len(b) {
		a, b = b, a
	}
	start := len(dst)
	dst = append(dst, a...)
	return dst[:start+len(KeepAmong(dst[start:], b))]
}

// appendSharedPlain appends those of few that are among many. dst must be empty, or end before the rest of either, in which it lies.
func appendSharedPlain(dst, few, many []uint32) []uint32 {
	// A binary search costs as much as so many steps of a merge.
	const stepsPerSearch = 24
	if len(few)*stepsPerSearch < len(many) {
		return appendFound(dst, few, many)
	}
	for i, j := 0, 0; i < len(few) && j < len(many); {
		// Which is less can't be predicted, so it counts instead of branching.
		value, other := few[i], many[j]
		if value == other {
			dst = append(dst, value)
		}
		i += int((uint64(value) - uint64(other) - 1) >> 63)
		j += int((uint64(other) - uint64(value) - 1) >> 63)
	}
	return dst
}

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
