package table

import "slices"

// Gallop returns the index of the first of sorted that is at least v, quickly if it is near.
func Gallop(sorted []uint32, v uint32) int {
	low, step := 0, 1
	for low+step <= len(sorted) && sorted[low+step-1] < v {
		low += step
		step *= 2
	}
	within, _ := slices.BinarySearch(sorted[low:min(low+step-1, len(sorted))], v)
	return low + within
}

// Seek is Gallop for the rows of a table in [first, end), which must be sorted. It returns end if all are less.
func Seek(t *Table[uint32], first, end, v uint32) uint32 {
	if t.InMemory() {
		return first + uint32(Gallop(t.window[first:end], v))
	}
	// Copying so many rows from the cache takes no longer than copying one.
	const near = 16
	var space [near]uint32
	rows := t.Slice(int(first), int(first+min(near, end-first)), space[:])
	if i := Gallop(rows, v); i < near {
		return first + uint32(i)
	}
	// All rows before low are less than v, and none from high on is.
	low, high := first+near, end
	for step := uint32(near); step < high-low; step *= 2 {
		if t.At(low+step) >= v {
			high = low + step
			break
		}
		low += step + 1
	}
	for high-low > near {
		if middle := low + (high-low)/2; t.At(middle) < v {
			low = middle + 1
		} else {
			high = middle
		}
	}
	return low + uint32(Gallop(t.Slice(int(low), int(high), space[:]), v))
}

// Interpolate is Seek for a value that is probably far, in rows that are spread about evenly below a limit.
// It reads about five of a million, and at worst three times as many as a binary search.
func Interpolate(t *Table[uint32], first, end, v, limit uint32) uint32 {
	const near = 16
	if first == end {
		return end
	}
	// The row at low is less than v, and none from high on is.
	low, atLow, high, atHigh := first, t.At(first), end, max(limit, v)
	if atLow >= v {
		return first
	}
	for step := 1; high-low > near; step++ {
		guess := low + (high-low)/2
		if step%3 != 0 {
			guess = low + uint32(uint64(v-atLow)*uint64(high-low)/uint64(atHigh-atLow))
			// A guess right beside a bound would hardly narrow the range.
			guess = min(max(guess, low+near/2), high-near/2)
		}
		if row := t.At(guess); row < v {
			low, atLow = guess, row
		} else {
			high, atHigh = guess, row
		}
	}
	return Seek(t, low+1, high, v)
}
