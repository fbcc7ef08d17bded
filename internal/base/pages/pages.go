// Package pages makes room for very long texts without stopping the process, and asks the kernel for huge pages.
//
// Go can't interrupt a goroutine while it copies or clears memory, and the first write to a page can take tens of microseconds.
// So a copy of megabytes into new memory holds up the garbage collector, and with it every request that allocates.
package pages

import "slices"

const (
	// large takes a few milliseconds to write for the first time.
	large = 1 << 20
	// pageBytes is the smallest page of any system.
	pageBytes = 4 << 10
)

// Grow is slices.Grow, but writes to each new page in a loop that can be interrupted.
func Grow(b []byte, n int) []byte {
	if n < large || n <= cap(b)-len(b) {
		return slices.Grow(b, n)
	}
	// As with append, repeated growth must take linear time.
	grown := make([]byte, max(len(b)+n, cap(b)+cap(b)/4))
	for i := 0; i < len(b)+n; i += pageBytes {
		grown[i] = 0
	}
	return append(grown[:0], b...)
}
