// Package arena gives one request after another the same memory for its short-lived values.
// That memory is in the processor's cache already, and the collector never has to free it.
package arena

import "unsafe"

// maxBytes bounds what an arena keeps between requests. It is enough for most searches.
const maxBytes = 128 << 10

// Arena hands out zeroed values until it is full, and then takes them from the heap.
// The zero Arena is empty. It belongs to one goroutine at a time.
type Arena[T any] struct {
	given []T // its spare capacity is zeroed
	// asked counts the values taken since Reset, with those from the heap.
	asked int
}

// New returns a zeroed value, which lasts until Reset.
func (a *Arena[T]) New() *T { return &a.Make(1)[0] }

// Make returns n zeroed values, which last until Reset. Appending to them moves them to the heap.
func (a *Arena[T]) Make(n int) []T {
	a.asked += n
	first, end := len(a.given), len(a.given)+n
	if end > cap(a.given) {
		return make([]T, n)
	}
	a.given = a.given[:end]
	return a.given[first:end:end]
}

// Clone is Make for a copy of some values.
func (a *Arena[T]) Clone(values []T) []T {
	clone := a.Make(len(values))
	copy(clone, values)
	return clone
}

// Reset takes back all values, so nothing may use them afterwards. The arena grows if it was too small.
func (a *Arena[T]) Reset() { a.ResetKeeping(maxBytes) }

// ResetKeeping is Reset for an arena that may grow to so many bytes.
func (a *Arena[T]) ResetKeeping(bytes int) {
	var value T
	most := bytes / int(unsafe.Sizeof(value))
	if min(a.asked, most) > cap(a.given) {
		a.given = make([]T, 0, min(2*a.asked, most))
	}
	clear(a.given)
	a.given, a.asked = a.given[:0], 0
}
